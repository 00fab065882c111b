#include "etcd/start_rule.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <vector>

namespace buftree {

bool MayStartOnOwnDirectory(std::span<const MemberState> states, size_t id) {
  // Freshest first, and by id among equals.
  std::vector<size_t> ranking(states.size());
  std::ranges::iota(ranking, 0);
  std::ranges::stable_sort(ranking, std::greater(),
                           [&](size_t member) { return states[member].position; });
  if (states[id].position == states[ranking.front()].position) return true;
  if (states[id].position == RaftPosition{}) return false;

  const size_t quorum_size = states.size() / 2 + 1;
  return std::ranges::none_of(std::span(ranking).subspan(quorum_size), [&](size_t member) {
    return member == id || states[member].is_running;
  });
}

}  // namespace buftree
