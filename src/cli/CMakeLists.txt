add_buftree_module(cli buftree_sort buftree_cluster buftree_deploy buftree_monitor)

add_executable(buftree main.cc)
target_compile_definitions(buftree PRIVATE BUFTREE_VERSION="${PROJECT_VERSION}")
target_link_libraries(buftree PRIVATE buftree_cli buftree_bench)
