#include "net/peer_health.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace buftree {
namespace {

constexpr Duration kSuspicionDuration = std::chrono::seconds(3);
// A probe that is older says nothing about the peer, which may have restarted.
constexpr Duration kProbeLifetime = 2 * kSuspicionDuration;
constexpr Duration kLagLifetime = std::chrono::seconds(8);
// The budget of substitutes: this share of the peers that were called within kPeerLifetime.
constexpr size_t kSubstituteDivisor = 4;
constexpr size_t kMinSubstituteCount = 2;
constexpr Duration kPeerLifetime = std::chrono::seconds(30);

}  // namespace

void PeerHealth::RecordCall(const std::string& peer, std::string_view method) {
  const Time now = runtime_.GetTime();
  methods_[method].call_times[peer] = now;
  Contact& contact = contacts_[peer];
  if (contact.probe_time + kProbeLifetime < now) contact.unanswered_probe_time.reset();
}

void PeerHealth::RecordProbe(const std::string& peer) {
  Contact& contact = contacts_.at(peer);
  contact.probe_time = runtime_.GetTime();
  if (!contact.unanswered_probe_time) contact.unanswered_probe_time = contact.probe_time;
}

void PeerHealth::RecordFrame(const std::string& peer) {
  const auto entry = contacts_.find(peer);
  if (entry == contacts_.end()) return;
  Contact& contact = entry->second;
  const Time now = contact.frame_time = runtime_.GetTime();
  if (const auto probe_time = std::exchange(contact.unanswered_probe_time, std::nullopt)) {
    contact.probe_latencies = {now - *probe_time, contact.probe_latencies[0]};
    contact.reply_times = {now, contact.reply_times[0]};
  }
}

Duration PeerHealth::GetLag(const Contact& contact) const {
  if (contact.reply_times[1] + kLagLifetime < runtime_.GetTime()) return {};
  return std::ranges::min(contact.probe_latencies);
}

void PeerHealth::RecordAnswer(const std::string& peer, std::string_view method) {
  methods_[method].suspicions.erase(peer);
}

bool PeerHealth::IsActive(const std::string& peer, const Suspicion& suspicion) const {
  return runtime_.GetTime() < suspicion.start_time + kSuspicionDuration &&
         (!suspicion.is_for_silence || GetContact(peer).frame_time < suspicion.start_time);
}

bool PeerHealth::IsSuspected(const std::string& peer, std::string_view method) const {
  const auto entry = methods_.find(method);
  if (entry == methods_.end()) return false;
  const auto suspicion = entry->second.suspicions.find(peer);
  return suspicion != entry->second.suspicions.end() && IsActive(peer, suspicion->second);
}

void PeerHealth::Suspect(const std::string& peer, std::string_view method) {
  methods_[method].suspicions[peer] = {runtime_.GetTime(), false};
}

bool PeerHealth::TrySuspectSilent(const std::string& peer, std::string_view method) {
  if (IsSuspected(peer, method)) return true;
  const Time now = runtime_.GetTime();
  auto& [call_times, suspicions] = methods_[method];
  std::erase_if(call_times, [&](const auto& entry) { return entry.second + kPeerLifetime < now; });
  std::erase_if(suspicions,
                [&](const auto& entry) { return !IsActive(entry.first, entry.second); });
  const auto silent_count = static_cast<size_t>(std::ranges::count_if(
      suspicions, [](const auto& entry) { return entry.second.is_for_silence; }));
  if (silent_count >= std::max(kMinSubstituteCount, call_times.size() / kSubstituteDivisor)) {
    return false;
  }
  suspicions[peer] = {now, true};
  return true;
}

}  // namespace buftree
