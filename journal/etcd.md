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

**While the others have a quorum,** the member is removed, added as a learner and promoted.

- The directory is marked and discarded *before* the removal. In the other order, a power loss can
  leave the removal uncommitted in one log. That member and the removed one then form the first
  quorum, commit the removal, and lose the quorum for good. This was found by reasoning, not by a
  test.
- etcd's `--strict-reconfig-check` is off. A committed write proves the quorum directly.
- The first version asked the learner for its revision. In 7 of 24 rejoins that took 5.7 to 5.9 s
  instead of 0.2 s. etcd's log showed a snapshot arriving just as the new member announced itself.
  The member then waits for that entry until its timeout, and serves no client meanwhile, although it
  replicates. Reading the learner's write-ahead log instead gave 0.27 to 0.62 s in all 24, under twice
  the load. That is the time for which the cluster has only two voters.
- The price: a new voter may still serve no client for 5.6 s. When members were killed in turn, with
  no gap after each rejoin, 2 of 24 appends waited 4.2 and 4.6 s. The others took at most 0.8 s.

Not built: keep the member's id, and let it start after the others have committed one write without
it, with a leadership transfer to reset the leader's record of its progress. That would never shrink
the cluster to two voters, but the member would vote before it has caught up, and safety would rest
on an argument about etcd's internals.

**Without a quorum,** no member can be asked, because etcd 3.4 serves no client before it has one. So
the supervisors read the last term and index from their members' write-ahead logs and compare them.

Every acknowledged write was in two logs, and at most one log is damaged, so the freshest of the
three has it. That member starts, and so does the second freshest, which cannot win the election
against it. The third rejoins. If a stale member is already running, no second stale one starts.

| Rejected | Why |
|---|---|
| Start all three | The two stale members can elect one of themselves first |
| Start any two after a timeout | That is the lost-write case, with a delay |
| Let the freshest member use `--force-new-cluster` | It drops entries above the saved commit index, which lags acknowledged writes. It remains as the manual `--etcd-sole-survivor` |

The cost is availability. Plain etcd resumes when two members are back; here all three coordinators
must run, though one may have an empty directory. `--etcd-trust-directory` lets an operator vouch for
a directory instead.
