#include "security/token_list.h"

#include <algorithm>
#include <array>
#include <format>
#include <memory>
#include <ranges>
#include <utility>

#include <arrow/util/base64.h>
#include <arrow/util/string.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <nlohmann/json.hpp>

#include "base/error_reason.h"
#include "os/files.h"
#include "security/openssl.h"

namespace buftree {
namespace {

constexpr int kFormatVersion = 1;
constexpr size_t kTokenBytes = 32;
// Lets secret scanners recognize a token.
constexpr char kTokenPrefix[] = "buftree_";

// Returns an empty string if `authorization` has another scheme.
std::string ExtractToken(std::string_view authorization) {
  const size_t space_index = authorization.find(' ');
  if (space_index == std::string_view::npos) return "";
  const std::string scheme = arrow::internal::AsciiToLower(authorization.substr(0, space_index));
  std::string value = arrow::internal::TrimString(std::string(authorization.substr(space_index)));
  if (scheme == "bearer") return value;
  if (scheme != "basic") return "";
  const std::string user_and_password = arrow::util::base64_decode(value);
  return user_and_password.substr(user_and_password.find(':') + 1);
}

}  // namespace

Result<TokenList> TokenList::Read(const std::filesystem::path& path) {
  ARROW_ASSIGN_OR_RAISE(const std::string text, ReadWholeFile(path));
  // It may not be written yet, and the exit code of Invalid stops the restarts of a service.
  if (text.empty()) return Status::IOError(path.string(), " is empty");
  try {
    const auto document = nlohmann::json::parse(text);
    if (document.at("version") != kFormatVersion) {
      return Status::Invalid(path.string(), " has version ", document.at("version").dump(),
                             ", expected ", kFormatVersion);
    }
    TokenList list;
    for (const nlohmann::json& token : document.at("tokens")) {
      list.callers_by_hash_[token.at("sha256")] = {token.at("name"), token.at("is_read_only")};
    }
    for (const nlohmann::json& token : document.value("revoked", nlohmann::json::array())) {
      list.revoked_callers_.push_back({token.at("name"), token.at("is_read_only")});
    }
    return list;
  } catch (const nlohmann::json::exception& error) {
    return Status::Invalid(path.string(), " is not a token list: JSON error ", error.id);
  }
}

Status TokenList::Write(const std::filesystem::path& path) const {
  auto tokens = nlohmann::ordered_json::array();
  for (const auto& [hash, caller] : callers_by_hash_) {
    tokens.push_back(
        {{"name", caller.token_name}, {"is_read_only", caller.is_read_only}, {"sha256", hash}});
  }
  nlohmann::ordered_json document = {{"version", kFormatVersion}, {"tokens", tokens}};
  for (const Caller& caller : revoked_callers_) {
    document["revoked"].push_back(
        {{"name", caller.token_name}, {"is_read_only", caller.is_read_only}});
  }
  return ReplaceFile(path, document.dump(2) + "\n");
}

Result<std::string> TokenList::AddToken(const Caller& caller) {
  std::array<uint8_t, kTokenBytes> bytes{};
  if (RAND_priv_bytes(bytes.data(), bytes.size()) != 1) {
    return Status::IOError("cannot generate a token: ", TakeOpenSslError());
  }
  std::string token = kTokenPrefix + arrow::HexEncode(bytes.data(), bytes.size());
  callers_by_hash_[ComputeSha256(token)] = caller;
  std::erase(revoked_callers_, caller);
  return token;
}

bool TokenList::HasToken(const std::string& name) const {
  return std::ranges::contains(std::views::values(callers_by_hash_), name, &Caller::token_name);
}

void TokenList::RemoveToken(const std::string& name) {
  for (const Caller& caller : std::views::values(callers_by_hash_)) {
    if (caller.token_name == name) revoked_callers_.push_back(caller);
  }
  std::erase_if(callers_by_hash_,
                [&](const auto& entry) { return entry.second.token_name == name; });
}

std::vector<Caller> TokenList::GetCallers() const {
  return std::ranges::to<std::vector>(std::views::values(callers_by_hash_));
}

Result<Caller> TokenList::Authenticate(std::string_view authorization) const {
  const std::string token = ExtractToken(authorization);
  if (token.empty()) {
    return MakeUnauthenticated(
        "the call has no token; send the header 'authorization: Bearer TOKEN'");
  }
  // The time of this search can reveal only a hash.
  const auto entry = callers_by_hash_.find(ComputeSha256(token));
  if (entry == callers_by_hash_.end())
    return MakeUnauthenticated("the token is unknown or revoked");
  return entry->second;
}

std::string ComputeSha256(std::string_view text) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const uint8_t*>(text.data()), text.size(), hash.data());
  return arrow::internal::AsciiToLower(arrow::HexEncode(hash.data(), hash.size()));
}

Status MakeUnauthenticated(std::string message) {
  return AttachReason(ErrorReason::kUnauthenticated, Status::Invalid(std::move(message)));
}

Status MakePermissionDenied(const Caller& caller, std::string_view operation) {
  return AttachReason(
      ErrorReason::kReadOnlyToken,
      Status::Invalid("token '", caller.token_name, "' is read-only, and may not ", operation));
}

bool IsUnauthenticated(const Status& status) {
  return GetReason(status) == ErrorReason::kUnauthenticated;
}

bool IsPermissionDenied(const Status& status) {
  return GetReason(status) == ErrorReason::kReadOnlyToken;
}

}  // namespace buftree
