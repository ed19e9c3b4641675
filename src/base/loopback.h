#pragma once

#include <boost/asio/ip/address.hpp>

namespace quorate {

// Also recognizes the IPv4 loopback range in the form in which an IPv6 socket reports it.
inline bool is_loopback(const boost::asio::ip::address& address) {
  if (address.is_v6() && address.to_v6().is_v4_mapped())
    return make_address_v4(boost::asio::ip::v4_mapped, address.to_v6()).is_loopback();
  return address.is_loopback();
}

}  // namespace quorate
