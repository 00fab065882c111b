# Holding the peak under overload

## Problem

Eight nodes that complete 160,000 operations/s each fell to about 139,000 when they were offered 175,000 or 220,000. Holders then read 34 to 41 B per operation back
from the log, which is all of it.

## The upload window

The gateway already had a window for this, but it never closed on 8 nodes. It waited for a commit that was next in its session and took 150 ms. It had been
tuned on 4 nodes, where the pacer admits a batch every 170 ms; on 8 nodes that is 90 ms. So all 32 batches of the client were stored, twice what the caches hold.

| Option | Verdict |
|---|---|
| A shorter timeout | Fails again on 16 nodes. On 1,000, every commit takes longer than any such timeout |
| A fixed window, always | Limits loads whose commits do not wait |
| A limit on the bytes of uploads in progress | Later batches of a session could hold it against an earlier one |
| **A window by session counter, set by the stored bytes that wait at the gateway** | Kept. It needs no timeout for its trigger, and covers every reason to wait |

A first version forgot a window 2 s after its session's last commit. On 1,000 nodes with a slow coordinator, about 220 batches per second were then stored a second time,
which is all 32 of each client every 20 to 36 s. The likely cause is that one stalled proposal uses up the gateway's 10 s of retries, so that the client starts a new attempt;
no log confirms it. The window now outlasts that attempt, which only a unit test shows. A commit that merely waits is not stored again: on 2 nodes, the log did not grow during a wait of 40 s.

## The runs

```sh
python -m benchmarks.overload OUTPUT --repeats 1 --rates RATE NAME=BINARY -- --dir /dev/shm --small-batches flood
```

Each row is **one run**, on 8 cores of a machine whose other 24 ran builds, tests and benchmarks, at a load average of 45 to 120. Runs of similar builds differ by 10%, so only
large differences count. No run had a mismatch. Rates are in thousands of operations/s per node. The delay is the age of the oldest acknowledgement without a result, sampled each second.
Exponents are those of the load above and below 1. The rows from "The merge schedule" on include [that of `2172e88`](merges-at-the-write-cap.md).

| Build | Offered | Completed, acknowledged | Delay: mean, maximum, s | Log read, B/operation | Small batches p99, s |
|---|---|---|---|---|---|
| `e6bcc50` | 220 | 126, 136 | 22, 33 | 40 | 1.7 |
| `e6bcc50` | 175 | 145, 146 | 24, 29 | 36 | 1.3 |
| 0.8.0 | 175 | 123, 123 | 24, 30 | 34 | 2.0 |
| **The window**, as in all further rows | 175 | 143, 143 | 25, 33 | 12 | 2.3 |
| A: the debt counts only above 0.8 | 220 | 156, 161 | 24, 31 | 11 | 2.2 |
| A, with exponents 0.7 and 0.3 instead of 2 and 1 | 220 | 166, 175 | 25, 32 | 1 | 1.1 |
| A, paced by the third lowest limit; a node's bucket holds a deadline | 220 | 164, 169 | 28, 37 | 1 | 1.2 |
| A, with the mean rate since the first late cycle over the load, and no floor; buckets twice as large | 220 | 159, 159 | 26, 31 | 7 | 2.5 |
| B: the old limit, with the mean rate as its floor, at exponents 0.7 and 0.5 | 220 | 161, 165 | 23, 28 | 3 | 2.3 |
| B | 175 | 170, 170 | 27, 42 | 5 | 2.9 |
| B, with 0.5 and 0.3, and buckets twice as large | 175 | 174, 174 | 27, 35 | 0 | 0.7 |
| The merge schedule; B with those buckets, and a floor that falls steeply from a load of 1.1 | 220 | 149, 149 | 29, 42 | 15 | 3.1 |
| The same without that fall, and with 0.3 for the limit's rise | 220 | 158, 164 | 28, 39 | 10 | 4.0 |
| **C**: B, with 0.5 for the limit's rise, and a mean that shortens while the sweep is late | 220 | 163, 171 | 25, 32 | 6 | 1.7 |
| C, with merge ratios that grow only 1.4 times | 220 | 160, 160 | 24, 35 | 7 | 2.2 |
| C, with a margin of 60% for the pauses | 175 | 145, 145 | 28, 37 | 5 | 2.5 |
| The same, with exponents 0.5 and 0.3 | 220 | 164, 171 | 27, 37 | 9 | 3.6 |
| C, and an outlier's limit raised towards 85% of the median | 175 | 161, 163 | 27, 39 | 9 | 2.6 |
| **D**: the same with 80% | 220 | 169, 169 | 28, 42 | 8 | 3.6 |
| D; no commit waited | 160 | 160, 160 | 20, 25 | 0 | 0.8 |
| `a2e9343`, which includes D | 175 | 164, 170 | 26, 40 | 1 | 1.3 |
| `a2e9343`; see below | 220 | 96, 96 | 47, 80 | 7 | 2.1 |

