# `release-pins` ignored an empty option

**Found.** By an independent test of histories. `--table T --session ""`, as from an unset variable, discarded
every session's results and the table's exports.

**Cause.** An empty value counted as an absent option.

**Fix.** An empty `--table`, `--session` or `--export` is invalid.

**Cost.** None.

**Test.** `test_empty_option_releases_nothing`.
