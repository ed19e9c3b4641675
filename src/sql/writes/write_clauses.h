#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace quorate::sql {

enum class WriteVerb { kInsert, kUpdate, kDelete };

// One ON CONFLICT clause.
struct UpsertClause {
  std::string text;  // Up to the WHERE of DO UPDATE.
  bool has_update = false;
  std::string condition;
};

// The clauses of an INSERT, UPDATE or DELETE in SQLite's SQL, without their keywords. An absent one is empty.
struct WriteClauses {
  WriteVerb verb = WriteVerb::kInsert;
  std::string common_tables;
  std::string head;  // From the verb to the target's alias or column list.
  std::string source;
  std::vector<UpsertClause> upserts;
  std::string assignments;
  std::string joined_tables;
  std::string condition;
  std::string returning;
  std::string limit;  // ORDER BY and LIMIT, with their keywords.
  bool has_one_source_row = false;
};

// `text` is a write that SQLite has accepted.
WriteClauses split_write(std::string_view text);
std::string format_write(const WriteClauses& clauses);

// Replaces each parameter with `format_parameter(number)`. The number of a bare ? depends on its position.
std::string replace_parameters(std::string_view text,
                               const std::function<std::string(uint32_t)>& format_parameter);

// A SELECT of the rows that a DELETE removes, with the items of its RETURNING clause.
std::string format_deleted_rows_query(const WriteClauses& clauses);

}  // namespace quorate::sql
