# `status` stayed healthy while a coordinator's disk hung

- **Found by** an independent test of the operator's tools.
- **Symptom.** With one coordinator's file system frozen, `status` was healthy for as long as was observed. A restart of another coordinator, as in a
  rolling restart, then stopped all commits.
- **Cause.** The supervisor writes `INODE` every 5 s (`restore-in-place.md`) on the thread that also asks etcd for its leader. Blocked in that
  write, it kept reporting the last answer.
- **Fix.** That answer expires after 20 s, whatever blocks the thread. A shorter time would also expire during an audit, whose calls to a stalled
  member take up to 10 s.
- **Cost.** None.
- **Test.** `MemberIsNoVoterWhileItsSupervisorIsBlockedInAWrite`.
