# Passes that kept flushed updates took an overloaded node above its memory

- **Found by** the reproduction of an earlier memory bug, on a saturated machine. It floods 3 nodes of 256 MiB, with disks of 48 MiB/s and 2 million records each, for 100 s while a client reads 3,000 filtered batches.
  In three runs the highest `VmHWM` was 261, 236 and 259 MiB, although the view had only 2 MiB.
- **Cause.** The peak was live memory: 218 MiB at a resident size of 254, with no free page and with huge pages off. The filters had no visible part in it.
  A pass of the sweep keeps the resident updates of its keys alive until it has read them, also after a flush has removed them from the memory buffer, which then fills again. It does the same with its resident queries.
  Nothing counted either. In a tree of few leaf-parents, two passes cover most keys. At that peak the updates had over 59 MiB, against a share of 35, while the passes' reads had 43 MiB.
- **Fix.** A pass deducts the resident bytes that it holds from its memory for reads, down to half. A quarter of its share is exempt.
- **Measurements.** The highest node of each run, in MiB, on shared cores. The load average was about 190 before the fix, and 80 to 140 in the last row's runs.

| Build | `VmHWM` | Most live memory |
|---|---|---|
| Before | 225, 228, 238, 248, 253, 253 | 223 |
| A sixteenth exempt | 226, 231, 234, 238 | 204 |
| A quarter exempt, which is kept | 224, 224, 230, 230, 231, 232, 232, 235, 235, 239 | 210 |

- **Cost.** `tree_model --nodes 1 --rate RATE` with the `hdd` profile, one run each. Cells have the acknowledged operations per second, the read requests per second and the result delay.
  Most passes of that tree hold 10% to 25% of their share, so an exemption of a sixteenth cost requests.

| Offered | Before | A sixteenth exempt | A quarter exempt |
|---|---|---|---|
| 175,000 | 174,997; 76; 147 s | 174,997; 81; 149 s | 174,997; 76; 154 s |
| 185,000 | 185,003; 87; 152 s | | 185,003; 85; 151 s |
| 200,000 | 200,000; 106; 183 s | 200,000; 121; 210 s | 200,000; 103; 184 s |
| 200,000 with `--records 4000000`, at the write cap | 199,957; 40; 151 s | 198,720; 42; 151 s | 195,648; 39; 142 s |

- **Not chosen.** Counting the flushed extents against the updates' share would stop updates for a slow reader, and a flush of those keys would free nothing.
- **What remains.** A pass can hold more than the three quarters of its share that are covered, and scans and urgent passes deduct nothing. So the runs show a margin, not a bound.
  This may also be why a node reached 265 MiB in [an overload of 1,000 nodes](view-exceeds-memory-plan.md); that run was not repeated.
- **Tests.** `PassMemoryTest`. The node's peak has only the runs above.
