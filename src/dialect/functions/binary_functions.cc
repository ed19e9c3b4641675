// Hashes, encodings, and the functions on single bytes.
#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <bit>
#include <boost/algorithm/hex.hpp>
#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/arguments.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/syntax/tokenizer.h"

namespace quorate::sql {
namespace {

Value hash_bytes(const std::string& bytes, const EVP_MD* algorithm) {
  std::string digest(EVP_MD_get_size(algorithm), '\0');
  // A failure is that of one node, so it must not become the command's result.
  if (EVP_Digest(bytes.data(), bytes.size(), reinterpret_cast<unsigned char*>(digest.data()), nullptr,
                 algorithm, nullptr) != 1)
    throw std::bad_alloc();
  return Blob{std::move(digest)};
}

template <const EVP_MD* (*get_algorithm)()>
Value compute_digest(Arguments arguments) {
  return hash_bytes(get_bytes_argument(arguments[0]), get_algorithm());
}

// The list is fixed, because the algorithms that OpenSSL finds by name depend on the host.
const EVP_MD* get_algorithm_argument(Value& argument) {
  const std::string name = to_lower(get_text_argument(argument));
  if (!Token{.text = name}.is_any({"md5", "sha1", "sha224", "sha256", "sha384", "sha512"}))
    throw_invalid_argument(fmt::format("there is no hash algorithm {}", quote_for_message(name)));
  return EVP_get_digestbyname(name.c_str());
}

Value compute_named_digest(Arguments arguments) {
  return hash_bytes(get_bytes_argument(arguments[0]), get_algorithm_argument(arguments[1]));
}

// Takes the data, the key and the algorithm.
Value compute_hmac(Arguments arguments) {
  const std::string& bytes = get_bytes_argument(arguments[0]);
  const std::string& key = get_bytes_argument(arguments[1]);
  const EVP_MD* algorithm = get_algorithm_argument(arguments[2]);
  std::string digest(EVP_MD_get_size(algorithm), '\0');
  if (HMAC(algorithm, key.data(), static_cast<int>(key.size()),
           reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
           reinterpret_cast<unsigned char*>(digest.data()), nullptr) == nullptr)
    throw std::bad_alloc();
  return Blob{std::move(digest)};
}

Value compute_md5(Arguments arguments) {
  return boost::algorithm::hex_lower(std::get<Blob>(compute_digest<EVP_md5>(arguments)).bytes);
}

template <uint32_t polynomial>
Value compute_crc(Arguments arguments) {
  const std::string& bytes = get_bytes_argument(arguments[0]);
  return int64_t{boost::crc<32, polynomial, UINT32_MAX, UINT32_MAX, true, true>(bytes.data(), bytes.size())};
}

// PostgreSQL's variant of Bob Jenkins's lookup3, as on a little-endian host. Applications derive the keys of
// advisory locks from it.
class JenkinsHash {
 public:
  JenkinsHash(std::string_view bytes, uint64_t seed) {
    words_.fill(0x9e3779b9 + static_cast<uint32_t>(bytes.size()) + 3'923'095);
    if (seed != 0) {
      words_[0] += seed >> 32;
      words_[1] += static_cast<uint32_t>(seed);
      mix_words();
    }
    for (; bytes.size() >= kBlockBytes; bytes.remove_prefix(kBlockBytes)) {
      add_block(bytes.substr(0, kBlockBytes), 0);
      mix_words();
    }
    add_block(bytes, 8);
    size_t index = 2;
    for (const int distance : {14, 11, 25, 16, 4, 14, 24}) {
      const uint32_t previous = words_[(index + 2) % 3];
      words_[index] = (words_[index] ^ previous) - std::rotl(previous, distance);
      index = (index + 1) % 3;
    }
  }

  uint64_t get_value() const { return uint64_t{words_[1]} << 32 | words_[2]; }

 private:
  static constexpr size_t kBlockBytes = 12;

  void add_block(std::string_view bytes, int last_word_shift) {
    for (size_t index = 0; index < bytes.size(); ++index)
      words_[index / 4] += uint32_t{static_cast<uint8_t>(bytes[index])}
                           << (index % 4 * 8 + (index < 8 ? 0 : last_word_shift));
  }

