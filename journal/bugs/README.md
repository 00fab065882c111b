# Bug reports

Each has the symptom, the cause, and the fixes that were tried. Each describes the code of its time; the manual lists
[those that are open](../../docs/known-issues.md).

## Coordinators and etcd

- [A recovery used the prefix of a damaged control backup](recovery-uses-damaged-backup.md)
- [Equally slow coordinators replaced each other](slow-coordinators-depose-each-other.md)
- [One coordinator of a new release stops a running cluster](new-coordinator-stops-old-cluster.md)
- [A term stays unfenced after random faults](unfenced-term-in-random-faults.md)
- [A control backup that had been unreadable outranked a later one](backup-generation-restart.md)
- [A recursive chown or chmod made the coordinators' directories count as copies](chown-counts-as-copy.md)
- [A coordinator took any directory as its own](coordinator-directory-identity.md)
- [A coordinator directory of a cluster's copy replaced the original's control state](coordinator-directory-of-a-copy.md)
- [`status` stayed healthy while a coordinator's disk hung](healthy-with-hung-coordinator-disk.md)
- [`status` was healthy while a coordinator could not use etcd](healthy-without-etcd.md)
- [At the upgrade, a coordinator that was down for long counts as another cluster's](lagging-coordinator-at-upgrade.md)
- [Members that were rebuilt from a restored copy counted as originals](members-rebuilt-from-a-copy.md)
- [A table in the cluster on an empty etcd hid the loss of the old one](new-cluster-hides-lost-etcd.md)
- [A paused gateway verified an old copy of the control log](paused-process-verifies-copy.md)
- [An upgrade replayed old control entries under new rules](replay-under-new-rules.md)
- [A restore in place of a coordinator directory went unnoticed](restore-in-place.md)
- [A restored etcd served until a node with a later entry started](restored-etcd-serves.md)
- [A restored control log did not wait for nodes that became active after the copy](restored-log-omits-later-nodes.md)
- [Coordinator directories from before the upgrade did not count as restored](restored-release-directories.md)
- [Coordinators with large etcd logs on slow disks did not start](slow-etcd-log-read.md)
- [The control backup of an idle cluster was never written again](stale-control-backup.md)
- [`status` came from a deposed coordinator](status-from-deposed-coordinator.md)
- [Coordinators did not start if every read of etcd's log took over 30 s](etcd-log-read-exceeds-timeout.md)
- [`cluster init` succeeded beside the running nodes of a cluster](init-beside-running-nodes.md)
- [A copy of etcd from 0.6.0 could serve with three copies](old-log-with-smaller-quorums.md)
- [A recovery dropped the last second of acknowledged batches](recovery-drops-last-second.md)
- [Updates were acknowledged with fewer backups than copies](updates-acknowledged-with-fewer-backups.md)
- [A recovery forgot a repair that `status` had shown as finished](recovery-forgets-finished-repair.md)
- [A paused coordinator continued its term on a restored etcd](paused-coordinator-resumes-old-term.md)

## Damaged and outdated copies

- [The outdated one of two differing copies was served](differing-copy-is-served.md)
- [Two copies on one host counted as two](copies-counted-by-node.md)
- [The directory lost or spread the mark of a damaged last copy](damage-mark-lost-in-join.md)
- [A damaged region was repaired one granule per second](damaged-region.md)
- [The last copy of a block stayed blocked after its read error had passed](last-copy-stays-blocked.md)
- [An outdated block passed its checksum](outdated-block.md)
- [An outdated block of 0.2.0 was served once 0.3 had merged it](outdated-block-after-a-merge.md)
- [An outdated block of 0.1.0 or 0.2.0 passed its checksum](outdated-released-block.md)
- [A leaving replica without a target blocked its shard's other repairs](repair-blocked-by-other-replica.md)
- [A restart forgot that a released data file is outdated](restart-forgets-outdated-file.md)
- [A small damaged region blocked all of a node's data from before the upgrade](small-damage-blocks-released-data.md)
- [A crash hid the truncation of `tree-data`](truncation-hidden-by-crash.md)
- [Damaged files counted as a complete copy](unnoticed-file-damage.md)
- [A read error in the result spool ended the node](unreadable-spool.md)
- [A damaged source of a layout change stopped the results of its table](damaged-source-blocks-layout-change.md)
- [A segment with enough fragments could not be read after two emptied disks](duplicate-fragment-ends-fetch.md)

## Deployment and status

- ["Replicas differ" omitted a node that was down](difference-omits-down-node.md)
- [`status` reported a former copy on an intact node](restart-sets-aside-no-copy.md)
- [A stopped cluster's directory reached its running copy](copied-cluster-ports.md)
- [A copy of a 0.2.0 cluster acknowledged the batches of its stopped original](copy-of-released-cluster.md)
- [`deploy stop` left processes running after an edit of the cluster file](deploy-stop-after-edit.md)
- [`deploy stop` ended another cluster's processes](deploy-stop-other-cluster.md)
- [`status` called a cluster without a spare host healthy](healthy-without-spare-host.md)
- [One start of a node with a large id stopped the cluster for good](large-node-id.md)
- [A replaced machine evicted its replacement](replaced-machine-evicts-replacement.md)
- [A rolling restart waited for what could not happen](rolling-restart-waits.md)
- [`status` was healthy with two coordinators on one host](healthy-with-coordinators-on-one-host.md)
- [A service whose credentials were mounted late stayed down](late-credentials-stop-restarts.md)
- [`purge` never exited while a node was down but accepted connections](purge-waits-for-down-node.md)
- [The status page misdrew the busiest ranges, rates after a gap, and a blocked repair](status-page-busiest-ranges.md)

## Disk space

- [On a full disk, a restart ended a node's checkpoints](empty-drop-stops-checkpoints.md)
- [A node did not start on a full XFS](node-does-not-start-on-full-xfs.md)
- [The admission by disk space missed some pending bytes](admission-misses-pending-bytes.md)
- [With disks of different sizes, deletes filled the smaller ones](deletes-fill-smaller-disks.md)
- [Deleting records from a nearly full cluster filled its disks for good](deletes-fill-the-disks.md)
- [A drained node with a full disk stopped log truncation](drained-node-blocks-log-truncation.md)
- [On a full disk, a drop frees no log file that it shares](drop-leaves-shared-log-files.md)
- [Frequent drops stopped all checkpoints](drops-starve-checkpoints.md)
- [A completely full disk could not free space](full-disk-cannot-free-space.md)
- [One full disk refused every lookup without a spare host](full-disk-refuses-lookups.md)
- [One full disk stopped the results of every table](full-disk-stalls-results.md)
- [A file system quota stopped all commits](quota-is-not-noticed.md)
- [After one write had hit a quota, all inserts stayed refused](quota-refuses-all-inserts.md)
- [Inserts were admitted as if each node had a disk of its own and an even share](inserts-admitted-by-mean-space.md)
- [Adding a smaller disk made the cluster refuse every insert](levelling-fills-small-disk.md)
- [A running node that cannot checkpoint stopped all commits in the end](node-without-checkpoints-stops-commits.md)
- [A batch above the insert limit could be committed without the check of each disk](raised-limit-skips-disk-check.md)
- [A repeated session could not pass its saved batches on a full disk](repeated-batch-needs-disk-space.md)
- [An export lacked acknowledged rows of a striped table that was dropped](slices-of-a-dropped-table.md)
- [A takeover forgets which disks are slow](takeover-forgets-slow-disks.md)
- [A backfill stored a whole record for each update](backfill-expands-patches.md)
- [A batch that had waited for a placement skipped the check of each disk](placed-batch-skips-disk-check.md)
- [After a takeover, inserts waited for space on nearly empty disks](takeover-stalls-inserts.md)

## Exports and restores

- [Restoring changes added a column that was ignored](increment-adds-ignored-column.md)
- [An export's message exceeded 4 MiB](export-message-above-4-mib.md)
- [An export with an updated record cannot be restored](updated-record-cannot-be-restored.md)
- [An export took any manifest for its own](export-accepts-any-manifest.md)
- [`export --at` refused a recent sequence number after many small batches](export-at-after-many-batches.md)
- [After a recovery, a takeover made `export --at` refuse recent sequence numbers](export-at-after-recovery.md)
- [A resumed export mixed the rows of two clusters](export-mixes-clusters.md)
- [A resumed export took the rows of a diverged copy of its cluster](export-on-diverged-copy.md)
- [Parts exceeded their size, and `part_bytes=0` never ended](export-part-size.md)
- [A killed writer's temporary parts kept an export from finishing](export-temporary-parts.md)
- [An export through a cut-off gateway gave wrong rows, or never ended](export-through-cut-off-gateway.md)
- [An export with a long ticket blocked a gateway's uploads](export-ticket-blocks-uploads.md)
- [An export neither completes nor fails while a striping lacks hosts](export-waits-for-blocked-striping.md)
- [An export waits without a message while a segment is unreachable](export-waits-for-unreachable-segment.md)
- [Writers of one directory destroyed each other's files](export-writers-race.md)
- [fastparquet read wrong integers from the output of `sort`](fastparquet-misreads-deltas.md)
- [`export --overwrite` gave up the last backup of an unreachable table](overwrite-of-unreachable-table.md)
- [Exports in partition directories were read without their manifests](partitioned-restore.md)
- [A restore into a table with another key merged records](restore-merges-keys.md)
- [A chain of exports with a partial one restored deleted records](partial-export-in-a-chain.md)
- [A record with a null in an added wide column could not be restored](added-wide-column-blocks-restore.md)
- [A chain of exports accepted the changes of a diverged copy](chain-of-diverged-copy.md)
- [The filters of unread export streams exceeded a gateway's memory](export-ticket-filters.md)
- [Reads by a generic Flight client used up the quota of exports](generic-client-pins.md)
- [DuckDB read wrong amounts from decimals of more than 38 digits](long-decimals-in-duckdb.md)
- [`export --range` took a second bound or quotes as part of a string](range-text-taken-as-value.md)
- [A released export returned the rows of later batches](released-export-reads-later-rows.md)
- [The checks of a restore missed some records, and refused disjoint exports](restore-checks-special-cases.md)
- [A restore replaced live records](restore-skips-check-for-records.md)
- [The snapshot of a new table could not be exported](snapshot-after-drop.md)
- [An export of a striped table's changes stalled with several threads](striped-changes-stall.md)

## Input files and values

- [A UUID or INTERVAL was stored as text without a conversion](uuid-stored-as-text.md)
- [A file that was added to a session made a saved file invalid](appended-file-changes-saved-file.md)
- [A column named " op" was executed as the operation](column-name-spaces.md)
- [A valid CSV value whose lines end with commas was refused](csv-address-is-refused.md)
- [The wrong line or delimiter was taken for the CSV header](csv-header-choice.md)
- [Rows of numbers above a wider CSV header were skipped as titles](csv-numbers-skipped-as-titles.md)
- [CSV output had wrong times, and error texts as values](csv-output-times.md)
- [Empty strings of a quoted CSV file became nulls](csv-quoted-empty-strings.md)
- [A row of only nulls in a CSV part was lost when the part was read](csv-row-of-nulls.md)
- [A CSV row with an unquoted comma was stored with shifted values](csv-shifted-row.md)
- [A stray quote in CSV absorbed rows](csv-stray-quotes.md)
- [`submit` refused title lines that 0.2.0 skipped](csv-titles-refused.md)
- [Two conversions changed a decimal](decimal-conversion.md)
- [Some Parquet files of DuckDB's version 2 were refused](duckdb-32-bit-deltas.md)
- [Extension type metadata crashed the gateway](extension-metadata-crash.md)
- [A fraction of a minute was read as one of a second](fraction-of-a-minute.md)
- [Input that changed or ended early was taken as complete](incomplete-input.md)
- [Type inference ignored the values after a column's first text](inference-stops-at-first-text.md)
- [Nested and mixed JSON values crashed or stalled the client](json-value-kinds.md)
- [A label decided the decimal separator of the amounts](label-decides-decimal-separator.md)
- [A column with text no longer contradicted another file's decimal comma](label-point-admits-comma.md)
- [One large record batch of an Arrow file exceeded the memory](large-ipc-record-batch.md)
- [Names that are not UTF-8 collided](names-not-utf8.md)
- [`sort` wrapped seconds within a list that overflow milliseconds](nested-seconds-overflow.md)
- [A null `string_view` slot overflowed the gateway's heap](null-view-overflow.md)
- [`submit` refused deletes and lookups for a `RangeIndex` that they do not need](submit-refuses-filtered-deletes.md)
- [`sort` refused a key that was mostly text](text-key-with-numeric-run.md)
- [Text got a type that changed its values or their order](text-type-inference.md)
- [One timestamp made every export of its table fail](timestamp-seconds-overflow.md)
- [Valid files were refused](valid-files-refused.md)
- [A whole float was saved as another decimal](whole-float-in-decimal.md)
- [The advice of a `submit-atomic` error stored nulls](atomic-ignore-column.md)
- [A file whose every row had an unquoted comma was stored with shifted values](csv-every-row-shifted.md)
- [Two stray quotes on nearby lines merged rows](csv-nearby-stray-quotes.md)
- [A CSV part without its manifest lost its string types](csv-part-without-manifest.md)
- [A row above an empty line was skipped as a labelled value](csv-row-skipped-as-labelled-value.md)
- [`--date-order mdy` swapped the dates with points of another file](date-order-swaps-dotted-dates.md)
- [An option with an empty value selected its default](empty-option-values.md)
- [Files with a counter after a point were applied in text order](file-counter-after-a-point.md)
- [INT96 timestamps with a negative day were misread, or refused](int96-negative-day.md)
- [A shared `delete_range` removed other records from a table with another key order](atomic-range-with-other-key-order.md)
- [Python lacked three guards against misread inputs](python-misread-inputs.md)
- [The storage of an extension type was stored as text](extension-storage-stored-as-text.md)
- [A bound that pandas stores as a `RangeIndex` could be dropped](range-index-bound-dropped.md)
- [`--update-columns` replaced whole records from rows without `op`](json-update-without-op.md)
- [Labels and lists were inferred to be numbers](labels-inferred-as-numbers.md)
- [A misnamed partition such as `end_date=` widened a range deletion](misnamed-partition-bound.md)
- [A RangeIndex level of a pandas MultiIndex was dropped](multi-index-range-level.md)
- [New checks refused ordinary CSV files, even those that a session had saved](ordinary-csv-refused.md)
- [A partition directory `end_ts=VALUE` was dropped from range deletions](partition-drops-range-bound.md)
- [A rewrite that kept the size and modification time went unnoticed](rewrite-with-equal-modification-time.md)
- [A rounded number with an exponent of three digits fitted an integer key](rounded-number-long-exponent.md)
- [A RangeIndex numbers the wrong rows after pyarrow has reordered them](stale-range-index.md)
- [Timestamp partitions were applied out of order](timestamp-partition-order.md)
- [`--text-column` that named no column was ignored](unmatched-text-column.md)

## Memory and rounds

- [A large view took nodes and coordinators above their memory](view-exceeds-memory-plan.md)
- [Passes that kept flushed updates took an overloaded node above its memory](passes-keep-flushed-updates.md)
- [The active coordinator of a large cluster exceeded its memory](coordinator-exceeds-memory.md)
- [One long aggregate was refused although its result was small](long-query-keeps-every-part.md)
- [Filtered streams of large records took a node above its memory](streams-copy-large-records.md)
- [Concurrent lists of tables took a gateway above its memory](replies-exceed-gateway-memory.md)
- [The index of large records outgrew `--memory`](index-of-large-records.md)
- [A batch whose large rows lay in one key range filled that range's disks](large-rows-in-one-range.md)
- [A cached item of a later round stopped the rounds for 5 s](later-round-blocks-load.md)
- [Nodes with many threads exceed a `--memory` of 64 MiB](many-threads-exceed-small-memory.md)
- [Records near 1 MiB took a node beyond a `--memory` of 64 MiB](small-memory-budget.md)
- [After a wide column was added, plain reads exceeded a gateway's memory](added-column-result-memory.md)
- [A count_distinct within its limit exceeded a gateway's memory, and silenced its stream](count-distinct-memory.md)
- [One batch of `expire` rows on a striped table exceeded the memory](expire-rows-on-stripes-exceed-memory.md)
- [Frozen snapshots kept range tombstones in memory without a limit](frozen-tombstones-exceed-memory.md)
- [The updates of one key were read a quadratic number of times](hot-key-patches-read-again.md)
- [Overlapping range deletions blocked the nodes](overlapping-range-deletions.md)
- [Subscriptions with a long filter took every role above its memory](pushdown-per-subscription.md)
- [One ticket with 64 string aggregates took a gateway to 1,500 MiB](repeated-string-aggregates.md)
- [One table's snapshot made every table refuse range deletions](snapshot-blocks-range-deletions.md)
- [A ninth pin, or a pin before a striping, kept range deletions in memory](pins-keep-range-deletions.md)
- [One table's pin used up the layout changes of all tables](pin-uses-all-layout-changes.md)
- [A large index, or a scan beside running passes, exceeds the tree's memory (open)](tree-exceeds-its-memory.md)
- [Repeated queries stopped the rounds of a routed cluster](repeated-queries-stall-rounds.md)
- [After a node was declared down, every process kept all open batches](repeated-batches-fill-the-views.md)
- [Aggregates of many windows repeated their whole batch](window-aggregates-repeat-their-batch.md)
- [A queue of small batches held the answered round back for two minutes](urgent-queue-after-a-flush.md)

## Network partitions and lost nodes

- [The death of a starved node stopped commits and results](dead-starved-node.md)
- [A batch was acknowledged although its holders had left](commit-with-departed-holders.md)
- [One gateway without coordinators failed submissions and hung results](cut-off-gateway.md)
- [Dead segments in the active log file had a batch refused](dead-segments-refuse-a-batch.md)
- [The nodes worked for the streams of a lost gateway for 30 s](lost-gateway-stalls-the-sweep.md)
- [Clients kept using a gateway that was cut off from the nodes](gateway-cut-off-from-nodes.md)
- [Results hung if no member of a routing group reached the gateway](group-without-a-route-to-a-gateway.md)
- [Levelling moved data to nodes that no gateway reached](levelling-to-unreachable-nodes.md)
- [A one-way partition delays the first refusal](one-way-partition.md)
- [Queries were acknowledged while an unreachable segment blocked their results](queries-after-unreachable-segment.md)
- [A removed node's memory limited all later batches](removed-node-limits-segments.md)
- [A restarted node stalled the rounds of a routed cluster](replay-stalls-routed-rounds.md)
- [A slow link makes a gateway refuse large batches](slow-link-refuses-batches.md)
- [One name without an answer kept every process from joining](name-lookups-share-one-thread.md)
- [A node that kept restarting was never replaced](restart-loop-is-never-replaced.md)

## Placement and hot ranges

- [A hot range in a shard that spans two tables was never striped](hot-range-beside-another-table.md)
- [A whole-table range with a limit returned the wrong rows](limit-over-adjacent-stripes.md)
- [Levelling delayed the striping that five tests waited for](levelling-delays-striping.md)
- [One unreachable stripe refused its whole interval](unreachable-stripe-refuses-interval.md)
- [Retries counted as traffic, and a finished flood stayed the busiest range](stale-traffic-samples.md)
- [The levelling of queries could move the same shards back and forth](query-levelling-oscillates.md)
- [Striping a range with records near 1 MiB aborted every gateway](striping-copy-overflows-segment.md)
- [An urgent query of a hot key made no progress](urgent-hot-key.md)
- [Large merchants with adjacent ids were cut by time, not striped](adjacent-merchants-at-load-edge.md)
- [Hot ranges in the 255th table made the whole cluster unusable](table-255-striping-crashes.md)

## Python

- [Python failed on the last records of a long range](python-keeps-rows-beyond-the-limit.md)
- [A failed `subscribe` ended the earlier subscription to the same batch](failed-subscription-drops-earlier.md)
- [A nested call of a Python session was acknowledged but never sent](nested-session-call.md)
- [A named pandas `RangeIndex` was stored as null](pandas-range-index-is-null.md)
- [A pandas index of consecutive identifiers was dropped](pandas-range-index.md)
- [An `execute_many` that ended early left results unconfirmed](python-abandoned-results.md)
- [`execute_many` hung once the main thread had returned](python-after-main-thread.md)
- [A thread that a result's callback started was killed at exit](python-callback-thread-is-daemon.md)
- [`on_acknowledgement` truncated the iterable's next reader](python-callback-truncates-reader.md)
- [`Client.close` beside a call crashed the interpreter](python-close-crash.md)
- [A daemon thread that keeps subscribing can prevent Python's exit](python-daemon-subscriber-prevents-exit.md)
- [An `execute_many` in a daemon thread prevented the exit](python-daemon-thread-prevents-exit.md)
- [Wrong arguments of `execute_many` and `execute_resumable` did not raise at the call](python-deferred-argument-error.md)
- [The generator of a failed call was cleaned up during the repeated call](python-deferred-generator-cleanup.md)
- [Python errors said that nothing was applied of a saved batch](python-denies-saved-batch.md)
- [Batch functions that shared a DuckDB connection gave empty batches](python-dependent-batch-functions.md)
- [The iterable of an ended loop truncated the reader of the repeated call](python-ended-iterable-truncates-reader.md)
- [An export with an enumeration in `key_range` was empty](python-enum-key-range.md)
- [Python crashed at exit after a failed or interrupted `submit_many`](python-exit-during-upload.md)
- [Python crashed at exit with an unfinished `execute_many`](python-exit-with-open-stream.md)
- [Reading an ended result did not raise `ResultExpiredError`](python-expired-result-class.md)
- [An export's reader ended normally after an error](python-export-reader-ends.md)
- [A forked Python worker hung](python-fork-hang.md)
- [Python skipped retries of result reads and confirmations](python-gives-up-early.md)
- [An outage while a result stream was idle failed its next batch](python-idle-result-stream.md)
- [Ctrl-C left the result of `execute` pinned, and the table of `sort`](python-interrupt-leaves-resources.md)
- [Ctrl-C during Python's cleanup left a pin or a table](python-interrupted-cleanup.md)
- [`execute` cancelled a result that it could not hold](python-large-result-is-cancelled.md)
- [`key_range` refused NumPy's integers](python-numpy-key-range.md)
- [NumPy integers failed or hung as sequence numbers](python-numpy-sequences.md)
- [An `execute_many` that outlived its client left its results pinned](python-pipeline-outlives-client.md)
- [An ended `execute_many` takes one more batch from its source](python-pipeline-takes-a-batch.md)
- [Python still stored a `RangeIndex` as null if `op` was `INSERT`](python-range-index-with-uppercase-op.md)
- [Python rounded the chunks of a reader](python-reader-cast.md)
- [A repeated Python call lost rows to the upload of the call before it](python-repeated-call-overlaps-upload.md)
- [An `execute_many` that ends early left the results of its batches in flight](python-results-in-flight.md)
- [Python retried a slow refusal once for each gateway](python-retries-past-timeout.md)
- [A column of short string views crashed Python](python-short-string-views.md)
- [Python ordered results by the wrong column](python-sort-key-path.md)
- [`execute_resumable` stopped the loop of another token's session](python-stops-session-of-other-token.md)
- [A generator that refilled one buffer lost rows](refilled-batch-buffer.md)
- [`submit_atomic` was acknowledged without one table's rows](python-atomic-batch-drops-readers.md)
- [The unacknowledged batch of `submit_atomic` could not be submitted again](python-atomic-unacknowledged-batch.md)
- [A filtered export in Python could exhaust its retries while it advanced](python-export-progress-without-rows.md)
- [A schema requested of an export crashed Python or changed values](python-export-requested-schema.md)
- [An iterable that waits for its own batch deadlocks without `yield None`](python-iterable-waits-for-own-batch.md)
- [`execute_resumable` reported readable results as expired](python-overflow-reported-as-expired.md)
- [A refilled dictionary turned an insert into a delete](python-refilled-dictionary.md)
- [`execute_resumable(session=None)` applied its batches on every run](python-resumable-without-session.md)
- [`submit_atomic` left a table empty that shared a stream object](python-shared-stream.md)
- [A stream that Python had already read was saved as an empty batch](python-consumed-iterator.md)
- [A DataFrame in a filter meant the names of its columns](python-data-frame-as-filter.md)

## Results and pins

- [A node that had spooled results never caught up](spool-never-catches-up.md)
- [A jump of the coordinator's monotonic clock expired results, pins and sessions](clock-jump-expires-results.md)
- [A scan over deleted keys was refused as stalled](empty-chunks-count-as-stall.md)
- [A repeated `submit` accepted another cluster's result file](foreign-result-file.md)
- [A read-only token could subscribe on another token's result stream](foreign-result-stream.md)
- [Result streams of large records took a gateway beyond `--memory`](gateway-memory-of-result-streams.md)
- [Open: results are late under overload](late-results-under-overload.md)
- [Many paused readers delay active readers of the same keys](many-paused-readers.md)
- [A dozen paused readers stopped all other results](paused-readers.md)
- [An export's pin expired up to 60 s early](pin-expires-early.md)
- [Ranges with a limit took quadratic time](quadratic-limited-ranges.md)
- [`release-pins` ignored an empty option](release-pins-empty-option.md)
- [A repeated `submit` accepted a result file with other columns](result-file-with-other-columns.md)
- [Results waited for unreachable keys that their queries did not read](results-wait-for-unread-keys.md)
- [A backfill continued another backfill's scan](stale-scan-cursor.md)
- [Coordinators could disagree on `subscription_revision`](subscription-revision-differs.md)
- [A killed `submit` left files among its results](temporary-result-files.md)
- [An urgent batch escaped the limits of its stream](urgent-stream-limits.md)
- [Idle streams of a wide table exceeded a gateway's memory](wide-table-streams.md)
- [Range tombstones: bugs found before their release](range-tombstones.md)
- [Cancelling a drain left lookups without their rows](cancelled-drain-skips-queries.md)
- [An aggregate of the last records of a long range was refused](descending-limit-aggregate.md)
- [Aggregates lacked rows while an empty table got its first load](empty-table-move-drops-aggregates.md)
- [A filter compared with another value than the user meant](filter-text-taken-as-value.md)
- [A result completed without the rows of an unreachable range](interrupted-pass-skips-unreachable-range.md)
- [A count_distinct of 100 values was refused if two long ranges overlapped](overlapping-count-distinct.md)
- [A resumed stream waited for unreachable ranges that it did not read](resumed-stream-waits-for-unrelated-range.md)
- [A retiring replica was removed while it still answered the queries](retiring-query-node-removed.md)
- [Concurrent subscriptions to one batch gave a second completion without rows](second-completion-without-rows.md)
- [A small batch of overlapping ranges with a filter never completed](urgent-pass-oversized-frame.md)

## Salvage

- [A copy from before a salvage changed the rows of later sequence numbers](copy-from-before-a-salvage.md)
- [An export resumed across a salvage, with old rows](export-resumes-across-salvage.md)
- [A node's real directory was refused after a start on a small file system](former-directory-after-suspended-refill.md)
- [`--salvage` served ranges that the old copy had only in part](salvage-during-layout-change.md)
- [After a salvage, a replica kept what it had copied from the lost source](salvage-keeps-partial-copies.md)
- [`--salvage` lacked updates that the node had received after it set its copy aside](salvage-loses-later-updates.md)
- [`--salvage` served keys that the old copy never had](salvage-of-keys-never-held.md)
- [`--salvage` served nothing from an outdated directory that a release wrote](salvage-of-released-directory.md)
- [`--salvage` left the shards unreachable in which the old copy had no record](salvage-omits-empty-shards.md)
- [A salvaged copy counted as intact without a verification](salvaged-copy-not-verified.md)
- [A salvage lost more than it had to, and more than the operator had accepted](salvage-loses-more-than-it-must.md)
- [An increment since a lost snapshot neither ended nor failed](increment-of-lost-snapshot-hangs.md)
- [After a salvage, snapshots, increments and waiting results had later rows](salvage-serves-later-rows.md)

## Security

- [The hash of the machine id had no key](unkeyed-machine-id.md)
- [One token's idle calls blocked or refused the calls of others](gateway-memory-shared-by-tokens.md)
- [A token that was revoked just after a gateway stopped kept its pins](revocation-beside-stopped-gateway.md)
- [A revoked token kept its pins if all its gateways were replaced](revocation-with-replaced-gateways.md)
- [A token could not continue a session that was larger than its quota](session-larger-than-quota.md)
- [A TLS connection never renewed its keys](tls-key-record-limit.md)
- [An unreadable token list kept revoked tokens valid](unreadable-token-list.md)

## Sessions and requests

- [A commit without a full backup blocked its client for 250 s](unreplicated-batch-blocks-client.md)
- [Valid batches reached the limits of segments and of a command](slow-uploads-reach-segment-limit.md)
- [`submit` advised a repetition that applied files twice](forgotten-session-advice.md)
- [`submit` hung if its session had been forgotten](forgotten-session-hang.md)
- [A session of more than 65,536 files could not be repeated](forgotten-batches-stop-a-repetition.md)
- [Older Go clients lost the class of errors with a reason](grpc-go-status-details.md)
- [Two limits were not stated clearly](unclear-limits.md)
- [A refusal outlasts `--retry-timeout`](refusal-outlasts-retry-timeout.md)
- [A gRPC `retryPolicy` applied a batch twice](grpc-retry-applies-twice.md)
- [A gRPC `retryPolicy` dropped a table twice](grpc-retry-repeats-actions.md)
- [Some invalid batches did not end their attempt](invalid-batch-keeps-attempt.md)
- [A late copy of a request undid a later one](late-request.md)
- [Paused uploads made a slow one reach the limit on segments](paused-uploads-keep-memory.md)
- [One JSON request blocked a gateway for seconds](quadratic-json-request.md)
- [`release-pins --session` does not find the session of a read-only token](release-pins-of-read-only-session.md)
- [A repeated Python job failed at an invalid batch that it had skipped](repeated-invalid-batch.md)
- [Uploads and result streams moved to a later table of the same name](requests-reach-recreated-table.md)
- [The log acknowledged an upload id that held other contents](reused-upload-id.md)
- [`submit --session` exited with 3 for an unreachable cluster](session-exit-code.md)
- [Slow concurrent uploads were rejected as too large](slow-uploads-segment-limit.md)
- [`add-column` made a saved `update` batch invalid](added-column-invalidates-update.md)
- [A ticket that repeated a sequence number stopped all commits](repeated-sequence-numbers.md)
- [A repetition rejected its own result files after `add-column`](repetition-rejects-result-files.md)

## Sorting

- [`sort --format csv` mixed decimal points and commas](sort-mixes-decimal-separators.md)
- [`sort` held all rows whose keys share 64 KiB](sort-keys-that-share-64-kib.md)
- [An interrupted sort left an inconsistent directory](sort-cleanup.md)
- [`sort` changed codes beside integers and JSON strings](sort-code-after-json-strings.md)
- [The common type of sort's files did not hold their values](sort-common-type.md)
- [`sort` exceeded `--memory` by a fifth for ordinary rows](sort-free-pages.md)
- [With a cluster, `sort` held all rows whose keys share 960 bytes](sort-long-prefix-in-cluster.md)
- [`sort` still ordered some keys of numbers or dates as text](sort-mixed-key-as-text.md)
- [`sort` refused a key of codes after `nan`](sort-nan-before-codes.md)
- [A sort could finish its output after a signal](sort-signal-overtaken.md)
- [sort exceeded its memory and its part size](sort-sizes.md)
- [Output of `sort`, a RangeIndex and a counter were partly ignored](sorted-and-indexed-input-loses-values.md)

## Tests and documents

- [Two paused backup holders changed the state that a test needs](two-paused-backup-holders.md)
- [A test compared etcd's members at a compacted revision](member-comparison-at-a-compacted-revision.md)
- [The quick run settled at a random fraction of the peak](quick-run-search.md)
- [The test of a drop on a full disk raced with the flush](drop-test-repeats-keys.md)
- [A test of etcd's rebuild aborted now and then](etcd-test-inherits-lock.md)
- [The test of late results raced with the pause detector](late-results-test-race.md)
- [The parity test killed a second node before the first loss was noticed](parity-test-killed-a-second-node-early.md)
- [The test of windows sent its deletes to a table without a name](positional-operation-fields.md)
- [The documents claimed speeds of other builds, and contradicted each other](published-claims.md)
- [A session test failed under ThreadSanitizer now and then](session-test-data-race.md)
- [ThreadSanitizer reported a race on an Arrow buffer now and then](shared-buffer-race-report.md)
- [Tests that assumed a fast machine](tests-that-assume-speed.md)

## Other subjects

- [CSV output changed spellings, and hid null rows](csv-output-changes-text.md)
- [An erased node got complete replicas after its drain was cancelled](reactivated-node-was-erased.md)
