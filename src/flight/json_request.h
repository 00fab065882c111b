#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <nlohmann/json.hpp>

#include "base/status.h"

namespace buftree {

using Json = nlohmann::json;

// Serializes `value`, replacing invalid UTF-8.
std::string FormatJson(const Json& value);

// A JSON object from a client. A null field counts as absent. Every error is Invalid.
class JsonRequest {
 public:
  // Also checks the protocol version. Empty text is an empty object.
  static Result<JsonRequest> Parse(std::string_view text);

  // Fails if there is a field other than `names` and "version".
  Status CheckFields(const std::vector<std::string_view>& names) const;

  // Frees all fields.
  void Clear() { object_.clear(); }

  bool Has(const char* name) const;
  const Json& object() const { return object_; }

  // These fail if the field has another type, or is absent and has no default.
  Result<std::string> GetString(const char* name,
                                std::optional<std::string> default_value = std::nullopt) const;
  Result<uint64_t> GetInteger(const char* name,
                              std::optional<uint64_t> default_value = std::nullopt) const;
  Result<bool> GetBool(const char* name, bool default_value) const;
  Result<std::vector<uint64_t>> GetIntegers(const char* name) const;
  // Returns nothing if the field is absent.
  Result<std::optional<std::vector<std::string>>> GetStrings(const char* name) const;
  // A 64-bit id is a decimal string, because some JSON parsers round large numbers.
  Result<uint64_t> GetId(const char* name) const;
  // Returns the serialized object.
  Result<std::string> GetObject(const char* name) const;

 private:
  explicit JsonRequest(Json object) : object_(std::move(object)) {}

  // Returns null if the field is absent.
  const Json& GetField(const char* name) const;

  Json object_;
};

}  // namespace buftree
