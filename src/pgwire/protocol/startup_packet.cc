#include "pgwire/protocol/startup_packet.h"

#include <absl/strings/ascii.h>

#include "dialect/types/types.h"
#include "pgwire/protocol/message_reader.h"

namespace quorate::pgwire {
namespace {

constexpr uint32_t kCancelRequestCode = 80877102;
constexpr uint32_t kTlsRequestCode = 80877103;
constexpr uint32_t kGssEncryptionRequestCode = 80877104;
constexpr uint16_t kMajorVersion = 3;

// Splits at white space. A backslash makes the next character literal.
std::vector<std::string> split_arguments(std::string_view options) {
  std::vector<std::string> arguments(1);
  for (size_t offset = 0; offset < options.size(); ++offset) {
    if (absl::ascii_isspace(options[offset])) {
      arguments.emplace_back();
      continue;
    }
    if (options[offset] == '\\' && offset + 1 < options.size()) ++offset;
    arguments.back().push_back(options[offset]);
  }
  std::erase(arguments, "");
  return arguments;
}

// Accepts "-c name=value", "-cname=value" and "--name=value".
NameValuePairs parse_options(std::string_view options) {
  NameValuePairs settings;
  const std::vector<std::string> arguments = split_arguments(options);
  for (size_t index = 0; index < arguments.size(); ++index) {
    std::string argument = arguments[index];
    if (argument == "-c" && index + 1 < arguments.size()) argument += arguments[++index];
    const size_t separator = argument.find('=');
    if (!(argument.starts_with("-c") || argument.starts_with("--")) || separator == std::string::npos) {
      throw SqlException(sqlstate::kSyntaxError,
                         fmt::format("invalid argument \"{}\" in options: expected -c name=value", argument));
    }
    std::string name = argument.substr(2, separator - 2);
    std::ranges::replace(name, '-', '_');
    settings.emplace_back(std::move(name), argument.substr(separator + 1));
  }
  return settings;
}

StartupMessage read_startup_message(MessageReader& reader, uint32_t version) {
  StartupMessage message{.minor_version = static_cast<uint16_t>(version)};
  if (version >> 16 != kMajorVersion) {
    throw SqlException(sqlstate::kFeatureNotSupported,
                       fmt::format("unsupported frontend protocol {}.{}: the server supports 3.0",
                                   version >> 16, message.minor_version));
  }
  for (std::string_view name = reader.read_string(); !name.empty(); name = reader.read_string()) {
    const std::string_view value = reader.read_string();
    sql::check_utf8(name);
    sql::check_utf8(value);
    if (name == "user") {
      message.user = value;
    } else if (name == "database") {
      message.database = value;
    } else if (name == "options") {
      const NameValuePairs settings = parse_options(value);
      message.settings.insert(message.settings.begin(), settings.begin(), settings.end());
    } else if (name.starts_with("_pq_.")) {
      message.protocol_extensions.emplace_back(name);
    } else {
      message.settings.emplace_back(name, value);
    }
  }
  if (message.user.empty()) {
    throw SqlException(sqlstate::kInvalidAuthorizationSpecification, "the startup packet names no user");
  }
  if (message.database.empty()) message.database = message.user;
  return message;
}

}  // namespace

StartupPacket parse_startup_packet(std::string_view body) {
  MessageReader reader(body);
  StartupPacket packet;
  switch (const uint32_t code = reader.read_uint32()) {
    case kTlsRequestCode:
      packet = TlsRequest{};
      break;
    case kGssEncryptionRequestCode:
      packet = GssEncryptionRequest{};
      break;
    case kCancelRequestCode:
      packet = CancelKey{reader.read_uint32(), reader.read_uint32()};
      break;
    default:
      packet = read_startup_message(reader, code);
  }
  reader.check_at_end();
  return packet;
}

}  // namespace quorate::pgwire
