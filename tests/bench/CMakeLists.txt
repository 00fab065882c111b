add_buftree_test(bench buftree_bench)