  void mix_words() {
    size_t index = 0;
    for (const int distance : {4, 6, 8, 16, 19, 4}) {
      uint32_t& previous = words_[(index + 2) % 3];
      words_[index] = (words_[index] - previous) ^ std::rotl(previous, distance);
      previous += words_[(index + 1) % 3];
      index = (index + 1) % 3;
    }
  }

  std::array<uint32_t, 3> words_{};
};

// With a seed, the result has 64 bits.
Value hash_text(Arguments arguments) {
  const uint64_t hash = JenkinsHash(get_text_argument(arguments[0]),
                                    arguments.size() > 1 ? get_integer_argument(arguments[1]) : 0)
                            .get_value();
  return arguments.size() > 1 ? static_cast<int64_t>(hash) : int64_t{static_cast<int32_t>(hash)};
}

[[noreturn]] void throw_unknown_format(std::string_view format) {
  throw_invalid_argument("unrecognized encoding: " + quote_for_message(format));
}

Value encode_bytes(Arguments arguments) {
  constexpr size_t kBytesPerLine = 57;
  const std::string& bytes = get_bytes_argument(arguments[0]);
  const std::string format = to_lower(get_text_argument(arguments[1]));
  check_value_size(bytes.size() * (format == "hex" ? 2 : 1));
  if (format == "hex") return boost::algorithm::hex_lower(bytes);
  std::string text;
  if (format == "base64") {
    for (size_t offset = 0; offset < bytes.size(); offset += kBytesPerLine)
      check_value_size(text.append(absl::Base64Escape(bytes.substr(offset, kBytesPerLine)))
                           .append(bytes.size() - offset >= kBytesPerLine ? "\n" : "")
                           .size());
    return text;
  }
  if (format != "escape") throw_unknown_format(format);
  for (const char byte : bytes) {
    text += byte == '\0' || !absl::ascii_isascii(byte) ? fmt::format("\\{:03o}", static_cast<uint8_t>(byte))
                                                       : std::string(byte == '\\' ? 2 : 1, byte);
    check_value_size(text.size());
  }
  return text;
}

Value decode_text(Arguments arguments) {
  std::string text = get_text_argument(arguments[0]);
  const std::string format = to_lower(get_text_argument(arguments[1]));
  if (format == "base64") {
    Blob blob;
    std::erase_if(text, absl::ascii_isspace);
    if (text.size() % 4 != 0 || contains_character(text, '.') || !absl::Base64Unescape(text, &blob.bytes))
      throw_invalid_argument("invalid base64 sequence");
    return blob;
  }
  if (format != "hex" && format != "escape") throw_unknown_format(format);
  if (format == "escape" && text.starts_with("\\x"))
    throw SqlException(sqlstate::kInvalidTextRepresentation, "invalid input syntax for type bytea");
  Value bytes = format == "hex" ? "\\x" + text : text;
  convert_value(bytes, Type::kBytea);
  return bytes;
}

template <bool is_to_bytes>
Value convert_encoding(Arguments arguments) {
  const std::string encoding = to_lower(get_text_argument(arguments[1]));
  if (encoding != "utf8" && encoding != "utf-8")
    throw SqlException(sqlstate::kFeatureNotSupported, "an encoding other than UTF8 is not supported");
  const std::string& bytes = get_bytes_argument(arguments[0]);
  check_utf8(bytes);
  return is_to_bytes ? Value(Blob{bytes}) : Value(bytes);
}

// Gets a byte or a bit, or with a third argument sets it.
template <int bit_count>
Value access_bits(Arguments arguments) {
  constexpr const char* kArraySubscriptError = "2202E";
  constexpr int kMask = (1 << bit_count) - 1;
  std::string bytes = get_bytes_argument(arguments[0]);
  const int64_t index = get_integer_argument(arguments[1]);
  const int64_t count = std::ssize(bytes) * 8 / bit_count;
  if (index < 0 || index >= count)
    throw SqlException(kArraySubscriptError,
                       fmt::format("index {} out of valid range, 0..{}", index, count - 1));
  char& byte = bytes[index * bit_count / 8];
  const int64_t shift = index * bit_count % 8;
  if (arguments.size() == 2) return int64_t{static_cast<uint8_t>(byte) >> shift & kMask};
  const int64_t value = get_integer_argument(arguments[2]);
  if (bit_count == 1 && value != 0 && value != 1) throw_invalid_argument("new bit must be 0 or 1");
  byte = static_cast<char>((byte & ~(kMask << shift)) | (value & kMask) << shift);
  return Blob{std::move(bytes)};
}

template <bool trims_start, bool trims_end>
Value trim_bytes(Arguments arguments) {
  std::string bytes = get_bytes_argument(arguments[0]);
  std::array<bool, 256> is_trimmed{};
  for (const char byte : get_bytes_argument(arguments[1])) is_trimmed[static_cast<uint8_t>(byte)] = true;
  const auto is_kept = [&](char byte) { return !is_trimmed[static_cast<uint8_t>(byte)]; };
  while (trims_end && !bytes.empty() && !is_kept(bytes.back())) bytes.pop_back();
  if (trims_start) bytes.erase(bytes.begin(), std::ranges::find_if(bytes, is_kept));
  return Blob{std::move(bytes)};
}

// Takes an integer, its width in bits, and a base.
Value format_digits(Arguments arguments) {
  const auto integer = static_cast<uint64_t>(get_integer_argument(arguments[0]));
  std::array<char, 64> digits{};
  const auto base = static_cast<int>(std::clamp<int64_t>(get_integer_argument(arguments[2]), 2, 16));
  return std::string(
      digits.begin(),
      std::to_chars(digits.begin(), digits.end(),
                    get_integer_argument(arguments[1]) == 32 ? integer & UINT32_MAX : integer, base)
          .ptr);
}

Value count_set_bits(Arguments arguments) {
  int64_t bit_count = 0;
  for (const char byte : get_bytes_argument(arguments[0]))
    bit_count += std::popcount(static_cast<uint8_t>(byte));
  return bit_count;
}

constexpr auto kFunctions = std::to_array<ScalarFunction>({
    {"quorate_md5", 1, call_strict<compute_md5>},
    {"quorate_sha224", 1, call_strict<compute_digest<EVP_sha224>>},
    {"quorate_sha256", 1, call_strict<compute_digest<EVP_sha256>>},
    {"quorate_sha384", 1, call_strict<compute_digest<EVP_sha384>>},
    {"quorate_sha512", 1, call_strict<compute_digest<EVP_sha512>>},
    {"quorate_digest", 2, call_strict<compute_named_digest>},
    {"quorate_hmac", 3, call_strict<compute_hmac>},
    {"quorate_crc32", 1, call_strict<compute_crc<0x04c11db7>>},
    {"quorate_crc32c", 1, call_strict<compute_crc<0x1edc6f41>>},
    {"quorate_hashtext", 1, call_strict<hash_text>},
    {"quorate_hashtextextended", 2, call_strict<hash_text>},
    {"quorate_encode", 2, call_strict<encode_bytes>},
    {"quorate_decode", 2, call_strict<decode_text>},
    {"quorate_convert_to", 2, call_strict<convert_encoding<true>>},
    {"quorate_convert_from", 2, call_strict<convert_encoding<false>>},
    {"quorate_bit_count", 1, call_strict<count_set_bits>},
    {"quorate_get_byte", 2, call_strict<access_bits<8>>},
    {"quorate_set_byte", 3, call_strict<access_bits<8>>},
    {"quorate_get_bit", 2, call_strict<access_bits<1>>},
    {"quorate_set_bit", 3, call_strict<access_bits<1>>},
    {"quorate_btrim", 2, call_strict<trim_bytes<true, true>>},
    {"quorate_ltrim", 2, call_strict<trim_bytes<true, false>>},
    {"quorate_rtrim", 2, call_strict<trim_bytes<false, true>>},
    {"quorate_digits", 3, call_strict<format_digits>},
});

}  // namespace

std::span<const ScalarFunction> get_binary_functions() {
  return kFunctions;
}

}  // namespace quorate::sql
