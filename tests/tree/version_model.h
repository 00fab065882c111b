#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

namespace buftree {

// The sequential reference: every version of every key, never purged.
class VersionModel {
 public:
  using Rows = std::vector<std::pair<std::string, std::string>>;

  // No value means a delete.
  void Write(const std::string& key, uint64_t stamp, std::optional<std::string> value) {
    versions_[key][stamp] = std::move(value);
  }

  // Deletes the keys in [lower, upper) for which `is_deleted` holds.
  // REQUIRES: all their earlier versions have been written.
  void DeleteKeys(const std::string& lower, const std::string& upper, uint64_t stamp,
                  const auto& is_deleted) {
    for (auto item = versions_.lower_bound(lower); item != versions_.end() && item->first < upper;
         ++item) {
      if (is_deleted(item->first)) item->second[stamp] = std::nullopt;
    }
  }

  void Drop(const std::string& lower, const std::string& upper) {
    versions_.erase(versions_.lower_bound(lower), versions_.lower_bound(upper));
  }

  // Returns the first `limit` records in [lower, upper) that exist just before `stamp`.
  Rows Read(const std::string& lower, const std::string& upper, uint64_t stamp,
            uint64_t limit = UINT64_MAX) const {
    Rows rows;
    for (auto item = versions_.lower_bound(lower);
         item != versions_.end() && item->first < upper && rows.size() < limit; ++item) {
      auto version = item->second.lower_bound(stamp);
      if (version == item->second.begin()) continue;
      --version;
      if (version->second) rows.emplace_back(item->first, *version->second);
    }
    return rows;
  }

 private:
  std::map<std::string, std::map<uint64_t, std::optional<std::string>>> versions_;
};

}  // namespace buftree
