# `sort` refused a key that was mostly text

- **Found by** an independent test of the fix in `inference-stops-at-first-text.md`. No release had it.
- **Symptom.** Files with 2 and 100,000 text keys, followed by 3 numeric ones, were refused because "most others look like numbers".
- **Cause.** Only the first block's text counted against later numbers, since a count in the scan's state would have ended parallel parsing.
- **Fix.** Each block returns its surplus of numbers, which is summed outside that state. `sort` decides after the last file.
- **Tests.** `test_text_in_any_file_outweighs_fewer_numbers` and `test_text_of_all_blocks_counts_against_later_numbers`.
