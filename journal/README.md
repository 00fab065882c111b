# Journal

One file per design decision, with its options, measurements and failures. Each describes the code of its time.
[Bug reports](bugs/README.md) have their own index.

## Rounds, commits and results

- [A burst of 50 million inserts](burst.md)
- [Why a cluster, and not an embedded library](cluster.md)
- [Persist first, order afterwards](commit-order.md)
- [Reason codes for errors](error-reasons.md)
- [Small open issues of the clients and the protocol](open-client-issues.md)
- [An exchange that overload cannot amplify](exchange.md)
- [Gateways](gateways.md)
- [One client or table must not stop or bloat the others](isolation.md)
- [Knowing that a result is complete](result-completeness.md)
- [Rounds: pull, one shared state machine, and a windowed barrier](rounds.md)
- [Stalls: paused processes and slow disks](stalls.md)
- [Transport: small frames beside bulk data](transport.md)
- [Results that wait only for what they need](urgent-results.md)
- [Pacing commits, and dividing queries](commit-pacing.md)
- [Holding the peak under overload](overload.md)
- [Results near the peak](results-near-the-peak.md)
- [Result delivery](result-delivery.md)
- [Reading spooled results back](spool-reads.md)
- [Building the segments of one upload in parallel](parallel-segments.md)
- [An index at the end of each full log file](log-index.md)
- [The log with parity](log-parity.md)
- [Filters, aggregates and descending ranges](pushdown.md)
- [Atomic batches, added columns and named snapshots](table-changes.md)
- [Checking that aggregates are complete](aggregate-completeness.md)
- [Disk shares across a takeover](disk-shares.md)

## The control log

- [Creating a cluster explicitly](cluster-init.md)
- [Recovering the control log from the nodes](control-recovery.md)
- [Open batches leave the nodes](control-views.md)
- [Hazards of the bundled etcd](etcd-version-hazards.md)
- [The control log in etcd](etcd.md)
- [No scans in followers](follower-scans.md)
- [Every term is fenced on the nodes](term-fence.md)
- [Which rollbacks can be detected](undetectable-rollbacks.md)
- [Acknowledging a batch only once the control backup has it](acknowledged-backup.md)

## Placement and scale

- [Slow hosts in a routed cluster](slow-hosts.md)
- [Starved nodes](starved-nodes.md)
- [Holders that wait for memory in a large cluster](holder-memory.md)
- [The tail of an export](export-tail.md)
- [Placing a table when it stops being small](final-placement.md)
- [Placing a table from its first batches](first-batches.md)
- [Hot ranges: exports, one hot key, and the limit on updates](hot-range-followups.md)
- [A hot range that moves](moving-hot-range.md)
- [Spreading hot ranges](hot-ranges.md)
- [Levelling and placement](levelling.md)
- [A cost model in the simulator](scale-model.md)
- [From 8 to 1,000 nodes](scale.md)
- [Spreading a burst from its first round](spreading-bursts.md)
- [Striping a severe hot range once and early](early-striping.md)
- [Export endpoints by bytes](export-endpoints.md)
- [The flood on many machines](many-machines.md)

## The tree and its storage

- [Merges at the write cap](merges-at-the-write-cap.md)
- [Block encoding](block-encoding.md)
- [Columnar blocks](columnar-blocks.md)
- [Disk I/O: the scheduler and the segment log](disk-io.md)
- [Using spare memory](extent-cache.md)
- [Merging past the horizon, and promoting slices](generations.md)
- [Trees of many times the memory](large-trees.md)
- [Record encoding](record-encoding.md)
- [Merge schedules, read sizes and the delay of spilled queries](tree-merge-schedule.md)
- [The tree's disk traffic under the flood](tree-roofline.md)
- [One scheduler for merges, the sweep and the update rate](tree-scheduler.md)
- [The local buffer tree](tree.md)
- [One rule for the visibility of versions](version-resolver.md)
- [Pinned stamps and frozen snapshots](frozen-snapshots.md)
- [Sparse passes](sparse-passes.md)
- [Range deletions](range-deletions.md)
- [Updates of some columns](partial-updates.md)
- [Purge](purge.md)
- [One tree per range, on extents with parity](one-tree.md)
- [Indexing range tombstones](range-tombstone-index.md)
- [Merges after a restart](merges-after-a-restart.md)

## Faults and repair

- [Backfill, and what a returning disk may keep](backfill.md)
- [Every place that deletes data](deletions.md)
- [A failed disk under a process that still runs](failed-disks.md)
- [Bugs that the fault tests found](fault-bugs.md)
- [What "healthy" means](health.md)
- [Losing a host under the flood](host-loss.md)
- [A node erased the last copy](last-copy.md)
- [Liveness apart from work](liveness.md)
- [A repair that did not finish](repair-priority.md)

## Clients and files

- [Can a client limit a cluster?](client-cpu.md)
- [How the client leaves a silent gateway](client-failure-detection.md)
- [Reading text files without changing a value](client-file-input.md)
- [Parquet settings for results and exports](client-parquet-settings.md)
- [Input is read exactly, or refused](exact-input.md)
- [Several writers for one export](export-writers.md)
- [Serving gRPC clients other than our own](grpc-conformance.md)
- [Input that was read and then ignored](ignored-input.md)
- [Malformed input within the memory cap](malformed-input.md)
- [Parquet that other programs read correctly](parquet-for-other-readers.md)
- [Python runs the caller's code only on the calling thread](python-calling-thread.md)
- [Python pipelines with a source that blocks, and jobs that crash](python-pipelines.md)
- [Small batches in Python](python-small-batches.md)
- [Selecting columns and key ranges](selection.md)
- [Sorting files](sort.md)
- [Text with two readings is refused if the file supports the second](ambiguous-text.md)
- [One file for several tables of an atomic batch](one-file-for-several-tables.md)

## Deployment and security

- [The cluster file and rolling restarts](deployment.md)
- [Commands that crashed at exit with TLS](exit-crash.md)
- [Metrics and the status page](monitor.md)
- [Packages](packages.md)
- [Quotas, and exports of a table that was created again](quotas.md)
- [TLS, host certificates and tokens](tls.md)

## Measurements

- [The figures of a release](release-figures.md)
- [What the fixes of 0.8.0 to 0.10.0 cost](cost-of-the-fixes.md)
- [The allocator of the server processes](allocator.md)
- [The baseline](baseline.md)
- [Measuring against RocksDB and the baseline](comparison-runs.md)
- [CPU time per operation](cpu.md)
- [Checking every result of the flood without a copy of the table](flood-checker.md)
- [One node with many cores](node-scaling.md)
- [The RocksDB baseline](rocksdb-baseline.md)
- [Why real clusters stayed below the model](standard-runs.md)
- [CPU time: the event loop, the codec and the merge loops](cpu-codec.md)
- [Recording where the time goes](time-table.md)
- [Where the time goes in the standard run](time-in-the-standard-run.md)
- [Where the time goes on 1,000 nodes](time-on-1000-nodes.md)
- [CPU time and packets of a routed cluster](routed-cpu.md)

## Tests and tools

- [A dependable CI run](ci.md)
- [Runs of the history checker](history-checker-runs.md)
- [What the code assumes of its libraries](library-audit.md)
