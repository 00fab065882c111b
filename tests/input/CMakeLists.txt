add_buftree_test(input buftree_input)
