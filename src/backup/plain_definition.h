// Stored definitions call functions that only a node has, such as quorate_numeric_add and now.
#pragma once

#include <string>
#include <string_view>

namespace quorate::backup {

// Replaces each call that only adds error checks to an operation of SQLite's with that operation. With
// `keeps_float_calls`, all floating-point arithmetic needs a node instead: SQLite would read a stored NaN as
// 0.
std::string remove_error_checks(std::string_view text, bool keeps_float_calls = false);

// Whether plain SQLite 3.40 has every function, collation, table and syntax that `text` uses.
bool can_run_in_sqlite(std::string_view text);

// Whether it also gives a node's results, which its lower, upper, substr and LIKE may not.
bool is_plain_sql(std::string_view text);

// Returns the CREATE TABLE statement `text` without the CHECK, DEFAULT and GENERATED clauses that are not
// plain. Without `keeps_checks`, it has no CHECK at all.
std::string make_plain_table_definition(std::string_view text, bool keeps_checks = true);

// Declares as REAL or TEXT each column of a CREATE TABLE that is an array, or whose stored type name starts
// with quorate_.
std::string restore_plain_types(std::string_view text);

// Removes Quorate's collations from the columns of an index's key, as make_plain_table_definition does from a
// table's. A foreign key may need the index.
std::string remove_key_collations(std::string_view index_text);
// Makes ordinary unique keys of those with NULLS NOT DISTINCT or DEFERRABLE, in a table's or an index's text.
std::string remove_key_options(std::string_view text);

// Takes the text of a table. See sql::kDroppedColumnPrefix.
std::string remove_dropped_columns(const std::string& text);

}  // namespace quorate::backup
