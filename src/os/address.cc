#include "os/address.h"

#include <netdb.h>

#include <array>
#include <charconv>
#include <format>
#include <memory>

namespace buftree {

std::string Address::ToString() const { return std::format("{}:{}", host, port); }

Result<Address> ParseAddress(std::string_view text) {
  const size_t colon_index = text.rfind(':');
  if (colon_index != std::string_view::npos && colon_index > 0) {
    Address address{.host = std::string(text.substr(0, colon_index))};
    const char* text_end = text.data() + text.size();
    const auto [end, error] = std::from_chars(&text[colon_index] + 1, text_end, address.port);
    const bool is_bracketed = address.host.starts_with('[') && address.host.ends_with(']');
    const bool is_host_valid =
        address.host.find_first_of(is_bracketed ? "/, " : "/, :[]") == std::string::npos;
    if (error == std::errc() && end == text_end && is_host_valid) return address;
  }
  return Status::Invalid("address '", text, "' is not of the form host:port");
}

Result<Address> ResolveAddress(const Address& address) {
  if (address.host.starts_with('[')) return address;
  addrinfo* list = nullptr;
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  int error = getaddrinfo(address.host.c_str(), nullptr, &hints, &list);
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(list, freeaddrinfo);
  std::array<char, NI_MAXHOST> host{};
  if (error == 0) {
    error = getnameinfo(list->ai_addr, list->ai_addrlen, host.data(), host.size(), nullptr, 0,
                        NI_NUMERICHOST);
  }
  if (error != 0) {
    return Status::IOError("cannot resolve host '", address.host, "': ", gai_strerror(error));
  }
  return Address{list->ai_family == AF_INET6 ? std::format("[{}]", host.data()) : host.data(),
                 address.port};
}

bool IsWildcard(const Address& address) {
  return address.host == "0.0.0.0" || address.host == "[::]";
}

}  // namespace buftree
