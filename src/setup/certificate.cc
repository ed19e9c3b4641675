#include "setup/certificate.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>

#include "base/check.h"
#include "base/cluster_config.h"

namespace quorate::setup {
namespace {

constexpr std::chrono::days kAuthorityValidity{20 * 365};
// A certificate is valid from before its creation, for clients whose clocks are behind.
constexpr std::chrono::seconds kBackdating = std::chrono::hours(24);
constexpr int kSerialNumberBits = 127;

template <typename T, void (*kFree)(T*)>
using Owned = std::unique_ptr<T, decltype([](T* object) { kFree(object); })>;
using Buffer = Owned<BIO, BIO_vfree>;
using Certificate = Owned<X509, X509_free>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Extensions = std::vector<std::pair<int, std::string>>;

Buffer open_buffer(const std::string& text) {
  return Buffer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

template <typename WritePem>
std::string format_pem(WritePem write_pem) {
  const Buffer buffer(BIO_new(BIO_s_mem()));
  QUORATE_CHECK(write_pem(buffer.get()) == 1);
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(buffer.get(), &data);
  return {data, size};
}

Certificate parse_certificate(const std::string& pem) {
  Certificate certificate(PEM_read_bio_X509(open_buffer(pem).get(), nullptr, nullptr, nullptr));
  if (!certificate) throw ConfigError("the certificate is not in PEM format");
  return certificate;
}

Certificate make_unsigned_certificate(const std::string& common_name, std::chrono::days validity,
                                      EVP_PKEY* key) {
  Certificate certificate(X509_new());
  const Owned<BIGNUM, BN_free> serial_number(BN_new());
  QUORATE_CHECK(BN_rand(serial_number.get(), kSerialNumberBits, BN_RAND_TOP_ANY, BN_RAND_BOTTOM_ANY) == 1);
  BN_to_ASN1_INTEGER(serial_number.get(), X509_get_serialNumber(certificate.get()));
  X509_set_version(certificate.get(), X509_VERSION_3);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -kBackdating.count());
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), std::chrono::seconds(validity).count());
  QUORATE_CHECK(X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate.get()), "CN", MBSTRING_ASC,
                                           reinterpret_cast<const unsigned char*>(common_name.c_str()), -1,
                                           -1, 0) == 1);
  QUORATE_CHECK(X509_set_pubkey(certificate.get(), key) == 1);
  return certificate;
}

// `issuer` and `issuer_key` are null for a self-signed certificate.
CertifiedKey make_certified_key(const std::string& common_name, std::chrono::days validity,
                                Extensions extensions, X509* issuer, EVP_PKEY* issuer_key) {
  const Key key(EVP_EC_gen("P-256"));
  const Certificate certificate = make_unsigned_certificate(common_name, validity, key.get());
  if (issuer == nullptr) std::tie(issuer, issuer_key) = std::pair(certificate.get(), key.get());
  X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer));

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate.get(), nullptr, nullptr, 0);
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  extensions.emplace_back(NID_authority_key_identifier, "keyid");
  for (const auto& [id, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()));
    QUORATE_CHECK(extension && X509_add_ext(certificate.get(), extension.get(), -1) == 1);
  }
  // A null digest selects the key's default, which is SHA-256, or none for Ed25519 and Ed448.
  if (X509_sign(certificate.get(), issuer_key, /*md=*/nullptr) <= 0) {
    throw ConfigError(fmt::format("cannot sign a certificate with the authority's key of type {}",
                                  EVP_PKEY_get0_type_name(issuer_key)));
  }
  return {format_pem([&](BIO* buffer) { return PEM_write_bio_X509(buffer, certificate.get()); }),
          format_pem([&](BIO* buffer) {
            return PEM_write_bio_PrivateKey(buffer, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

std::string format_alternative_names(const std::vector<std::string>& hosts) {
  std::vector<std::string> names;
  for (const std::string& host : hosts) {
    const Owned<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> ip_address(a2i_IPADDRESS(host.c_str()));
    names.push_back((ip_address ? "IP:" : "DNS:") + host);
  }
  return fmt::to_string(fmt::join(names, ","));
}

}  // namespace

CertifiedKey make_authority(const std::string& cluster_name) {
  return make_certified_key(cluster_name, kAuthorityValidity,
                            {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                             {NID_key_usage, "critical,keyCertSign,cRLSign"}},
                            nullptr, nullptr);
}

CertifiedKey make_server_certificate(const std::vector<std::string>& hosts, std::chrono::days validity,
                                     const CertifiedKey* authority) {
  Certificate issuer;
  Key issuer_key;
  if (authority != nullptr) {
    issuer = parse_certificate(authority->certificate);
    issuer_key.reset(
        PEM_read_bio_PrivateKey(open_buffer(authority->private_key).get(), nullptr, nullptr, nullptr));
    if (!issuer_key || X509_check_private_key(issuer.get(), issuer_key.get()) != 1) {
      throw ConfigError("the authority's private key does not match its certificate");
    }
  }
  // The space keeps the subject distinct from any authority's, which is a cluster's name.
  return make_certified_key("Quorate server", validity,
                            {{NID_basic_constraints, "critical,CA:FALSE"},
                             {NID_ext_key_usage, "serverAuth"},
                             {NID_subject_alt_name, format_alternative_names(hosts)}},
                            issuer.get(), issuer_key.get());
}

std::chrono::sys_seconds get_expiry_time(const std::string& certificate_pem) {
  Certificate earliest = parse_certificate(certificate_pem);
  const auto chain = open_buffer(certificate_pem);
  while (Certificate next{PEM_read_bio_X509(chain.get(), nullptr, nullptr, nullptr)}) {
    if (ASN1_TIME_compare(X509_get0_notAfter(next.get()), X509_get0_notAfter(earliest.get())) < 0)
      earliest = std::move(next);
  }
  ERR_clear_error();  // The end of the chain is reported as an error.
  std::tm time{};
  if (ASN1_TIME_to_tm(X509_get0_notAfter(earliest.get()), &time) != 1) {
    throw ConfigError("the certificate's expiry time is malformed");
  }
  return std::chrono::sys_seconds(std::chrono::seconds(timegm(&time)));
}

}  // namespace quorate::setup
