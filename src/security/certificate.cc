#include "security/certificate.h"

#include <algorithm>
#include <cctype>
#include <format>
#include <ranges>
#include <utility>

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "security/openssl.h"

namespace buftree {
namespace {

void FreeCertificateList(STACK_OF(X509) * list) { sk_X509_pop_free(list, X509_free); }

using Bio = OpenSslPointer<BIO, BIO_free>;
using Certificate = OpenSslPointer<X509, X509_free>;
using CertificateList = OpenSslPointer<STACK_OF(X509), FreeCertificateList>;
using Key = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;
using Extensions = std::vector<std::pair<int, std::string>>;

constexpr int kSerialNumberBits = 127;
constexpr size_t kMaxHostNameBytes = 253;
constexpr size_t kMaxLabelBytes = 63;
constexpr size_t kMaxCommonNameBytes = 64;

Bio OpenText(const std::string& text) {
  return Bio(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

std::string GetWrittenText(const Bio& bio) {
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(bio.get(), &data);
  return {data, size};
}

CertificateList ParseCertificates(const std::string& text) {
  const Bio input = OpenText(text);
  CertificateList list(sk_X509_new_null());
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr)) {
    sk_X509_push(list.get(), certificate);
  }
  // The end of the text is reported as an error.
  ERR_clear_error();
  return list;
}

struct ParsedKeyPair {
  X509* GetCertificate() const { return sk_X509_value(chain.get(), 0); }

  CertificateList chain;
  Key key;
};

Result<ParsedKeyPair> ParseKeyPair(const KeyPair& pair) {
  // An empty passphrase keeps OpenSSL from prompting for one.
  char passphrase[] = "";
  ParsedKeyPair parsed{
      ParseCertificates(pair.certificate),
      Key(PEM_read_bio_PrivateKey(OpenText(pair.private_key).get(), nullptr, nullptr, passphrase))};
  if (!parsed.key) {
    return Status::Invalid("the private key is not unencrypted PEM: ", TakeOpenSslError());
  }
  if (parsed.GetCertificate() == nullptr) return Status::Invalid("the certificate is not PEM");
  if (X509_check_private_key(parsed.GetCertificate(), parsed.key.get()) != 1) {
    return Status::Invalid("the private key is not the certificate's: ", TakeOpenSslError());
  }
  return parsed;
}

bool IsIpAddress(const std::string& text) {
  const OpenSslPointer<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> address(
      a2i_IPADDRESS(text.c_str()));
  return address != nullptr;
}

bool SetRandomSerialNumber(X509* certificate) {
  const OpenSslPointer<BIGNUM, BN_free> number(BN_new());
  return BN_rand(number.get(), kSerialNumberBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
         BN_to_ASN1_INTEGER(number.get(), X509_get_serialNumber(certificate)) != nullptr;
}

bool AddExtensions(X509* certificate, X509* issuer, const Extensions& extensions) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  return std::ranges::all_of(extensions, [&](const auto& entry) {
    const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, entry.first, entry.second.c_str()));
    return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
  });
}

// Without an `authority`, the certificate is self-signed.
Result<KeyPair> CreateKeyPair(const std::string& common_name, const Extensions& extensions,
                              std::chrono::days validity, const ParsedKeyPair* authority) {
  const Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  const Certificate owner(X509_new());
  X509* certificate = owner.get();
  X509* issuer = authority != nullptr ? authority->GetCertificate() : certificate;
  EVP_PKEY* signing_key = authority != nullptr ? authority->key.get() : key.get();
  const Bio certificate_text(BIO_new(BIO_s_mem()));
  const Bio key_text(BIO_new(BIO_s_mem()));
  // It is valid from a day ago, for machines whose clocks are behind.
  const bool is_created =
      key && X509_set_version(certificate, X509_VERSION_3) == 1 &&
      SetRandomSerialNumber(certificate) &&
      X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) != nullptr &&
      X509_time_adj_ex(X509_getm_notAfter(certificate), static_cast<int>(validity.count()), 0,
                       nullptr) != nullptr &&
      X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                                 reinterpret_cast<const unsigned char*>(common_name.c_str()), -1,
                                 -1, 0) == 1 &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1 &&
      X509_set_pubkey(certificate, key.get()) == 1 &&
      AddExtensions(certificate, issuer, extensions) &&
      X509_sign(certificate, signing_key, EVP_sha256()) > 0 &&
      PEM_write_bio_X509(certificate_text.get(), certificate) == 1 &&
      PEM_write_bio_PrivateKey(key_text.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) ==
          1;
  if (!is_created) return Status::IOError("cannot create a certificate: ", TakeOpenSslError());
  return KeyPair{GetWrittenText(certificate_text), GetWrittenText(key_text)};
}

}  // namespace

