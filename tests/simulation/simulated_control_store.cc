#include "simulation/simulated_control_store.h"

#include <chrono>

#include <xxhash.h>

namespace buftree {
namespace {

constexpr size_t kEntriesPerRead = 100;

}  // namespace

Status SimulatedControlStore::InjectFailure() {
  return simulator_.GetRandom().GenerateBool(failure_probability_)
             ? Status::IOError("injected control store failure")
             : Status::OK();
}

Result<LogHead> SimulatedControlStore::ReadHead() {
  ARROW_RETURN_NOT_OK(InjectFailure());
  return contents_.head;
}

bool SimulatedControlStore::Append(LogHead expected, uint64_t term, const std::string& entry) {
  if (contents_.head != expected) return false;
  contents_.head = {term, expected.index + 1};
  contents_.entries[contents_.head.index] = entry;
  simulator_.AddToTrace(XXH3_64bits(entry.data(), entry.size()));
  observer_(entry);
  return true;
}

Result<bool> SimulatedControlStore::CompareAndAppend(LogHead expected, uint64_t term,
                                                     const std::string& entry) {
  const Status failure = InjectFailure();
  if (failure.ok()) return Append(expected, term, entry);
  SeededRandom& random = simulator_.GetRandom();
  if (random.GenerateBool(0.6)) {
    simulator_.Schedule(random.GenerateDuration({}, std::chrono::milliseconds(150)),
                        [this, expected, term, entry] { Append(expected, term, entry); });
  }
  return failure;
}

Result<std::vector<std::string>> SimulatedControlStore::ReadEntries(uint64_t first_index) {
  ARROW_RETURN_NOT_OK(InjectFailure());
  std::vector<std::string> entries;
  for (auto entry = contents_.entries.find(first_index);
       entry != contents_.entries.end() && entries.size() < kEntriesPerRead; ++entry) {
    entries.push_back(entry->second);
  }
  return entries;
}

Status SimulatedControlStore::WriteCheckpoint(const ControlCheckpoint& checkpoint) {
  ARROW_RETURN_NOT_OK(InjectFailure());
  if (!contents_.checkpoint || contents_.checkpoint->index < checkpoint.index) {
    contents_.checkpoint = checkpoint;
    contents_.entries.erase(contents_.entries.begin(),
                            contents_.entries.upper_bound(checkpoint.index));
  }
  return Status::OK();
}

Result<std::optional<ControlCheckpoint>> SimulatedControlStore::ReadCheckpoint() {
  ARROW_RETURN_NOT_OK(InjectFailure());
  return contents_.checkpoint;
}

}  // namespace buftree
