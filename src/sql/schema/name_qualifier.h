#pragma once

#include <map>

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

  // Required after every schema change, and after its rollback.
  void clear() { existence_.clear(); }

 private:
  struct Path {
    std::string temporary_schema;
    std::vector<std::string> schemas;  // Those that exist.
  };

  bool has_object(NameRole role, const std::string& stored_name);
  // Returns the empty text if the name needs none.
  std::string choose_schema(const Path& path, NameRole role, const std::string& name);
  std::string qualify_relation_text(const Path& path, const Token& literal);

  Schema& schema_;
  // By role and stored name. kCreated stands for a schema.
  std::map<std::pair<NameRole, std::string>, bool> existence_;
};

}  // namespace quorate::sql
