# Recovering the control log from the nodes

## The problem

The control log lived only in etcd. With all three directories gone, every node still had its data,
but nothing said which keys were where, which segments formed which batch, or which tables existed.
The advice was "restore the newest etcd data", and no such copy existed. Worse, the coordinators
created a new, empty cluster on the empty etcd and ignored the nodes without a word.

No test lost the whole store. The one that rolled it back put the newest contents back afterwards,
which only a simulator can do.

A periodic snapshot alone does not solve this. Each tree is durable to its own round, with parts of
later rounds. By then the directory has moved ranges and the old owners have dropped them, merges have
purged versions, and holders have deleted the segments that would complete a batch.

## The design: a write-ahead rule

The active coordinator keeps a *backup* on `replication_factor` + 1 nodes of different hosts: a
snapshot and the entries after it, as opaque bytes. The log records the *mark*, the newest position
that `replication_factor` of them have synced. One rule ties the nodes to it:

> A node changes its disk irreversibly only when the mark has reached the control state from which
> that change follows.

| Irreversible step | Where it waits |
|---|---|
| A commit to the tree's manifest | `TreeOptions::commit_barrier`, after the edits are chosen |
| Deleting a segment, an unreadable log file or a damaged tree | `LocalReplica::WaitForBackup`, between the decision and the deletion |

The first covers checkpoints, flushes, merges, the horizon, dropped ranges and tables, and resets,
since none of them is durable before its commit and no page is reused before it. Commits, rounds and
results do not wait: they are in memory, or only add segments.

## Why it is right

Let *s* be the position of the backup that a recovery uses.

1. **s is at least the mark.** The mark is on `replication_factor` hosts, a holder replaces its backup
   only with a later one of the same log, and the recovery takes the newest offer once fewer than
   `replication_factor` hosts are missing. As a second check, every node's checkpoint must lie in
   the backup's log.
2. **The disks fit the log up to s.** By the rule, each disk is what it could have been if etcd had
   stopped at *s* and the power had failed. The only surplus is segments of batches after *s*, which
   look like uploads that never committed. So the ordinary restart applies: every batch up to *s* rolls
   forward whole, and no tree has any part of a later one.
3. **Memory does not count.** Positions carry the number of recoveries. A node or gateway whose state
   is from before the last one exits, and a coordinator discards its state. Until then it can make
   nothing durable, because it never sees a later mark. Nobody calls it, because the recovered state
   lists it as down, and no node serves it, because the recovery changes the id in every call.
4. **No number is issued twice.** Sequence numbers, attempts, table ids and gateway incarnations
   (hence request, upload, stream and export ids) are seen by clients or name segments. The sequencer
   admits nothing that could take their sum more than 1,000,000 beyond the mark's, and a recovery adds
   1,000,000 to each. That exceeds the limit, so the recovered log issues nothing until it is in a
   backup itself, and a second loss repeats nothing either. Stamps, rounds, layout ids and node
   incarnations after *s* exist only in memory, by 2, and need no reserve.
5. **Readers start at the last stamp.** One thing passes between nodes outside the rule: a backfill's
   source may have purged up to a later horizon than the receiver knows. That is invisible at the last
   stamp, so the recovery ends all open results, exports and history.
6. **An intact log is never replaced.** The recovered snapshot enters the log as ordinary entries, each
   a compare-and-swap, and the transition refuses them unless the log is halted. Only a process or disk
   with an entry that the log lacks halts it. A node of another cluster halts only a cluster that has
   never had a table, which is what coordinators create on an empty etcd.

With fewer usable hosts than `replication_factor`, the mark needs only those that are left. Otherwise
the last host could never write a checkpoint. No batch commits in that state.

## Options

| Option | Why not |
|---|---|
| Snapshots, with the horizon, truncation, retirement and drops each held back in the transitions | Trees would still hold parts of later batches. Hiding a range of stamps needs a filter in every merge, sweep and scan, for ever, and each new kind of deletion needs its own rule |
| Holding back only the checkpoint's round | A commit also makes the updates of later rounds durable |
| Nodes see an entry only once it is in the backup | Loses no acknowledged batch if commits wait too, but adds a sync on a saturated disk to every round or commit |
| Every node stores the state with its checkpoint | 1,000 copies per checkpoint, and nodes are meant to hold less of the state |
| Snapshots without entries | The state can take a fifth of a process's memory, and a checkpoint would wait for all of it |
| Completing later batches from their segments | Their order and sessions exist only in the lost entries |
| Writing a checkpoint and a head into etcd | Two writes without one comparison: a second, delayed recovery could replace a live log |
| An offline command that reads the nodes' directories | Needs the disks of all machines in one place, to compare them |

Found while designing:

- A full disk regains space only through a commit, which now needs the backup. Hence two files that are
  allocated ahead and take turns, instead of a new file and a rename.
- A coordinator with an old state could apply the entries of a new log on top of it once that log was
  longer. Entries now name the term of their predecessor.
- A gateway that is cut off from the coordinators could have continued an export of a lost sequence
  number on recovered nodes, and mixed two histories. Hence the new id in calls.
- A node with an empty disk joins the empty cluster before the others halt it. The recovered cluster
  therefore accepts that cluster's id, and takes such a node as empty.

Found by a test: with commits up to 250 ms later, `FullDiskRefusesInsertsAndDeletesMakeRoom` stopped
for good with 4 KiB free. Merges had filled the disk, and the commit that would have freed their inputs
found no room in the manifest. That deadlock had always been possible, but commits used to win the
race. Extents now leave room for a commit (`CheckSpaceForCommit`).

## Cost

Acknowledgements [now wait for the backup](acknowledged-backup.md), which makes its writes more frequent than this.

A write to the backup is one request and one sync on three nodes, whatever the size of the cluster:
at most four a second while commits of trees wait, one a second while only numbers are issued, and none
when idle. A snapshot is written again when the entries take twice its size. Commits of trees are up to
250 ms later, and replaced pages stay allocated for that long.

These figures follow from the constants. The effect on a flood's throughput, and on 1,000 nodes, has
not been measured.

## Tests

`tests/simulation/control_recovery_test.cc` empties or rolls back the store at a seeded moment under
load, with or without restarts, a power loss or a lost host, and compares every copy with the model.
`BUFTREE_RECOVERY_SEEDS` sets the number of seeds. The suite's 12 pass, as did a run of 52 drawn from the
first 400. At the loss, 10 of the 12 have a backfill in progress, 2 a backlog, and 1 a striped range.

Without the commit barrier, 8 of the 12 fail. In the failures that were read, the recovery refused
because a tree was newer than every backup.
