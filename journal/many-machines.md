# The flood on many machines

## Questions

One machine shows balance and liveness on 1,000 processes, but not rates. These need real machines:

1. Does the final placement remove the imbalance of 2.9 that held 1,000 nodes at 44% of the rate per node of 16?
2. Does CPU time allow 80%, on nodes, gateways and the coordinator's thread?
3. Do a hot range, a burst and an export pass at that size on capped disks?

The reference on 16 nodes comes first, then 256 nodes, which cost a quarter as much as 1,000 and have the routing level.
`benchmarks/scale-run` is the harness.

256 nodes held 24,000 operations/s each, a hot range and a burst. That leaves the costs that grow with the square of the size,
and the coordinator's thread, which only 1,000 nodes show.

## 16 and 256 nodes

One run each, of a development build of 0.6.0 without parity or commit pacing, with 4M records per node.

| Nodes | Offered per node | Added | Completed | Acknowledgement p99, s | Result delay p99, s | Applied bytes, largest over mean |
|---|---|---|---|---|---|---|
| 16 | 27,000 | | 27,000 | 6.7 | 93 | 1.06 |
| 256 | 24,000 | | 24,000 | 0.72 | 103 | 1.16 |
| 256 | 20,000 | `--hot append`, and a burst of 12.8 million into one range | 20,000 | 0.56 | 107 | 1.18 |

No row was wrong. On 16 nodes, only one of the four clients had late acknowledgements; its gateway took 1.5 times the others' CPU time, and the cause is not established.
The hot range was striped once, 256 wide, within its first seconds. The burst was acknowledged in 6.6 s and applied 2.5 s later.
An export of 1,024 million rows right after the flood took 91 s, while merges and 200 moves used the same disks.

## 1,000 nodes: two failed loads

The first load ran at 4,000 to 13,000 records/s per node, with idle nodes. The active coordinator's two-core machine lost up to half of its time to other tenants, so the first guess
was that machine. With 8 cores the load was as slow, and a profile showed the cause:

- **`DiskAdmission::CheckShares` took 75% of the coordinator's thread.** Once an entry has enough bytes to fill one disk, every waiting batch was compared with
  every node, in every entry. A shortcut for batches without key samples gained nothing in a third load, since these have samples, and was removed.
  Now only the inserts that admission would let pass are compared.
- **The placement had seen a fifth of the clients.** They start over about 8 s, and the collection ended after 4 s, with 81 batches, 32 of them from the first client.
  The busiest node applied 2.2 times the mean. In the first load, 226 batches gave 1.2. Letting the collection last 10 ms per node was not enough:
  in two later loads it ended after 90 batches, at its memory limit, and the busiest node applied 1.5 and 2.4 times the mean at first. It now also waits for one batch per 4 nodes,
  which no run on many machines has tested.

A wrong step of the harness: `status --wait` on all 253 machines at once made the coordinator send 3 GB of documents, and delayed the clients by up to 25 s.

## 1,000 nodes: three failed floods

Coordinators had 8 cores. Rates are acknowledged operations per node and second, over intervals of 15 s. The runs were stopped, so none has a report, a checked burst or an export.

| Build | Load | Offered | Flood | Coordinator, cores | Lagging nodes |
|---|---|---|---|---|---|
| With commit pacing, before the change to the disk check | 12,000 to 19,000 | 24,000 | 14,000, then 0 within a minute | 1.1, mostly `CheckShares` | Two machines and their groups |
| After it | 12,000 to 19,000 | 20,000 | 3,000 to 9,000 | 0.7 in the load, 1.0 in the flood | The same. One lost 40% of its CPU time, and its nodes were declared down 9 times |
| The same, with that machine replaced | 6,000 to 22,000 | 12,000 | 12,000 for 20 s, then 0 to 13,000 | 0.6 to 0.85 | Another machine, which lost 47%, and its group |

- The imbalance is gone. Applied bytes fell from 1.6 to 2.4 times the mean to 1.2 within the load, and stored bytes ended at 1.05.
- The disk check left the profile, but the load was no faster, so the coordinator was not its only limit.
- Rounds closed 0.3 times per second. Typically 950 nodes had applied every open round, and the 10 to 30 others were in the group of a starved machine. A relay is
  replaced when it is silent or stalled, never because it is slow. Draining the two machines did not help: another group lagged next.
- Nodes of those groups had 1,500 connections instead of 400, and the tunnels of the starved machines had dropped 50,000 and 100,000 packets.
- Late queries stop the sweep's pauses, so every disk read at its cap, and holders read segments back from their logs.
- About a quarter of the machines lost over 20% of their time when sampled. A build before 0.3.0 held 12,000 on another day's machines, so **a regression is not excluded**;
  commit pacing also shrank the backlog's limit from 16 GiB to about 3.

