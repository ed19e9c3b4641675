// The values of the types inet and cidr.
#pragma once

#include <array>
#include <optional>

#include "dialect/types/value.h"

namespace quorate::sql {

inline bool is_network_type(Type type) {
  return type == Type::kInet || type == Type::kCidr;
}

struct NetworkAddress {
  int bit_count = 32;  // 128 for IPv6.
  int prefix_length = 32;
  std::array<uint8_t, 16> bytes{};

  // Sets each bit behind the first `kept_bit_count` to `is_set`.
  NetworkAddress fill_host_bits(int kept_bit_count, bool is_set) const;
  NetworkAddress get_network() const { return fill_host_bits(prefix_length, false); }
  // Whether the network of this address equals or contains that of `other`.
  bool contains(const NetworkAddress& other) const;

  // The address alone.
  std::string format_host() const;
  // Always with the prefix length, as a cast to text gives it.
  std::string format_with_prefix() const;
  // The stored form. An inet omits a prefix length that covers the whole address.
  std::string format_value(Type type) const;
};

// Reads PostgreSQL's input syntax of `type`. Returns nothing if `text` is invalid.
std::optional<NetworkAddress> try_parse_network_address(std::string_view text, Type type = Type::kInet);
// Throws SqlException (22P02) instead.
NetworkAddress parse_network_address(std::string_view text, Type type = Type::kInet);

// PostgreSQL's order. Text that is no address sorts last.
int compare_network_addresses(std::string_view left, std::string_view right);

}  // namespace quorate::sql
