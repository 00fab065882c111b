add_buftree_module(client buftree_record buftree_security ArrowFlight::arrow_flight_shared
                   nlohmann_json::nlohmann_json)
