// The functions and operators of inet and cidr.
#include "dialect/functions/arguments.h"
#include "dialect/types/network_address.h"

namespace quorate::sql {
namespace {

NetworkAddress get_address_argument(Value& argument) {
  return parse_network_address(get_text_argument(argument));
}

Value get_host(Arguments arguments) {
  return get_address_argument(arguments[0]).format_host();
}

Value get_family(Arguments arguments) {
  return int64_t{get_address_argument(arguments[0]).bit_count == 32 ? 4 : 6};
}

Value get_prefix_length(Arguments arguments) {
  return int64_t{get_address_argument(arguments[0]).prefix_length};
}

Value get_network(Arguments arguments) {
  return get_address_argument(arguments[0]).get_network().format_value(Type::kCidr);
}

Value get_broadcast_address(Arguments arguments) {
  const NetworkAddress address = get_address_argument(arguments[0]);
  return address.fill_host_bits(address.prefix_length, true).format_value(Type::kInet);
}

template <bool is_host_mask>
Value get_mask(Arguments arguments) {
  const NetworkAddress address = get_address_argument(arguments[0]);
  return address.fill_host_bits(0, !is_host_mask)
      .fill_host_bits(address.prefix_length, is_host_mask)
      .format_host();
}

template <Type type>
Value set_prefix_length(Arguments arguments) {
  NetworkAddress address = get_address_argument(arguments[0]);
  const int64_t length = get_integer_argument(arguments[1]);
  if (length < -1 || length > address.bit_count)
    throw_invalid_argument("invalid mask length: " + std::to_string(length));
  address.prefix_length = length == -1 ? address.bit_count : static_cast<int>(length);
  return (type == Type::kCidr ? address.get_network() : address).format_value(type);
}

// Takes two addresses, and whether equal networks count.
Value test_containment(Arguments arguments) {
  const NetworkAddress outer = get_address_argument(arguments[0]);
  const NetworkAddress inner = get_address_argument(arguments[1]);
  return int64_t{outer.contains(inner) &&
                 (get_boolean_argument(arguments[2]) || outer.prefix_length < inner.prefix_length)};
}

Value test_overlap(Arguments arguments) {
  const NetworkAddress left = get_address_argument(arguments[0]);
  const NetworkAddress right = get_address_argument(arguments[1]);
  return int64_t{left.contains(right) || right.contains(left)};
}

constexpr auto kFunctions = std::to_array<ScalarFunction>({
    {"quorate_host", 1, call_strict<get_host>},
    {"quorate_family", 1, call_strict<get_family>},
    {"quorate_masklen", 1, call_strict<get_prefix_length>},
    {"quorate_network", 1, call_strict<get_network>},
    {"quorate_broadcast", 1, call_strict<get_broadcast_address>},
    {"quorate_netmask", 1, call_strict<get_mask<false>>},
    {"quorate_hostmask", 1, call_strict<get_mask<true>>},
    {"quorate_inet_set_masklen", 2, call_strict<set_prefix_length<Type::kInet>>},
    {"quorate_cidr_set_masklen", 2, call_strict<set_prefix_length<Type::kCidr>>},
    {"quorate_network_contains", 3, call_strict<test_containment>},
    {"quorate_network_overlaps", 2, call_strict<test_overlap>},
});

}  // namespace

std::span<const ScalarFunction> get_network_functions() {
  return kFunctions;
}

}  // namespace quorate::sql