The full test suite started on the same machine during the last run, and the load average rose to 190. All sweeps then waited for their results to be taken, for 29% to 47% of the measurement
against 2% to 14% in four other runs, so the client probably lacked CPU time. The run was not repeated. It does show that such waits lower the limit, here to 44,000, as a slow disk would.

### On a quiet machine

`e6bcc50` and `f02f457` alternated on 32 cores that ran nothing else. The three rates ran at once, on 10 cores each. No run had a mismatch. In the second run of `f02f457`, the host made the cores wait for 31 s in all, against 2 to 12 s in the others.

| Offered | Build | Completed | Delay: mean, s | Delay: maximum, s | Log read, B/operation | Thousands of operations per CPU-second |
|---|---|---|---|---|---|---|
| 160 | `e6bcc50` | 142, 160, 131 | 24, 21, 23 | 30, 25, 33 | 38, 0, 35 | 214, 228, 211 |
| | `f02f457` | 160, 160, 160 | 20, 21, 21 | 25, 24, 25 | 0, 0, 0 | 227, 198, 219 |
| 175 | `e6bcc50` | 132, 139, 145 | 25, 23, 25 | 38, 28, 31 | 32, 38, 35 | 207, 211, 223 |
| | `f02f457` | 175, 159, 174 | 24, 28, 23 | 33, 35, 30 | 0, 6, 1 | 216, 183, 216 |
| 220 | `e6bcc50` | 140, 143, 148 | 23, 25, 24 | 30, 37, 29 | 34, 36, 36 | 211, 210, 228 |
| | `f02f457` | 170, 153, 154 | 28, 29, 30 | 39, 38, 44 | 8, 7, 7 | 203, 177, 191 |

Every overloaded run of the new build completed more than every one of the old. **The target of 160 with no later results is missed:** three of the six runs are below it, and at 220 results are 5 s later and an operation takes 11% more CPU time.
An overload still lowers the rate by up to 13% of the 175 that the build can hold. [Not solved](#not-solved) has the causes that are known.

## The limit

With the window alone, the admitted rate swung between 70,000 and 208,000 with a period of about 70 s. The writes allow about 178,000.

| Observation | Change |
|---|---|
| Short cycles raised the limit by a third. Above the write cap, the log and flushes starve the merges, and the cycles show that only later | The limit rises with the square root of the margin |
| One node's cycle varies by a quarter with the merges that fall into it, and the lowest of 8 limits counts. Squared, and with the debt added, that halved the rate | A floor with an exponent of 0.7, which ignores an ordinary debt |
| The old floor needed a whole deadline on time, so one node had a floor of 103,000 for a whole run. Once late, it followed the paced rate down | The floor is based on the mean rate of three deadlines, from the first cycle on |
| With such a mean, a flood that starts at 240,000 keeps it too high. In the model with a bound of 50 s, results took 63 to 77 s instead of 52 to 59 | The mean shortens with the sixth power of the load: 58 to 63 s, on three seeds |
| In the run with 145,000, one node swept 481 MB against about 360 and was at its request cap. Its cycles stayed at 26 to 34 s while it cut the cluster to 110,000 | [The coordinator](../docs/internals/stalls-and-bursts.md#admission) raises an outlier's limit by up to a fifth |

The model's command for the fourth row is `tree_model --nodes 1 --records 8000000 --bound 50 --rate 240000 --warmup 3 --length 3`.

- **Wrong guesses.** The log's reads were thought to be the whole cause; the window recovered about half of the loss. The larger merge ratios were blamed for the later results, but
  the run without them is no better. Low exponents alone gave the best single run, but its rate drifted to 188,000 and then fell to 123,000, just after the measurement.
- **Costs.** A first step up to a rate near the peak is admitted more slowly: at a load of 0.7 the limit is 1.2 times the latest rate instead of 1.43. A node that is late alone may stay 30% late.
  Neither was measured, and nor were the fault scenarios.

## Not solved

- **Results are later under overload than they were.** A constant 160,000 has results within 25 s, but an overload that completes little more has them within 32 to 42 s.
  The limit aims at the longest cycle that keeps the deadline, where buffers are a quarter larger and single nodes reach the request cap. Up to 90 of those 200 requests per second read spilled queries.
- **Bursts.** When the lowest limit rises, the other nodes' buckets are full, and admit the whole offer for about 10 s. The backlog then reaches its limit. That causes the remaining reads of the log,
  and the p99 of small batches. Their median was 0.3 to 0.5 s in the overloaded runs before the merge schedule, and 0.4 to 0.8 s with it.
- **The margin of the pauses.** On 16 machines at a low rate, a cycle took up to 1.7 times as long as the one before, against the 1.3 that the pauses allow for, and results missed their bound.
  The model has no such misses. There a margin of 70% shortens the delay by 13% and costs 8% to 17% more reads, at 120,000 and 144,000 on three seeds. It was left at 30%.
