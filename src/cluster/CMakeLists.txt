add_buftree_module(cluster buftree_client buftree_console buftree_coordinator buftree_etcd
                   buftree_flight buftree_gateway buftree_node)

if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  pkg_check_modules(tcmalloc REQUIRED IMPORTED_TARGET libtcmalloc_minimal)
  target_link_libraries(buftree_cluster PRIVATE PkgConfig::tcmalloc)
  target_compile_definitions(buftree_cluster PRIVATE BUFTREE_USES_TCMALLOC)
endif()
