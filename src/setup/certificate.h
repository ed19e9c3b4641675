// Makes the X.509 certificates of client TLS, with P-256 keys.
#pragma once

#include <chrono>
#include <string>
#include <vector>

namespace quorate::setup {

// Both in PEM format.
struct CertifiedKey {
  std::string certificate;
  std::string private_key;
};

// Returns a self-signed certificate authority that is valid for 20 years.
CertifiedKey make_authority(const std::string& cluster_name);

// Returns a server certificate for `hosts`, which are host names or IP addresses. It is self-signed if
// `authority` is null. Throws ConfigError if `authority` is malformed, or its key is not its certificate's.
CertifiedKey make_server_certificate(const std::vector<std::string>& hosts, std::chrono::days validity,
                                     const CertifiedKey* authority);

// Of the first certificate in `certificate_pem`. Throws ConfigError if there is none.
// Of the certificate in the chain that expires first.
std::chrono::sys_seconds get_expiry_time(const std::string& certificate_pem);

}  // namespace quorate::setup
