# Rows of numbers above a wider CSV header were skipped as titles

- **Found by** an independent test of the clients.
- **Symptom.** `1,2` above the header `k,v,w` was dropped, with exit code 0.
- **Cause.** A line counted as a row only if it was as wide as the header, or followed a line with a column's name.
- **Fix.** A line of two or more fields that are all numbers is a row, so the file is refused.
- **Second fix.** A test of that fix found `1;2,5` still dropped. Every spelling of a number now counts.
- **Limit.** A narrower line with text cannot be told from a title.
- **Tests.** `test_rows_of_numbers_above_the_header_are_not_titles` and `test_rows_with_decimal_commas_above_the_header_are_not_titles`.
- **Superseded** by a stricter rule and its test; see [exact-input.md](../exact-input.md).
