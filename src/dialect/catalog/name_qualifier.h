#pragma once

#include <map>
#include <set>
#include <span>

#include "dialect/catalog/source_text.h"
#include "dialect/catalog/sql_function.h"
#include "dialect/schema.h"
#include "dialect/syntax/object_positions.h"
#include "dialect/syntax/search_path.h"

namespace quorate::sql {

// Replaces ON COMMIT DROP, at the end of the text of a CREATE TABLE.
inline constexpr std::string_view kDropOnCommitComment = "\n/*quorate_on_commit_drop*/";

// Applies a session's search path by writing the schema before each name that it leads to outside `public`.
// All later steps, and the stored sources of definitions, then take an unqualified name for one in `public`.
class NameQualifier {
 public:
  explicit NameQualifier(Schema& schema) : schema_(schema) {}

  // The result has no search path, and no TEMPORARY. Throws SqlException.
  std::string qualify_names(const TextWithPath& statement);

  // The query of `function` as a call evaluates it. Only the path of `caller` counts, which may be empty for
  // the default.
  std::string qualify_body(const SqlFunction& function, const TextWithPath& caller);

  // Required after every schema change, and after its rollback.
  void clear() {
    existence_.clear();
    dependent_functions_.clear();
  }

 private:
  struct Path {
    std::string temporary_schema;
    std::vector<std::string> schemas;  // Those that exist.
  };

  // The functions whose bodies name other objects under a path than under the default, in lower case.
  struct DependentFunctions {
    std::set<std::string> stored_names;
    std::set<std::string> redirected_names;  // Without schemas, of those in which such an object exists.
  };

  Path parse_path(const TextWithPath& statement);
  const DependentFunctions& get_dependent_functions(const TextWithPath& statement);
  // Passes the path to each call of such a function, inside the name of its schema: see split_search_path.
  void mark_function_calls(const TextWithPath& statement, const TokenCursor& cursor,
                           std::span<const ObjectPosition> positions, std::vector<TextEdit>& edits);
  void check_stored_calls(const TextWithPath& statement, const std::string& qualified_text);
  bool has_object(NameRole role, const std::string& stored_name);
  // Returns the empty text if the name needs none.
  std::string choose_schema(const Path& path, NameRole role, const std::string& name);
  std::string qualify_relation_text(const Path& path, const Token& literal);

  Schema& schema_;
  // By role and stored name. kCreated stands for a schema.
  std::map<std::pair<NameRole, std::string>, bool> existence_;
  std::map<std::string, DependentFunctions> dependent_functions_;  // By temporary schema and path.
};

}  // namespace quorate::sql
