# The log with parity

**Problem.** The log took 73 of the 180 bytes written per operation in the standard run, whose write cap was 89% used.

| Option | Decision |
|---|---|
| Fragments that are valid segments, each sliced by its holder | Not built: three times the round items, and a new path through the exchange |
| Reed-Solomon over the segment's bytes, on ISA-L; the first holder caches the whole | Chosen. Rounds, relays and the bytes sent stay the same |
| A narrower code for a segment whose holder is slow | Not built: whole copies are the path that already handles full disks and partitions. Later segments do use a narrower code |
| Repair by a new fragment | Not built: 3+1 on four hosts has no spare host. Whole copies write four times as much as a repair of copies there, by calculation |

## Measurements

`buftree bench flood --records-per-node 1000000 --result-delay-bound 20s --rate 400000 --warmup-seconds 5 --seconds 30 --drain-seconds 0
--coordinator-argument=--log-data-fragments=N`, with 3 and 1 alternately. 8 nodes on 4 hosts ran on 4 cores of a shared machine whose load reached 300,
on a memory file system. Log bytes are the timeline's counters per acknowledged operation. Each cell lists every run. No run had a mismatch.

| Fault | Log | Log bytes written | Acknowledgement p99, s | Result delay p99, s | CPU seconds |
|---|---|---|---|---|---|
| None | copies | 73.2, 73.5, 71.7 | 0.25, 0.20, 0.13 | 13.9, 14.9, 15.5 | 35.0, 37.3, 37.9 |
| None | parity | 48.4, 48.2, 47.7 | 0.31, 0.26, 0.13 | 16.9, 15.2, 14.1 | 39.4, 34.9, 37.4 |
| `--pause node` | copies | 72.7, 74.6, 73.2 | 0.44, 0.36, 0.33 | 13.8, 14.8, 15.2 | 35.5, 39.2, 34.0 |
| `--pause node` | parity | 48.7, 48.2, 49.0 | 0.41, 0.36, 0.35 | 16.5, 14.1, 15.9 | 35.4, 36.5, 36.6 |
| `--lose-host` | copies | 73.3, 71.6, 72.2 | 0.94, 0.22, 0.20 | 24.3, 21.9, 23.4 | 31.5, 35.8, 34.7 |
| `--lose-host` | parity | 55.6, 54.6, 54.6 | 0.63, 0.18, 0.16 | 25.0, 21.9, 23.2 | 32.5, 32.7, 31.5 |

## Why it is off by default

That rate is under a third of the peak, and the runs end as repairs begin. The peak rate, for which a model gives +16%, was not measured, nor were faults near it.

## Tests

`ParityTest` has the directed faults. 90 random seeds of the simulator, 40 of them with drains, passed with parity and `min_fragment_bytes` set to 128
by hand. The committed scenarios do not draw parity yet.
