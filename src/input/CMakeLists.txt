add_buftree_module(input buftree_os buftree_columnar ArrowCompute::arrow_compute_shared
                   absl::flat_hash_map PkgConfig::isal)
