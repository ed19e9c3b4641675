#include "sql/request_ids/request_record.h"

#include <charconv>
#include <cmath>

#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/types/types.h"

namespace quorate::sql {
namespace {

constexpr size_t kTypicalRecordBytes = 63;

// Encodes a RequestRecord without a copy of its outcome.
template <typename Outcome>
std::string encode_fields(const Fingerprint& raw_fingerprint, const Fingerprint& converted_fingerprint,
                          const Outcome& outcome, FingerprintVersion version) {
  std::string value;
  value.reserve(kTypicalRecordBytes);
  encode_to(value, version);
  encode_to(value, raw_fingerprint);
  encode_to(value, converted_fingerprint);
  encode_to(value, size_t{boost::mp11::mp_find<decltype(RequestRecord::outcome), Outcome>::value});
  encode_to(value, outcome);
  return value;
}

template <typename Number>
void add_number(Hasher& hasher, Number number) {
  std::array<char, 32> text;
  hasher.add_values('t', std::string_view(text.data(), std::to_chars(text.begin(), text.end(), number).ptr));
}

}  // namespace

std::string make_request_key(std::string_view user, std::string_view request_id) {
  if (request_id.empty() || request_id.size() > limits::kMaxRequestIdBytes) {
    throw SqlException(request_id.empty() ? sqlstate::kDataException : sqlstate::kStringDataRightTruncation,
                       fmt::format("request_id must be text of 1 to {} bytes, but has {}",
                                   limits::kMaxRequestIdBytes, request_id.size()));
  }
  std::string key;
  key.reserve(2 + user.size() + request_id.size());
  key += kRequestKind;
  encode_to(key, user);
  key += request_id;
  return key;
}

std::string make_statement_request_key(const std::string& user, const Value& request_id) {
  if (const auto* text = std::get_if<std::string>(&request_id)) return make_request_key(user, *text);
  if (std::holds_alternative<Null>(request_id)) {
    throw SqlException(sqlstate::kNullValueNotAllowed, "request_id must not be NULL");
  }
  Value text = request_id;
  convert_value(text, Type::kText);
  return make_request_key(user, std::get<std::string>(text));
}

std::string encode_request_record(const Fingerprint& raw_fingerprint,
                                  const Fingerprint& converted_fingerprint, const StatementResult& result,
                                  FingerprintVersion version) {
  return encode_fields(raw_fingerprint, converted_fingerprint, result, version);
}

std::string encode_request_record(const Fingerprint& raw_fingerprint,
                                  const Fingerprint& converted_fingerprint, const Error& error,
                                  FingerprintVersion version) {
  return encode_fields(raw_fingerprint, converted_fingerprint, error, version);
}

RequestRecord decode_request_record(std::string_view value) {
  if (const auto version = Decoder(value).read<FingerprintVersion>();
      version != FingerprintVersion::kUntyped && version != FingerprintVersion::kTyped) {
    throw DecodeError(
        fmt::format("request record has format version {}, expected 1 or 2", static_cast<int>(version)));
  }
  Decoder decoder(value);
  auto record = decoder.read<RequestRecord>();
  if (record.version == FingerprintVersion::kTyped && !decoder.is_at_end())
    decoder.read_into(record.undone_write_outcomes.value);
  if (auto* result = std::get_if<StatementResult>(&record.outcome)) result->is_repeated.value = true;
  return record;
}

void add_argument(Hasher& hasher, const Value& argument) {
  std::visit(
      Overloaded{[&](Null) { hasher.add_values('n'); }, [&](int64_t integer) { add_number(hasher, integer); },
                 [&](double real) {
                   // The shortest form of 1000000.0 is 1e+06.
                   const bool is_integral = std::abs(real) < 0x1p63 && real == std::trunc(real);
                   is_integral ? add_number(hasher, static_cast<int64_t>(real)) : add_number(hasher, real);
                 },
                 [&](const std::string& text) { hasher.add_values('t', text); },
                 [&](const Blob& blob) { hasher.add_values('b', blob); }},
      argument);
}

Fingerprint take_fingerprint(Hasher& hasher) {
  const Digest digest = hasher.take_digest();
  Fingerprint fingerprint{};
  std::copy_n(digest.begin(), fingerprint.size(), fingerprint.begin());
  return fingerprint;
}

SqlException make_request_reused_error() {
  return SqlException(Error{.sqlstate = sqlstate::kRequestIdReused,
                            .message = "request ID has already been used",
                            .detail = "An earlier command with this request ID has finished."});
}

}  // namespace quorate::sql
