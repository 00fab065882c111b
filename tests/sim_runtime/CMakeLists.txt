add_library(buftree_sim_runtime STATIC file_image.cc simulated_file_system.cc simulated_machine.cc
                                       simulated_network.cc simulator.cc)
target_include_directories(buftree_sim_runtime PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(buftree_sim_runtime PUBLIC buftree_io)
use_precompiled_header(buftree_sim_runtime)

add_buftree_test(sim_runtime buftree_sim_runtime)
