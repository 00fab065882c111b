#pragma once

#include <chrono>
#include <filesystem>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.h"
#include "security/credentials.h"
#include "security/token_list.h"

namespace buftree {

// A server's copy of the token list in its credentials' directory. Not thread-safe.
class TokenStore {
 public:
  static constexpr std::chrono::seconds kReloadInterval{1};
  static constexpr std::chrono::seconds kUnreadableTimeout{5};

  static Result<TokenStore> Open(const HostCredentials& credentials);

  // Returns whether the results of Authenticate may have changed. If the file is unreadable, as it
  // is while it is being copied, the previous list is valid for kUnreadableTimeout from its read.
  bool Reload();

  // See TokenList::Authenticate. Logs the first rejection after each Reload. Returns a refusal
  // while the list is expired, because the file may have revoked any token.
  Result<Caller> Authenticate(std::string_view authorization);

  bool is_expired() const { return is_expired_; }
  std::vector<Caller> GetCallers() const { return tokens_.GetCallers(); }
  const std::vector<Caller>& revoked_callers() const { return tokens_.revoked_callers(); }

 private:
  TokenStore(std::filesystem::path path, TokenList tokens)
      : path_(std::move(path)), tokens_(std::move(tokens)) {}

  std::filesystem::path path_;
  TokenList tokens_;
  std::chrono::steady_clock::time_point last_read_time_ = std::chrono::steady_clock::now();
  bool is_expired_ = false;
  bool has_logged_rejection_ = false;
};

}  // namespace buftree
