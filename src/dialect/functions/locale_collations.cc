#include "dialect/functions/locale_collations.h"

#include <re2/re2.h>
#include <unicode/ucol.h>

#include <set>

#include "dialect/syntax/ascii.h"

namespace quorate::sql {
namespace {

constexpr int kBitsPerLetter = 5;
constexpr size_t kLanguageLetterCount = 3;
constexpr size_t kLetterCount = kLanguageLetterCount + 2;
constexpr std::string_view kRootLanguage = "und";

// Such as "en-US".
std::string format_language_tag(LocaleCode code) {
  std::string tag;
  for (size_t index = 0; index < kLetterCount; ++index, code >>= kBitsPerLetter) {
    const uint32_t letter_number = code % (1U << kBitsPerLetter);
    if (letter_number == 0) continue;
    if (index == kLanguageLetterCount) tag += '-';
    tag += static_cast<char>((index < kLanguageLetterCount ? 'a' : 'A') + letter_number - 1);
  }
  return tag;
}

bool is_available(std::string tag) {
  static const auto kLocales = [] {
    std::set<std::string> locales = {std::string(kRootLanguage)};
    for (int32_t index = 0; index < uloc_countAvailable(); ++index) locales.emplace(uloc_getAvailable(index));
    return locales;
  }();
  std::ranges::replace(tag, '-', '_');
  return kLocales.contains(tag);
}

}  // namespace

LocaleCode find_locale_code(std::string_view name) {
  static const RE2 kName("([a-z]{2,3})(?:-([a-z]{2}))?-x-icu");
  std::string letters(kRootLanguage);
  std::string region;
  if (!equals_ignoring_case(name, "unicode") && !RE2::FullMatch(to_lower(name), kName, &letters, &region))
    return 0;
  letters.resize(kLanguageLetterCount);
  LocaleCode code = 0;
  for (int shift = 0; const char letter : letters + region) {
    if (letter != '\0') code |= static_cast<uint32_t>(letter - 'a' + 1) << shift;
    shift += kBitsPerLetter;
  }
  return is_available(format_language_tag(code)) ? code : 0;
}

std::string format_collation_name(LocaleCode code) {
  return format_language_tag(code) + "-x-icu";
}

LocaleCode parse_locale_code(std::string_view text, std::string_view prefix) {
  const size_t offset = text.rfind(prefix);
  LocaleCode code = 0;
  return offset != std::string_view::npos && parse_number(text.substr(offset + prefix.size()), code) &&
                 find_locale_code(format_collation_name(code)) == code
             ? code
             : 0;
}

LocaleComparator::LocaleComparator(LocaleCode code) : collator_(nullptr, ucol_close) {
  UErrorCode status = U_ZERO_ERROR;
  collator_.reset(ucol_open(format_language_tag(code).c_str(), &status));
  if (U_FAILURE(status) != 0) throw std::bad_alloc();
}

int LocaleComparator::compare_texts(std::string_view left, std::string_view right) const {
  UErrorCode status = U_ZERO_ERROR;
  const UCollationResult order =
      ucol_strcollUTF8(collator_.get(), left.data(), static_cast<int32_t>(left.size()), right.data(),
                       static_cast<int32_t>(right.size()), &status);
  return order != UCOL_EQUAL ? order : left.compare(right);
}

}  // namespace quorate::sql
