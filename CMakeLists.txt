cmake_minimum_required(VERSION 3.28)
project(buftree VERSION 0.10.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)

include(cmake/dependencies.cmake)
include(cmake/modules.cmake)
enable_testing()

# Each module depends only on modules before it.
foreach(module base os security io block record pushdown tree net log control round node coordinator etcd
               gateway flight columnar input client output sort console cluster deploy monitor bench cli)
  add_subdirectory(src/${module})
endforeach()

add_subdirectory(benchmarks/heap_profile)
add_subdirectory(benchmarks/rocksdb_flood)
add_subdirectory(benchmarks/tree_model)

file(GLOB test_lists CONFIGURE_DEPENDS tests/*/CMakeLists.txt)
foreach(test_list ${test_lists})
  cmake_path(GET test_list PARENT_PATH test_directory)
  add_subdirectory(${test_directory})
endforeach()
