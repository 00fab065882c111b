# Quotas, and exports of a table that was created again

## The problem

A read-only token could destroy a writer's session. All tokens shared a limit of 50,000 sessions, and
the least recently used one gave way; about a minute of `open_session` calls was enough. The evicted
name went into `expired_session_hashes`, which nothing bounded or emptied, so the writer was refused
for ever. Reading every container that a client can fill showed the same kind in more places:

| State | Bound in 0.2.0 |
|---|---|
| Sessions | 50,000 for all tokens, of up to 1 MiB each; not counted as memory |
| Names of expired sessions | none |
| Export pins | none in number; renewable for ever; kept after a revocation |
| Unconfirmed results | one limit for all tokens |
| Subscriptions | streams times open batches |
| Schemas | 1,000 times 512 KiB; not counted |
| Outcomes | an error quoted a table name of up to 512 KiB, which `drop_table` and exports did not check |
| A stream's unread announcements | none |
| Calls and connections of a gateway | one limit for all tokens |

## Dividing the memory

| Option | Verdict |
|---|---|
| A constant per token | The sum is unbounded in the number of tokens, and no constant suits both 64 MiB and 4 GiB |
| Each token may take half of what is free | Needs no token list, but one token's use shrinks another's quota, so no number can be stated |
| Equal shares of a pool | Chosen. The sum is bounded, and a share changes only when the administrator changes tokens |

Equal shares waste the part of an idle token. Many read-only tokens beside one writer is the usual
case, so the two kinds have separate parts. The rules run in every process, so their inputs are in
the control log: `RecordProgress` carries the limit, and each gateway publishes its tokens' owners.

A token counts as revoked when a gateway removes it from its list and no live gateway lists it. Mere
absence from the live gateways is not enough: a token that only one gateway knows would lose
everything whenever that gateway restarts. The sessions of a revoked read-write token are kept, since
rotating to a new token name must not break a job's retry.

## Names of expired sessions

Clients choose names freely, so three goals cannot all hold: bounded memory, no batch applied twice,
and an unlimited number of names.

| Option | Gives up |
|---|---|
| Forget names after a time, or at the quota | A late repetition applies its batches twice, silently |
| A Bloom filter | New names are refused at random and for ever, more often as it fills |
| Exact hashes, released only by the client | Batches are refused at the quota, with a message that names the remedy. Chosen |
| Hashes on disk, in etcd or in a table | Nothing, but opening a session then needs a read outside the control state, and a backup must include it. Not built |

Three things keep the quota far away. A session without a saved batch leaves no hash, so a flood of
`open_session` calls leaves nothing, and such sessions have their own small quota, so the flood evicts
nothing else even without tokens. Temporary sessions are closed. A sorted vector takes 9 bytes per
name, where a `std::set` node takes 48.

`kSessionBytes` is the sum of the map node, the record, the index node and their allocations, rounded
up; it was computed, not measured.

## Export pins

A pin holds the old versions of [its table](isolation.md), for all tokens, so its lifetime is
bounded: a day for a read-only token, and 14 days otherwise, which leaves room
for an export of 30 TB at 25 MB/s.

## A table that was created again

`BeginExport` checked the sequence number against the cluster's history, and then read the current
table of that name at that stamp, where it was empty. A table now records its first sequence number.
Creating a table takes no sequence number, so the last one before a drop and a creation describes both
tables; it is refused too. A ticket of the old table with a pin of the new one also gave an empty,
successful stream, and is now invalid. Results were already closed by the drop, and a repeated session
was already invalid, because its digest covers the table's id; both now have a test.

The first fix missed upgrades. Entries of 0.2.0 record neither creations nor drops, and must replay to the
same state, so their tables had first sequence 0 for as long as the history from before the upgrade was
kept, 10 minutes by default. Refusing that whole history would have broken `export --resume` across an
upgrade. Instead, the first term of 0.3.0 derives what is certain. Table ids are consecutive, so a table
below the first gap had no predecessor. Any other table existed at sequence number s if it has more
committed bytes than all batches after s together. Earlier numbers are refused. The bound is exact for one
table, and conservative where other tables were written meanwhile.

## How the bugs escaped

The security tests asked what a read-only token can name: another token's session, result or export.
None asked what it can exhaust. The limit of 50,000 was in no document, so the list of promises that the
history checker covers did not have it, and the control state's transitions had no unit tests in which
days can pass or thousands of sessions open. The test of a table created again resumed an export, where
the client compares the tickets' keys; nothing asked the server for an old sequence number.
