# Pinned stamps and frozen snapshots

## Problem

One unconfirmed lookup held the horizon of its table. Merges passed it twice, by generations, and then stopped, so every
sweep read every update since. On 2 nodes at 88% of their peak, 0.3.2 fell to 51% of the rate in 8 minutes, with results after 194 s
against a bound of 40 s. A nightly export of most of an hour does the same. The last row of the table below confirms the cause in the model.

## Options

Only the last one was built. The figures of the others are calculated.

| Option | Cost |
|---|---|
| Merges keep the versions that a pin sees, in the leaves | The least code. But once the table has turned over, every sweep reads, and every merge writes, twice the leaves |
| Drop the generations that no pin reads | A generation's readers also need the slices of all later ones. Undoing merges for space, and merges that respect the horizon, assume that chain too |
| The same, and the current leaves keep stamps and tombstones | Old and new leaves then form one history. The tombstones grow without a bound: about 1.9 times the leaves after 15 bounds of `steady` |
| A self-contained list of extents for the pin, after which the horizon passes it | Merges, flushes and generations need no change. Readers choose their runs by stamp, and a backfill must join them |

| Question | Chosen | Rejected, and why |
|---|---|---|
| What the control state publishes | The 8 largest gaps between a table's pins, found once per second | All pins: a flood has thousands of open batches. An omitted or outdated gap is safe, and an omitted pin is not |
| When to freeze | Once the gap's versions take a quarter of the snapshot | At once: an idle tree merges from a ratio of 1/16, so each pin could cost 16 times the updates that follow it |
| The stamp of a state in a joined history | The last stamp of the older snapshot | The horizon of the newer input: it differs from key to key |
| The target of a backfill | Its horizon returns to the oldest pin with the drop | Copying each snapshot by itself: a second protocol, and unchanged records would be sent once per snapshot |

A snapshot cannot be undone when the disk fills, so it is frozen only where a whole copy fits.

## Measurements

`tree_model --nodes 1 --profile hdd --mix steady --rate 155000 --length 11`: 4 bounds of warm-up and 11 measured ones, at 86% of the
model's published peak. Virtual time, seed 1, one run each. Space is a multiple of the compacted size.

| Options | Completed | Acknowledgement p99 | Result delay p99 | Read, written per operation | Space |
|---|---|---|---|---|---|
| none | 153,800 | 0.03 s | 146 s | 191, 183 B | 2.20 |
| `--abandoned-result` | 154,500 | 0.03 s | 147 s | 194, 181 B | 3.26 |
| `--abandoned-result --ignore-gaps`, as in 0.4.0 | 69,300 | 19.7 s | 725 s | 278, 166 B | 5.77 |

`python -m benchmarks.failures --nodes 2` at 57,552 operations/s, with a bound of 40 s. One run each, side by side on two cores of a shared machine.

| Scenario | Bounds | Completed | Longest acknowledgement | Longest result delay | Bounds with a result over 40 s | Peak disk use |
|---|---|---|---|---|---|---|
| `none` | 10 | 99% | 0.4 s | 45.0 s | 1 | 0.86 GB |
| `abandoned_result` | 15 | 100% | 0.3 s | 46.6 s | 3 | 1.35 GB |

The control run misses the bound too. The 0.48 GB are one copy of the trees with their slices at the time of the pin, not a compacted one.

## Snapshots of moved shards

`IsolationTest.ReleasedPinsFreeTheirVersionsAndFail` overwrites a pinned table 40 times, and its largest tree was above the expected 4 times the table. Its nodes also counted about 50 snapshots for
two pins. Both come from backfills. The table is pinned while it is small, and is then placed and levelled. The target of each move freezes the keys that it has received, and counts that.
Its horizon is at the pin until then, so its extents have the pinned state, the next one, and every update during the move. The snapshot kept all of those until the pin ended.

| Option | Result |
|---|---|
| Merges drop the versions in a gap | The gap ends where the backfill starts, so the updates during the move stay |
| Copy each snapshot into extents of its own | The second protocol that is rejected above |
| Rewrite a snapshot without the versions that its readers do not see | Chosen, where those are a third of its bytes. A snapshot of leaves that were merged before the pin is never rewritten |

| Bytes, simulated, one run each | Before | With `SnapshotCompactor` |
|---|---|---|
| That test, largest tree, for a table of 360,000 | 2,002,944 | 741,376 |
| Its retained bytes per node, beside 165,000 to 205,000 of leaves | 1,004,588 to 1,527,898 | 238,283 to 514,893 |

The first version took the versions below the snapshot's end for seen. But its last reader is one stamp lower, and a backfill gives the next state exactly that stamp.
A snapshot then stayed at 1.79 copies in `PinCostsOneCopyAfterABackfill`, which allows 1.25. The figures above are from before that correction.

## Wrong guesses

- A first test froze 1.65 copies. It reported the gap only after twice the table had been overwritten, and an idle merge had by then
  mixed later versions into the leaves. A snapshot has whole extents, so a late freeze costs more. Nodes evaluate the gaps once per second.
- The property test's own backfill gave a wrong row at one seed. It had left out the rule of `AdvanceHorizon` that a copy omits the versions
  behind one that the horizon has passed. The node's backfill has that rule.

Sixty scenarios of the simulator, which now has a client that fetches its results late, froze 8,548 snapshots, empty ones included, and read them 10,502 times.
