# Uploads and result streams moved to a later table of the same name

**Found.** By an independent test of the clients. After a drop and a new `create-table`, `submit` saved values
converted with the old types (`007` as `7`), and a result stream that reconnected returned 1 of 1,000 rows,
deduplicated by the old key.

**Cause.** Clients read the schema once, and then named the table only by its name.

**Fix.** `describe_table` returns a `table_id` made of the cluster's random id and the table's number. Uploads
and result tickets may carry it, and are invalid for any other table. `submit`, `results`, and the Python
methods that read results send it.

**Cost.** Optional fields in the protocol. A gateway of 0.2.0 refuses them, so while old and new gateways run
together, a new client can get `invalid:`.

**Test.** `test_earlier_table_id_is_invalid` and the three tests after it in `test_recreated_table.py`.
