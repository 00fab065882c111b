# An export's reader ended normally after an error

**Found.** By an independent test of histories. A second read after `RefusedError` reported the end, at
340,992 of 500,000 rows.

**Cause.** The reader wrapped a generator, which is exhausted once it has raised.

**Fix.** The readers of `open_export` and `open_sort` repeat their error.

**Cost.** None.

**Test.** `test_export_reader_repeats_its_error`.
