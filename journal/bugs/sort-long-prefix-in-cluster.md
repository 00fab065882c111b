# With a cluster, `sort` held all rows whose keys share 960 bytes

- **Found by** an independent test of `sort`.
- **Cause.** A block's fence is a table key, so it is cut to 960 bytes. Blocks with equal fences came back by run, and the merge had to
  hold them all.
- **Fix.** `PrefixBlockStore` restores each cut fence from the block's first row, and orders a group with one prefix by the whole
  fences: in memory up to the size of a run, and beyond it through a temporary file.
- **Cost.** Such a group is stored twice, and needs space in `--temp-dir`; not measured.
- **Test.** `test_keys_with_a_long_common_prefix_fit_the_memory_with_a_cluster`.
