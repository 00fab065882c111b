# Results that wait only for what they need

## The problem

One cluster-wide answered round completed every result. A one-key lookup in a table of 10 rows took 38 s beside a
flood of another table on `hdd` caps, against 0.2 s on an idle cluster. It waited three times: for the sweep of its own
node to come round, for the sweeps of all other nodes, and behind the flood's rows in its stream. One damaged last copy
stopped the results of every table, because its queries held their node's answered round for ever.

The flood's own batches must stay at one number per node: 1,000 nodes have over 100,000 open batches.

## Completion

| Option | Why not, or why |
|---|---|
| A second answered round, for small batches | One costly small batch, such as a single whole-table range, holds it for everybody |
| That, with a list of unfinished batches per node | A flood of small batches makes the list as long as the open batches. Capping it loses the isolation exactly then. A lost element gives a wrong result |
| Markers from the nodes to the gateway | The gateway needs a second proof for restarts, drops and repeated queries, and a marker from nodes that leave a batch to the sweep |
| **Positive answers in the reports** | Chosen. A node lists the items that it has answered early. The share of the disk bounds their rate, a flood adds none, and a lost one costs only time |

The active coordinator derives each urgent item's nodes from the round's directory. A node is done with an item if
it has listed it, if its own answered round and floors cover it, or if it is not up. That is the old rule, applied to fewer
nodes, with one more way to satisfy it. The coordinator logs the completion as part of the entry's first command.

| Event | Why no row is missing |
|---|---|
| a node restarts, or goes down | The same entry gives the subscription a pending set. It is not complete until that is planned, and the new items are tracked like the first |
| a node drops a range that a job reads | It does so because of an entry that repeats those queries, and a report counts only if the coordinator has that entry |
| a shard moves | The old replica is removed only after its delivered round, which includes urgent jobs and blocked queries |
| a layout changes | A batch keeps the layout of its commit. If a listed key is striped, all stripes of the table are routed |
| the client subscribes again | The new subscription has a later first round. A subscription is tracked only from its first round on |
| a takeover | The new coordinator tracks the retained rounds again, and nodes repeat their last 64 answers for 10 s. Anything else completes by the answered round |
| `cluster recover` | It closes all results. The tracker is cleared, because round numbers may be used again |
| the rows are still on their way | An item is listed only when the gateway has accepted its last rows |

Damage needs the opposite kind of exception, since it must not hold large batches either. The tree keeps at most 32
stamp intervals per stream and damaged range, which cover the blocked queries, and leaves those out of its oldest
round. A first draft had one set for the whole tree. Then a batch that needed only a repaired range would have
waited for every other damaged range.

## Serving

A lookup reads one granule from each slice over its key. Filters were not added: 10 bits for each of about 30 million
buffered keys are 37 MB of a tree's 121 MiB, and the requests that they would save are the resource that a flood leaves over.

Admission takes at most half of the unreserved tokens. With a plain limit, a flood of 1,000-operation batches would
keep the bucket empty, and a one-key lookup would fall back to the sweep. The bucket holds 20 s because a refusal
costs a whole cycle: five lookups on one node, which 3.6% of the 10-key batches have on 8 nodes, must still fit after a few like them.

The first version charged a read's bytes without its rounding to pages, and a test of the share saw 24% too many bytes.

## Measurements

`tree_model --nodes 1 --rate R --small-batches`: `hdd`, `steady`, in virtual time, 600 s after a warm-up of 800 s. The delays are
those of one node's part of a batch, from the commit, and include its wait for earlier updates. A whole batch waits for
the slowest of about six parts, so its p99 is near the maximum here. The model's peak was 175,000 operations/s.

| Offered | Small batches | Flood acknowledged | Flood's delay p99 | Read requests/s | Part's p50, p99, maximum |
|---|---|---|---|---|---|
| 157,000 | no | 157,000 | 164 s | 71 | |
| 157,000 | yes | 157,000 | 169 s | 112 | 0.22, 1.02, 1.64 s |
| 157,000, seed 2 | yes | 157,000 | 171 s | 122 | 0.23, 1.13, 1.38 s |
| 166,000 | yes | 166,000 | 181 s | 127 | 0.27, 1.89, 2.80 s |
| 175,000 | no | 175,000 | 171 s | 79 | |
| 175,000 | yes | 163,500 | 195 s | 133 | 0.50, 180, 187 s |

So the lookups lower the peak by about 5%. Beyond that peak the node's rounds lag, and the parts arrive in bursts of
which the bucket refuses some.

Not done: a node applies rounds in order, so a small batch also waits for the lag of other tables' updates. A
lookup reads all its slices, although the newest version would often let it stop early.

With real processes on three loaded cores (2 nodes of 128 MiB on `hdd` caps, 2 million records each, a flood of 100,000
operations/s), `submit` of one lookup in a table of 10 rows took 9.8 to 18.7 s before, in four tries, and 0.34 to 0.62 s
after, in five. In the second run, `--small-batches flood` had a median of 0.19 s and a maximum of 3.5 s in 45 batches.

## Listed ranges filled the control state

Simulator seed 71001798 stalled with the wait reason `control_state`. A client with ten unconfirmed results waited for its
next commit, under a limit of 39 KiB. Each listed range counts 400 bytes until its batch is confirmed, so a batch of 16
lookups took 6.9 kB instead of 0.5 kB. By calculation, a client at 256 MiB could have left 7,000 such batches unconfirmed,
not about 100,000. The tests missed it because none combined a low limit with small batches that stay unconfirmed.

The coordinator now omits a commit's list if all lists would exceed a sixteenth of the limit. The batch stays urgent, and
is routed like one with more than 16 keys. Releasing a list at completion would not suffice, since a batch without a
subscription never completes. Under a limit of 32 KiB, 5 of 25 batches of 16 lookups committed before, and all do now.
