#pragma once

#include <sys/file.h>

#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <filesystem>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include <gtest/gtest.h>

#include "etcd/etcd.pb.h"
#include "etcd/etcd_control_store.h"
#include "etcd/etcd_methods.h"
#include "etcd/hedged_client.h"
#include "etcd/member_supervisor.h"
#include "etcd/membership.h"
#include "os/port_allocator.h"
#include "os/temporary_directory.h"

namespace buftree {

// Aborts the test if `is_ready` stays false for longer than any slow machine needs.
template <typename Predicate>
void WaitUntil(Predicate is_ready, Duration poll_interval = std::chrono::milliseconds(10)) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(3);
  while (!is_ready()) {
    BUFTREE_CHECK(std::chrono::steady_clock::now() < deadline);
    std::this_thread::sleep_for(poll_interval);
  }
}

// Returns the value of the first call that succeeds.
template <typename Call>
auto RetryUntilOk(Call call) {
  decltype(call()) result = Status::Cancelled("not called");
  WaitUntil([&] { return (result = call()).ok(); });
  return std::move(result).ValueUnsafe();
}

// Three real etcd members on loopback, each run by a supervisor or directly.
class EtcdCluster {
 public:
  static constexpr uint32_t kMemberCount = 3;

  EtcdCluster() {
    for (uint32_t id = 0; id < kMemberCount; ++id) {
      addresses_.push_back({"127.0.0.1", *AllocateLoopbackPorts(kCoordinatorPortCount)});
    }
  }

  ~EtcdCluster() { KillAll(); }

  std::filesystem::path GetDirectory(uint32_t id) const {
    return directory_.path() / std::to_string(id);
  }

  MemberOptions GetOptions(uint32_t id) const {
    return {.id = id,
            .coordinator_addresses = addresses_,
            .listen_address = addresses_[id],
            .data_directory = GetDirectory(id),
            .executable = *FindEtcdExecutable(),
            .key_prefix = "/test/"};
  }

  void Start(uint32_t id, EtcdRecovery recovery = EtcdRecovery::kNone) {
    is_refused_[id] = false;
    supervisors_[id] = *MemberSupervisor::Start(
        GetOptions(id), recovery, [this, id](const Status&) { is_refused_[id] = true; });
  }

  // Starts a supervisor that answers the others, but finds no executable.
  void StartWithoutEtcd(uint32_t id) {
    MemberOptions options = GetOptions(id);
    options.executable = GetDirectory(id) / "absent";
    supervisors_[id] = *MemberSupervisor::Start(options);
  }

  bool IsRefused(uint32_t id) const { return is_refused_[id]; }

  // Starts etcd on whatever the directory holds, as a plain service manager would.
  void StartUnsupervised(uint32_t id) {
    plain_members_[id] = *ProcessHandle::Spawn(
        MakeEtcdCommand(GetOptions(id), GetDirectory(id) / "etcd", /*has_tls_peer_url=*/false));
  }

  void StartStoppedMembers() {
    for (uint32_t id = 0; id < kMemberCount; ++id) {
      if (!supervisors_[id]) Start(id);
    }
  }

  void StartAll() {
    StartStoppedMembers();
    WaitUntilAllVote();
  }

  void WaitUntilAllVote() const {
    SupervisorClient supervisors(addresses_);
    const auto store = CreateStore();
    WaitUntil([&] { return supervisors.CheckAllVote().ok() && store->ReadHead().ok(); });
  }

  // Both kinds of member end by SIGKILL.
  void Kill(uint32_t id) {
    if (supervisors_[id]) StopSupervisor(id);
    if (plain_members_[id]) plain_members_[id]->Kill();
    plain_members_[id].reset();
  }

  void KillAll() {
    for (uint32_t id = 0; id < kMemberCount; ++id) Kill(id);
  }

  const MemberSupervisor& GetSupervisor(uint32_t id) const { return *supervisors_[id]; }

  std::optional<int> GetEtcdPid(uint32_t id) const { return supervisors_[id]->GetEtcdPid(); }

