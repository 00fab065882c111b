add_buftree_module(pushdown buftree_record absl::flat_hash_map absl::flat_hash_set)
