# One tree per range, on extents with parity

**Problem.** Both replicas of a range flush and merge every update. With [parity in the log](log-parity.md), that is most of
what is written. One owner per range, whose extents lie on four hosts as three data extents and their parity, would survive the same lost host.
It needs fenced owners, a takeover and degraded reads, so the question was whether it gains at least 15% over the best design with two trees.

## The model

`tree_model --extent-data-fragments 3` gives each node one copy of its records, all of them swept.

| Part | Model |
|---|---|
| An extent | Each MiB of a tree's file lies on a random node, and its requests wait in that node's queue, under both caps |
| Parity | Every third write is followed by one on the next node, as large as the largest of the three. The manifest is mirrored |
| Network | 0.5 ms per request, and 8 Gbit/s. Its bandwidth is not shared |
| Spilled queries | Local, without parity |
| A lost host, after the repair | Three nodes have a third more records each, and both codes are 2+1 |
| Before the repair | `--degraded-reads 0.25`: a quarter of the extents are read from all three nodes, even where the pass needs those others too |

It has no takeover, no fencing, no paused store, and no CPU time for parity. The scheduler's constants are those for two trees.

## Measurements

`hdd`, `steady`, the standard size, seed 1, one run each, in virtual time, with the trees of `e8b4583`. A rate holds if acknowledgements take at most 1 s and results 200 s.

| Design | Nodes | Offered | Acknowledged | Holds | Result delay p99 | Read, written MB/s | Read requests/s | Space |
|---|---|---|---|---|---|---|---|---|
| Two trees, two copies of the log | 1 | 182,000 | 182,000 | yes | 171 s | 29.9, 30.6 | 84 | 2.51 |
| Two trees, log 3+1 | 4 | 200,000 | 200,000 | yes | 172 s | 31.3, 29.0 | 96 | 2.60 |
| | 1 | 206,000 | 206,000 | yes | 173 s | 31.3, 29.4 | 100 | 2.62 |
| | 1 | 212,000 | 201,800 | no | 199 s | 31.5, 28.9 | 111 | 2.72 |
| **One tree, log and extents 3+1** | 4 | 240,000 | 240,000 | yes | 171 s | 25.7, 30.6 | 52 | 1.86 |
| | 4 | 250,000 | 250,000 | yes | 178 s | 25.6, 31.0 | 54 | 1.93 |
| | 4 | 260,000 | 258,500 | no | 193 s | 25.5, 31.1 | 58 | 2.03 |
| | 4 | 280,000 | 249,300 | no | 218 s | 26.6, 29.9 | 59 | 2.04 |

With a lost host (`--records 42666667 --log-data-fragments 2`), per surviving node:

| Design | Nodes | Offered | Acknowledged | Holds | Result delay p99 | Read, written MB/s | Read requests/s |
|---|---|---|---|---|---|---|---|
| Two trees, repaired | 1 | 185,000 | 185,000 | yes | 187 s | 31.9, 27.8 | 109 |
| One tree, repaired | 3 | 215,000 | 215,000 | yes | 192 s | 28.8, 29.6 | 63 |
| One tree, always degraded | 3 | 180,000 | 107,800 | no | 206 s | 31.5, 15.0 | 57 |

## Result

- One tree holds 250,000 against 206,000, which is **21% more**, and its peak lies below 260,000 against 212,000. It writes 124 B per operation instead of
  143, takes 26% less space, and needs half of the read requests, because a flush gives each leaf-parent twice as much.
- The calculation had promised 275,000. Writes are the limit, while a quarter of the read cap is idle. Higher merge ratios might use it; they were not tried.
- Until a lost host is repaired, reads of whole stripes limit it to half of the repaired rate. A pass would have to decode from the extents that it reads anyway.
  Two trees before their repair are not modelled, so this has no counterpart.
- Replicas that sweep in turn might raise the rate of two trees, which is limited by reads. `--query-both-copies --bound 400` at 200,000 read 26.7 MB/s
  instead of 31.6 and wrote as much as before, at a space of 3.7. Writes then reach 93% of their cap at about 214,000, by extrapolation, which leaves one tree a lead of 17%.

The gain passes the threshold. One tree has not been built.
