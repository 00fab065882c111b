# Runs of the history checker

The early runs found the bugs in [fault-bugs.md](fault-bugs.md). The latest are at the end.

No run has lost an acknowledged batch, applied a refused one, or returned a wrong row.

## Separate machines

Eight virtual machines with one core each ran 8 nodes, 4 gateways and 3 coordinators, with
`--memory 64MiB`. A ninth ran `load_generator.py`. A power loss drops unsynced writes. A `+` marks
a build with uncommitted changes.

| Commit | Copies | Faults | Operations | Queries | Exports | Violations |
|---|---|---|---|---|---|---|
| `fa2cfdf`+ | 2 | 13: partitions (also one-way), power loss of one and of all, clock jumps, a pause, packet loss, a slow and a full disk | 4,872,188 | 78,247 | 16 | 0 |
| `5e10add`+ | 2, `--group-size 4` | 20: two machines destroyed in turn and one replaced, partitions, pauses, clock jumps of 9 days, a power loss | 4,479,669 | 104,280 | 16 | 0 |
| `a3add95`+ | 3 | 13: two machines destroyed at once and one replaced, 6 power losses of all and 1 of one, partitions, slow and full disks | 5,489,916 | 86,397 | 16 | 87 |
| `4ef742b` | 2 | 19: partitions and power losses | 3,429,877 | 41,899 | 14 | 0 |
| `4ef742b` | 2 | 15 one-way partitions around a coordinator | 1,057,325 | 17,028 | 8 | 0 |
| `eb0be98` | 3 | 44 such partitions of 1.3 s | 2,757,427 | 35,733 | 9 | 3 |

All 90 violations have one cause. Just after a takeover, a request for the result of an acknowledged
batch got `invalid: sequence N does not exist`, three times in all, and the client gave up the 87
results of those requests. `96d22e6` fixes this.

## Campaigns

Each ran `run_campaign.py` with 8 to 15 faults on one machine with 4 cores, and with
`BUFTREE_TEST_TIMEOUT_SECONDS=120`. The counts cover the campaigns that passed; the others ended
before their history was checked.

| Commit | Passed | Failed | Faults | Operations | Queries | Exports |
|---|---|---|---|---|---|---|
| `fa2cfdf`+ | 11 | 3 | 132 | 82,572,594 | 1,090,190 | 172 |
| `a3add95`+ | 7 | 3 | 79 | 39,844,017 | 516,464 | 84 |
| `0d9aa7f` | 15 | 6 | 175 | 86,310,283 | 1,230,381 | 197 |
| `eb0be98` | 1 | 0 | 12 | 4,127,109 | 41,055 | 7 |

| Failures | Symptom | State |
|---|---|---|
| 2 | `cluster start` chose a port that was in the ephemeral range | Changed in `328c1fe` |
| 5 | A repair of 0.6 to 1.5 GB per node took over 120 s, in three cases with results far behind (seeds 131, 150, 1451) | Open |
| 5 | Results or the repair stalled for 120 s, usually with a node in `joining` (seeds 121, 1050, 1150, 1772) | Changed in `96d22e6`; seeds 1050, 1150 and 1772 passed at `b3b0f16`, with the default timeout of 300 s |

At `b3b0f16`, 6 campaigns passed with 48 faults, 29,546,294 operations, 476,086 queries and 69 exports.

## Campaigns with TLS, hot ranges, bursts, drains and shared exports

The machine had 32 cores and a load average of 45 to 220. A campaign that was stopped, mostly for
its disk use of 5.5 or 7.7 GB, was not checked. The counts cover those that passed.

| Commit | Passed | Stopped | Failed | Faults | Operations | Queries | Exports |
|---|---|---|---|---|---|---|---|
| `75672f0` | 1 | 5 | 0 | 5 | 8,032,300 | 65,952 | 6 |
| `0363145` | 4 | 3 | 0 | 22 | 35,156,778 | 247,586 | 25 |
| `ec0477e` | 2 | 2 | 1 | 6 | 13,194,914 | 89,838 | 15 |
| `b438d38` | 4 | 3 | 0 | 14 | 26,370,389 | 229,072 | 22 |
| `ebb091d` | 3 | 0 | 0 | 12 | 19,496,568 | 188,926 | 20 |

