# Text got a type that changed its values or their order

Found by an independent test of `sort`. Each case exited with 0 and no message.

| Input | Result | Cause | Fix |
|---|---|---|---|
| Numbers of over 38 digits in the column | Sorted as text | The fallback to `string` set no mixture error | It does, except for unsigned integers of one length, whose text order is right |
| `5.960464477539063e-08`, Python's spelling of 2^-24 | Sorted as text | The shortest spelling of a power of two is not its rounded one | Either spelling fits `float64` |
| `192.168.178.100` | The integer 192168178100 | Points were taken as group separators | An IPv4 address is text, unless another number in its block or an earlier one has a separator |

The test's other six orders as text had been fixed before (`client-file-input.md`), and are now tested too.
Quoted lists such as `"1,10"` remain numbers with a decimal comma: nothing in a file tells them apart.

**Cost.** Not measured. A column of grouped integers that are all addresses too becomes text.

**Test.** `test_text_numbers_sort_by_value`, `test_key_of_numbers_or_dates_is_not_sorted_as_text` and
`test_ip_addresses_stay_text` in `tests/cluster/test_exact_input.py`.
