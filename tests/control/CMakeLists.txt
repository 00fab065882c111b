add_buftree_test(control buftree_round)
target_compile_definitions(control_test
                           PRIVATE FIXTURE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/fixtures")

add_executable(record_control_log record_control_log.cc)
target_link_libraries(record_control_log PRIVATE buftree_control)
use_precompiled_header(record_control_log)
