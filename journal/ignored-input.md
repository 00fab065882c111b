# Input that was read and then ignored

Two kinds of input gave a wrong answer with exit code 0, because a part of it had no effect.

## Values in queries

`op,card` / `range,4000000000000400`, where `card` is a value column, returned the whole table: the
row has no key, and its value was converted and dropped. It reads as a filter.

| Option | Outcome |
|---|---|
| Filter by the value | A new feature: every node would decode values, and `limit` would need a new definition |
| Refuse values in ranges only | A lookup with a value returns a record that does not have that value, which misleads in the same way |
| Refuse values in lookups and ranges | Chosen. It breaks programs that send whole records as lookups, with an error that names the column |
| Refuse them in deletes too | Change feeds, and "delete what this query returned", carry the whole record |
| Accept them in a delete only if it has every value | A null is a value, so a row cannot show that it is whole, and JSON Lines has no header |

A delete therefore ignores its values. It needs the whole key, so it removes at most the one record
that it names. The check is in the gateway, which every interface passes. `limit` and `end_` columns
outside ranges were refused already.

It escaped because a unit test asserted the behaviour, with a lookup whose value was `"unused"`, and
every generator of operations leaves those values null.

## Directories named `column=value`

Spark, pyarrow and DuckDB store a partition column only in the path. `sort` dropped it, and `submit`
stored null. It escaped because every test wrote its files into one flat directory.

The columns are added by a wrapper around the reader of any format, as text, so that they are
inferred, renamed and converted like the columns of a CSV file. pyarrow 23.0.1 and DuckDB 1.5.1 agree
on percent escapes, on `+`, and on an empty value. The other cases:

| Case | Decision |
|---|---|
| `a=NULL` | Null in DuckDB and text in pyarrow, so it is refused |
| The file has the column too | Accepted if every row agrees, as when DuckDB writes both. Otherwise refused, since either could be meant |
| Which directories count | All of the path as given, so a file has the same columns whether it is named or found in a directory |
| The table lacks the column | `submit` warns and applies the file. A refusal would stop every job that keeps its input under `run=17/`, and the table's schema says which columns are stored |
| An export under `date=2024-01-31/` | Restoring it ignores the path, because its parts have every column |
| A directory as an argument | Only if it has a partition directory. Otherwise an export without its manifest would be restored in part |
| A Delta Lake or Hudi directory | Refused: its files include deleted rows |