Result<KeyPair> CreateAuthority(std::chrono::days validity) {
  // Distinct names let a file hold an old and a new authority while one replaces the other.
  const auto now = std::chrono::floor<std::chrono::microseconds>(std::chrono::system_clock::now());
  return CreateKeyPair(std::format("buftree authority {:%FT%TZ}", now),
                       {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                        {NID_key_usage, "critical,keyCertSign"},
                        {NID_subject_key_identifier, "hash"}},
                       validity, /*authority=*/nullptr);
}

Result<KeyPair> IssueHostCertificate(const KeyPair& authority,
                                     const std::vector<std::string>& host_names,
                                     std::chrono::days validity) {
  std::string alternative_names;
  for (const std::string& host_name : host_names) {
    ARROW_RETURN_NOT_OK(ValidateHostName(host_name));
    alternative_names += std::format("{}{}:{}", alternative_names.empty() ? "" : ",",
                                     IsIpAddress(host_name) ? "IP" : "DNS", host_name);
  }
  ARROW_ASSIGN_OR_RAISE(const ParsedKeyPair issuer, ParseKeyPair(authority));
  return CreateKeyPair(("buftree host " + host_names.front()).substr(0, kMaxCommonNameBytes),
                       {{NID_basic_constraints, "critical,CA:FALSE"},
                        {NID_key_usage, "critical,digitalSignature"},
                        {NID_ext_key_usage, "serverAuth,clientAuth"},
                        {NID_subject_key_identifier, "hash"},
                        {NID_authority_key_identifier, "keyid"},
                        {NID_subject_alt_name, alternative_names}},
                       validity, &issuer);
}

Status ValidateHostName(const std::string& host_name) {
  const auto is_label = [](const auto& label) {
    return !label.empty() && label.size() <= kMaxLabelBytes && label.front() != '-' &&
           std::ranges::all_of(label, [](unsigned char character) {
             return std::isalnum(character) != 0 || character == '-' || character == '_';
           });
  };
  const bool is_dns_name = !host_name.empty() && host_name.size() <= kMaxHostNameBytes &&
                           std::ranges::all_of(std::views::split(host_name, '.'), is_label);
  if (is_dns_name || IsIpAddress(host_name)) return Status::OK();
  return Status::Invalid("host '", host_name,
                         "' is neither a DNS name nor an IP address; give it without a port");
}

Result<std::chrono::days> VerifyKeyPair(const KeyPair& pair, const std::string& authorities) {
  ARROW_ASSIGN_OR_RAISE(const ParsedKeyPair parsed, ParseKeyPair(pair));
  const CertificateList trusted = ParseCertificates(authorities);
  const OpenSslPointer<X509_STORE_CTX, X509_STORE_CTX_free> context(X509_STORE_CTX_new());
  if (X509_STORE_CTX_init(context.get(), nullptr, parsed.GetCertificate(), parsed.chain.get()) !=
      1) {
    return Status::IOError("cannot verify a certificate: ", TakeOpenSslError());
  }
  X509_STORE_CTX_set0_trusted_stack(context.get(), trusted.get());
  if (X509_verify_cert(context.get()) != 1) {
    const int error = X509_STORE_CTX_get_error(context.get());
    // A clock that is not yet set after a boot corrects itself, so a restart may succeed.
    return Status::FromArgs(
        error == X509_V_ERR_CERT_NOT_YET_VALID ? arrow::StatusCode::IOError
                                               : arrow::StatusCode::Invalid,
        "the certificate fails verification: ", X509_verify_cert_error_string(error));
  }
  auto remaining_time = std::chrono::days::max();
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(context.get());
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    int day_count = 0;
    ASN1_TIME_diff(&day_count, nullptr, nullptr, X509_get0_notAfter(sk_X509_value(chain, index)));
    remaining_time = std::min(remaining_time, std::chrono::days(day_count));
  }
  return remaining_time;
}

bool IsCertificateForHost(const std::string& certificate, const std::string& host_name) {
  const CertificateList chain = ParseCertificates(certificate);
  X509* first = sk_X509_value(chain.get(), 0);
  if (first == nullptr) return false;
  return IsIpAddress(host_name)
             ? X509_check_ip_asc(first, host_name.c_str(), 0) == 1
             : X509_check_host(first, host_name.data(), host_name.size(), 0, nullptr) == 1;
}

bool HasCertificate(const std::string& text) {
  return sk_X509_num(ParseCertificates(text).get()) > 0;
}

}  // namespace buftree
