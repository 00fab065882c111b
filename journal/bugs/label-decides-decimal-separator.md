# A label decided the decimal separator of the amounts

- **Found by** an independent test of the clients.
- **Symptom.** In a file with semicolons, `1.200` was stored as 1.2 instead of being refused as ambiguous, if another column had `3.5` or `01.2024`.
- **Cause.** Any column whose first decisive value had a point counted as numbers, even a string column, or one with text further down.
- **Fix.** Another column's point counts only if the table declares it as numbers. If it has no declared type, it must have no text or
  leading zero in the surveyed rows, and not be a `--text-column`.
- **Cost.** The survey reads a column past its first point; not measured.
- **Limit.** Where types are inferred, labels that all look like numbers, such as `1.1` and `1.2`, are numbers.
- **Tests.** `test_a_label_with_a_point_does_not_decide_the_separator` and `test_only_a_column_that_is_read_as_numbers_decides_the_separator`.
