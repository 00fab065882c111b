# Every place that deletes data

After a node had erased a last copy ([last-copy.md](last-copy.md)), every call in `src/` and `python/`
that removes, renames over, truncates, punches a hole in or resets stored data was read. The search
was for `RemoveFile`, `RenameFile`, `CreateFile`, `PunchHole`, `DropRange`, `DropTable`, `unlink`,
`rename`, `remove_all`, `truncate`, `O_TRUNC` and their Python counterparts, and then for the control
transitions that lead to them. The directories of etcd are the subject of [etcd.md](etcd.md).

The rule: nothing that may be a needed copy is deleted before its replacement is durable. The state
`up` is no evidence that a copy exists, because a lost node keeps it until a timeout has passed.

## Found unsafe, and changed

| Place | What was wrong | Now |
|---|---|---|
| `LocalReplica::AcceptRegistration` empties the tree | A replica on a dead node counted as a copy | Only after another complete replica of every stored shard has answered. A directory that can replay the log is not emptied at all, and any other is set aside until it is replaced |
| `RemoveDamagedTrees` | Ran at the registration, before anything was copied | Runs when every shard is complete on the node or has all its copies elsewhere, however full the disk is |
| `SetTreeAside` | A second damaged manifest renamed a nearly empty tree over the first one | Each tree gets its own names |
| `DamageRepairer` drops a damaged range | The other replica only had to be `up`, and a read error may pass | The other replica must answer first, and the range is set aside until it is replaced |
| `SegmentLog::ReadSegment` | Removed a segment that failed verification, and so perhaps its file | The segment stays until a new copy is durable or it is dead |
| `export --overwrite`, `sort --overwrite` | Deleted the complete output first, so a failed run left none. An export may be the only backup | It moves to `_replaced/`, which is deleted after the new manifest is durable |
| Python's `_complete_export` | Deleted every `part-*` file outside the manifest, also another program's | Only names that an export writes, as in C++ |

## Nodes

| Place | Why it is safe |
|---|---|
| `SegmentHolder::RemoveDeadSegments` | An update segment is dead once every replica has its round in a checkpoint, and a down node with replicas stops that round from advancing. A query segment is dead once its results are closed. An uncommitted one needs a fence in the control log. Nothing is removed before the registration has compared the disk's log position, or while the cluster is halted |
| `GroupCommitLog::DeleteFiles` | The file has no indexed segment and no damaged one, and recovery read all of it |
| `RecoverLog` deletes files without records | Every page was read and no record passed its checksum. A file with a read error is kept until the node lacks no segment |
| `LogFile::Create` replaces a file | The name has 64 random bits |
| `RoundApplier::AdoptDirectory`, ranges that left the node | A complete replica leaves the directory only when `replication_factor` others are complete, or with its table or layout. One that is damaged may leave earlier, and is set aside |
| `RoundApplier::AdoptDirectory`, a backfill starts | A copy that was complete is set aside first. Ranges that it counts on now are exempt, for a former directory that replays |
| A suspended backfill restarts | It drops only the part that was never complete |
| `RestoreDamagedTree` removes the new tree | That tree has no checkpoint, so the cluster counts on nothing in it. The order of the steps keeps the old data file from meeting the new manifest |
| `ResultSpool::Open`, `FreeChunk` | Results are computed again after a restart, and a chunk is freed after its delivery |
| `BufferTree::DiscardQueries` | The entry that registers the node also has its queries repeated |

## The tree

| Place | Why it is safe |
|---|---|
| `DataFile::ReclaimPages` | A page is released by the last extent that refers to it, and removed extents are held until the manifest edit is durable |
| `DataFile::FinishRecovery` frees unreferenced pages | It runs only after the whole manifest has passed its checksums and has been synced. A missing manifest beside a data file that is not empty is corruption |
| `Manifest::WriteSnapshot` renames over the manifest | The new file is synced first. The temporary file is never the only manifest |
| Merges discard versions and tombstones | Only below the horizon, which results, exports, running backfills, layout changes and the node's own durable round hold back |

## The control state

| Place | Why it is safe |
|---|---|
| `TruncateRounds` | Every node that has replicas has reported the round as durable. It waits for nodes that are down, and for a former directory |
| `RemoveRetiredReplicas` | All `replication_factor` lasting replicas are complete and in checkpoints. If one of them has just been lost, that is one fault with full redundancy |
| `SetReplicas` | It erases only incomplete replicas, or those of a table without a committed byte |
| `SettleLayoutChanges` | The new layout's copies are in durable rounds, and the horizon has passed every reader of the old one |
| `DropTable` | Asked for by name, with a token that may write |
| Expiry of results, exports and history | Documented retention times. The later request fails; it is never answered wrongly |

## Clients and tools

| Place | Why it is safe |
|---|---|
| `ClaimOutputDirectory` removes an unfinished output | It has no manifest, no writer holds its lock, and a directory with foreign files is refused. `--resume` continues it instead |
| `CompleteExport`, `RemoveProgressFiles`, the cleanup of `sort` | Only names that these commands write. Progress files go after the manifest is durable. `sort` refuses input from its output directory |
| `RangeLog` and `_read_log` truncate | Only an incomplete last line, under the range's lock. Its part is written again |
| `AtomicFile`, `create_file`, `ReplaceFile` | The new contents are synced before the rename. Only their own temporary file is unlinked |
| `ResultDirectory` replaces `SEQUENCE.parquet` | Within one cluster the contents are equal. The result is confirmed after the file is durable |
| `AnonymousFile`, `CreateTemporaryDirectory` | They remove what `mkostemp` and `mkdtemp` have just created |
| The tables of `sort` and `bench flood` | Their names are random. `MessageTable::Drop` first checks the schema |
| `bench flood --timeline` truncates its file | An output file that the user names |
| `credentials --revoke-token` | The name is validated and must be in the token list. An authority's key is never replaced |
| `WriteSystemdUnits` | Only files that start with its own header |
