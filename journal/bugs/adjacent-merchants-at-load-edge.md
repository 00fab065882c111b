# Large merchants with adjacent ids were cut by time, not striped

Found by `FloodBalanceTest.TableIsLoadedInKeyOrder`, which gave 1.2065 against its limit of 1.2 after nodes began to report a few more counters. Those only changed the simulated timing.
The imbalance lasted, and so was no noise: seven shards had 0.3% to 0.6% of the traffic each, and one node had two of them.

## Cause

The table was placed while the load was inside nine large merchants with adjacent ids. The placement saw them as one prefix at the load's edge, which it cuts into shards instead of striping it.
The load had passed most of them. Each was cut by time, so its last shard took all of its later inserts.

## Fix

The edge is first split with striping allowed, and only the prefix that is then at the edge is cut. That alone changed nothing: ids differ in their last byte, and times five bytes later,
but a separator counted as inside a prefix only from six bytes on. Inside the edge it now does from three.

The fullest of 36 simulated nodes over the mean, with the test's options in `simulate_scale`:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Before | 1.21 | 1.05 | 1.12 | 1.10 | 1.05 | 1.07 | 1.06 | 1.06 |
| After | 1.05 | 1.05 | 1.04 | 1.10 | 1.05 | 1.07 | 1.06 | 1.06 |

With shared merchants, all eight seeds are unchanged. Seed 1 has 412 shards instead of 526. The test is unchanged.
