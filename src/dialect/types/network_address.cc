#include "dialect/types/network_address.h"

#include <absl/strings/str_split.h>
#include <arpa/inet.h>
#include <fmt/format.h>

#include "dialect/syntax/ascii.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

bool parse_digits(std::string_view text, int max_value, int& number) {
  return !text.starts_with('-') && parse_number(text, number) && number <= max_value;
}

// Unlike inet_pton, PostgreSQL accepts leading zeros and omitted octets. Returns the number of octets, or 0.
int read_octets(std::string_view text, NetworkAddress& address) {
  int octet_count = 0;
  for (const auto part : absl::StrSplit(absl::string_view(text.data(), text.size()), '.')) {
    int octet = 0;
    if (octet_count == 4 || !parse_digits({part.data(), part.size()}, UINT8_MAX, octet)) return 0;
    address.bytes[octet_count++] = static_cast<uint8_t>(octet);
  }
  return octet_count;
}

// That of a cidr without one: by the address's class, but covering all octets that are written.
int infer_prefix_length(uint8_t first_octet, int octet_count) {
  if (first_octet == 224 && octet_count == 1) return 4;
  const int class_length = first_octet >= 240   ? 32
                           : first_octet >= 224 ? 8
                           : first_octet >= 192 ? 24
                           : first_octet >= 128 ? 16
                                                : 8;
  return std::max(class_length, 8 * octet_count);
}

}  // namespace

NetworkAddress NetworkAddress::fill_host_bits(int kept_bit_count, bool is_set) const {
  NetworkAddress filled = *this;
  for (int index = 0; index < bit_count / 8; ++index) {
    const int host_mask = UINT8_MAX >> std::clamp(kept_bit_count - 8 * index, 0, 8);
    filled.bytes[index] = static_cast<uint8_t>(is_set ? bytes[index] | host_mask : bytes[index] & ~host_mask);
  }
  return filled;
}

bool NetworkAddress::contains(const NetworkAddress& other) const {
  return bit_count == other.bit_count && prefix_length <= other.prefix_length &&
         get_network().bytes == other.fill_host_bits(prefix_length, false).bytes;
}

std::string NetworkAddress::format_host() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(bit_count == 32 ? AF_INET : AF_INET6, bytes.data(), text.data(), text.size());
}

std::string NetworkAddress::format_with_prefix() const {
  return fmt::format("{}/{}", format_host(), prefix_length);
}

std::string NetworkAddress::format_value(Type type) const {
  return type == Type::kInet && prefix_length == bit_count ? format_host() : format_with_prefix();
}

std::optional<NetworkAddress> try_parse_network_address(std::string_view text, Type type) {
  const auto [host, prefix] = split_once(text, '/');
  const bool has_prefix = host.size() < text.size();
  NetworkAddress address;
  if (contains_character(host, ':')) address.bit_count = address.prefix_length = 128;
  if (has_prefix && !parse_digits(prefix, address.bit_count, address.prefix_length)) return std::nullopt;
  if (address.bit_count == 128) {
    if (inet_pton(AF_INET6, std::string(host).c_str(), address.bytes.data()) != 1) return std::nullopt;
  } else {
    const int octet_count = read_octets(host, address);
    if (type == Type::kCidr && !has_prefix)
      address.prefix_length = infer_prefix_length(address.bytes[0], octet_count);
    if (octet_count == 0 || (type == Type::kInet && address.prefix_length / 8 > octet_count))
      return std::nullopt;
  }
  if (type == Type::kCidr && address.get_network().bytes != address.bytes) return std::nullopt;
  return address;
}

NetworkAddress parse_network_address(std::string_view text, Type type) {
  const std::optional<NetworkAddress> address = try_parse_network_address(text, type);
  if (!address) throw_invalid_input(text, type);
  return *address;
}

int compare_network_addresses(std::string_view left_text, std::string_view right_text) {
  if (left_text == right_text) return 0;
  const std::optional<NetworkAddress> left = try_parse_network_address(left_text);
  const std::optional<NetworkAddress> right = try_parse_network_address(right_text);
  if (!left || !right) return left ? -1 : right ? 1 : left_text.compare(right_text);
  const auto get_key =
      [common_length = std::min(left->prefix_length, right->prefix_length)](const NetworkAddress& address) {
        return std::tuple(address.bit_count, address.fill_host_bits(common_length, false).bytes,
                          address.prefix_length, address.bytes);
      };
  const auto order = get_key(*left) <=> get_key(*right);
  return std::is_eq(order) ? 0 : std::is_lt(order) ? -1 : 1;
}

}  // namespace quorate::sql
