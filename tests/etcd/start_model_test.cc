// Explores every interleaving of kills, starts, elections, commits and directory faults in a small
// model of three members, which start by the production rule.

#include <algorithm>
#include <array>
#include <bit>
#include <compare>
#include <functional>
#include <set>
#include <vector>

#include <gtest/gtest.h>

#include "etcd/start_rule.h"

namespace buftree {
namespace {

constexpr int kMemberCount = 3;
constexpr int kNoMember = -1;
constexpr uint64_t kMaxTerm = 4;
constexpr uint64_t kMaxLogLength = 4;

// The term of each entry, as the digits of a hexadecimal number. 0 is an empty directory.
using Log = uint64_t;

uint64_t GetLength(Log log) { return (std::bit_width(log) + 3) / 4; }
RaftPosition GetPosition(Log log) { return {log % 16, GetLength(log)}; }
Log AppendTerm(Log log, uint64_t term) { return log * 16 + term; }

bool HasPrefix(Log log, Log prefix) {
  while (log > prefix) log /= 16;
  return log == prefix;
}

struct World {
  std::array<Log, kMemberCount> logs = {0x12, 0x12, 0x12};
  std::array<bool, kMemberCount> is_running = {};
  int leader_id = kNoMember;
  uint64_t term = 2;
  Log acknowledged_log = 0x12;
  // The one member whose directory is old, empty or damaged, until it has caught up.
  int faulty_id = kNoMember;
  // Whether etcd crashes on that directory, and whether its supervisor has noticed.
  bool is_damaged = false;
  bool is_failure_reported = false;

