#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "coordinator/sequencing/control_store.h"
#include "sim_runtime/simulator.h"

namespace buftree {

// A linearizable control store whose calls can fail before or after they take effect.
class SimulatedControlStore final : public ControlStore {
 public:
  struct Contents {
    LogHead head;
    std::map<uint64_t, std::string> entries;
    std::optional<ControlCheckpoint> checkpoint;
  };

  explicit SimulatedControlStore(Simulator& simulator) : simulator_(simulator) {}

  Result<LogHead> ReadHead() override;
  Result<bool> CompareAndAppend(LogHead expected, uint64_t term, const std::string& entry) override;
  Result<std::vector<std::string>> ReadEntries(uint64_t first_index) override;
  Status WriteCheckpoint(const ControlCheckpoint& checkpoint) override;
  Result<std::optional<ControlCheckpoint>> ReadCheckpoint() override;

  void SetFailureProbability(double probability) { failure_probability_ = probability; }
  // `observer` is called with each entry as it is appended.
  void SetObserver(std::function<void(const std::string& entry)> observer) {
    observer_ = std::move(observer);
  }
  Contents& contents() { return contents_; }

 private:
  Status InjectFailure();
  bool Append(LogHead expected, uint64_t term, const std::string& entry);

  Simulator& simulator_;
  double failure_probability_ = 0;
  Contents contents_;
  std::function<void(const std::string&)> observer_ = [](const std::string&) {};
};

}  // namespace buftree