| Finding | State |
|---|---|
| `cluster start` succeeded and then got SIGSEGV, in libcrypto on a gRPC thread (seed 7101) | [Fixed](exit-crash.md) |
| Two tests of a host loss were still under-replicated after about 3 minutes at `ebb091d` | Both passed at `330c8d6` |
| An export of striped ranges with 16 threads took 16 to 19 s, against 1.4 s without striping; one endpoint once ran at 0.3 MB/s on an idle cluster | Measured at `75672f0` only |
| At `330c8d6`, `test_faults_during_layout_changes` saw no unstriping for over 2 minutes; it had seen one after 19 s at `75672f0` | See [An unstriping that never came](#an-unstriping-that-never-came) |

Wrong guesses about the load: 4 nodes with 3 copies never striped. With
`--cooling-bytes-per-node 8MiB`, the first unstriping took 35 to 70 s or never came, so it is now 1MiB.
The result readers fell thousands of results behind. Removing the history's lock and slowing the
Flight clients reduced that, but on a loaded machine they still lag by over 1,000.

## Further runs

| Setting | Faults | Operations | Queries | Exports | Violations |
|---|---|---|---|---|---|
| `b3b0f16`: 8 virtual machines with 8 nodes, 4 gateways and 3 coordinators; 2 copies, `--memory 64MiB`, `--group-size 4` | 14 one-way and 3 two-way partitions, 2 pauses, power loss of one machine 5 times and of all once, a clock jump of 9 days, a destroyed machine | 14,368,653 | 161,941 | 23 | 0 |
| `ebb091d`: `run_campaign.py` on one machine, with TLS and 3 seeds | 12, of which 5 during a striping, 1 during an unstriping, 3 during a burst, 2 during a drain and 1 during an export | 19,496,568 | 188,926 | 20 | 0 |

These ran on 8 virtual machines with TLS and the first four extra loads:

| Commit | Faults | Operations | Queries | Exports | Violations |
|---|---|---|---|---|---|
| `faaa3f7` | 16 pauses, partitions and power losses | 23,252,787 | 235,198 | 15 | 0 |
| `f0fa126` | 10: pauses, partitions, power loss of one machine and of all, an old and an empty disk, a destroyed machine | 22,212,235 | 229,884 | 23 | 0 |
| `330c8d6` | 10: the same kinds, with a slow disk instead of the power loss of all | 23,332,170 | 226,729 | 29 | 1 |

The violation is a `submit` command that ended with SIGSEGV. No row was wrong or lost.

## Two tests that failed on a busy machine

When its gateways were killed, `submit` reported files 6 and 7 as unknown and file 8 as saved, because
each acknowledgement has its own stream. Files 6 and 7 were then saved too, but their sequence numbers
were not known. `submit` now reports every file after an unknown one as unknown. The test is unchanged.

`test_unreachable_range` killed two nodes that `status` showed to have the only copies of a shard, and
none of its 256 probes was refused. The shard presumably lay between two probed keys; that was not
confirmed. The test now requires the results of all those probes, and goes on to the next pair of nodes.

## An unstriping that never came

A range could be unstriped only after its striping had settled, which needs the horizon to pass it. The
checker's sessionless clients let some calls time out. If such a batch was saved and has queries, nobody
knows its sequence number, so its result stays unconfirmed and holds the horizon for an hour. One such
batch before the first striping blocked every unstriping. A long backfill or an abandoned export does
the same. This was found by reading, and reproduced by
`ColdRangeIsMergedWhileAnOldResultIsUnconfirmed`; the failed run's history was not kept.

| Option | Finding |
|---|---|
| Copy to the table keys anyway | Wrong: the old result still reads those keys, and would see the copies |
| Always merge an unsettled range into one stripe | Copies most cold ranges twice |
| The same, once the horizon has stood still for 30 s | Kept. It ends the fan-out of ranges and exports |

Unstriping also waited for every other copy, so a hot range that kept moving could starve it. It now
waits only for the previous unstriping.

## A second list of the promises

The promises were listed again from the contract and the user pages, without reading the implementation,
and compared with what the clients do. No history had exercised these, which the loads `protocol` and
`tables` now do: the `results` command, an invalid file among valid ones, a saved counter with other
operations, a superseded attempt outside a race, export tickets of a plain Flight client, a confirmed
result, a second table, dropping and creating a table again, a restore, `execute_many` and Python's
`sort`. All loads now check `has_queries`, the manifest's key bounds, and that `submit` saves a prefix
of its files. They are extra loads, so the workloads of the existing tests are unchanged, and only
campaigns run them.

The list also claimed too much: a result that arrives for a batch that is never acknowledged is not
compared with the model, because that batch's sequence number is only a proposal.

Two traps for the new clients. A create or drop that timed out may still take effect later, so a table
name is reused only after a lifecycle without any error. And sequence numbers are shared by all tables,
so the early reader now names its table.

### On one machine

The machine had 32 cores and a load average of 100 to 290. No run failed or was stopped. The rehearsals
ran the schedule of the separate machines on loopback, with pauses for partitions and kills for power
losses; the slow disk and the clock jump were omitted.

| Commit | Runs | Faults | Operations | Queries | Exports | Violations |
|---|---|---|---|---|---|---|
| `beae175` | Seeds 9101 and 9102 | 8 | 14,887,125 | 86,337 | 15 | 0 |
| `bbca40a` | Seeds 9111 to 9117 | 16 | 22,154,325 | 229,764 | 47 | 0 |
| `733f08f` | Seeds 9121 to 9125 | 17 | 22,831,499 | 206,374 | 36 | 0 |
| `beae175`, `9e180ae`, `e20fbe8` | One rehearsal each | 53 | 51,167,670 | 296,531 | 49 | 0 |

The first rehearsal showed 105 to 1,114 under-replicated segments for 1 to 3 s at the start of a drain,
without any fault. `docs/monitoring.md` now says so.

### On separate machines

Eight virtual machines ran 8 nodes, 4 gateways and 3 coordinators with TLS, 2 copies,
`--memory 64MiB`, `--group-size 4`, `--repair-delay 8s` and the striping options above. A ninth ran all
loads for about 6 minutes. Each run had these 21 faults, most of which waited for a striping, an
unstriping, a burst, a drain or an export:

| Kind | Faults |
|---|---|
| Kills and pauses | 3 kills and 2 pauses of a host; a kill and a pause of the active coordinator |
| Partitions | Two hosts cut off, twice in both directions and once in each single direction |
| Power loss | Of one host twice, and of all once |
| Data loss | 2 old disks, an empty disk, and a destroyed and replaced host, on 3 hosts in turn |
| Others | A clock jump of 9 days, a disk capped at 3 MiB/s and 40 IOPS, and a full disk |

| Commit | Cores per machine | Operations | Queries | Exports | Rows compared | Violations |
|---|---|---|---|---|---|---|
| `0a51ede` | 1 | 8,848,171 | 87,241 | 19 | 18,486,411 | 0 |
| `0f9cd98` | 2 | 17,495,893 | 175,562 | 25 | 27,133,044 | 0 |

The empty disk and the second old disk waited until `status --wait` succeeded, so they test that a
repair which is reported as finished really is. Faults on one host polled `status` there and struck
within milliseconds; the others were injected about a second after the clients saw their activity.

| | `0a51ede` | `0f9cd98` |
|---|---|---|
| Seed | 379654 | 380869 |
| Faults during a striping, unstriping, burst, drain, export | 14, 14, 16, 17, 20 | 7, 14, 15, 16, 19 |
| Batches saved; abandoned; with an unknown outcome | 5,665; 2,580; 80 | 10,846; 2,499; 69 |
| Hot ranges seen migrating, merging | 23, 29 | 31, 91 |
| Bursts; table lifecycles; exports resumed from tickets | 5; 5; 0 | 11; 9; 2 |
| Longest time without an acknowledgement during the faults | 7.7 s | 12.1 s, with the full disk |
| Highest `result_delay_microseconds` | 18 s | 12 s |
| Peak memory of a node, with a budget of 64 MiB | 76 MiB | 84 MiB |
| Servers that exited by themselves | 0 | 0 |

The activities are those of the last `status` reply and of the running commands, and several overlap.
Both clusters ended with every process up and every copy. The logs of the destroyed machine were lost
with it. These observations break no promise, and were not examined further:

- At `0a51ede`, nodes 0 and 2 were reported as slow without a cap on their disks, one of them for most
  of 3 minutes, and their queries were moved. Both shared one core and disk with a coordinator and etcd.
  At `0f9cd98` this happened to node 2 alone. The capped node was named after 15 s and 12 s.
- At `0f9cd98`, `term` in `status` went back twice, for one reply within 3 s of the start of a
  partition. The reply presumably came from the deposed coordinator.
- At `0f9cd98`, acknowledgements stopped for 5.8 s just after one node's disk was capped.
- At `0a51ede`, in a one-way partition of two hosts, batches timed out instead of being refused for
  about 8 s, and one `get_status` call took 9 s. Commits had been waiting for the backlog before it.

## Faults that the checker had never drawn

`f21e2da` passed every campaign, and still had faults that lose data. The checker had missed them
for three reasons. Every run used `--memory 64MiB`, hence 2 threads. Every disk fault returned wrong
bytes, never an error. And it destroyed a directory only in a healthy cluster, never during a rejoin
or beside another restart.

| Mechanism for read errors | Finding |
|---|---|
| A device-mapper target, or FUSE | Not built: both need permissions that CI may lack |
| A shim with a list of bad offsets | Not built: the list would have to follow renames, hole punching and rewrites |
| A shim that fails reads of sectors with a marker | Kept. The file itself holds the state. `strace` shows that nodes use only `pread64`, `pwrite64`, `fsync` and `fdatasync` for their data. etcd makes its system calls without libc, so the shim cannot reach it |

A kill "at each step of a rejoin" counts the changes of the coordinator's file names, so it needs
neither a hook in the product nor a guess at the timing.

The new tests ran once each against `f21e2da`, on 4 cores and with timeouts of 60 to 120 s:

| Test | At `f21e2da` |
|---|---|
| `test_flipped_value_does_not_spread` | Fails: no coordinator can read the control log |
| `test_lost_directory_after_a_kill_at_each_step_of_a_rejoin` | Fails at the first step: the cluster stays down |
| `test_kills_during_rejoins` | `flip-bits` fails: the cluster never becomes healthy. The other three pass |
| `test_missing_mount_on_the_last_copy` | `just-lost` and `down` fail: the restored tree is emptied. `replaced` passes |
| `missing-mount-after-host-loss` under load | Fails likewise |
| `test_unreadable_log_is_copied_again` | Both fail: the node does not start |
| `test_disk_faults_on_large_nodes` | Fails: a read error in `tree-manifest` stops the node from starting |
| `test_deletes_commit_during_a_repair_that_does_not_fit` | Fails: one disk of 128 MiB has 104 KiB left, and the repair does not finish within 70 s of the deletes |
| `test_read_only_token_opens_sessions_and_pins_without_end` | Fails: 55,000 sessions evict the writer's |

A wrong guess: random schedules of kills and one lost directory would find the destroyed copy. The
seeds for `wipe` and `roll-back` passed, so the directed test that tries each step in turn was added.
No run has shown deleted records that return after a crash during a backfill: `interrupt-backfill`
passed at `f21e2da` with 7 threads. That fault needs a kill between two particular seals, so this
checker is no guard against it.

Every test that failed passes with the fixes, in one run each on a machine with a load average of
30 to 110. `test_kills_during_rejoins` keeps only `roll-back` and `flip-bits` in the test suite, to
save time; all four kinds passed. Three campaigns ran at `08b2b22`:

| Configuration | Faults | Operations | Queries | Exports | Violations |
|---|---|---|---|---|---|
| 4 nodes, 2 copies, 128 MiB, 4 threads | 4 `missing-mount-after-host-loss` | 2,726,361 | 23,143 | 9 | 0 |
| 8 nodes, 3 copies, routed, 4 GiB, 4 threads | 2 `rejoin-wipe`, 2 `read-errors`, 1 `hang-disk-until-results` | 3,259,933 | 29,178 | 8 | 0 |
| 8 nodes, 2 copies, routed, 4 GiB, 1 thread, TLS, with `many-tables` and `quotas` | 2 `rejoin-flip-bits`, 1 `read-errors` | 3,641,013 | 37,842 | 14 | 0 |

## Campaigns at `319b9a3`

Ten campaigns ran on one machine, two at a time on 7 to 12 shared cores, with a load average of 55 to
285. Each seed was selected beforehand so that it draws every listed fault once. Eight passed:

| Seed | Nodes, copies, memory | Options | `--faults` | Operations |
|---|---|---|---|---|
| 820007 | 8, 2, 64 MiB | TLS, routed | `kill-node rejoin-flip-value read-errors pause-active-coordinator interrupt-backfill` | 12,796,934 |
| 830279 | 8, 2, 4 GiB | TLS | The same | 10,234,373 |
| 820032 | 10, 2, 4 GiB | TLS | `wipe-hosts kill-everything hang-disk pause-gateway rejoin-wipe` | 5,245,538 |
| 831051 | 10, 3, 4 GiB | TLS, routed | The same | 7,331,617 |
| 820700 | 10, 2, 4 GiB | TLS, routed, 200 IOPS | `missing-mount-after-host-loss kill-active-coordinator pause-host flip-bits kill-etcd` | 10,858,629 |
| 832481 | 10, 2, 64 MiB | 200 IOPS | The same | 5,483,982 |
| 821736 | 8, 2, 64 MiB | | `roll-back-hosts pause-subset kill-gateway hang-disk-until-results pause-etcd` | 5,673,713 |
| 821840 | 10, 3, 64 MiB | TLS, routed | `wipe-host-during-outage rejoin-roll-back kill-host pause-node slow-disk` | 8,648,723 |

Together they had 40 faults of 25 kinds, 66,273,509 operations, 681,948 queries, 96 exports and no
violation. Two failed, both with `--faults roll-back-host-during-outage missing-mount kill-subset
pause-everything rejoin-flip-bits rolling-restart`, and neither was repeated:

| Seed | Faults injected | Failure | State |
|---|---|---|---|
| 822210 | `missing-mount`, `rejoin-flip-bits` | etcd panicked on its damaged database and was rebuilt, as documented. The harness took Go's `panic: runtime error:` for a report of UBSan | The pattern is corrected in `7574346` |
| 834045 | `rejoin-flip-bits`, `kill-subset`, `roll-back-host-during-outage` | The wait for the repair timed out: 38 shards were under-replicated 6.5 minutes after the fault | Fixed; see [repair-priority.md](repair-priority.md) |

Their partial histories, of 2,273,630 and 6,979,223 operations, have no wrong row. They lack the final
export, and the results that were outstanding when the harness stopped. No campaign reached
`pause-everything` or `rolling-restart`.

Seed 834045 has 8 nodes with 64 MiB, 32 MiB/s and 200 IOPS. Commits and results went on, but only 2 shards
were repaired in the last 2 minutes. Five of the six intact nodes read at the IOPS cap all the time, about
50 KB per request, and 49 to 81 shards were backfilling, because layout changes kept starting. At `27ad822`,
seed 810476 had the same caps and needed 5 minutes to repair about 300 MB per node, beside drains. Copies
that restore redundancy seem to have no priority over other reads; that was not confirmed. With 200 IOPS,
nodes with a budget of 64 MiB used 65 to 93 MiB.

The directed tests, without `test_faults.py`, ran once: 22 of 23 passed. `test_unreadable_log_is_copied_again[scrub]`
timed out without a read error, in its version before `3310ea0`. Since that commit, both variants pass
at `319b9a3` and fail at `f21e2da`, in one run each. `test_flipped_value_does_not_spread` also still fails at
`f21e2da` after its change in `4bbc6c8`.

## Urgent batches, selections and cancellation

The promises added since `8097e3e` were listed from the user pages, without reading the implementation.

| Promise | In histories |
|---|---|
| An urgent batch lists its keys, precedes other queries, and still sees every earlier update; result deadlines | New: `urgent`. The old small batches had up to 59 operations and no deadline, and were read in bulk |
| Selected columns and key ranges | New: `selections`, through Python |
| A cancelled or released result is an error or whole, and its updates stay | New: `cancellations` |
| A stream over its spool quota or share is suspended and resumed | New: `large-results` |
| A gateway combines the updates of a hot key | New: `hot-keys` |
| `--salvage` | New: `test_salvage.py`, for an outdated copy |
| A horizon per table; copies set aside; hung disks; repairs first; etcd recovery; the extent cache | The existing loads and faults, which check only the answers and that repairs end |
| Delays of urgent batches, the sizes of quotas, `list_pins`, released exports, the new command-line options, a disk that fails every read, salvage of a damaged copy | Not checked |

The new loads change what a seed draws, so earlier seeds no longer select the faults listed above. All campaigns below
had `--extra-loads urgent selections cancellations large-results hot-keys`, except the first, whose server had no
`cancel` yet. Each seed was selected beforehand so that it draws every listed fault once. They ran on 3 or 4 cores of a
machine with a load average of 60 to 145, mostly on tmpfs. Two trials of the new clients against servers that lacked
`cancel` or `columns` failed for that reason, and for a wrong call in one client; they are not listed.

| Commit | Seed | Nodes, copies, memory | Options | `--faults` | Operations |
|---|---|---|---|---|---|
| `8b99803` | 910006 | 4, 2, 4 GiB | `--plain`, routed | `hang-disk-until-results roll-back-hosts kill-node` | 2,632,303 |
| `bf42f2c` | 911006 | 4, 2, 64 MiB | `--plain`, routed | `kill-gateway pause-node kill-host kill-active-coordinator` | 2,340,178 |
| `bf42f2c` | 912034 | 10, 2, 64 MiB | TLS | `wipe-hosts read-errors pause-everything rolling-restart` | 2,662,406 |
| `bf42f2c` | 913008 | 4, 2, 4 GiB | `--plain`, routed, 200 IOPS | `missing-mount-after-host-loss interrupt-backfill flip-bits hang-disk-until-results` | 3,367,513 |
| `bf42f2c` | 914141 | 5, 2, 64 MiB | `--plain`, 200 IOPS | `roll-back-host-during-outage slow-disk rejoin-flip-value kill-everything` | 3,118,491 |
| `a4e1359` | 920199 | 8, 2, 64 MiB | TLS, routed | `pause-everything rolling-restart hang-disk-until-results read-errors kill-gateway` | 4,853,841 |
| `a4e1359` | 921399 | 4, 2, 4 GiB | `--plain`, routed, 5,000 IOPS | `missing-mount-after-host-loss roll-back-hosts kill-active-coordinator pause-node rejoin-wipe` | 3,709,267 |
| `a4e1359` | 922254 | 10, 3, 4 GiB | TLS | `wipe-hosts hang-disk kill-everything pause-active-coordinator rejoin-flip-value` | 4,768,468 |
| `a4e1359` | 923248 | 8, 2, 64 MiB | `--plain`, routed, 200 IOPS | `flip-bits interrupt-backfill kill-host pause-gateway rejoin-roll-back` | 4,029,647 |
| `a4e1359` | 924489 | 10, 3, 128 MiB |  | `missing-mount wipe-host-during-outage kill-subset pause-host kill-etcd` | 9,439,524 |
| `a4e1359` | 925296 | 5, 2, 512 MiB | `--plain`, routed, 200 IOPS | `roll-back-host-during-outage slow-disk rejoin-flip-bits pause-subset pause-etcd kill-node` | 6,306,047 |
| `a4e1359` | 930209 | 8, 3, 4 GiB | TLS, routed | `pause-everything rolling-restart read-errors missing-mount kill-node` | 4,359,071 |
| `a4e1359` | 931014 | 10, 3, 64 MiB | TLS, routed | `roll-back-hosts kill-active-coordinator pause-gateway interrupt-backfill rejoin-wipe` | 9,878,855 |
| `a4e1359` | 932546 | 4, 3, 4 GiB | `--plain`, routed | `flip-bits hang-disk-until-results kill-gateway kill-everything pause-subset` | 2,589,908 |
| `a4e1359` | 933142 | 10, 2, 4 GiB | routed, 5,000 IOPS | `missing-mount-after-host-loss slow-disk kill-host pause-active-coordinator` | 10,373,988 |
| `3dccce1` | 961002 | 10, 2, 64 MiB | TLS, routed, 5,000 IOPS | `read-errors flip-bits kill-active-coordinator` | Failed |
| `3dccce1` | 962170 | 4, 3, 4 GiB | `--plain`, routed | `flip-bits hang-disk-until-results roll-back-hosts kill-gateway` | 3,188,373 |
| `3dccce1` | 963001 | 10, 3, 64 MiB | TLS, 5,000 IOPS | `wipe-hosts pause-everything kill-gateway` | 2,082,292 |

The simulator had meanwhile found missing rows of a large result, so a one-off variant aimed at suspended streams: 4
nodes with 64 MiB, routed for odd seeds, 3/8 of the keys loaded first, the loads `large-results`, `cancellations` and
`urgent`, a second between large results on average, and 12 s before each fault. It did not reproduce that bug at
`a4e1359`, which still had it, so these clients are no guard against it. Suspensions are the final sum of
`stream_suspension_count`, which a restart resets.

| Commit | Seed | Faults | Suspensions | Operations |
|---|---|---|---|---|
| `a4e1359` | 950001 | `kill-node pause-node kill-active-coordinator kill-gateway` | 97 | 5,551,246 |
| `a4e1359` | 950002 | `kill-node kill-host` | 30 | 4,158,303 |
| `a4e1359` | 950003 | `read-errors pause-node` | 28 | 3,349,750 |
| `a4e1359` | 950004 | `hang-disk-until-results kill-node` | 37 | 4,227,073 |
| `a4e1359` | 950005 | `roll-back-hosts kill-node` | 67 | 3,818,816 |
| `a4e1359` | 950006 | `wipe-hosts pause-gateway` | 45 | 3,762,102 |
| `a4e1359` | 950007 | `flip-bits pause-host` | 19 | 2,590,454 |
| `3dccce1` | 960001 | `flip-bits read-errors` | 26 | 3,118,838 |
| `3dccce1` | 960002 | `read-errors kill-node` | 25 | 3,177,667 |

The runs of both tables that passed had no violation:

| Commit | Passed | Failed | Faults | Kinds of fault | Operations | Queries | Exports |
|---|---|---|---|---|---|---|---|
| `8b99803`, `bf42f2c` | 5 | 0 | 19 | 18 | 14,120,891 | 287,514 | 100 |
| `a4e1359` | 17 | 0 | 66 | all 31 | 87,766,360 | 1,741,806 | 334 |
| `3dccce1` | 4 | 1 | 11 | 8 | 11,567,170 | 329,000 | 57 |

At `a4e1359` they included 189 exports of a key range, 369 column selections, 86 large results with a paused reader, and
628 cancelled results, of which 138 arrived whole. `test_full_disk.py`, `test_control_recovery.py` and `test_salvage.py`
also passed there, in one run each.

**Open: a read error in the result spool ends the node.** In seed 961002, `read-errors` hit `result-spool`, and node 7
exited, which violates "no process exits by itself". The exit is deliberate and is in 0.2.0 too: the restart has the
node's queries repeated, as `docs/faults.md` now says. No earlier campaign had hit a spooled chunk, presumably because small results are rarely
spooled. The partial history, of 2,187,599 operations, has no wrong row; it lacks 31 outstanding results and the final
export. The run was not repeated, and the check is unchanged, so a campaign with `large-results` and `read-errors` or
`flip-bits` can fail this way again. The node should instead have only that stream's queries repeated.

One observation breaks no promise. In seed 923248, at 200 IOPS and just after a killed host had returned, 1,660 results were
late, the oldest by 25 s under a deadline of 2 s. All arrived.

### Changed tests

Every test changed between `8097e3e` and `3dccce1` was compared with its predecessor.

| Test | Verdict |
|---|---|
| `StalledNodeTest` | `3d7cd09` gave it more memory, which hid a stall of 5 s. `d27914e` restores the memory, and fixes and tests the stall. It now pauses the node after the commits, and allows 2 s instead of 3 |
| `FollowersDoNotScanAllShards` | Its bound of 384 is below the 615 that the ratio allowed, and rejects the regression to 544. It no longer bounds the growth: the current factor of 1.67 would fail the old 1.5 |
| The workload of the scale tests | Has deletes, larger rows and all clients' first batches, with the same limits and as many shards: 162 and 589, against 159 and 581 |
| `test_flood_continues_through_a_pause` | Stricter: 1.5 instead of 2, of stored bytes, with a minimum for each node |
| `ClosesAConnectionWhenTooManyRepliesAreUnread` | The same counts and assertions. It calls a method with a reply, because an error no longer waits for the window |
| `disk_fault_shim.c` | As strict: every data file is opened with `O_DIRECT`, and the node's only other `pread` is of `/proc` |
| `test_monitor.py` | Stricter. The one metric that needs TLS is asserted in the secure test |
| `scheduler_test.cc`, `slow_cpu_test.cc`, default group sizes | Their exact values follow documented changes of the rules. New tolerances are at most 0.6% |
| Others | Renames, new signatures and additions |

## 0.8.0

An independent check with a recorder and a sequential model of its own, on a busy machine. The faults were kills, pauses, partitions, drains, handovers during drains, and empty and old disks.

| Commit | Runs | Faults | Batches | Operations | Results | Exports |
|---|---|---|---|---|---|---|
| c56074e | 15 | 136 | 13,077 | 51.5 million | 8,995 | 562 |
| 21d5c68 | 5 | 81 | 6,854 | 15.3 million | 4,739 | 267 |
| 90951de, after which no product source changed | 29 | 373 | 21,750 | 83.7 million | 14,620 | 1,106 |

It found no lost batch and no wrong row. On 0.7.0 it found six wrong results. It also found [stops of the rounds](bugs/repeated-queries-stall-rounds.md) and
[a repetition that always failed](bugs/repetition-rejects-result-files.md). One run had no verdict, because of a race in the harness, and one with 40 MiB and 400 IOPS was right but exceeded its 120 s.
The simulator's seeds 200000 to 200499 passed on c56074e.

## 0.10.0

An independent check with a recorder and a model of its own, which catches three planted errors. It uses every operation, under kills, pauses, partitions, power losses, drains, and full, empty, old and damaged disks.
A third of the runs offered as much as their few, shared cores allowed, which is far below the peak of an idle machine.

| Commit | Runs | Faults | Batches | Operations | Exports |
|---|---|---|---|---|---|
| e05e51f | 43 | 299 | 22,203 | 96.8 million | 1,476 |
| a7614ab, after which no product source changed | 9 | 93 | 8,690 | 56.7 million | 428 |

It found no lost batch and no wrong row. Four more runs of e05e51f had no verdict because of the harness, and one with disks of 3 MiB/s was right but exceeded its timeouts.

Clusters that 0.7.0 and 0.3.2 had written under load and faults opened whole: 15 and 7 with e05e51f, and 2 and 2 with a7614ab. The README, tutorial, example and 928 of 930 client tests of 0.7.0 passed against e05e51f; the other two assert refusals that were lifted.
