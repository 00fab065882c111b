#pragma once

#include <cstddef>
#include <memory>
#include <mutex>
#include <vector>

namespace buftree {

// Coding a block takes scratch memory of up to 9 times its size, which is kept for the next block.
// That memory is in a pool of workspaces, so that it does not grow with the number of threads.

// From now on the other threads share `workspace_count` workspaces, and wait if all are in use.
// The calling thread, which must be the only one that has coded a block, has its own.
void LimitWorkspaces(size_t workspace_count);

// Gives its thread a workspace, preferably the one that it had last. Leases do not nest.
class WorkspaceLease {
 public:
  WorkspaceLease();
  ~WorkspaceLease();

 private:
  template <typename T>
  friend class Scratch;
  using Objects = std::vector<std::shared_ptr<void>>;

  static size_t AllocateIndex();

  static inline constinit thread_local Objects* objects_ = nullptr;
  std::unique_lock<std::mutex> lock_;
};

// A static variable with one instance in each workspace.
template <typename T>
class Scratch {
 public:
  // The result is valid until the lease ends. REQUIRES: the thread has a lease.
  T& Get() const {
    WorkspaceLease::Objects& objects = *WorkspaceLease::objects_;
    if (index_ >= objects.size() || objects[index_] == nullptr) [[unlikely]] {
      if (index_ >= objects.size()) objects.resize(index_ + 1);
      objects[index_] = std::make_shared<T>();
    }
    return *static_cast<T*>(objects[index_].get());
  }

 private:
  size_t index_ = WorkspaceLease::AllocateIndex();
};

}  // namespace buftree
