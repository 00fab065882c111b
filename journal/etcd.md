# The control log in etcd

## Why etcd

The control log needs a replicated compare-and-swap. conda-forge packages no maintained Raft library
that can be embedded, and a Raft of our own would be the least tested part of the system. The log is
small, because one append serves all waiting batches and key samples stay out of it, so a separate
process is affordable.

Measured at design time with etcd 3.4.16: a compare-and-swap of 1 KiB took 2 ms through the JSON
gateway. At 20 per second, 1 KiB values held etcd at 45 MiB, and 64 KiB values at 990 MiB.
`--heartbeat-interval 30 --election-timeout 300 --pre-vote` gave failovers of 0.3 to 0.6 s.

The store uses gRPC with a small `.proto` of its own, because Flight links gRPC anyway, and the JSON
gateway would need an HTTP client and base64. The two were not compared side by side.

The figures below are from three members on loopback and one disk, on a 32-core virtual machine that
was also compiling. They are two runs of one program, at load averages of about 17 and about 45.

| | Load 17 | Load 45 |
|---|---|---|
| Append of 1 KiB, median and p99 of 2,000 | 3.5 and 8.9 ms | 4.2 and 14.6 ms |
| Next append after a member is paused, median and worst of 24 | 410 and 894 ms | 410 and 713 ms |
| New cluster, median and worst of 8 | 0.25 and 2.3 s | 0.72 and 2.2 s |
| First append after all were killed, median and worst of 12 | 0.51 and 0.72 s | 0.62 and 1.9 s |

## Hedging

A follower forwards a write to its leader once. If that leader is paused, the write waits out etcd's
own timeout of 5.6 s, although a new leader exists after 0.4 s. So the client sends a request again
every 100 ms, to the next member, and takes the first answer. A paused follower then costs 0.1 s.

A repeated compare-and-swap fails against its own first copy. Comparing the stored entry is not
enough to tell, because two standbys can write the same entry with the same term. Each append
therefore stores a random id, which the transaction's failure branch reads back. None of 48 appends
that met a paused member returned an error, so an etcd election does not by itself end a
coordinator's term.

## A member that has lost its log

Raft assumes that a member keeps what it acknowledged. Members 0 and 1 acknowledge 50 writes while 2
is down; then 0 stops, 1 is rolled back, and 1 and 2 form a quorum. All 50 are gone, as
`UnsupervisedOldDirectoryLosesAcknowledgedWrites` shows with real etcd. A directory cannot tell that
it is old, so the supervisor distrusts it before every start.

### The first design lost data

Version 0.2.0 deleted the directory at every restart, and rejoined as a learner. It had three faults.

