# The peer that buftree is compared with. Only this binary links RocksDB.
find_package(RocksDB REQUIRED)
add_buftree_module(rocksdb_flood buftree_bench RocksDB::rocksdb-shared)
target_include_directories(buftree_rocksdb_flood PUBLIC ${PROJECT_SOURCE_DIR}/benchmarks)

add_executable(rocksdb_flood main.cc)
target_link_libraries(rocksdb_flood PRIVATE buftree_rocksdb_flood)
