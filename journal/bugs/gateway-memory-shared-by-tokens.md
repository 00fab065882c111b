# One token's idle calls blocked or refused the calls of others

- **Found by** an independent test of the clients.
- **Symptom.** 100 unfinished requests of a read-only token blocked a writer's upload of 800 KB for more than 40 s. One idle upload with 8 MiB of
  dictionaries made the gateway refuse every batch of a wide table. 400 unread exports slowed lookups from 0.2 s to 5 s.
- **Cause.** Each `Budget` of the Flight server was one first-come, first-served pool for all tokens. The same held for the three slots for dense key samples
  and the merges of striped exports. The queues of results were divided equally among all streams.
  The limit on unread frames closed the largest connection, even if another token had far more in many small ones.
- **Fix.** A `Budget` accounts by token. A token never waits for another within its guarantee, and beyond it tokens are served round-robin. Only a holder that
  a waiter could use gets the 2 s transfer limit. A selection of columns is charged to each token that uses it. An upload takes a sampling slot with its first
  updates. The limit on unread frames applies to the token that is furthest above its share. Result queues are divided among tokens first, and a token with more merges
  yields one between two reads.
- **Rejected.** Fixed partitions would refuse the documented 8 MiB of dictionaries to every token, and a share among many tokens is smaller than one message. Round-robin alone costs 2 s per message.
- **Cost.** With several tokens that all fill their pools, the pools can exceed their sizes by the guarantees: by less than 11/64 of the gateway's memory in
  total. With one token or none, nothing changes. Speed was not measured.
- **Left.** A reservation above a token's guarantee can wait about 2 s for each token with stalled calls, or is refused where it cannot wait. Encoders have no guarantee, because each takes 10 MiB.
- **Tests.** `BudgetTest`, `StreamShareTest`, `HotRangeTest.ExportsOfOneOwnerLeaveAStripeMergeToAnother`;
  `test_idle_uploads_of_one_token_leave_schema_memory_to_another` and `test_selections_of_one_token_leave_memory_to_another` in `tests/cluster/test_quotas.py`.
  The sampling slots and the choice of the connection have no test of their own.
