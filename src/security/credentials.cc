#include "security/credentials.h"

#include <sys/stat.h>

#include <algorithm>
#include <cctype>

#include "os/files.h"

namespace buftree {
namespace {

constexpr char kHostHint[] = "a server process needs a directory in hosts/";
constexpr char kClientHint[] = "a client needs a directory in clients/";

Result<std::string> ReadCredentialFile(const std::filesystem::path& path, std::string_view hint) {
  Result<std::string> text = ReadWholeFile(path);
  if (text.ok()) return text;
  return Status::Invalid(text.status().message(), "; ", hint, " of `buftree credentials`");
}

// A file that is missing, unreadable or empty may not be mounted or written yet. That is not
// Invalid, whose exit code stops the restarts of a service, unless the directory is of another
// kind.
Result<std::string> ReadHostFile(const std::filesystem::path& directory, std::string_view name) {
  Result<std::string> text = ReadCredentialFile(directory / name, kHostHint);
  if (text.ok() && text->empty()) return Status::IOError((directory / name).string(), " is empty");
  if (text.ok() || PathExists(directory / kTokenFileName) || PathExists(directory / "hosts")) {
    return text;
  }
  return Status::IOError(text.status().message());
}

// A key that root owns may be readable by its group, which is how service managers provide keys.
Status CheckKeyIsPrivate(const std::filesystem::path& path) {
  struct stat attributes{};
  if (stat(path.c_str(), &attributes) != 0) return MakeSystemError("examine", path);
  const mode_t allowed_modes = attributes.st_uid == 0 ? S_IRGRP : 0;
  if ((attributes.st_mode & (S_IRWXG | S_IRWXO) & ~allowed_modes) == 0) return Status::OK();
  return Status::Invalid("other users can access the private key ", path.string(),
                         "; change its mode to 600");
}

}  // namespace

Result<HostCredentials> HostCredentials::Load(const std::filesystem::path& directory) {
  HostCredentials credentials{.directory = std::filesystem::absolute(directory)};
  ARROW_ASSIGN_OR_RAISE(credentials.authorities, ReadHostFile(directory, kAuthorityFileName));
  ARROW_ASSIGN_OR_RAISE(credentials.key_pair.certificate,
                        ReadHostFile(directory, kCertificateFileName));
  ARROW_ASSIGN_OR_RAISE(credentials.key_pair.private_key, ReadHostFile(directory, kKeyFileName));
  ARROW_RETURN_NOT_OK(CheckKeyIsPrivate(directory / kKeyFileName));
  const auto remaining_time = VerifyKeyPair(credentials.key_pair, credentials.authorities);
  if (!remaining_time.ok()) {
    return remaining_time.status().WithMessage("credentials ", directory.string(), ": ",
                                               remaining_time.status().message());
  }
  // A certificate without an end is valid until the year 9999, which the clock cannot represent.
  credentials.expiry_time = std::chrono::system_clock::now() +
                            std::min<std::chrono::days>(*remaining_time, std::chrono::days(36'500));
  return credentials;
}

Status HostCredentials::CheckHostName(const std::string& host_name) const {
  if (IsCertificateForHost(key_pair.certificate, host_name)) return Status::OK();
  return Status::Invalid((directory / kCertificateFileName).string(), " is not valid for ",
                         host_name,
                         ", at which this process is reached; list that name in --host of "
                         "`buftree credentials`");
}

Result<ClientCredentials> ClientCredentials::Load(const std::filesystem::path& directory) {
  ClientCredentials credentials;
  ARROW_ASSIGN_OR_RAISE(credentials.authorities,
                        ReadCredentialFile(directory / kAuthorityFileName, kClientHint));
  if (!HasCertificate(credentials.authorities)) {
    return Status::Invalid((directory / kAuthorityFileName).string(), " has no PEM certificate");
  }
  ARROW_ASSIGN_OR_RAISE(credentials.token,
                        ReadCredentialFile(directory / kTokenFileName, kClientHint));
  credentials.token.erase(credentials.token.find_last_not_of(" \t\r\n") + 1);
  const auto is_graphic = [](unsigned char character) { return std::isgraph(character) != 0; };
  if (credentials.token.empty() || !std::ranges::all_of(credentials.token, is_graphic)) {
    return Status::Invalid((directory / kTokenFileName).string(), " does not hold one token");
  }
  return credentials;
}

}  // namespace buftree