| Fault | Cause | How it escaped |
|---|---|---|
| A kill during a rejoin, and later one lost disk, stopped the cluster or lost a batch | Every restart turned an intact directory into a lost one, so a kill counted as a disk failure | The random test erased a directory only after all members voted, and the guarantee was worded to exclude the rest |
| One flipped bit in one `snap/db` reached all three members | etcd has no page checksums. The damaged member failed every comparison silently, nothing compared the members, and each restart copied the leader's database | No test damaged a database |
| `--etcd-sole-survivor` made the members diverge | `--force-new-cluster` cuts the log at the saved commit index, which is behind the database ([etcd issue 14009](https://github.com/etcd-io/etcd/issues/14009)). The survivor kept a write that the others, which replay the log, never saw | The test appended filler entries to avoid the cut, and never compared the members |

### The rule

A directory is *faulty* from the moment that it is lost, rolled back or damaged until its member has
caught up and is verified. The assumption is that at most one is faulty at a time. Kills never make a
directory faulty, and the membership changes only for a faulty one.

A stopped member X starts on its own directory in one of these cases, each observed after it stopped.

1. **The other two commit a probe, and pass the audit.** If X is known to be faulty, it is rebuilt
   instead.
2. **All three supervisors answer,** and `MayStartOnOwnDirectory` holds for their reports:
   - a. exactly one member is known to be faulty, it is stopped, and it is not X; or else
   - b. X has the freshest log; or
   - c. X has the second freshest, and the third is stopped.

   Every member that is running must also have started after X stopped.

Without a quorum etcd 3.4 serves no client, so the supervisors read the last term and index from the
write-ahead logs.

### Why no acknowledged write is lost

A write is acknowledged once it is in two logs, so it is in at least one intact log. Raft elects the
fresher member of a pair. It therefore suffices that, of any two members that run together, one holds
every acknowledged write. That is Raft's own invariant unless one of the two is the faulty member F and
a write is only in the third. Consider how the later of the two started.

- **Case 1.** The probe follows every earlier write in the log, and was committed without X. So both
  others hold every write that X can have acknowledged and forgotten, and X's partner is one of them.
  The same goes for votes: a candidate that X voted for had that term before the probe, so both others
  have since reached it, and X cannot give a second vote in it that elects anybody. What X has lost is
  indistinguishable from messages that it never received.
- **Case 2a.** The two that may start are both intact.
- **Case 2b.** X's log is at least as fresh as every intact log, so X holds every write.
- **Case 2c.** X's partner is the freshest member, which holds every write. The third can start only by
  another case, and then sees that X runs.

The argument needs each start to see the earlier ones. A supervisor therefore sets `is_running`, and
only then makes the observation that counts. Of two concurrent starts, at least one sees the other. In
0.2.0 the flag was set after the observation.

The first version of case 2 compared only the logs on disk, and a second reading of this proof found
that wrong. A *running* member has state in memory too. A leader sends an entry before it writes it,
so a paused one may hold X's acknowledgement of an entry that is in no log once X is rolled back. X and
the third member then commit another entry at that index, and the leader acknowledges its own when it
resumes. A paused candidate that holds X's forgotten vote likewise becomes a second leader of its
term. The model missed both because it has no messages in flight, and the tests never paused a member
across a cold start. Neither loss was reproduced; the test shows the start that permits them.

Each supervisor now has a `stop_id` that changes whenever its etcd ends, and reports the ids that it saw
before its own etcd started. X waits while a running member has not seen X's current id, and that
member, which has no quorum, restarts. Durable state is then all that connects X's past to the others.
X may still vote twice in a term, but the first candidate has restarted, so it leads no longer, and if
it wrote an entry in that term, it is in the first quorum. Raising X's term in its log before the
start was rejected, because it leaves the acknowledgement.

An old directory cannot be told from an intact one that lags, and after a cold start one of the two
staler members must vote for the freshest before anything can catch up. An old directory thus votes only where its vote cannot matter, and answers no read before it has caught
up, because all reads are linearizable. An empty one votes only after its promotion.

### Why no operator is needed

If the faulty directory is empty or marked, case 2a starts the other two. If etcd crashes on it, the
supervisor reports `is_failing` after the second crash, with the same effect. That report is kept in
memory only: a full disk or a taken port crashes all three members, and a durable mark on each would
never clear. With two or more reports, cases 2b and 2c apply, so members retry until the cause is gone.
An end by a signal is not counted. A member that answers no audit for 20 s while the cluster commits
counts as crashed.

A directory that is older than the leader's record of it makes etcd panic, and one with a removed Raft
id makes it exit, so both are rebuilt by the same path.

`start_model_test.cc` explores every interleaving of kills, starts, elections, commits and faults of
three members, with up to 4 terms and 4 entries, and calls the production rule. It finds no loss, and
from every state a fair schedule recovers. It does find the loss if every member with a log starts, and
the deadlock if crashes are ignored. It treats an observation and its start as one step, and does not
model the membership changes, which `FaultScheduleTest` interrupts with real etcd.

### The audit

After each start, and then every 5 s, a supervisor commits a probe with a new key. It asks each member
for the revision at which it applied the probe, and for `HashKV` at that revision. If the answers
differ, and at each start, it also reads each member's whole control log as of the probe. Members rank by

1. whether the checkpoint and all entries up to the head exist and pass their checksums,
2. the index of the head, since a member whose comparisons fail stays behind,
3. how many members have the same hash.

A member that is outranked in three consecutive audits marks its directory and stops. The majority comes
last because it can be wrong: after the sole-survivor fault, two members agreed and the third was right.

A damaged member can be a source only by sending a snapshot, to a member that is over 5,000 entries
behind. In case 1 every voter has just passed the audit. In case 2 the staler of the first pair is
intact and holds every committed entry, unless the faulty directory is another than its partner's. What
remains is damage to a running leader after its last audit; see [below](#a-snapshot-of-a-damaged-leader).

Between a start and the first audit, a damaged member does answer clients. So the client discards an
answer that fails a checksum and asks the next member. It accepts a head, a missing key or a failed
comparison only after two members have answered, and takes the later head. A successful append still
takes one request.

The first version of the audit and of the two-member read used plain linearizable reads. Restarts under
load then often stalled for 5.6 s: a read that reaches a new leader before its first commit is dropped,
and the member serves no other read until that one times out. Both now read in a transaction that passes
through the Raft log.

| Rejected | Why |
|---|---|
| etcd's `--experimental-corrupt-check-time` | The leader is the reference, so a damaged leader blames the others, and the alarm stops all three members until an operator clears it |
| `--experimental-initial-corrupt-check` | It compares only with peers that already run and have reached its revision, and does not say which side is wrong |
| A checksum of the files at shutdown | A kill writes none |
| Set the directory aside at every restart, and put it back after a failed rejoin | Its Raft id may have been removed meanwhile, so it could not vote |
| Start all three, or any two after a timeout | The two stale members can elect one of themselves |

### A snapshot of a damaged leader

The receiver of such a snapshot has the same damage. The first version left this to an operator, and it
was worse than its reasoning said. While the intact member was down, the two had equal hashes, so no
audit read their logs, and they went on acknowledging writes. The intact member then never started, and
`--etcd-sole-survivor` on it would have lost those writes. No test had made a damaged member send a
snapshot.

| Option | Verdict |
|---|---|
| Audit the source before a member starts | Already done. A paused member needs no start, and damage can follow any audit |
| Verify a learner before its promotion | A lagging voter gets snapshots too |
| Refuse snapshots at a voter | etcd has no such option, and a proxy on the peer port would have to terminate TLS |
| Remove a member before it is 5,000 entries behind | A kill would again reduce the cluster to two voters |
| Let the damaged members vote until the intact one has caught up | Fails if etcd crashes on the damage, and may send a third copy |
| The intact member becomes the sole survivor if its log is the freshest | Often it is not |
| The same, after it has copied the missing entries from the freshest write-ahead log. Chosen | A snapshot replaces the database only, and each record of a log has a checksum |

A supervisor sees a received snapshot as a new inode of `snap/db`, and reads the whole control log at
once. A member also marks its directory if it is unreadable together with another while the third does
not answer, or if etcd crashes on two directories and its log reaches back to the third's. The third
lags only by what was committed after the snapshot, because the receiver had no part in the earlier commits.

The third member acts when neither other can vote again, and one of them retains its log. That log and
its own are a majority, so the fresher one has every acknowledged write, as in an election. Two empty
directories still need `--etcd-sole-survivor`, since a write may have been in those two alone.

A survivor grows from one voter to two, and a kill between that promotion and the removal of the mark
left no quorum, also after the manual option. The file `SURVIVOR` now records that the member is in
every quorum, so it may repeat the step until all three vote.

Two equal databases still outvote a third if all three control logs pass their checksums and have the
same head. The difference is then in data that the control log does not use.

### A rebuild

The directory is marked, and etcd's files move to `etcd.previous`. The member is removed, added as a
learner and promoted. `etcd.previous` is deleted once the new member has passed an audit.

- The mark comes *before* the removal. In the other order, a power loss can leave the removal
  uncommitted in one log. That member and the removed one then form the first quorum, commit the
  removal, and lose the quorum for good. This was found by reasoning, not by a test.
- etcd's `--strict-reconfig-check` is off. A committed write proves the quorum directly.
- The first version asked the learner for its revision. In 7 of 24 rejoins that took 5.7 to 5.9 s
  instead of 0.2 s. etcd's log showed a snapshot arriving just as the new member announced itself.
  The member then waits for that entry until its timeout, and serves no client meanwhile, although it
  replicates. Reading the learner's write-ahead log instead gave 0.27 to 0.62 s in all 24, under twice
  the load. That is the time for which the cluster has only two voters. The new voter may still serve
  no client for 5.6 s, and the cluster is not healthy until it does.

Turning on TLS used a rejoin to change the peer URL. It now uses `MemberUpdate`, and keeps the directory.

### What was tested

`tests/cluster/test_control_store_faults.py` has one test for each fault of the first design. On 0.2.0
two end with unequal members, and in the third the cluster does not start again. All three pass now.

The model has 23,046 states. `FaultScheduleTest` ran 100 seeds with real etcd, 7 at a time or fewer on
4 busy cores. Each injects one fault under a writer, and kills a random subset at up to six steps of
the rebuild. None lost an entry, and all ended with equal hashes.

| Fault, 20 seeds each | Found by the audit | etcd crashed |
|---|---|---|
| Lost directory | 0 | 0 |
| Rolled-back directory | 0 | 2 |
| One value in `snap/db` | 20 | 0 |
| 8 random bits in `snap/db` | 10 | 10 |
| One record of the write-ahead log | 0 | 20 |

The first five seeds took 25 to 40 s each with plain reads, and 8 to 11 s with reads through the Raft log
and without a probe that cannot succeed in a cold start. The two changes were not timed separately.
The audit's cost with a control state of hundreds of MiB was not measured.

### Recovery by hand

After a cold start, plain etcd resumes when two members are back; here all three coordinators must run.
`--etcd-trust-directory` lets an operator vouch for a directory instead.

`--etcd-sole-survivor` first appends a hard state to the write-ahead log that commits its last entry.
Nothing is cut, so the log and the database agree, and the survivor keeps every write that it has
received. Committing an unacknowledged write is allowed, because its outcome was unknown. Restoring a
snapshot with `etcdctl` was rejected: it drops the entries that the database does not have yet.
