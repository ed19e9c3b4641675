#include "sqlite/hash_table_binding.h"

#include <xxhash.h>

#include <algorithm>

#include "base/error.h"
#include "dialect/functions/aggregates.h"
#include "dialect/functions/collations.h"
#include "dialect/types/interval.h"
#include "dialect/types/jsonb.h"

namespace quorate::sql {
namespace {

int allows_hashing(const char* name) noexcept {
  const auto is_bounded = [&](const AggregateFunction& function) {
    return function.has_bounded_state && function.name == name;
  };
  return name == std::string_view("quorate_numeric") || name == std::string_view(kPaddedCollation.name) ||
         is_enum_type(parse_declared_type(name).type) ||
         std::ranges::any_of(get_aggregate_functions(), is_bounded);
}

uint64_t hash_jsonb(std::string_view text) {
  const std::string key = make_jsonb_sort_key(text);
  return XXH3_64bits(key.data(), key.size());
}

uint64_t hash_interval(std::string_view text) {
  return static_cast<uint64_t>(parse_interval(text).get_span_us());
}

// A text that is no value of the type equals only itself.
template <uint64_t (*hash_value)(std::string_view)>
uint64_t hash_text(const char* bytes, int size) noexcept {
  try {
    return hash_value({bytes, static_cast<size_t>(size)});
  } catch (const SqlException&) {
    return XXH3_64bits(bytes, size);
  }
}

using CollationHash = uint64_t (*)(const char* bytes, int size) noexcept;

CollationHash find_collation_hash(const char* name) noexcept {
  if (name == std::string_view("quorate_jsonb")) return hash_text<hash_jsonb>;
  return name == std::string_view("quorate_interval") ? hash_text<hash_interval> : nullptr;
}

}  // namespace

int bind_hash_tables(sqlite3* handle) {
  for (const auto& [name, function] :
       {std::pair("allows_hashing", reinterpret_cast<void*>(allows_hashing)),
        std::pair("find_collation_hash", reinterpret_cast<void*>(find_collation_hash))}) {
    if (const int code = sqlite3_set_clientdata(handle, name, function, nullptr); code != SQLITE_OK)
      return code;
  }
  return SQLITE_OK;
}

}  // namespace quorate::sql
