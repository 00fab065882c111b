# Selecting columns and key ranges

A job that needs one amount per payment received, sorted and wrote every column. An export of one merchant was not possible.

| Question | Decision | Alternatives |
|---|---|---|
| Where the selection is stated | In the result ticket or export command | In the batch: it would enter the digest, the control log and the stored queries, and a result could not be read again with other columns |
| Where columns are dropped | On the gateway, after decoding | On the nodes, which would also save disk reads of columnar blocks and cluster traffic. Trees know no schema, so it needs a column mask in queries, scans and spools. Not built |
| Key columns | Always included | Clients sort by them and drop repeated rows by them, and a manifest has key bounds. With them, a selection is simply a narrower table, so the sorters and writers did not change |
| Spelling of a range | The columns of a range operation, encoded by the batch encoder | Encoded keys, as tickets have, which no user can write. A second parser could disagree with `range` |
| A JSON number with a fraction as a bound | Refused | It has passed through a float; a string is exact |

A selection adds two ways to a wrong outcome, and both are refused. `--resume` with another selection would report success
for another export than was asked for, so the plan and the manifest record it. Restoring an export of some columns into
the original table would set the others to null.
