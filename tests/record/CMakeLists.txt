add_buftree_test(record buftree_record)
target_compile_definitions(record_test
                           PRIVATE FIXTURE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/fixtures")

add_executable(block_benchmark block_benchmark.cc block_samples.cc)
target_include_directories(block_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(block_benchmark PRIVATE buftree_bench buftree_input CLI11::CLI11)
use_precompiled_header(block_benchmark)

add_executable(pass_benchmark pass_benchmark.cc block_samples.cc)
target_include_directories(pass_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(pass_benchmark PRIVATE buftree_bench buftree_input buftree_tree)
use_precompiled_header(pass_benchmark)
