# A late copy of a request undid a later one

**Found by** independent tests of recorded histories and of the clients.

**How it showed.** A job dropped a table, created it again and loaded it. Seconds later the table was gone. A dropped table
could also come back, and a cancelled drain start again. It took a few seconds of latency to one gateway, or a pause of it.

**Cause.** Clients repeat an action through another gateway, and each gateway gives its copy a request id of its own. Nothing
tied the first copy to the state that the client had seen. `release_pins` and `close_session` had the same flaw.

**Fix.** These five actions take a `revision`, the index of a control log entry that the client reads before its first try.
Tables, node modes, sessions, results and exports record the entry that made them, and a request leaves later ones alone.
The last 1,024 drops are remembered for `create_table`.

| Considered | Why not |
|---|---|
| A request id that the cluster remembers | It does not stop a copy whose client gave up, or whose id has been forgotten |
| The table's id in a drop | Exact for drops, but the other four actions would each need a fence of their own |
| One counter for all changes, compared exactly | Unrelated drops, as by concurrent sorts, would make creations fail |

The first version also counted a refused `set_node_mode` as a change. That made the client's own retry invalid, which an existing test showed.

A plain Flight client that sends no `revision` is covered only from the moment at which its request reaches the gateway.

**Cost.** One more round trip and control log entry for each of these actions, except that `create-table` no longer lists the
tables first. An integer per table, session, export and batch with queries, and up to 1,024 small records in the coordinators. Not measured.

**Tests.** `RevisionFenceTest`, and `tests/cluster/test_late_requests.py`, which sends each client's recorded request again.
