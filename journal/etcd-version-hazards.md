# Hazards of the bundled etcd

A comparison of our use of etcd 3.4.16 with its later changes found five mismatches. conda-forge has no newer
build. None was observed in a run: each test builds the state, or imitates the answer with a fake server.

## One cluster token for all clusters

etcd derives its cluster and member ids from the peer URLs and `--initial-cluster-token`. With a constant token,
two clusters at the same addresses had equal ids, so etcd accepted the messages of a foreign member.

| Source of a unique token | Decision |
|---|---|
| `cluster init` | etcd runs before it, so that a halted cluster can explain itself in `status`, and a recovery needs a token too |
| A hash of the supervisors' random stop ids | Changes if one restarts after another has written its first entries |
| The token of a member that has a log, or else the random proposal of coordinator 0. Chosen | A founding start already reads the states of all supervisors. Each saves the token before etcd starts |

etcd reads the token only with an empty directory, and a learner takes its ids from the others, so existing members are
unaffected. A log without a saved token reports the constant one.

If coordinator 0 restarts between another supervisor's read and that member's first write, the tokens can differ. The single
member then answers no request, and the existing stall rule rebuilds it. That case is by reasoning, not tested.

`ClusterIdentity` stays: existing clusters keep their equal ids, and a foreign directory must be refused before etcd changes it.

## `--force-new-cluster` without an operator

The flag discards the membership, so it is unsafe while another member can vote, and it drops the entries above the saved commit index.

| Option | Decision |
|---|---|
| Require `--etcd-sole-survivor` | One damaged disk, copied by a snapshot, would stop the cluster, and the option would lose acknowledged writes (`etcd.md`) |
| `etcdctl snapshot restore` | Uses the database alone, without the acknowledged entries in the write-ahead logs |
| Keep it under its preconditions. Chosen | Both others are stopped and marked or empty, a majority of logs is merged, and the whole log is marked as committed |

A log that lacks entries nevertheless is now halted by the nodes (`term-fence.md`). The remaining gap of this path was the next one.

## A single voter acknowledges before it syncs

The read that waits for the sync ([issue 14370](https://github.com/etcd-io/etcd/issues/14370)) depended on the
coordinator's own options. It was missing after an automatic reduction to one voter, and whenever another
coordinator than the survivor was active. Its result was also ignored, so it succeeded after a restart had lost the entry.

Reading after every append would add a round trip to every commit. Instead a coordinator reads whenever its own member is
not a verified voter, and compares the append's id. The first version also tracked whether the own member was the survivor.
Its test timed out, and showed that to be redundant: a member is verified only once a second voter has the same data.

## Messages for a removed member

A rebuilt member reuses its peer URL, and this version does not check a Raft message's recipient
([pull request 17078](https://github.com/etcd-io/etcd/pull/17078)). A heartbeat for the predecessor makes the empty member panic.
A new URL would need another port. Only a member that has not applied the removal sends such messages, so the learner
starts once each voter has answered a later write.

## Stale reads at a change of leader

A linearizable range read can be stale ([pull request 21385](https://github.com/etcd-io/etcd/pull/21385)). An old
checkpoint manifest could turn an append with an unknown outcome into a reported conflict, and an old head could look like a lost log.

Passing every read through the Raft log would cost a sync for each 128 KiB of a checkpoint, at every takeover. Entries and chunks never
change, so a plain read that finds one is right. The head, the manifest, and the absence of a key are read through the log.
