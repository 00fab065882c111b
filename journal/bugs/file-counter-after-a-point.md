# Files with a counter after a point were applied in text order

- **Found by** earlier tests of file input, which left it as a limit.
- **Symptom.** `2024-01-31.10` was applied before `2024-01-31.9`, whose older rows then replaced its own.
- **Cause.** Digits after a digit and a point always counted as a fraction.
- **Fix.** After a date they are a counter, and after seconds a fraction. Other names are refused if the orders differ. [ambiguous-text.md](../ambiguous-text.md) has the options and what remains.
- **Cost.** A directory with `v1.9` and `v1.10` needs its files as arguments.
- **Test.** `test_files_are_applied_in_the_order_of_their_values` and `test_digits_that_may_be_a_counter_or_a_fraction_give_no_order`.
- **Review.** The hour `2024013112` passed for seconds since 1970, so `.11` preceded `.9`. It can be either, so such names are now refused. `20240131T120005` now counts as seconds.
