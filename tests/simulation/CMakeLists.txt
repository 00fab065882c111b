add_library(buftree_simulation STATIC copy_checker.cc cost_model.cc fault_injector.cc
                                      fence_fault_model.cc history.cc scale_clients.cc scale_keys.cc
                                      scale_report.cc scale_run.cc scenario.cc selection.cc
                                      simulated_client.cc simulated_cluster.cc
                                      simulated_control_store.cc table_administrator.cc
                                      view_checker.cc)
# The benchmark's keys, without the client libraries that the rest of its module needs.
foreach(name key_layout operation_pattern record record_stream zipf_sequence)
  target_sources(buftree_simulation PRIVATE ${PROJECT_SOURCE_DIR}/src/bench/${name}.cc)
endforeach()
target_sources(buftree_simulation PRIVATE scale_export.cc
                                          ${PROJECT_SOURCE_DIR}/src/output/export_shares.cc)
target_link_libraries(buftree_simulation PUBLIC buftree_sim_runtime buftree_coordinator
                                                buftree_gateway buftree_node)
use_precompiled_header(buftree_simulation)

add_executable(simulate main.cc)
target_link_libraries(simulate PRIVATE buftree_simulation CLI11::CLI11)

add_executable(simulate_scale scale_main.cc)
target_link_libraries(simulate_scale PRIVATE buftree_simulation CLI11::CLI11)

add_buftree_test(simulation buftree_simulation)
