add_library(buftree_simulation STATIC fault_injector.cc history.cc scenario.cc simulated_client.cc
                                      simulated_cluster.cc simulated_control_store.cc)
target_link_libraries(buftree_simulation PUBLIC buftree_sim_runtime buftree_coordinator
                                                buftree_gateway buftree_node)

add_executable(simulate main.cc)
target_link_libraries(simulate PRIVATE buftree_simulation CLI11::CLI11)

add_buftree_test(simulation buftree_simulation)
