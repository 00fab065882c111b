add_buftree_module(client buftree_pushdown buftree_security ArrowFlight::arrow_flight_shared
                   nlohmann_json::nlohmann_json)
