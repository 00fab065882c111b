# Placing a table from its first batches

## Problem

On 1,000 simulated nodes the fullest node applied 5.4 times the mean, although the same placement routed fresh keys at 1.2.
The table was placed from one client's first batch, and two things followed from that.

- A striping's chunks are sized from the density of the samples. One batch has 1/250 of the records that 250 clients write
  in its span of time, so a chunk took 250 times its intended traffic, and a few stripes took a whole merchant for seconds.
  Where each client has keys of its own, the error is the opposite: chunks of a few records, so that a range of 100 rows
  visits every stripe of its merchant. By calculation that is 36 nodes per range query on 1,000 nodes, and 9 on 256.
- 100 samples per node leave the fullest of 1,000 nodes at 1.2 in any case.

Reading the code showed a third fault, which the simulator hid by sending one first batch: every gateway sent 128 samples per
node with its first batch, and the coordinator kept them while the commit waited. With 250 gateways that is 800 MB on the wire.

## Options

| Option | Verdict |
|---|---|
| More samples from the first batch | It has only 100 records per node, and the wrong density |
| Place again after 8 times the bytes | Exists. It backfills every shard, and cannot replace stripings |
| The coordinator asks each gateway for a number of samples | Exact, but a second round trip and a field in the log's outcomes. Not built |
| **Hold the first commits, and combine the samples of all batches that arrive together** | Taken. A gateway's samples shrink with the number of gateways, and the coordinator drops them on arrival |

A lone client on a large cluster now sends fewer samples than before. Its first placement is provisional and stripes nothing,
so the existing rule can repeat it. At first that also applied to a burst with few samples, which no later placement follows;
a simulated burst on 1,000 nodes showed it.

## Results

`simulate_scale --nodes 1000 --phases flood --rate 20000 --cores-per-host 2 --warmup-seconds 2 --seconds 3`, seed 1.
The second run also has all clients send a first batch, and deletes in its flood.

| | Samples | Fullest node in seconds 0 to 2, and 2 to 5 | Moves |
|---|---|---|---|
| One first batch | 100,000 | 3.93, 2.66 | 11 |
| All first batches | 384,000 | 1.16, 1.19 | 0 |

`placement_test.cc` gives 1.12 for stored and 1.19 for queried keys on 1,000 nodes, with 2,000 routed keys per node.

## Striping during the benchmark's load

A kept table has the records of 19 hot merchants, and its load sent each as whole batches, from all clients at the same point
of the load. From 8 clients on, that passed the threshold of 102 MiB. With 250 it is 3.7 GB into one shard, which has to be
striped, so a higher threshold is no fix. The load now gives each batch its share of every merchant, as a flood would.

## One node with 131 peers

1,000 nodes in groups of 32 leave a last group of 8, whose members each relay for four positions. The default group size is
now the one near the square root that fills the last group best: 25 for 1,000.

## Faults on 1,000 simulated nodes

With `--group-size 25 --cores-per-host 2`, one run each. None had a takeover, a false "down" or a wrong lookup.

| Options | Outcome |
|---|---|
| `--phases flood,burst --rate 6000 --hot-fraction 0.3 --load-batch-size 50000 --warmup-seconds 4 --seconds 3` | The hot merchant got 871 stripes, and the longest acknowledgement took 0.60 s. In seconds 4 to 7 the fullest node still applied 2.2 times the mean, probably because levelling moved shards off the nodes with the frozen keys |
| Its burst of 50 million, placed without stripes | Applied 3.0 s after its commit; the fullest node had 1.34 times the mean, and acknowledgements meanwhile took up to 0.41 s |
| `--phases flood,restart --rate 2000 --load-batch-size 30000 --warmup-seconds 1 --seconds 1` | Acknowledgements took up to 0.42 s. Holders decoded 2.7 times the applied bytes, since the restarted nodes' segments are decoded again |
