add_buftree_module(record buftree_block ArrowCompute::arrow_compute_shared
                   nlohmann_json::nlohmann_json)
