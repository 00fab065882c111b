# Every term is fenced on the nodes

## Problem

etcd cannot show that it is an old copy. `LogVerifier` asked the nodes, but only after a start of all processes, and it had
exceptions: it served after 15 s, trusted a process that had kept running, and took an empty directory as a witness. File
attributes of the coordinators' directories chose among those. Each exception became a bug in which a sequence number was
acknowledged twice: [restored etcd](bugs/restored-etcd-serves.md), [later nodes](bugs/restored-log-omits-later-nodes.md),
[paused processes](bugs/paused-process-verifies-copy.md).

## Options

| Option | Result |
|---|---|
| Detect more kinds of copies | A file system's rollback leaves no trace. The last attempt was reverted |
| A command for restores | Nothing stops an operator from copying files |
| Fence only after a start of all coordinators | A standby that was paused since the copy cannot tell that it has missed anything. The model finds a lost batch when a term skips the fence |
| Fence every term, with intersecting quorums | Chosen. The rules are in [the architecture](../docs/internals/architecture.md#terms-and-the-holder-set) |

The nodes learn of a term through the log, and confirm it in their reports. A call from the coordinator to each node would
save about two report intervals, but needs 1,000 new connections at a takeover, and a second path for checking positions.

## The holder set

- **A node that is down leaves at once**, and not after its repair. Otherwise two dead nodes among 1,000, and a takeover
  during the hours of their repair, would stop the whole cluster.
- **The set keeps one spare host.** Hosts that are stopped in turn would else shrink it to the last two, and the loss of one
  of those would keep all others from entering again.
- **Leaving needs a sync too.** A coordinator that resumes an old term could otherwise shrink the set until an empty
  directory completes its quorum.
- **A node enters only with a checkpoint.** A power loss would else turn the new nodes of two hosts into two missing hosts.
- **With one copy, one host may be missing.** The strict rule needs all, so any dead host would stop the next takeover. The
  control backup is on two hosts within a second, which bounds what goes unnoticed.
- **An override recovers from the log itself**, not from a backup, which may be on the missing hosts or a second older. It
  skips numbers like any recovery, because the log may be old.

## What failed

The first version treated a member with an empty directory as a new node. 3 of 161 random scenarios then never committed again.
Two had three copies on four hosts, one destroyed and one emptied, so only two members could confirm an entry that needed three.
Every old log already waits for such a node, so it needs only enough intact hosts to rule out a batch of another log. That also
lets one of two hosts return with an empty disk, without an operator.

In the third, a drain had reduced three hosts to two, and one of those was destroyed. In 0.4.0 that was a case for the operator, who
drained the lost nodes. If either of two hosts may fence a term alone, neither may admit a third alone.

An independent test with real processes found more outages: the smaller quorum was lost after one entry, an upgrade
kept no spare host, a replaced node with a full disk stayed a member, and a single host could lack no node. Also, a term of an old log that never
served halted the current log later. The fence file therefore keeps the last served position apart.

Keeping a drained node as the spare host let a cancelled drain replace a lost host without the operator. It was reverted,
because the operator may erase such a node, and `status` now shows `drained` only once the node has left the set. That was
a wrong guess at why drain seed 7 never served again. There, an erased node was made active and entered the set with the
last report of its dead process. An entry now needs a report from after the change of mode.

## Two hosts

In 0.4.0 either of two hosts fenced a term alone, and a node that was down and drained left the set without a quorum. So A and
new hosts went on without B, and an older log with B alone served an old export. Without the drain, no new host was admitted.

| Option | Result |
|---|---|
| Either host fences alone, and a change needs both | Safe, but every loss of one of two hosts needs a recovery |
| One designated host may do both alone | Safe, but the loss of that host, or of its disk, needs a recovery even without a takeover |
| Coordinators that kept running break the tie | Not built. Each must prove that it has missed no entry, and it helps only where etcd has a majority beside two hosts |
| A fence needs more than half of the hosts, and a change half of them | Chosen. A running cluster replaces either host by itself. Only a takeover before that needs the operator |

A drain now bypasses no quorum. The only override is `--allow-missing-hosts`.

- For the majority, one member represents its host, so a change by half of the hosts needs all of their members. With whole hosts
  in the fence, one dead node would have stopped a takeover on two hosts.
- A node that enters or leaves does not represent its host. A later log can drop it without another sync, and then has a smaller half.
  The spare host is therefore no longer marked as leaving.

## A takeover while a node reenters

`simulate --drains --seed 21` at a696006 never fenced its last term. With three copies, drains had left the hosts A, B and C in the set. C was destroyed.
A returned with an old disk and began to reenter, but B's disk hung and could not sync that. Then the power failed. A no longer
represented its host, so B was one of two. One entry earlier, as a member with an empty directory, A would have counted.

| Option | Result |
|---|---|
| A node that reenters always counts | Unsafe with two copies. A later log drops A without a sync, and C then goes on alone while B is down |
| It counts like a member with an empty directory: as a response, and as a missing host | Built in 2757a5d, and reverted. Unsafe with three copies; see below |
| It counts, and leaves only after a sync | Not built. The removal needs an entry that is later than any copy with A as reentering, and so another holder state: a leaving node is admitted, and may take segments |
| It does not count, as in 0.5.0 | Chosen. The takeover waits until the operator recovers |

The argument for 2757a5d was that it serves only where the log of one entry earlier would. That was wrong: the earlier log serves only if A's directory is empty or outdated,
and the rule also served with an intact one. A review found this execution. etcd is copied while A reenters. A and B go down, and A leaves the set without a sync.
C is then half of {B, C}, admits D and E alone, and the three commit batches. After a restore of the copy, A and B completed the fence and served old data.
`TermFenceTest.OldLogIsNotFencedWithoutTheOnlyMemberThatHasSyncedALaterAdmission` has that execution.

A variant remained until 0.6.0; see [the next section](#empty-directories-with-three-copies).

The fault injector had stopped combining drains with a destroyed host on three hosts. That leaves one of two hosts, which [a later section](#what-no-design-can-detect) shows to need
the operator. It combines them again, with [a simulated operator](#the-simulated-operator).

Scenarios with only drains, kills, power losses, destroyed hosts and hung, old or empty disks found one more. With two copies and three hosts, one was destroyed, and a drained one
hung until the log was truncated without it. The third was then drained onto nodes that could not enter, and a takeover followed. No node was a member, so even
the empty disks gave no majority. A majority only has to outnumber the silent hosts, so none is needed if no host is silent.

## Empty directories with three copies

Until 0.6.0 a member that ran with an empty or outdated directory counted for the majority. With three copies, that served old data after two faults.
The set is {A, B, C}, and etcd is copied. B goes down, A and C admit D, and those three commit a batch. Then the copy is restored, A starts empty, and C and D
stay down. A and B were two of three. It also worked with four hosts, and with C empty instead of down.

B and etcd have the same bytes as after a plain loss of C and of A's disk. So a design waits there, or does not let A and C admit D.

| Option | Result |
|---|---|
| A change always needs three hosts | The loss of one of three hosts, a single fault, needs a recovery before any replacement is admitted |
| An empty directory never counts for the majority | The replaced disk of one of two hosts, a single fault, needs a recovery after a takeover |
| It counts only with up to two copies | Built first. On four hosts, the default of a local cluster, two replaced disks and a power loss then needed a recovery, which `DurabilityTest` showed. So did 3 of 106 simulated runs |
| It counts only while no host is silent | Leaves the same wrong answer with A and C both empty |
| Three hosts wait there, and four do not let two admit | Chosen. Only a set without a spare host makes changes by half of its hosts, and only there does an empty directory count as silent |

Two double faults now need `--allow-missing-hosts`, which keeps every batch: a takeover while two of three hosts are lost or empty, and the replacement of two
of four lost hosts by hosts with other names. The coordinator decides both quorums from reports, so no transition changes. An admission by two of four hosts
under 0.6.0 or earlier remained undetectable for a copy from before it, until [the first fence after an upgrade](bugs/old-log-with-smaller-quorums.md) became strict.

Seed 301755 at d291b4a found the rule too strict: one of four hosts was destroyed while it reentered, and another was empty. The first did not count against the
majority with an empty directory, which proves nothing, so it no longer counts when silent either.

`TermFenceTest.MissingHostsCannotHaveAdmittedAHostWithThreeOrMoreCopies` enumerates three to five copies on up to nine hosts. Two other tests there show that a single fault
prevents neither an admission nor, if it is an empty directory, a fence.

A directory that is restored to the time of etcd's copy still counts as intact. It equals that of a host which was down since then.

## The simulated operator

It acted only in runs with drains, and whenever the product's holder set needed the destroyed host. A set that had shrunk wrongly would thus have called for
the operator, and passed. `FenceFaultModel` now decides, in every run, from the hosts that the injector has damaged and from a holder set of its own.

- It adds a node once the log has made it a member. That can only make the operator act less often. A node that is never admitted fails the scenario's last check.
- It removes a node only if the injector has drained it or damaged its host, if more than R hosts remain, or if the node has been down for `repair_delay`.
  The log tells when a node is down, because partitions and delays leave no simpler definition; the duration is the simulator's.
- The operator acts if the term is unfenced 30 s after the last fault, and the damaged hosts are R, or at least as many as the intact ones of that set.
  Except with three copies on three hosts, only a destroyed host counts for the second condition.
- With two copies it starts that host on empty disks. Otherwise it recovers with `--allow-missing-hosts`. The clients continue in new sessions, and the exports must
  have every batch of the log. Each result that was open must be refused or right.
- It is a violation if the operator acts after a fault of one host only, unless the run has drains or two hosts. The injector therefore destroys no host before the set has had a spare one;
  `RestoredLogTest.AddedHostIsASpareOneWithinThreeSeconds` bounds that time, and `UnfencedTermTest` constructs the runs that need the operator.

| Commit | Seeds | Runs | Failures | Runs with the operator |
|---|---|---|---|---|
| 4595bd8 | 140000-140401 | 402 | None | 5 |
| 4595bd8 | 240000-240357, with `--drains` | 358 | None | 3 |
| d291b4a | 300000-302323 | 2324 | 301755, the outage above | 15 |
| d291b4a | 400000-401125, with `--drains` | 1126 | 400168: the last check expected a node to be a member although the injector's drain was in force | 8 |

None had a loss or a wrong answer. After the last fix, 97c1dbb passed 2,370 plain seeds and 975 with `--drains`.

## What no design can detect

[A later review](undetectable-rollbacks.md) has checked these arguments, and says which cases are only costly to detect.

Take a log L whose set is {A, B}, and two executions.

1. A is lost. B and the coordinators start with L, which is current.
2. B is lost. A admits C, and they save a batch. A and C stop. B and the coordinators start with a copy of L.

B and etcd have the same bytes in both, and nothing else runs, so they behave alike. A design thus serves an old log in 2, or waits in 1, or
forbids A to admit C. We wait in 1. An override that ends the wait in 1 also ends it in 2.

Now let A start with an empty directory at the end of both. They are still alike, and 1 is the replacement of a disk, which
must need no operator. So the cluster serves in both. Execution 2 then has lost both original hosts, every later host, and etcd.

### Breaking the tie between two hosts

Execution 1 above stops all coordinators. In a takeover, the standbys keep running, and their memory could be a third vote. Each would keep the latest position that a fenced term has sent it. A change by half of the hosts
would wait until most coordinators have its position, and a fence could lack half of the hosts if most coordinators have such a position and the log contains it. That is safe under kills, pauses, partitions and a restored etcd.

It was not built, because every such rule weakens the fence. Take execution 1 with running standbys, and execution 2 with the standbys' machines returned to snapshots at L. B, etcd and the standbys again have the same bytes, so
a rule that serves in 1 serves an old log in 2. Today that needs a snapshot of the active coordinator. The gain is also small: one host of two can commit nothing, so it would save only the `cluster recover` that keeps every batch.

A host that is being admitted could break the tie if it left the set only after a sync, as in [the third option](#a-takeover-while-a-node-reenters). That shortens the time without a spare host by one sync,
but not by the node's start and first checkpoint, which precede it.

### Replacing two of four hosts with three copies

1. A and B get new disks, and the power fails. C and D are intact.
2. C and D are away. A and B admit E, and the three save a batch. A and B get new disks, E stops, etcd is restored, and C and D return.

The running disks are equal, and 1 is within the promises. So A and B must not admit E, or the fence is weakened as it is for two hosts. `TermFenceTest.AdmissionWaitsOnlyIfATermCouldServeWithoutTheSyncedHosts`
checks for two to five copies on up to nine hosts that an admission waits exactly if such a pair exists. `TermWithTwoCopiesWaitsOnlyForSilentHostsThatCouldHaveContinuedAlone` checks the same for the fence.

### Smaller quorums that were built

Each was a change of one condition, and was reverted.

| Rule | Gain | What showed it to be wrong |
|---|---|---|
| Half of the hosts fence a term | `TakeoverServesWhenOneOfTwoHostsIsReplaced` serves | `OldLogServesNoExportFromAHostThatWasDrainedWhileDown` fails, as do five tests of `TermFenceTest` |
| A node that enters represents its host | None in that test, whose new host arrives after the takeover | `NodeThatEntersReentersOrLeavesDoesNotCountForTheMajority` fails. No simulation showed an old answer; the argument is in [Two hosts](#two-hosts) |
| Half of any set admits a host | `NewHostsReplaceTwoOfFourWithThreeCopies` saves its batch | The enumeration in `MissingHostsCannotHaveAdmittedAHostWithThreeOrMoreCopies` finds an old log that is fenced without the admitting hosts |

### A copy from between an upload and its commit

1. A batch is uploaded, etcd is copied, and every process stops.
2. The same, but the batch is committed and acknowledged before the stop. Then the copy is restored.

The commit writes only to etcd, so the disks are equal. Execution 1 is a plain power loss, after which the cluster must serve.

| Option | Result |
|---|---|
| Halt if a node has an uncommitted segment | Every power loss under load would need a recovery |
| Commit such segments at the start | The nodes know neither the order of the batches nor which ones were refused |
| Sync the commit's position on R hosts before the acknowledgement | The only way to make the disks differ. It adds a third sync in series to every batch, and saves no batch: the recovery then drops it, with a report |
| Rely on the control backup, which follows within a second | Kept up to 0.9.0. The loss needs a restore of all of etcd, a copy from within one commit, and a stop of every process within that second |
| [Acknowledge once the backup has the commit](acknowledged-backup.md) | Chosen in 0.10.0. It saves the batch |

## Full disks

A query segment that stayed in memory left no position, so its batch had one on R − 1 hosts. The node now syncs the fence file first.

A directory from before 0.4.0 has no fence file, and on a full disk got none. Taking a page from the control backup's files was rejected,
because only R + 1 nodes have them. The record goes into the file's name instead, which needs no data block. A file system that refuses even that
still makes the node count as missing.

## Cost

| Takeover | Before | With the fence |
|---|---|---|
| 8 nodes, `benchmarks/takeover.py`, pause: longest gap, median of 6 | 0.568 s (0.551–0.583) | 0.578 s (0.573–0.584) |
| The same, kill | 0.522 s (0.479–1.164) | 0.492 s (0.416–0.584) |
| 1,000 simulated nodes, pause, one seed: acknowledgement p99 | 0.91 s | 1.25 s, with a fence of 600 ms |
| The same, once the fence's reports and entry skip the control interval | | 0.86 s, with a fence of 130 ms |

The machine was heavily loaded. The simulation is `simulate_scale --nodes 1000 --phases flood,pauses --rate 2000 --cores-per-host 2 --warmup-seconds 2 --seconds 1`.

The same simulation at d291b4a, with `--verbose`, in the pause of the coordinator. Times are simulated, from one seed each. 1,000 nodes need over 5 GB, and were not repeated.

| Nodes | Fence | Longest acknowledgement | Batches completed in the phase |
|---|---|---|---|
| 8 | 75 ms | 0.05 s, so it missed the takeover | 1 |
| 64 | 151 ms | 0.43 s | 10 |
| 256 | 184 ms | 0.65 s | 41 |
| 512 | 168 ms | 0.92 s | 79 |
