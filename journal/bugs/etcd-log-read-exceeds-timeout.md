# Coordinators did not start if every read of etcd's log took over 30 s

- **Found by** reading, as the remainder of [an earlier fix](slow-etcd-log-read.md).
- **Cause.** The calls that read another member's log had a fixed timeout.
- **Fix.** That timeout doubles, for each supervisor, whenever it passes. Supervisors also accept the keepalive pings of a waiting caller, as etcd does.
- **Other options.** Without a timeout, one hung disk would block the other supervisors for good. A cache of the log's summary would need a proof that the files are unchanged,
  and the start rule's safety rests on that summary.
- **Cost.** The attempts that time out take less than twice the read. After repeated calls to a supervisor with a hung disk, one call waits as long as all of them did.
- **Test.** `SupervisorWhoseEveryReadExceedsTheInitialTimeoutIsAwaited`, with an initial timeout of 3 s. No read of over 30 s was run.
