#include "block/workspace.h"

#include <algorithm>
#include <array>
#include <atomic>

#include "base/check.h"

namespace buftree {
namespace {

constexpr size_t kMaxWorkspaceCount = 512;

struct alignas(128) Workspace {
  std::mutex mutex;
  std::vector<std::shared_ptr<void>> objects;  // Guarded by `mutex`.
};

// Workspace 0 is not shared.
constinit std::atomic<size_t> shared_count = kMaxWorkspaceCount - 1;
constinit thread_local size_t last_index = 1;

Workspace& GetWorkspace(size_t index) {
  // Never deleted, because threads may code blocks until the process ends.
  static auto* const workspaces = new std::array<Workspace, kMaxWorkspaceCount>();
  return (*workspaces)[index];
}

std::unique_lock<std::mutex> LockWorkspace() {
  std::unique_lock lock(GetWorkspace(last_index).mutex, std::try_to_lock);
  if (lock) return lock;
  for (size_t index = 1; index <= shared_count; ++index) {
    lock = std::unique_lock(GetWorkspace(index).mutex, std::try_to_lock);
    if (!lock) continue;
    last_index = index;
    return lock;
  }
  return std::unique_lock(GetWorkspace(last_index).mutex);
}

}  // namespace

void LimitWorkspaces(size_t workspace_count) {
  shared_count = std::clamp<size_t>(workspace_count, 1, kMaxWorkspaceCount - 1);
  last_index = 0;
}

WorkspaceLease::WorkspaceLease() {
  BUFTREE_CHECK(objects_ == nullptr);
  lock_ = LockWorkspace();
  objects_ = &GetWorkspace(last_index).objects;
}

WorkspaceLease::~WorkspaceLease() { objects_ = nullptr; }

size_t WorkspaceLease::AllocateIndex() {
  static constinit std::atomic<size_t> next_index = 0;
  return next_index++;
}

}  // namespace buftree
