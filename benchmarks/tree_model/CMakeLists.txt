add_library(buftree_tree_model STATIC fiber_runtime.cc flood_model.cc model_disk.cc model_node.cc
                                      model_workload.cc)
target_include_directories(buftree_tree_model PUBLIC ${PROJECT_SOURCE_DIR}/benchmarks)
target_link_libraries(buftree_tree_model PUBLIC buftree_coordinator buftree_sim_runtime buftree_tree)
use_precompiled_header(buftree_tree_model)

add_executable(tree_model main.cc)
target_link_libraries(tree_model PRIVATE buftree_tree_model CLI11::CLI11)