  void SignalEtcd(uint32_t id, int signal_number) const {
    ProcessHandle::Open(*GetEtcdPid(id))->SendSignal(signal_number);
  }

  // REQUIRES, for these four: the member is not running.
  void SaveDirectory(uint32_t id) const {
    std::filesystem::remove_all(GetCopyPath(id));
    std::filesystem::copy(GetDirectory(id), GetCopyPath(id),
                          std::filesystem::copy_options::recursive);
  }
  void RestoreDirectory(uint32_t id) const {
    EraseDirectory(id);
    std::filesystem::rename(GetCopyPath(id), GetDirectory(id));
  }
  void SwapWithSavedDirectory(uint32_t id) const {
    const std::filesystem::path temporary = directory_.path() / "swapped";
    std::filesystem::rename(GetDirectory(id), temporary);
    RestoreDirectory(id);
    std::filesystem::rename(temporary, GetCopyPath(id));
  }
  void EraseDirectory(uint32_t id) const { std::filesystem::remove_all(GetDirectory(id)); }

  std::vector<std::string> GetEndpoints() const { return GetEtcdEndpoints(addresses_); }

  std::unique_ptr<ControlStore> CreateStore(const std::string& key_prefix = "/test/") const {
    return CreateEtcdControlStore({.endpoints = GetEndpoints(), .key_prefix = key_prefix});
  }

  // Asks that member alone.
  std::unique_ptr<ControlStore> CreateMemberStore(uint32_t id) const {
    return CreateEtcdControlStore({.endpoints = {GetEndpoints()[id]}, .key_prefix = "/test/"});
  }

  // A member gets a new Raft id only when it is rebuilt.
  std::set<uint64_t> GetRaftIds() const {
    const auto response =
        CallEtcd<etcd::MemberListResponse>(etcd::kMemberListMethod, etcd::Empty());
    std::set<uint64_t> ids;
    for (const etcd::Member& member : response.members()) ids.insert(member.id());
    return ids;
  }

  template <typename Response>
  Response CallEtcd(const std::string& method, const google::protobuf::Message& request) const {
    HedgedClient client(GetEndpoints());
    return RetryUntilOk([&] { return client.Call<Response>(method, request); });
  }

 private:
  // The supervisors share this process, so another one's child holds copies of this one's lock and
  // listening socket from its fork until just before its exec.
  void StopSupervisor(uint32_t id) {
    supervisors_[id].reset();
    const Descriptor lock = LockFile(GetDirectory(id) / "LOCK", /*is_blocking=*/true).ValueOrDie();
    // Closing would not suffice, since a child may have a copy of this descriptor too.
    BUFTREE_CHECK(flock(lock.get(), LOCK_UN) == 0);
    WaitUntil([&] { return IsLoopbackPortFree(addresses_[id].port + kSupervisorPortOffset); });
  }

  std::filesystem::path GetCopyPath(uint32_t id) const {
    return GetDirectory(id).string() + ".copy";
  }

  TemporaryDirectory directory_;
  std::vector<HostPort> addresses_;
  std::array<std::atomic<bool>, kMemberCount> is_refused_;
  std::array<std::unique_ptr<MemberSupervisor>, kMemberCount> supervisors_;
  std::array<std::optional<ProcessHandle>, kMemberCount> plain_members_;
};

inline std::string MakeEntry(uint64_t index) { return "entry " + std::to_string(index); }

// Returns once the log has `last_index` entries, which MakeEntry supplies.
inline void AppendThrough(ControlStore& store, uint64_t last_index) {
  WaitUntil([&] {
    const Result<LogHead> head = store.ReadHead();
    if (!head.ok()) return false;
    for (LogHead next = *head; next.index < last_index; next = {1, next.index + 1}) {
      if (!store.CompareAndAppend(next, 1, MakeEntry(next.index + 1)).ValueOr(false)) return false;
    }
    return true;
  });
}

constexpr int kFillerLogCount = 16;
constexpr uint64_t kFillerEntryCount = 400;

