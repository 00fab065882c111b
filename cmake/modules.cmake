# Runs every code generator, which is all that clang-tidy needs from a build.
add_custom_target(generated_sources)

# Compiles the remaining arguments, which are outputs of custom commands, into `library`.
function(add_generated_files library target_name)
  add_custom_target(${target_name} DEPENDS ${ARGN})
  add_dependencies(generated_sources ${target_name})
  target_sources(${library} PRIVATE ${ARGN})
endfunction()

option(BUFTREE_PRECOMPILE_HEADER "Precompile cmake/precompiled.h" OFF)
if(BUFTREE_PRECOMPILE_HEADER)
  set(precompiled_libraries Arrow::arrow_shared spdlog::spdlog protobuf::libprotobuf)
  file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/precompiled.cc CONTENT "")
  add_library(precompiled_header OBJECT ${PROJECT_BINARY_DIR}/precompiled.cc)
  target_link_libraries(precompiled_header PRIVATE ${precompiled_libraries})
  # The header that CMake generates must contain no path, or checkouts share no object in ccache.
  set(header_list ${CMAKE_CURRENT_LIST_DIR}/precompiled.h)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${header_list})
  file(STRINGS ${header_list} precompiled_headers REGEX "^#include ")
  list(TRANSFORM precompiled_headers REPLACE "^#include " "")
  target_precompile_headers(precompiled_header PRIVATE ${precompiled_headers})
endif()

function(use_precompiled_header target)
  if(BUFTREE_PRECOMPILE_HEADER)
    target_link_libraries(${target} PRIVATE ${precompiled_libraries})
    target_precompile_headers(${target} REUSE_FROM precompiled_header)
  endif()
endfunction()

# Defines the static library buftree_<name> from the .cc and .proto files of the current
# directory and its subdirectories, except main.cc. The remaining arguments are its link dependencies.
function(add_buftree_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(buftree_${name} STATIC ${sources})
  target_include_directories(buftree_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(buftree_${name} PUBLIC ${ARGN})
  use_precompiled_header(buftree_${name})

  file(GLOB_RECURSE schemas CONFIGURE_DEPENDS *.proto)
  if(schemas)
    set(generated_directory ${PROJECT_BINARY_DIR}/generated)
    file(MAKE_DIRECTORY ${generated_directory})
    target_include_directories(buftree_${name} SYSTEM PUBLIC ${generated_directory})
    target_link_libraries(buftree_${name} PUBLIC protobuf::libprotobuf)
    foreach(schema ${schemas})
      cmake_path(RELATIVE_PATH schema BASE_DIRECTORY ${PROJECT_SOURCE_DIR}/src
                 OUTPUT_VARIABLE stem)
      cmake_path(REMOVE_EXTENSION stem)
      set(outputs ${generated_directory}/${stem}.pb.cc ${generated_directory}/${stem}.pb.h)
      add_custom_command(
        OUTPUT ${outputs}
        COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/src --cpp_out=${generated_directory}
                ${schema}
        DEPENDS ${schemas})
      list(APPEND generated_files ${outputs})
    endforeach()
    add_generated_files(buftree_${name} ${name}_messages ${generated_files})
  endif()
endfunction()

# Defines the GoogleTest binary <name>_test from the *_test.cc files of the current directory.
# The remaining arguments are its link dependencies.
function(add_buftree_test name)
  file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gtest_main GTest::gmock)
  use_precompiled_header(${name}_test)
  include(GoogleTest)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
endfunction()
