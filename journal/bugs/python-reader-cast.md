# Python rounded the chunks of a reader

**Found.** By an independent test of the clients. A reader that declared `float32` and yielded `float64`
stored 16777217 as 16777216.

**Cause.** The client cast each chunk to the declared schema, and Arrow's safe cast rounds floats.

**Fix.** A chunk of another type is converted back and compared, and a change is `InvalidInputError`. The same
code now decodes dictionaries of views, which Arrow cannot cast and which raised `ArrowNotImplementedError`.

**Cost.** A second cast for such chunks only.

**Test.** `test_reader_chunk_is_converted_only_without_loss`, `test_dictionaries_of_views_are_accepted`.

**Follow-up.** An independent test found the same rounding, and a shared dictionary, in `open_sort`. It now
reads through the same code: `test_sort_keeps_the_values_of_a_reader`.

An independent test of this fix found that a later exception for text returned Arrow's cast unchecked, which saved "0xFF" as -1 and "1e400" as inf.
Numbers are now compared with their text as decimals, in Python, which slows only readers whose text is declared as a number.
`test_reader_text_is_not_saved_as_another_number` shows it.
