# CSV output had wrong times, and error texts as values

Found by an independent test of `sort --format csv`. DuckDB's `infinity` was written as
`<value out of range: 2147483647>` or as the year 32103, and 1900-01-01 in Europe/Paris was 21 s late.

**Cause.** Arrow's formatting reports no error, and omits the seconds of a zone's offset.

**Fix.** `PrepareCsvRows` refuses years outside 0 to 9999 and times outside a day. A zoned column with a
value before 1973 or after 2261 is written in UTC for that record batch. Writing UTC always would have
changed the output of ordinary files.

**Cost.** Up to two passes over each such column; not measured.

**Test.** The two `test_csv_output_*` in `tests/cluster/test_exact_input.py`.
