add_buftree_module(log buftree_io PkgConfig::isal)
