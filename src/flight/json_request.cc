#include "flight/json_request.h"

#include <algorithm>
#include <limits>

#include <absl/strings/ascii.h>

#include "base/parse_number.h"

namespace buftree {
namespace {

constexpr uint64_t kProtocolVersion = 1;
// Serializing JSON recurses, so the depth is limited.
constexpr int kMaxDepth = 8;

// The parser's callback could check this too, but makes it quadratic in an array of objects.
bool IsTooDeep(std::string_view text) {
  int depth = 0;
  bool is_in_string = false;
  for (size_t index = 0; index < text.size() && depth <= kMaxDepth; ++index) {
    const char character = text[index];
    if (character == '"') is_in_string = !is_in_string;
    if (is_in_string) {
      if (character == '\\') ++index;
    } else if (character == '[' || character == '{') {
      ++depth;
    } else if (character == ']' || character == '}') {
      --depth;
    }
  }
  return depth > kMaxDepth;
}

// Returns whether parsing `token` as a 64-bit integer or a double may change its value.
bool MayBeRounded(std::string_view token) {
  if (ParseNumber<uint64_t>(token) || ParseNumber<int64_t>(token)) return false;
  const std::string_view mantissa = token.substr(0, token.find_first_of("eE"));
  const auto count_digits = [](std::string_view text) {
    return std::ranges::count_if(text, absl::ascii_isdigit);
  };
  return count_digits(mantissa) > std::numeric_limits<double>::digits10 ||
         count_digits(token.substr(mantissa.size())) > 2;
}

// Turns such numbers into strings, which convert exactly to the type of a filter's column.
std::string QuoteLongNumbers(std::string_view text) {
  std::string output;
  bool is_in_string = false;
  for (size_t length = 0; !text.empty(); text.remove_prefix(length)) {
    const char character = text.front();
    const bool is_number = !is_in_string && (character == '-' || absl::ascii_isdigit(character));
    if (character == '"') is_in_string = !is_in_string;
    length = is_in_string && character == '\\' ? 2 : 1;
    if (is_number) length = text.find_first_not_of("0123456789+-.eE");
    length = std::min(length, text.size());
    const std::string_view token = text.substr(0, length);
    const bool is_quoted = is_number && MayBeRounded(token) && Json::accept(token);
    output.append(is_quoted ? 1 : 0, '"').append(token).append(is_quoted ? 1 : 0, '"');
  }
  return output;
}

Status MakeFieldError(const char* name, std::string_view expected) {
  return Status::Invalid("the request needs a field \"", name, "\" that is ", expected);
}

}  // namespace

std::string FormatJson(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

Result<JsonRequest> JsonRequest::Parse(std::string_view text) {
  const bool is_too_deep = IsTooDeep(text);
  JsonRequest request(Json::object());
  try {
    if (!text.empty() && !is_too_deep) request.object_ = Json::parse(QuoteLongNumbers(text));
  } catch (const Json::exception& error) {
    return Status::Invalid("the request is not valid JSON: ", error.what());
  }
  if (is_too_deep || !request.object_.is_object()) {
    return Status::Invalid("the request must be a JSON object of depth at most ", kMaxDepth);
  }
  ARROW_ASSIGN_OR_RAISE(const uint64_t version, request.GetInteger("version", kProtocolVersion));
  if (version != kProtocolVersion) {
    return Status::Invalid("protocol version ", version, " is not supported; use version ",
                           kProtocolVersion);
  }
  return request;
}

Status JsonRequest::CheckFields(const std::vector<std::string_view>& names) const {
  for (const auto& field : object_.items()) {
    if (field.key() != "version" && !std::ranges::contains(names, std::string_view(field.key()))) {
      return Status::Invalid("the request has an unknown field \"", field.key(), "\"");
    }
  }
  return Status::OK();
}

const Json& JsonRequest::GetField(const char* name) const {
  static const Json null_value;
  const auto field = object_.find(name);
  return field == object_.end() ? null_value : *field;
}

bool JsonRequest::Has(const char* name) const { return !GetField(name).is_null(); }

Result<std::string> JsonRequest::GetString(const char* name,
                                           std::optional<std::string> default_value) const {
  if (!Has(name) && default_value) return std::move(*default_value);
  if (!GetField(name).is_string()) return MakeFieldError(name, "a string");
  return GetField(name).get<std::string>();
}

Result<uint64_t> JsonRequest::GetInteger(const char* name,
                                         std::optional<uint64_t> default_value) const {
  if (!Has(name) && default_value) return *default_value;
  if (!GetField(name).is_number_unsigned()) return MakeFieldError(name, "a non-negative integer");
  return GetField(name).get<uint64_t>();
}

Result<bool> JsonRequest::GetBool(const char* name, bool default_value) const {
  if (!Has(name)) return default_value;
  if (!GetField(name).is_boolean()) return MakeFieldError(name, "true or false");
  return GetField(name).get<bool>();
}

Result<std::vector<uint64_t>> JsonRequest::GetIntegers(const char* name) const {
  const Json& field = GetField(name);
  if (!field.is_array() || !std::ranges::all_of(field, &Json::is_number_unsigned)) {
    return MakeFieldError(name, "an array of non-negative integers");
  }
  return field.get<std::vector<uint64_t>>();
}

Result<std::optional<std::vector<std::string>>> JsonRequest::GetStrings(const char* name) const {
  const Json& field = GetField(name);
  if (field.is_null()) return std::nullopt;
  if (!field.is_array() || !std::ranges::all_of(field, &Json::is_string)) {
    return MakeFieldError(name, "an array of strings");
  }
  return field.get<std::vector<std::string>>();
}

Result<uint64_t> JsonRequest::GetId(const char* name) const {
  ARROW_ASSIGN_OR_RAISE(const std::string text, GetString(name));
  if (const auto id = ParseNumber<uint64_t>(text)) return *id;
  return MakeFieldError(name, "an id from a gateway");
}

Result<std::string> JsonRequest::GetObject(const char* name) const {
  if (!GetField(name).is_object()) return MakeFieldError(name, "an object");
  return FormatJson(GetField(name));
}

}  // namespace buftree
