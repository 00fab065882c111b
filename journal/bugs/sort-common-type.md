# The common type of sort's files did not hold their values

Found by an independent test of `sort`. Beside a Parquet `float64` column, two 19-digit identifiers of a
CSV file became one float, and beside `int64`, `01067` became 1067. Other files were refused although a
common type exists: `list<null>` and `list<string>`, two units of time, `uint64` and `int64`.

**Cause.** A stated type replaced the inference from text. Arrow's merge of integers with decimals or with
`uint64` lacks digits. No conversion led to a merged type that tables do not have.

**Fix.** `WidenStatedType` keeps the stated type if the text fits, and otherwise widens it or refuses.
`FindCommonType` counts the digits of exact numbers itself. `ConvertToCommonType` converts nested values
leaf by leaf with the checks of `ConvertColumn`; Arrow's nested cast would round.

**Cost.** `uint64` with a signed integer now gives `decimal(20,0)`, even if the values fit `int64`. Numbers
in JSON strings beside a float column are refused.

**Test.** The two `test_*_share_a_type_that_holds_both`, and
`test_leading_zero_is_not_dropped_for_a_parquet_integer`, in `tests/cluster/test_exact_input.py`.
