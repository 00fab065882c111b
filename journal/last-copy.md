# A node erased the last copy

## The bug

Two nodes. Node 0 is lost. Node 1 starts once on an empty directory, as it does when a mount is
missing. The registration was accepted, because node 0's replicas were still marked complete, and it
raised node 1's required checkpoint. When the real directory came back, it counted as outdated and was
emptied. The same acceptance deleted the `damaged-*` files of a tree with a corrupt manifest.

It escaped because the one test of a missing mount emptied every disk at once and ended with a reading
of the table. There the last node to register is refused, and the others are refilled from it.
The random simulator never destroys data on a second host before the first is repaired, and never
gives a directory back.

## Options

| Option | Result |
|---|---|
| Count only copies on nodes that are not down | Closes the reported steps, and gives the operator a message. But a lost node is `up` for one node timeout, also right after a restart of everything, which is when mounts go missing. It does nothing for a loss during the refill |
| Ask the other replicas before every reset | Closes that window, but not the loss during the refill |
| Make the reset reversible | Covers both, for as long as the log is retained |

All three are used, each where it is cheapest.

- An empty directory has nothing to erase, so the check of the control state is enough. The control
  state remembers the directory that it replaces: an id, the required checkpoint, and the complete
  ranges. If that directory returns while the rounds after its checkpoint are retained, those replicas
  are complete again, and it replays like a node that was down. Nothing is copied.
- The id is needed because checkpoint versions are ordered by incarnation. Without it the interim
  directory, which has a later incarnation and no data, would pass for a recent copy of the real one.
- A directory with an outdated or damaged tree is not admitted until another replica of each of its
  shards has answered a call with its current incarnation.

## How long the log is kept

The node on the empty directory needs no old round, so the log would be truncated within one flush
interval, and the real directory would be outdated. Keeping the log for the whole refill was rejected
without a measurement: small batches would fill the control state, and then commits would wait for a
refill of terabytes. The log is always kept until every node has checkpointed a round that was planned
after the replacement, which proves that the other copies outlived it. After that it is kept while a
backfill runs, up to about 1.6 MB of control state and half of the space that inserts may use.

## Old copies are set aside

The first fix erased an outdated tree or a damaged range once another copy had answered. The argument was that the
cluster could not use either again, and that a disk which is more than half full cannot hold both. But a refill of
terabytes takes hours. If its source is lost meanwhile, a copy that is a day old, or that lacks one block, is far
better than none. No test lost the source during the refill of a directory that had data.

| Option | Result |
|---|---|
| Rename the tree's files | They can be deleted only as a whole, so the disk must hold both copies. It does nothing for a damaged range |
| Copy a damaged range beside its old blocks | Merges of the range stay blocked, and old versions revive records whose tombstones the source has purged |
| Repair on another node, and retire the old replica | Needs a third host, and an outdated tree cannot count as a replica |
| Move the slices out of the tree by a manifest edit | Chosen. It copies nothing, serves both cases, and frees space range by range |

- **A full disk.** Each completed range frees about what it took, so the refill may use half of the reserve. It completes
  the keys that fit, their old pages are released, and it resumes. A corrupt manifest cannot be divided into ranges, so
  `damaged-*` files stay whole, and copies that do not fit beside them go to other nodes or wait.
- **Updates in memory** cannot be set aside, so the round that starts the backfill flushes them first. The old slices and the
  replica's later updates then have every version.
- **Using the copy is the operator's decision,** because the source may return, and an outdated copy breaks the promise of
  exact results. `--salvage` adds the slices to the tree again, and one command completes the replica and discards the others.
- **The decision is durable before the slices return.** Otherwise a crash between the two steps, and then the source's return,
  would complete an ordinary backfill with revived records, and the replicas would differ.
- **Two versions with stamp 0.** The partial copy and the old one can both have merged a key. The order of equal stamps
  followed the shape of each reader's tournament, so two reads could differ. Such versions are now ordered by value.

## Read errors

`EIO` from the segment log was returned to the caller and forgotten, because only a failed checksum
removed a segment. The scrub ignored the error, and recovery refused to start on it. It escaped because
the simulated disk could flip bits but never failed a read.

Treating the error exactly as corruption would have been a new bug: the segment was removed at once,
and a read error, unlike a wrong checksum, can pass. A damaged segment now stays on the disk until its
replacement is durable, and the replacement goes to another file. Likewise, a tree whose manifest
cannot be read is set aside, but every start tries it again until a new tree has a checkpoint.

Three more faults of this kind were found while reading:

- The scrub read through the log's read-ahead window, so a small segment was verified from memory
  after its first read. It now always reads the disk.
- It verified one segment per 10 s whatever its size. It now reads 300 KiB/s, at most two segments per
  second, and everything at once after it has found damage.
- An unreadable page that was only read ahead failed the read of an intact neighbour.

A failure to open or sync a log file still ends the process. That is damage to the file system itself,
and the node could not write a new copy either.

## A repair filled the disks

The insert limit protected the reserve from commits, but backfills never looked at the free space. It
escaped because the full-disk test lost no host, and the test of a repair under inserts had disks on
which the repair fits.

| Option | Result |
|---|---|
| Pause the copy at the reserve | A backfill holds the horizon, so deletes would commit but free nothing, and the copy would never resume |
| Restart the copy at intervals | Each restart is a round, and rounds are retained while a node is down. It also discards what was copied |
| Complete the copied keys, and suspend the rest | Chosen. A suspended replica holds no horizon, and restarts from a new round |

A node with suspended copies takes no inserts and no new replicas, so returning space goes to the
repair first. The coordinator moves a suspended replica to a node with space if there is one. Copies
still in the tree's memory count at their uncompressed size, and a checkpoint settles the account
before a copy gives up.

The log is retained during a suspended repair, as during any other, so deletes use some of the reserve
until the repair ends: each key once per holder, against a whole record that it frees.

## Before and after

With the changes to `src/node`, `src/log` and the two transition files reverted, all 14 tests of
`LastCopyTest`, `LogReadErrorTest` and `RepairSpaceTest` fail; with them, all pass. The stalled repair
left 0.5 MB of a 41 MB disk before, and leaves more than 3.7 MB now. With real processes,
`test_missing_mount.py` fails on 0.2.0, whose node registers "with an empty tree".

A disk that fails every read is the subject of [failed-disks.md](failed-disks.md).
