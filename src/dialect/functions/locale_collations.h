// The collations of ICU's locales, such as "sv-x-icu". As in PostgreSQL, they take only equal bytes for equal
// texts. So only an ordering applies one, and no index depends on ICU's version.
#pragma once

#include <memory>
#include <optional>

#include "dialect/types/value_type.h"

struct UCollator;

namespace quorate::sql {

// A language and an optional region, packed into 25 bits. 0 stands for none.
using LocaleCode = uint32_t;

// Each starts the name of a collation of SQLite, which ends in a LocaleCode. The first compares bytes, and
// only marks a column. The second has the locale's order.
inline constexpr std::string_view kLocaleMarkerPrefix = "quorate_locale_";
inline constexpr std::string_view kLocaleOrderPrefix = "quorate_order_";

// Takes PostgreSQL's name of a collation, in any case. Returns 0 unless it is that of a locale which ICU has.
LocaleCode find_locale_code(std::string_view name);
std::string format_collation_name(LocaleCode code);
// Returns 0 unless `text` ends in `prefix` and a code.
LocaleCode parse_locale_code(std::string_view text, std::string_view prefix);

inline LocaleCode get_locale_code(TextCollation collation) {
  return static_cast<uint32_t>(collation) % static_cast<uint32_t>(TextCollation::kImplicitC);
}
// The code 0 gives "C".
inline TextCollation make_collation(LocaleCode code, bool is_explicit) {
  return TextCollation{
      static_cast<uint32_t>(is_explicit ? TextCollation::kExplicitC : TextCollation::kImplicitC) + code};
}
// The collation of a column whose values have `collation`.
inline TextCollation make_implicit(TextCollation collation) {
  const bool is_default =
      collation == TextCollation::kDefault || collation == TextCollation::kExplicitDefault;
  return is_default ? TextCollation::kDefault : make_collation(get_locale_code(collation), false);
}

// Not thread-safe.
class LocaleComparator {
 public:
  // Throws bad_alloc if ICU fails.
  explicit LocaleComparator(LocaleCode code);

  // Returns a negative number, 0 or a positive one.
  int compare_texts(std::string_view left, std::string_view right) const;

 private:
  std::unique_ptr<UCollator, void (*)(UCollator*)> collator_;
};

}  // namespace quorate::sql
