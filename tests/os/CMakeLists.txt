add_buftree_test(os buftree_os)
