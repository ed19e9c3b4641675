// What the stored text of a table or view says about its columns beyond PRAGMA table_xinfo.
#pragma once

#include <optional>

#include "dialect/schema.h"

namespace quorate::sql {

// SQLite makes a key an alias of the rowid only if its declared type is INTEGER. So a key of type kInt4 or
// kInt8 is stored as INTEGER and a comment, whose syntax is part of the database format. Returns both.
// The comment of a kInt4 key also says whether it `is_serial`: SQLite then never assigns it, even after DROP
// DEFAULT.
std::string format_rowid_type(Type type, bool is_serial);
bool has_serial_rowid_type(std::string_view table_sql);

// Returns the type in that comment. Without one, the key is kIntegerType.
std::optional<Type> find_rowid_type(std::string_view table_sql);

// Returns `name` in lower case, unless the definition `sql` has it in quotes.
std::string fold_stored_name(const std::string& name, std::string_view sql);
// The same for a column of the table or view `sql`. In a table, only the column's own declaration counts.
std::string fold_stored_column_name(const std::string& name, std::string_view sql);

}  // namespace quorate::sql