  auto operator<=>(const World&) const = default;
};

using StartRule = std::function<bool(std::span<const MemberState>, size_t)>;

bool CanVote(const World& world, int id) {
  return world.is_running[id] && !(world.is_damaged && id == world.faulty_id);
}

World StopMember(World world, int id) {
  world.is_running[id] = false;
  if (world.leader_id == id) world.leader_id = kNoMember;
  return world;
}

bool CanElect(const World& world, int id, int voter_id) {
  return id != voter_id && CanVote(world, id) && CanVote(world, voter_id) &&
         GetPosition(world.logs[id]) >= GetPosition(world.logs[voter_id]);
}

World ElectLeader(World world, int id) {
  world.leader_id = id;
  world.logs[id] = AppendTerm(world.logs[id], ++world.term);
  return world;
}

World CommitOnFollower(World world, int id) {
  world.acknowledged_log = world.logs[id] = world.logs[world.leader_id];
  if (world.faulty_id == id || world.faulty_id == world.leader_id) world.faulty_id = kNoMember;
  return world;
}

bool MayStartCold(const World& world, int id, const StartRule& rule) {
  std::array<MemberState, kMemberCount> states;
  for (int member = 0; member < kMemberCount; ++member) {
    states[member] = {.position = GetPosition(world.logs[member]),
                      .is_running = world.is_running[member],
                      .is_failing = world.is_failure_reported && member == world.faulty_id};
  }
  return rule(states, id);
}

// The steps of member `id` that need no fault and no new client write.
void AddRecoverySteps(const World& world, int id, const StartRule& rule,
                      std::vector<World>& steps) {
  if (world.is_running[id]) {
    if (!CanVote(world, id)) {
      steps.push_back(StopMember(world, id));
      steps.back().is_failure_reported = true;
    } else if (world.leader_id != kNoMember && world.leader_id != id) {
      steps.push_back(CommitOnFollower(world, id));
    }
    return;
  }
  if (MayStartCold(world, id, rule)) steps.emplace_back(world).is_running[id] = true;
  if (world.leader_id == kNoMember) return;
  const int follower_id = kMemberCount - id - world.leader_id;
  if (!CanVote(world, follower_id)) return;
  // The probe commits, and the member starts on its directory or is rebuilt.
  World& next = steps.emplace_back(CommitOnFollower(world, follower_id));
  next.is_running[id] = true;
  if (world.logs[id] == 0 || (id == world.faulty_id && world.is_failure_reported)) {
    next.is_damaged = next.is_failure_reported = false;
    next = CommitOnFollower(next, id);
  }
}

std::vector<World> ListSteps(const World& world, const StartRule& rule) {
  std::vector<World> steps;
  for (int id = 0; id < kMemberCount; ++id) {
    AddRecoverySteps(world, id, rule, steps);
    steps.push_back(StopMember(world, id));
    if (id == world.faulty_id) steps.back().is_failure_reported = false;
    if (GetLength(world.logs[id]) < kMaxLogLength) {
      if (world.leader_id == id) {
        steps.emplace_back(world).logs[id] = AppendTerm(world.logs[id], world.term);
      }
      for (int voter_id = 0; voter_id < kMemberCount && world.term < kMaxTerm; ++voter_id) {
        if (CanElect(world, id, voter_id)) steps.push_back(ElectLeader(world, id));
      }
    }
    if (world.is_running[id] || (world.faulty_id != kNoMember && world.faulty_id != id)) continue;
    World faulty = world;
    faulty.faulty_id = id;
    steps.emplace_back(faulty).is_damaged = true;
    steps.emplace_back(faulty).logs[id] /= 16;
  }
  return steps;
}

// Returns whether fair scheduling without further faults ends with three equal, running members.
bool Recovers(World world, const StartRule& rule) {
  for (int round = 0; round < 6; ++round) {
    for (int id = 0; id < kMemberCount; ++id) {
      std::vector<World> steps;
      AddRecoverySteps(world, id, rule, steps);
      if (!steps.empty()) world = steps.back();
      for (int voter_id = 0; voter_id < kMemberCount; ++voter_id) {
        if (world.leader_id != kNoMember || !CanElect(world, id, voter_id)) continue;
        world = ElectLeader(world, id);
      }
    }
  }
  return world.faulty_id == kNoMember && std::ranges::all_of(world.is_running, std::identity()) &&
         std::ranges::count(world.logs, world.acknowledged_log) == kMemberCount;
}

struct Exploration {
  size_t state_count = 0;
  size_t loss_count = 0;
  size_t deadlock_count = 0;
};

Exploration ExploreStates(const StartRule& rule) {
  Exploration result;
  std::set<World> visited = {World{}};
  std::vector<World> pending = {World{}};
  while (!pending.empty()) {
    const World world = pending.back();
    pending.pop_back();
    ++result.state_count;
    if (world.leader_id != kNoMember &&
        !HasPrefix(world.logs[world.leader_id], world.acknowledged_log)) {
      ++result.loss_count;
      continue;
    }
    if (!Recovers(world, rule)) ++result.deadlock_count;
    for (const World& next : ListSteps(world, rule)) {
      if (visited.insert(next).second) pending.push_back(next);
    }
  }
  return result;
}

TEST(StartModelTest, NoScheduleLosesAWriteOrNeedsAnOperator) {
  const Exploration result = ExploreStates(MayStartOnOwnDirectory);
  RecordProperty("state_count", std::to_string(result.state_count));
  EXPECT_GT(result.state_count, 1000);
  EXPECT_EQ(result.loss_count, 0);
  EXPECT_EQ(result.deadlock_count, 0);
}

TEST(StartModelTest, FindsTheLossIfEveryMemberWithALogStarts) {
  const auto has_log = [](std::span<const MemberState> states, size_t id) {
    return states[id].position != RaftPosition{};
  };
  EXPECT_GT(ExploreStates(has_log).loss_count, 0);
}

TEST(StartModelTest, FindsTheDeadlockIfCrashesAreIgnored) {
  const auto ignore_crashes = [](std::span<const MemberState> states, size_t id) {
    std::vector<MemberState> copies(states.begin(), states.end());
    for (MemberState& state : copies) state.is_failing = false;
    return MayStartOnOwnDirectory(copies, id);
  };
  EXPECT_GT(ExploreStates(ignore_crashes).deadlock_count, 0);
}

}  // namespace
}  // namespace buftree
