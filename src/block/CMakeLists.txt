add_buftree_module(block buftree_base PkgConfig::xxhash PkgConfig::zstd)
