#pragma once

#include <array>
#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>

#include "base/runtime.h"

namespace buftree {

// What a caller knows about its peers. Silence is a fact about a peer. Suspicion is kept per
// method, because methods differ in their timeouts: a hedged data transfer must not move control
// traffic.
//
// The strings that name methods must outlive this object.
class PeerHealth {
 public:
  struct Contact {
    Time frame_time = Time::min();
    Time probe_time = Time::min();
    // Of the first probe after the last frame.
    std::optional<Time> unanswered_probe_time;
    // How long its last two probes went unanswered, newest first, and when that ended.
    std::array<Duration, 2> probe_latencies{};
    std::array<Time, 2> reply_times{Time::min(), Time::min()};
  };

  explicit PeerHealth(const Runtime& runtime) : runtime_(runtime) {}

  // REQUIRES: RecordCall was called for `peer`.
  const Contact& GetContact(const std::string& peer) const { return contacts_.at(peer); }
  // Returns how long a peer that is short of CPU time has lately taken to notice a probe. A single
  // pause does not count.
  Duration GetLag(const Contact& contact) const;
  void RecordCall(const std::string& peer, std::string_view method);
  void RecordProbe(const std::string& peer);
  void RecordFrame(const std::string& peer);
  void RecordAnswer(const std::string& peer, std::string_view method);

  bool IsSuspected(const std::string& peer, std::string_view method) const;
  // For a few seconds, or until the peer answers a call of `method`.
  void Suspect(const std::string& peer, std::string_view method);
  // Suspects a silent peer until its next frame. Returns false if too many peers of `method` are
  // suspected in this way. The cause is then local or general, and substitutes would add to it.
  bool TrySuspectSilent(const std::string& peer, std::string_view method);

 private:
  struct Suspicion {
    Time start_time{};
    bool is_for_silence = false;
  };

  struct Method {
    // When each peer was last called.
    std::unordered_map<std::string, Time> call_times;
    std::map<std::string, Suspicion> suspicions;
  };

  bool IsActive(const std::string& peer, const Suspicion& suspicion) const;

  const Runtime& runtime_;
  std::unordered_map<std::string, Contact> contacts_;
  std::map<std::string_view, Method> methods_;
};

}  // namespace buftree
