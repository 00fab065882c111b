# Idle streams of a wide table exceeded a gateway's memory

**Found by** an independent test of the limits. 420 idle result streams of a table with 1,024 columns, a fifth of the
limit on calls, took a gateway of 256 MiB to 461 MiB.

**Cause.** A call is assumed to take 128 KiB. Each one parsed its own copy of the table's schema, and a result stream
built an empty array per column for every heartbeat. Exports and uploads parsed their own copies too.

**Fix.** Open calls share the parsed schema and the empty record batch. The schema quota bounds those of whole tables.
A `columns` list is the client's choice, so distinct long ones have a budget. The same streams now peak at 88 MiB.

**Cost.** A gateway of 256 MiB serves about 15 distinct lists of 1,000 columns at once, and refuses another until one
ends. The budget is common to all tokens. Calls without a list, or with up to about 50 columns, are never refused for it.
An open upload still has buffers per column; many idle uploads of a wide table were not measured.

**Tests.** `tests/cluster/test_wide_tables.py`.