// Fills the logs "0/" to "15/", so that a member that is down needs a snapshot. etcd keeps 5,000
// entries after a snapshot, and takes one every 1,000.
inline void AppendUntilLogIsCompacted(const EtcdCluster& cluster) {
  std::vector<std::jthread> writers;
  writers.reserve(kFillerLogCount);
  for (int writer = 0; writer < kFillerLogCount; ++writer) {
    writers.emplace_back([&, writer] {
      AppendThrough(*cluster.CreateStore(std::to_string(writer) + "/"), kFillerEntryCount);
    });
  }
}

// Checks that the log is what AppendThrough wrote.
inline void ExpectEntries(ControlStore& store, uint64_t last_index) {
  ASSERT_EQ(RetryUntilOk([&] { return store.ReadHead(); }).index, last_index);
  for (uint64_t index = 1; index <= last_index;) {
    const auto entries = RetryUntilOk([&] { return store.ReadEntries(index); });
    ASSERT_FALSE(entries.empty()) << "index " << index;
    for (const std::string& entry : entries) ASSERT_EQ(entry, MakeEntry(index++));
  }
}

// Checks every member's log, and that their databases have one hash.
inline void ExpectEqualMembers(const EtcdCluster& cluster, uint64_t last_index) {
  for (uint32_t id = 0; id < EtcdCluster::kMemberCount; ++id) {
    SCOPED_TRACE("member " + std::to_string(id));
    ExpectEntries(*cluster.CreateMemberStore(id), last_index);
  }
  std::set<uint32_t> hashes;
  // Repeats only if a call fails or a compaction intervenes.
  WaitUntil([&] {
    hashes.clear();
    std::set<int64_t> compact_revisions;
    etcd::PutRequest put;
    put.set_key("/hash-marker");
    cluster.CallEtcd<etcd::Empty>(etcd::kPutMethod, put);
    etcd::KeyRange range;
    range.set_key(put.key());
    etcd::HashRequest request;
    request.set_revision(
        cluster.CallEtcd<etcd::RangeResponse>(etcd::kRangeMethod, range).pairs(0).mod_revision());
    for (const std::string& endpoint : cluster.GetEndpoints()) {
      const auto response =
          HedgedClient({endpoint}).Call<etcd::HashResponse>(etcd::kHashMethod, request);
      if (!response.ok()) return false;
      hashes.insert(response->hash());
      compact_revisions.insert(response->compact_revision());
    }
    return compact_revisions.size() == 1;
  });
  EXPECT_EQ(hashes.size(), 1);
}

// Appends MakeEntry's entries from a thread, and checks that no acknowledged one disappears.
class BackgroundWriter {
 public:
  explicit BackgroundWriter(const EtcdCluster& cluster)
      : store_(CreateEtcdControlStore({.endpoints = cluster.GetEndpoints(),
                                       .key_prefix = "/test/",
                                       .asks_second_member = true})),
        thread_([this](const std::stop_token& stop_token) { AppendEntries(stop_token); }) {}

  void WaitForAppends() const {
    const uint64_t previous_index = acknowledged_index_;
    WaitUntil([&] { return acknowledged_index_ > previous_index + 1; });
  }

  // Returns the log's final length, which no unfinished append can change.
  uint64_t Stop() {
    thread_.request_stop();
    thread_.join();
    const uint64_t head_index = RetryUntilOk([&] { return store_->ReadHead(); }).index;
    EXPECT_GE(head_index, acknowledged_index_);
    AppendThrough(*store_, head_index + 2);
    return head_index + 2;
  }

 private:
  void AppendEntries(const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      const Result<LogHead> head = store_->ReadHead();
      if (!head.ok()) continue;
      EXPECT_GE(head->index, acknowledged_index_);
      if (store_->CompareAndAppend(*head, 1, MakeEntry(head->index + 1)).ValueOr(false)) {
        acknowledged_index_ = head->index + 1;
      }
    }
  }

  std::unique_ptr<ControlStore> store_;
  std::atomic<uint64_t> acknowledged_index_ = 0;
  std::jthread thread_;
};

}  // namespace buftree
