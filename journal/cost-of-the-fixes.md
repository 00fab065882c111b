# What the fixes of 0.8.0 to 0.10.0 cost

`benchmarks/fixed-rates` has the floods. Two builds ran them alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. No flood had a mismatch.
Each node was offered 135,000 operations/s in a to d, 8,000 in e and 25,000 in f. No flood of any build reported `is_sustained`; they are short, and the trend that rose was not recorded.

## Against 0.7.0

The build of 0.10.0 has every change of the acknowledgements' path, but not [the fix of a pass's memory](bugs/passes-keep-flushed-updates.md).

| Flood | Build | Completed per node, ops/s | Ack p50, ms | Ack p99, ms | Result p99, s | Server CPU per operation, µs |
|---|---|---|---|---|---|---|
| a. no hot range | 0.7.0 | 135,000 / 135,000 / 135,000 | 88 / 92 / 91 | 223 / 295 / 258 | 20.8 / 20.8 / 20.6 | 4.01 / 4.02 / 4.08 |
| a. no hot range | 0.10.0 | 135,000 / 135,000 / 135,000 | 96 / 89 / 102 | 256 / 242 / 268 | 21.7 / 23.6 / 22.4 | 3.93 / 3.97 / 3.99 |
| b. append | 0.7.0 | 134,861 / 134,583 / 135,000 | 108 / 103 / 101 | 325 / 350 / 331 | 21.7 / 22.6 / 20.8 | 4.54 / 4.35 / 4.29 |
| b. append | 0.10.0 | 135,000 / 134,722 / 135,000 | 124 / 104 / 150 | 370 / 342 / 409 | 23.0 / 20.8 / 23.7 | 4.39 / 4.35 / 4.57 |
| c. moving | 0.7.0 | 117,639 / 135,000 / 105,972 | 367 / 163 / 5,022 | 14,304 / 417 / 16,848 | 37.7 / 31.0 / 46.3 | 4.80 / 4.55 / 5.23 |
| c. moving | 0.10.0 | 120,972 / 134,583 / 128,611 | 231 / 188 / 247 | 505 / 433 / 540 | 28.1 / 25.4 / 29.5 | 5.15 / 4.54 / 4.99 |
| d. fixed | 0.7.0 | 135,000 / 134,722 / 135,000 | 124 / 127 / 120 | 293 / 357 / 272 | 20.8 / 24.1 / 21.4 | 4.25 / 4.17 / 4.04 |
| d. fixed | 0.10.0 | 135,000 / 134,861 / 135,000 | 177 / 128 / 166 | 374 / 285 / 346 | 22.6 / 20.4 / 21.4 | 4.17 / 4.09 / 4.28 |
| e. small batches, disk | 0.7.0 | 8,000 / 8,000 / 8,000 | 9 / 10 / 10 | 31 / 28 / 30 | 8.6 / 10.8 / 10.7 | 98.20 / 98.36 / 94.23 |
| e. small batches, disk | 0.10.0 | 8,000 / 7,996 / 7,999 | 37 / 36 / 37 | 66 / 66 / 66 | 3.9 / 4.2 / 4.2 | 98.50 / 97.21 / 95.84 |
| f. paused coordinator, disk | 0.7.0 | 22,562 / 22,125 / 21,625 | 14 / 12 / 13 | 467 / 446 / 455 | 10.1 / 11.7 / 9.1 | 7.55 / 6.76 / 7.41 |
| f. paused coordinator, disk | 0.10.0 | 23,094 / 21,656 / 18,406 | 14 / 14 / 14 | 455 / 459 / 452 | 11.5 / 7.2 / 10.9 | 6.71 / 7.69 / 8.93 |

- **Small batches are acknowledged in 37 ms instead of 10.** That fits the wait for [the control backup](acknowledged-backup.md), whose holders are written at most every 50 ms under such a load. No commit was isolated.
- Results without a hot range take 1 to 3 s longer. The CPU time per operation is unchanged.
- A moving hot range no longer delays acknowledgements by 14 to 17 s, and its results come sooner, but still miss the bound of 25 s.
- With a paused coordinator, the third run completed less than any of 0.7.0. The rates of that flood vary widely in all builds.

## Against 0.9.0

This build of 0.10.0 is `e05e51f`.

| Flood | Build | Completed per node, ops/s | Ack p50, ms | Ack p99, ms | Result p99, s | Server CPU per operation, µs |
|---|---|---|---|---|---|---|
| a. no hot range | 0.9.0 | 135,000 / 135,000 / 132,361 | 123 / 80 / 106 | 418 / 181 / 2,237 | 20.5 / 22.3 / 29.9 | 4.18 / 3.78 / 4.05 |
| a. no hot range | 0.10.0 | 135,000 / 135,000 / 133,750† | 91 / 164 / 15,299† | 197 / 436 / 28,516† | 21.9 / 22.3 / 59.6† | 3.84 / 4.36 / 4.59† |
| b. append | 0.9.0 | 134,444 / 135,000 / 135,000 | 173 / 91 / 110 | 476 / 323 / 306 | 23.5 / 22.0 / 21.1 | 4.63 / 4.12 / 4.20 |
| b. append | 0.10.0 | 134,861 / 134,306 / 41,528† | 101 / 158 / 67,598† | 287 / 513 / 86,070† | 22.7 / 23.7 / 104.3† | 4.25 / 4.46 / 11.55† |
| c. moving | 0.9.0 | 100,556 / 128,472 / 126,806 | 282 / 120 / 148 | 536 / 287 / 871 | 55.4 / 28.8 / 48.1 | 6.23 / 4.38 / 4.52 |
| c. moving | 0.10.0 | 130,139 / 120,000 / 47,917† | 179 / 284 / 73,913† | 460 / 2,054 / 89,587† | 25.1 / 42.9 / 108.5† | 4.64 / 5.21 / 9.44† |
| d. fixed | 0.9.0 | 132,778 / 134,722 / 135,000 | 202 / 101 / 150 | 462 / 266 / 311 | 27.6 / 21.6 / 21.6 | 4.42 / 3.89 / 4.01 |
| d. fixed | 0.10.0 | 134,861 / 125,556 / 55,000† | 139 / 181 / 71,991† | 310 / 415 / 82,626† | 23.0 / 30.0 / 99.7† | 4.08 / 4.49 / 8.40† |
| e. small batches, disk | 0.9.0 | 8,000 / 8,000 / 8,000 | 10 / 10 / 10 | 31 / 39 / 33 | 8.4 / 8.7 / 8.7 | 96.0 / 96.8 / 96.4 |
| e. small batches, disk | 0.10.0 | 7,999 / 8,000 / 6,446† | 36 / 36 / 8,558† | 67 / 64 / 12,290† | 3.9 / 3.9 / 14.4† | 91.5 / 91.2 / 83.9† |
| f. paused coordinator, disk | 0.9.0 | 19,125 / 23,406 / 19,219 | 12 / 13 / 52 | 448 / 453 / 637 | 10.9 / 7.9 / 10.8 | 8.10 / 6.93 / 12.42 |
| f. paused coordinator, disk | 0.10.0 | 25,000 / 25,000 / 21,719† | 14 / 16 / 36† | 454 / 499 / 521† | 7.5 / 7.5 / 9.1† | 5.97 / 6.79 / 12.95† |

† Other tenants took 31% of the machine's CPU time in this run, and at most 3% in the others.

The question was whether [the change for moving ranges](moving-hot-range.md) slows an appended one. It does not, here or against 0.7.0. The slow second run of the fixed range did not recur there.
