#include "cli/sort_store.h"

#include <format>
#include <random>
#include <utility>

#include "os/local_file.h"
#include "sort/cluster_block_store.h"
#include "sort/file_block_store.h"

namespace buftree {

Result<std::unique_ptr<BlockStore>> OpenLocalSortStore(std::filesystem::path directory) {
  std::error_code error;
  if (directory.empty()) directory = std::filesystem::temp_directory_path(error);
  if (error) return Status::Invalid("cannot use $TMPDIR: ", error.message(), "; pass --temp-dir");
  ARROW_RETURN_NOT_OK(PrepareOutputDirectory(directory));
  return MakeFileBlockStore(std::move(directory));
}

Result<std::unique_ptr<BlockStore>> OpenClusterSortStore(
    const ConnectionOptions& connection, const std::shared_ptr<arrow::Schema>& schema,
    CleanupGuard& guard) {
  ARROW_ASSIGN_OR_RAISE(const Client client, ConnectToCluster(connection));
  std::random_device device;
  const std::string table = std::format("_sort_{:08x}{:08x}", device(), device());
  std::unique_ptr<BlockStore> store;
  ARROW_RETURN_NOT_OK(guard.Acquire(
      [&] { return OpenClusterBlockStore(client, table, schema).Value(&store); },
      [client, table] {
        const Status status = client.DropTable(table);
        // The table is missing if its creation has failed.
        if (status.ok() || status.IsInvalid()) return Status::OK();
        return status.WithMessage("cannot drop table ", table, ": ", status.message());
      }));
  return store;
}

}  // namespace buftree
