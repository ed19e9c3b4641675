// The names of objects. One outside the schema `public` is stored as "schema.name".
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "dialect/schema.h"

namespace quorate::sql {

inline constexpr std::string_view kPublicSchema = "public";

struct QualifiedName {
  std::string schema{kPublicSchema};
  std::string name;

  std::string get_stored_name() const { return schema == kPublicSchema ? name : schema + "." + name; }
  // The stored name of another object in the same schema.
  std::string get_sibling_name(std::string sibling) const {
    return QualifiedName{schema, std::move(sibling)}.get_stored_name();
  }
  // As SQL, with quotes where they are needed.
  std::string format_text(bool qualifies_public = false) const;
};

QualifiedName split_stored_name(Schema& schema, const std::string& stored_name);

// Throws 3F000 unless the schema of a new object exists, and 0A000 if its stored name would mean another
// object.
void check_new_name(Schema& schema, const QualifiedName& name);

// Whether a table, a view, an index, a key or a sequence has the name.
bool is_relation_name_taken(Schema& schema, const std::string& stored_name);

// The name that PostgreSQL generates, such as orders_user_id_key1: at most 63 bytes, and with the lowest
// number for which `is_taken` is false.
std::string generate_object_name(std::string_view table, std::span<const std::string> columns,
                                 std::string_view suffix,
                                 absl::FunctionRef<bool(const std::string&)> is_taken);
// Likewise for an index or a sequence. Takes and returns stored names.
std::string generate_relation_name(Schema& schema, const std::string& table,
                                   std::span<const std::string> columns, std::string_view suffix);

}  // namespace quorate::sql
