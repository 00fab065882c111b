add_buftree_test(local_cluster buftree_cluster)
add_dependencies(local_cluster_test buftree)
target_compile_definitions(local_cluster_test PRIVATE BUFTREE_EXECUTABLE="$<TARGET_FILE:buftree>")
