#include "storage/records/requests/request_time.h"

#include <charconv>

#include "base/codec.h"
#include "storage/records/record.h"

namespace quorate::storage {

std::optional<int64_t> parse_request_time_ms(std::string_view key) {
  constexpr std::string_view kPattern = "tttttttt-tttt-7xxx-vxxx-xxxxxxxxxxxx";  // RFC 9562.
  if (!key.starts_with(kRequestRecordKind) || key.size() <= kPattern.size()) return std::nullopt;
  const std::string_view uuid = key.substr(key.size() - kPattern.size());
  if (uuid[kPattern.find('7')] != '7') return std::nullopt;
  const auto user = Decoder(key.substr(1)).read<std::string_view>();
  if (user.end() != uuid.begin()) return std::nullopt;

  int64_t time_ms = 0;
  for (size_t index = 0; index < kPattern.size(); ++index) {
    if (kPattern[index] == '-') {
      if (uuid[index] != '-') return std::nullopt;
      continue;
    }
    uint8_t digit = 0;
    const char* character = &uuid[index];
    if (std::from_chars(character, character + 1, digit, 16).ec != std::errc{}) return std::nullopt;
    if (kPattern[index] == 'v' && digit >> 2 != 0b10) return std::nullopt;
    if (kPattern[index] == 't') time_ms = time_ms * 16 + digit;
  }
  return time_ms;
}

}  // namespace quorate::storage