Not tried: giving a slow node no relay work and no segments, closing rounds across groups' replicas, and the two builds on the same machines.
[Slow hosts](slow-hosts.md) has the feedback loops that these runs showed, and their changes.

## The final run

Questions that one machine cannot answer:

1. Which rate do 16 nodes hold with 8M records per node and a bound of 200 s? That is the reference.
2. Which rate do 1,000 nodes hold at that size, on machines that lose CPU time to other tenants, and what limits it?
3. Does that cluster pass through a hot range, pauses, a burst of 50 million, a lost host and an export, with every row right?

### 16 nodes

| Servers of | Offered | Completed | Acknowledgement p99, s | Result delay p99, s |
|---|---|---|---|---|
| `965ef0e` | 30,000 | 30,000 | 3.2 | 185 |

Only one client's log shows late acknowledgements, for about 20 s. Its machine lost a quarter of its busy time to other tenants, but so did another whose client was on time.
A run at 36,000 on that table kept its results within 181 s by the first client's log. Its machines were returned seconds before the report was written.
Repeated on a fresh cluster of `07446ff`, 36,000 was sustained, with acknowledgements in 0.50 s and results in 208 s.

### 1,000 nodes, offered 24,000

`07446ff` has the changes for [slow hosts](slow-hosts.md). It loaded 8 billion records at 17,000 to 25,000 per node and second, mostly with the disks' writes 80 to 95% busy. Rounds closed
1.5 times per second instead of 0.3. The first load's 12,000 to 19,000 were on other machines, so the gain is not isolated.

That load suggested that 24,000 operations/s would hold. **The guess was wrong**, and it spent the budget for a run at a lower rate.

| Seconds of flood | Acknowledged per node, over intervals of 17 s | Rounds per second | State |
|---|---|---|---|
| 0 to 60 | 23,900 | 1.1 | Backlog at a quarter of its limit |
| 60 to 320 | 13,000 to 24,500 | 0.4 to 0.8 | Backlog at its limit; results in 145 to 170 s |
| 320 to 600 | 0 to 16,000 | 0.4 to 1.1 | Nodes of a starved machine are declared down. Views reach their limit, and results take up to 393 s |
| 600 to 1,000 | 7,000 to 20,000 | 0.3 to 0.7 | Backlog at its limit |

The measurement acknowledged 13,500 per node and completed 8,200. All 16.2 billion operations had the right results. One node's memory peaked at 265 MiB, above its 256; that is not explained.

- **Starved machines still set the pace.** One lost 31 to 63% of its CPU time and had none idle; a typical one lost 5% and was 35% idle. Nodes kept a capacity of 100%, so no data left it.
- **A node that has spooled cannot catch up.** A node on another lagging machine wrote 1.1 GB of results for 250 streams in 1,114 requests. It read them back with one request per chunk, 80,427 of 13.6 KB, which its cap of
  200 per second limits to 3 MB/s. So 110 clients' results ended up to 4 minutes after all queries had been answered. `status` showed a result delay of 0 meanwhile.
  Wrong guesses on the way: slow confirmations, and one control entry per completed batch. Reading a stream's adjacent chunks together is the obvious change, and is not built.
- The coordinator's thread was about 80% busy, and the process used at most 1.06 cores.
- Commits waited for `disk_space` for two minutes near the end, although the one machine that was checked later had 16 GB free. That is not explained.

### 1,000 nodes, through faults

The budget left 19 minutes, so this used a second table with 1M records per node, beside the first. Its first batches waited 100 s for the placement, while the first table's shards were still moving.
It was offered 12,000 for 40 s of warm-up and 160 s of measurement, with `--hot append --burst range --check-export`. During the measurement, a random node or gateway was paused for 2 s about every 10 s,
the active coordinator once, and the 4 nodes of one machine were killed and erased. That machine's gateway and client stayed, since the report needs every client.

| | |
|---|---|
| Acknowledged per node | 11,990 |
| Acknowledgement p50, p99, longest gap | 0.58 s, 17 s, 7.2 s |
| Result delay p99, maximum | 188 s, 202 s |
| Burst of 50 million: acknowledged, applied | after 20.7 s and 32.3 s |
| Its deletion | after 14.8 s and 41.9 s |
| Export | 1,000 million rows in 246 s |
| Mismatches | none in 4.2 billion operations and the export |

The report's rate of 7,618 counts completions in a measurement that began before the first results were due. Acknowledgements were late after the takeover, when commits waited for `disk_space`, and after the lost host.
245 of the 250 clients had finished their part of the export after 150 s, and the disks were nearly idle from about 70 s on. The last two probably had the hot range's stripes; that was not checked.
