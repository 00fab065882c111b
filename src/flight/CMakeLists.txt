pkg_check_modules(nghttp2 REQUIRED IMPORTED_TARGET libnghttp2)
add_buftree_module(flight buftree_gateway buftree_net buftree_pushdown ArrowFlight::arrow_flight_shared
                   PkgConfig::nghttp2 protobuf::libprotobuf)
