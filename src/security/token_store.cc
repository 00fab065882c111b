#include "security/token_store.h"

#include <spdlog/spdlog.h>

#include "base/error_reason.h"

namespace buftree {

Result<TokenStore> TokenStore::Open(const HostCredentials& credentials) {
  std::filesystem::path path = credentials.directory / kTokenListFileName;
  ARROW_ASSIGN_OR_RAISE(TokenList tokens, TokenList::Read(path));
  return TokenStore(std::move(path), std::move(tokens));
}

bool TokenStore::Reload() {
  has_logged_rejection_ = false;
  Result<TokenList> tokens = TokenList::Read(path_);
  const auto now = std::chrono::steady_clock::now();
  if (!tokens.ok()) {
    if (is_expired_ || now - last_read_time_ < kUnreadableTimeout) return false;
    spdlog::error("refusing all tokens: {}", tokens.status().message());
    is_expired_ = true;
    return true;
  }
  last_read_time_ = now;
  if (!std::exchange(is_expired_, false) && *tokens == tokens_) return false;
  tokens_ = std::move(*tokens);
  spdlog::info("loaded the changed token list {}", path_.string());
  return true;
}

Result<Caller> TokenStore::Authenticate(std::string_view authorization) {
  Result<Caller> caller = tokens_.Authenticate(authorization);
  if (!caller.ok() && !std::exchange(has_logged_rejection_, true)) {
    spdlog::warn("denied a call: {}", caller.status().message());
  }
  if (caller.ok() && is_expired_) {
    return AttachReason(ErrorReason::kGatewayCutOff,
                        MakeRefusal("the gateway cannot use its ", kTokenListFileName,
                                    ", which is unreadable; see its log"));
  }
  return caller;
}

}  // namespace buftree
