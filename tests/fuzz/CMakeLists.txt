# These objects take precedence over those of the same files in the modules' libraries.
set(checksummed_sources net/frame_format.cc block/block.cc record/segment.cc log/log_file.cc
                        tree/storage/manifest.cc)
list(TRANSFORM checksummed_sources PREPEND ${PROJECT_SOURCE_DIR}/src/)
add_library(fuzz_targets OBJECT fuzz_targets.cc ipc_target.cc ${checksummed_sources})
target_include_directories(fuzz_targets BEFORE PRIVATE constant_hash)
target_compile_definitions(fuzz_targets
                           PRIVATE FIXTURE_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/record/fixtures")
target_link_libraries(fuzz_targets PUBLIC buftree_flight buftree_log buftree_tree
                                          buftree_sim_runtime)

add_buftree_test(fuzz fuzz_targets)

if(CMAKE_CXX_FLAGS MATCHES "fuzzer-no-link")
  add_executable(fuzz libfuzzer_main.cc)
  target_link_libraries(fuzz PRIVATE fuzz_targets)
  target_link_options(fuzz PRIVATE -fsanitize=fuzzer)
endif()
