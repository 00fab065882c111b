add_buftree_module(net buftree_io)
