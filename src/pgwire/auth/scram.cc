#include "pgwire/auth/scram.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include "base/check.h"
#include "base/derived_keys.h"
#include "pgwire/auth/sasl_prep.h"
#include "pgwire/errors.h"

namespace quorate::pgwire {
namespace {

constexpr std::string_view kMechanism = "SCRAM-SHA-256";
constexpr std::string_view kBindingMechanism = "SCRAM-SHA-256-PLUS";
constexpr std::string_view kBindingHeader = "p=tls-server-end-point,,";
constexpr size_t kKeyBytes = SHA256_DIGEST_LENGTH;

const uint8_t* get_bytes(std::string_view text) {
  return reinterpret_cast<const uint8_t*>(text.data());
}

uint8_t* get_writable_bytes(std::string& text) {
  return reinterpret_cast<uint8_t*>(text.data());
}

std::string compute_hash(std::string_view message) {
  std::string hash(kKeyBytes, '\0');
  SHA256(get_bytes(message), message.size(), get_writable_bytes(hash));
  return hash;
}

[[noreturn]] void throw_malformed(std::string_view cause) {
  throw SqlException(sqlstate::kProtocolViolation, fmt::format("malformed SCRAM message: {}", cause));
}

// Removes the attribute `name` and its comma from the front of `message`, and returns its value.
std::string_view take_attribute(std::string_view& message, char name) {
  if (message.size() < 2 || message[0] != name || message[1] != '=') {
    throw_malformed(fmt::format("expected attribute \"{}\"", name));
  }
  const size_t end = std::min(message.find(','), message.size());
  const std::string_view value = message.substr(2, end - 2);
  message.remove_prefix(std::min(end + 1, message.size()));
  return value;
}

}  // namespace

std::string make_random_bytes(size_t size) {
  std::string bytes(size, '\0');
  QUORATE_CHECK(RAND_bytes(get_writable_bytes(bytes), static_cast<int>(size)) == 1);
  return bytes;
}

ScramKeys derive_keys(std::string_view password, std::string_view salt, uint32_t iteration_count) {
  const std::string normalized = normalize_password(password);
  std::string salted_password(kKeyBytes, '\0');
  QUORATE_CHECK(PKCS5_PBKDF2_HMAC(normalized.data(), static_cast<int>(normalized.size()), get_bytes(salt),
                                  static_cast<int>(salt.size()), static_cast<int>(iteration_count),
                                  EVP_sha256(), kKeyBytes, get_writable_bytes(salted_password)) == 1);
  const std::string client_key = compute_hmac(salted_password, "Client Key");
  return {client_key, compute_hash(client_key), compute_hmac(salted_password, "Server Key")};
}

ScramVerifier derive_verifier(std::string_view password, std::string salt) {
  ScramKeys keys = derive_keys(password, salt, kScramIterationCount);
  return {kScramIterationCount, std::move(salt), std::move(keys.stored_key), std::move(keys.server_key)};
}

std::string format_verifier(const ScramVerifier& verifier) {
  return fmt::format("{}${}:{}${}:{}", kMechanism, verifier.iteration_count,
                     absl::Base64Escape(verifier.salt), absl::Base64Escape(verifier.stored_key),
                     absl::Base64Escape(verifier.server_key));
}

std::optional<ScramVerifier> parse_verifier(std::string_view text) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), absl::ByAnyChar("$:"));
  ScramVerifier verifier;
  const bool is_valid = fields.size() == 5 && fields[0] == kMechanism &&
                        absl::SimpleAtoi(fields[1], &verifier.iteration_count) &&
                        absl::Base64Unescape(fields[2], &verifier.salt) &&
                        absl::Base64Unescape(fields[3], &verifier.stored_key) &&
                        absl::Base64Unescape(fields[4], &verifier.server_key) &&
                        verifier.stored_key.size() == kKeyBytes && verifier.server_key.size() == kKeyBytes;
  return is_valid ? std::optional(verifier) : std::nullopt;
}

ScramExchange::ScramExchange(ScramVerifier verifier, std::string channel_binding, std::string server_nonce)
    : verifier_(std::move(verifier)),
      channel_binding_(std::move(channel_binding)),
      nonce_(std::move(server_nonce)) {}

std::vector<std::string_view> ScramExchange::list_mechanisms(bool has_channel_binding) {
  if (has_channel_binding) return {kBindingMechanism, kMechanism};
  return {kMechanism};
}

std::string ScramExchange::handle_first_message(std::string_view mechanism, std::string_view message) {
  if (mechanism == kBindingMechanism && !channel_binding_.empty()) {
    if (!message.starts_with(kBindingHeader)) throw_malformed("expected tls-server-end-point binding");
    message.remove_prefix(kBindingHeader.size());
    expected_binding_ = std::string(kBindingHeader) + channel_binding_;
  } else if (mechanism == kMechanism) {
    // "y" says that binding was not offered. If it was, a third party has removed it from the list.
    expected_binding_ = message.substr(0, 3);
    if (expected_binding_ != "n,," && (expected_binding_ != "y,," || !channel_binding_.empty())) {
      throw_malformed("unexpected channel binding flag or authorization identity");
    }
    message.remove_prefix(expected_binding_.size());
  } else {
    throw_malformed("the mechanism was not offered");
  }

  transcript_ = message;
  take_attribute(message, 'n');  // The startup packet names the user.
  nonce_.insert(0, take_attribute(message, 'r'));
  std::string response =
      fmt::format("r={},s={},i={}", nonce_, absl::Base64Escape(verifier_.salt), verifier_.iteration_count);
  transcript_ += "," + response + ",";
  return response;
}

std::optional<std::string> ScramExchange::handle_final_message(std::string_view message) {
  constexpr std::string_view kProofPrefix = ",p=";
  const size_t proof_offset = message.rfind(kProofPrefix);
  std::string client_key;
  if (proof_offset == std::string_view::npos ||
      !absl::Base64Unescape(std::string(message.substr(proof_offset + kProofPrefix.size())), &client_key) ||
      client_key.size() != kKeyBytes) {
    throw_malformed("the proof is missing or invalid");
  }
  message = message.substr(0, proof_offset);
  transcript_ += message;
  if (take_attribute(message, 'c') != absl::Base64Escape(expected_binding_)) {
    throw_malformed("the channel binding does not match");
  }
  if (take_attribute(message, 'r') != nonce_) throw_malformed("the nonce does not match");

  const std::string signature = compute_hmac(verifier_.stored_key, transcript_);
  std::ranges::transform(client_key, signature, client_key.begin(), std::bit_xor<char>());
  if (CRYPTO_memcmp(compute_hash(client_key).data(), verifier_.stored_key.data(), kKeyBytes) != 0) {
    return std::nullopt;
  }
  return "v=" + absl::Base64Escape(compute_hmac(verifier_.server_key, transcript_));
}

}  // namespace quorate::pgwire
