add_buftree_module(os buftree_base)
