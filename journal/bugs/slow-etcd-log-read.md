# Coordinators with large etcd logs on slow disks did not start

- **Found by** reading the comparison of etcd's logs, and then by a test with delayed reads.
- **Symptom.** With logs of 0.2.0 in up to 245 MB of files, read at no more than 20 MB/s on a loaded machine, no member was verified within 110 s.
  The coordinators logged that another "does not answer".
- **Cause.** `GetMemberState` may read the whole write-ahead log, but had the timeout of 3 s of a call that reads nothing.
- **Fix.** Calls that read the log have 30 s. A call without a read precedes `GetMemberState`, so an unreachable supervisor still costs 3 s.
  The same start then took 53 s.
- **Left.** A log that took more than 30 s to read each time; see [its fix](etcd-log-read-exceeds-timeout.md).
- **Cost.** One more call per supervisor. One that becomes unreachable during a read delays a start by up to 30 s.
- **Test.** `SupervisorThatReadsItsLogSlowlyIsAwaited`.
