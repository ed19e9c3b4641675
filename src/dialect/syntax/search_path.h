// A session's search path travels in the text of its statements, as a final comment. So every cache that is
// keyed by the text, and the log, need not know of it, and a session with the default path pays nothing.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace quorate::sql {

// Starts the name of the schema of a session's temporary objects.
inline constexpr std::string_view kTemporarySchemaPrefix = "pg_temp_";

inline bool is_temporary_name(std::string_view schema_or_stored_name) {
  return schema_or_stored_name.starts_with(kTemporarySchemaPrefix);
}

// Returns the schemas in the value of the setting search_path, without pg_catalog. Throws
// SqlException for a malformed one.
std::vector<std::string> parse_search_path(std::string_view text, std::string_view user);

// `temporary_schema` may be empty. `path` is the setting's value, which has no asterisk.
std::string append_search_path(std::string_view text, std::string_view temporary_schema,
                               std::string_view path);

struct TextWithPath {
  std::string_view text;
  std::string_view temporary_schema;
  std::string_view path;
};

// The inverse of append_search_path. `text` of the result is all of `text` if that has no path.
TextWithPath split_search_path(std::string_view text);

inline bool has_search_path(std::string_view text) {
  return text.ends_with('/') && split_search_path(text).text.size() != text.size();
}

}  // namespace quorate::sql
