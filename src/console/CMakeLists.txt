add_buftree_module(console buftree_base CLI11::CLI11)
