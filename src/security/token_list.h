#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace buftree {

// Who makes a call. Without authentication, every caller has the defaults.
struct Caller {
  bool operator==(const Caller&) const = default;

  std::string token_name;
  bool is_read_only = false;
};

// The valid tokens. It holds only their SHA-256 hashes, so its file is no secret.
class TokenList {
 public:
  static Result<TokenList> Read(const std::filesystem::path& path);
  Status Write(const std::filesystem::path& path) const;

  // Returns a new token of 256 random bits. REQUIRES: !HasToken(caller.token_name).
  Result<std::string> AddToken(const Caller& caller);
  bool HasToken(const std::string& name) const;
  void RemoveToken(const std::string& name);
  std::vector<Caller> GetCallers() const;
  // Returns the callers whose tokens were removed, and not added again.
  const std::vector<Caller>& revoked_callers() const { return revoked_callers_; }

  // `authorization` is the value of an HTTP Authorization header: "Bearer TOKEN", or Basic with the
  // token as the password. An error satisfies IsUnauthenticated, and does not quote the header.
  Result<Caller> Authenticate(std::string_view authorization) const;

  bool operator==(const TokenList&) const = default;

 private:
  std::map<std::string, Caller> callers_by_hash_;
  std::vector<Caller> revoked_callers_;
};

// Returns the SHA-256 hash of `text` in hexadecimal.
std::string ComputeSha256(std::string_view text);

// Two kinds of Status::Invalid: the caller is not known, or may not make this request.
Status MakeUnauthenticated(std::string message);
Status MakePermissionDenied(const Caller& caller, std::string_view operation);
bool IsUnauthenticated(const Status& status);
bool IsPermissionDenied(const Status& status);

}  // namespace buftree
