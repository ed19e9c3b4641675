// The RFC, and so ICU's profile, tests the normalized password for prohibited and bidirectional characters.
// PostgreSQL tests it before the normalization, and normalizes with the current version of Unicode.
#include "pgwire/auth/sasl_prep.h"

#include <unicode/normalizer2.h>
#include <unicode/uniset.h>

#include <stdexcept>

namespace quorate::pgwire {
namespace {

void check_status(UErrorCode status) {
  if (U_FAILURE(status)) throw std::runtime_error(std::string("ICU failed: ") + u_errorName(status));
}

icu::UnicodeSet make_set(const char* pattern) {
  UErrorCode status = U_ZERO_ERROR;
  icu::UnicodeSet set(icu::UnicodeString::fromUTF8(pattern), status);
  check_status(status);
  return set;
}

// The tables of RFC 3454, which describe Unicode 3.2.
struct Tables {
  icu::UnicodeSet spaces = make_set(R"([\u00a0\u1680\u2000-\u200b\u202f\u205f\u3000])");  // C.1.2
  icu::UnicodeSet ignored =                                                               // B.1
      make_set(R"([\u00ad\u034f\u1806\u180b-\u180d\u200b-\u200d\u2060\ufe00-\ufe0f\ufeff])");
  // A.1, and C.2 to C.9. U+FFFD also stands for invalid UTF-8.
  icu::UnicodeSet prohibited = make_set(
      R"([[:^age=3.2:][:Cc:][:Co:][:Cs:][:Noncharacter_Code_Point:]\u0340\u0341\u06dd\u070f\u180e\u200e\u200f)"
      R"(\u2028-\u202e\u2061-\u2063\u206a-\u206f\u2ff0-\u2ffb\ufff9-\ufffd\U0001d173-\U0001d17a\U000e0001)"
      R"(\U000e0020-\U000e007f])");
  icu::UnicodeSet right_to_left = make_set("[[:bc=R:][:bc=AL:]]");  // D.1
  // D.2. The listed characters have changed their class since.
  icu::UnicodeSet left_to_right =
      make_set(R"([[[:bc=L:]\u17b4\u17b5\u1885\u1886\U0001d6db\U0001d715\U0001d74f\U0001d789\U0001d7c3]-)"
               R"([\u0cbf\u0cc6\u1734\u2132\u2800-\u28ff\u302e\u302f]])");
};

}  // namespace

std::string normalize_password(std::string_view password) {
  static const Tables kTables;
  const auto input = icu::UnicodeString::fromUTF8(password);
  icu::UnicodeString mapped;
  for (int32_t index = 0; index < input.length(); index = input.moveIndex32(index, 1)) {
    const UChar32 character = input.char32At(index);
    if (kTables.spaces.contains(character)) {
      mapped.append(u' ');
    } else if (!kTables.ignored.contains(character)) {
      mapped.append(character);
    }
  }
  if (mapped.isEmpty() || !kTables.prohibited.containsNone(mapped)) return std::string(password);
  if (!kTables.right_to_left.containsNone(mapped) &&
      (!kTables.left_to_right.containsNone(mapped) || !kTables.right_to_left.contains(mapped.char32At(0)) ||
       !kTables.right_to_left.contains(mapped.char32At(mapped.length() - 1))))
    return std::string(password);
  UErrorCode status = U_ZERO_ERROR;
  const icu::Normalizer2* normalizer = icu::Normalizer2::getNFKCInstance(status);
  check_status(status);
  std::string normalized;
  normalizer->normalize(mapped, status).toUTF8String(normalized);
  check_status(status);
  return normalized;
}

}  // namespace quorate::pgwire
