#pragma once

#include <chrono>
#include <filesystem>
#include <string>

#include "base/status.h"
#include "security/certificate.h"

// Reads the directories that `buftree credentials` writes. docs/security.md describes them.

namespace buftree {

// Logs and `status` warn of a certificate that expires within this time.
constexpr std::chrono::days kCertificateWarningPeriod(60);

constexpr char kAuthorityFileName[] = "ca.pem";
constexpr char kCertificateFileName[] = "cert.pem";
constexpr char kKeyFileName[] = "key.pem";
constexpr char kTokenListFileName[] = "tokens.json";
constexpr char kTokenFileName[] = "token";

// What the server processes of one machine prove their identity with.
struct HostCredentials {
  // Returns Status::Invalid if a file is missing, if other users can read the key, or if
  // VerifyKeyPair fails.
  static Result<HostCredentials> Load(const std::filesystem::path& directory);

  // Returns Status::Invalid if peers that connect to `host_name` would reject the certificate.
  Status CheckHostName(const std::string& host_name) const;

  // Absolute.
  std::filesystem::path directory;
  std::string authorities;
  KeyPair key_pair;
  std::chrono::system_clock::time_point expiry_time;
};

// A client has no certificate, so it cannot connect to any port but a gateway's Flight port.
struct ClientCredentials {
  // Returns Status::Invalid if a file is missing or malformed.
  static Result<ClientCredentials> Load(const std::filesystem::path& directory);

  std::string authorities;
  std::string token;
};

}  // namespace buftree
