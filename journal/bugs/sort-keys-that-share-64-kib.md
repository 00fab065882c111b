# `sort` held all rows whose keys share 64 KiB

- **Found by** a test of `sort` with long keys, which left it as a limit.
- **Cause.** A block's fence was its first key, cut to 64 KiB. With equal fences, the merge could finish no block before it had read them all.
- **Fix.** A fence is the shortest prefix that separates the block from the previous row of its run, without a limit. It is never larger than the block, and usually smaller than before.
- **Cost.** One more key is encoded per block.
- **Test.** `test_keys_with_a_common_prefix_of_64_kib_fit_the_memory`.
- **Open.** `sort` needs about 70 MiB whatever `--memory` is.
