# Open batches leave the nodes

## The problem

Every process applied every command, and so held every open batch. 1,000 nodes at 80% of the standard rate commit 960
batches per second, whose results take 163 s: 156,000 are open. A fifth of 256 MiB has room for 35,000, so commits would
have waited at 18% of the rate. A constant of 100,000 was in the way too. All this is calculated; no run had reached it.

## Options

| Option | Why not, or why |
|---|---|
| Followers apply the log, and forget other processes' batches | Quotas, horizons, completions and the planning of queries all read the open batches. Each would need its result in the log, and entries of versions 1 and 2 have none |
| Round items carry their segment and stamps, and holders poll for what they may delete | The smallest view, about half of the chosen one. But a node skips queries whose holders are all down, and must agree exactly with the rule that repeats them, so every added holder must reach every retained item. Polling needs a call from each node to the coordinator |
| **Coordinators send the changed records, and each follower keeps what it needs** | Chosen. The log, its rules, its backup and `cluster recover` are unchanged, and so is the code that applies rounds and holds segments: it finds the same records in a smaller map |

A view has the batches that a retained round names, and the follower's own. The former are as many as commit during
`flush_interval`, however long results take, and a node receives a slice of each. The latter are a node's segments,
or a gateway's subscriptions.

All followers get the same bytes and filter them, so aggregators relay them as before. A record is sent whole when
its batch commits, gets a subscription or a holder, or is named by a round. A completion or confirmation sends only the
subscriptions. Pending ranges are not part of a view: the loss of a node changes those of every open batch, and must not
send them all to 1,000 nodes.

An aggregator lacks its members' batches, so only a coordinator sends snapshots. Their common part is serialized once per
entry, and at most 16 MiB of such parts are held. A gateway needs a batch's stamps before its rows arrive, and asks
the active coordinator for them when a client subscribes. That is one more call, without an append.

## Why no segment is lost and no row is missing

| Risk | Answer |
|---|---|
| A holder drops a record, and deletes its segment | It drops it by the coordinator's own rule, `IsBatchLive`, from the same fields. Its deletions still wait for the backup |
| A relay lacks a record, and sends an empty slice | The record stays while any of its subscriptions has a retained round, or, [since 0.10.0](bugs/repeated-batches-fill-the-views.md), one that a node has yet to apply. Otherwise the subscription was removed, or replaced by one that is routed again |
| A transition changes a record without the encoder's notice | Nodes, gateways, exports and layouts are compared on every entry. The simulator compares two views with the whole state throughout each scenario |
| A takeover | Standbys encode the same entries, so followers continue without a snapshot |
| A recovery | It skips indexes, which resets the encoder. Followers restart, as before |

## Scans of the directory

A follower now makes each directory version from a delta. At first that dropped the cached range sets, and the test of
follower scans saw it. The delta updates them now. Shards scanned per follower and second while a host restarts:

| | 16 nodes | 64 nodes |
|---|---|---|
| Followers apply commands | 410 | 468 |
| Views, sets built again for each version | 309 | 544 |
| Views, sets updated | 131 | 219 |

What is left is mostly each process's first use of a set. The test compared the two sizes, with a factor of 1.5 that
the constant cost of the commands had hidden this in. It now allows 384 at both sizes, where it allowed 615.

## What remains

Each follower still parses a few records per batch of the cluster, and the retained rounds grow while a node is down.
