// The names in a client's text, as the parser finds them. They serve the edits of a text before its
// translation, and those of a stored source.
#pragma once

#include "dialect/syntax/object_positions.h"

namespace quorate::sql {

// An item of FROM other than a join, the target of a write, or a table's name in another role.
struct TableUse {
  enum class Kind : uint8_t {
    kRelation,
    kTarget,
    kFunction,
    kRowType,  // Of json_populate_record, or SQLite's "IN table". It takes no alias.
    kOther,    // A subquery or a common table.
  };

  Kind kind = Kind::kOther;
  TokenRange name_range;     // With its schema, and a function's arguments.
  std::string stored_name;   // In lower case.
  std::string visible_name;  // The alias, or else the name without its schema.
  TokenRange alias_range;    // With AS. If there is no alias, it is empty and follows the name.
  std::vector<std::string> column_names;
  uint32_t end_index = 0;  // Of the token behind the alias and `column_names`.
  uint32_t block_number = 0;
};

// A column's reference or a *, with its qualifiers. An expression such as t.* is a reference.
struct ReferenceUse {
  TokenRange range;
  uint32_t block_number = 0;
};

struct WriteUse {
  TokenRange range;
  TokenRange source_range;  // The query of an INSERT, which cannot see the target.
  uint32_t block_number = 0;
};

// A column whose type a statement declares or changes.
struct ColumnTypeUse {
  uint32_t name_index = 0;
  uint32_t type_index = 0;
  bool is_new = false;
};

// Each SELECT and each write has a block number of its own.
struct ParsedNames {
  std::vector<ObjectPosition> objects;  // In ascending order.
  std::vector<TableUse> tables;
  std::vector<ReferenceUse> columns;  // Also the names in USING and INCLUDE.
  std::vector<ReferenceUse> stars;    // Those that stand for the columns of their time of creation.
  // The blocks whose meaning depends in another way on all columns of their tables, as that of NATURAL does.
  std::vector<uint32_t> column_set_blocks;
  // The columns that a write lists or assigns. Those of a trigger's UPDATE OF are in block 0.
  std::vector<ReferenceUse> target_columns;
  std::vector<WriteUse> writes;
  std::vector<std::string> common_table_names;  // In lower case.
  std::vector<ColumnTypeUse> column_types;
  std::vector<uint32_t> table_command_indexes;  // Of the keyword of each TABLE t.
  // Of the names of the calls such as nextval(x) whose sequence is not a constant.
  std::vector<uint32_t> computed_sequence_indexes;
};

enum class TextSyntax : uint8_t {
  kStatement,
  kExpressions,  // A list with commas.
  kIndexBody,    // See get_index_body.
  kTableElement,
  kFunctionDefinition,  // From the parameter list on.
};

// Throws SqlException for a text that the translator's parser would refuse too.
ParsedNames parse_names(const TokenCursor& cursor, TextSyntax syntax);

}  // namespace quorate::sql
