# A large view took nodes and coordinators above their memory

- **Found by** reading, after a node of 256 MiB had reached 265 MiB in an overload of 1,000 nodes, whose views were at their limit.
- **Reproduction.** Two nodes, with 64 MiB in every process. About 24,000 batches of 20 lookups stay unconfirmed, and one stream then reads them all beside a flood of inserts.
- **Causes.**
  - A view may take a fifth of `--memory`, but the node's plan left it 7 MiB and a slack of 7%. That is 9 of 13 MiB at 64 MiB, and 22 of 51 at 256. At a node's peak the view had 13 of 35 MiB live.
  - Nothing counted the directory. With 300 nodes and 3,555 shards it took up to 9 MiB, of which 6 were the cached range sets of its versions. Connections are no cause: by their structures 1,500 take about 3 MiB without TLS.
  - For a round that named all those batches, each coordinator built a view entry with all their parsed records: 10 of 39 MiB live.
  - A scan's chunks grew by doubling, to twice the size that the node counts.
- **Fix.** A node estimates its view, directory and connections with each report of its counters, and its tree lends the excess. The encoder serializes one batch at a time. A chunk is allocated once.
- **Measurements.** Peaks in MiB from `VmHWM`, one run each, on shared cores with load averages of 100 to 300:

| Build | Nodes | Highest coordinator |
|---|---|---|
| Before | 66, 65 | 58 |
| Before, with the heap sampler | 66, 66 | 70 |
| With lending and the chunks | 63, 64 | 71 |
| And the encoder; two runs | 60, 59; 58, 57 | 63; 63 |

- **What remains.** The margin is small: subscriptions to batches that are already committed took the coordinators' state to 18 MiB, against a limit of 13. The tree lends at most 18% of the shared
  memory, which covers a full view at 64 and at 256 MiB, but not beside the directory of 1,000 nodes. That run was not repeated.
- **Not chosen.** A lower limit for views would stop commits sooner. Lending by the measured resident size would also count unknown causes, but an overloaded node is near that threshold without any,
  and its rate could not be measured on the shared machine.
- **Cost.** While a view is above about 9% of `--memory`, updates and passes have less, down to half. The effect on the rate was not measured.
- **Tests.** `LentMemoryTest`. The view entry's peak and the node's estimate have only the runs above.
