add_buftree_module(etcd buftree_os buftree_net gRPC::grpc++ absl::crc32c)

set(service_stem ${PROJECT_BINARY_DIR}/generated/etcd/supervisor.grpc.pb)
add_custom_command(
  OUTPUT ${service_stem}.cc ${service_stem}.h
  COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/src --grpc_out=${PROJECT_BINARY_DIR}/generated
          --plugin=protoc-gen-grpc=$<TARGET_FILE:gRPC::grpc_cpp_plugin>
          ${CMAKE_CURRENT_SOURCE_DIR}/supervisor.proto
  DEPENDS supervisor.proto)
add_generated_files(buftree_etcd etcd_services ${service_stem}.cc ${service_stem}.h)

# Coordinators look for etcd next to their binary.
find_program(ETCD_EXECUTABLE etcd REQUIRED)
file(CREATE_LINK ${ETCD_EXECUTABLE} ${PROJECT_BINARY_DIR}/etcd SYMBOLIC)
