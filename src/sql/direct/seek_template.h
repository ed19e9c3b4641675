// Predicts the pages that a statement will need, so that they can be loaded ahead. A wrong prediction costs
// only time.
#pragma once

#include "dialect/syntax/statement.h"
#include "dialect/types/types.h"
#include "sql/direct/btree_page.h"

namespace quorate::sql::direct {

struct Program;

// A search whose key is known from the statement's parameters. Any thread may use it, for as long as the
// schema stays the same.
struct SeekTemplate {
  struct Field {
    Operand operand;
    Type type = Type::kUnknown;  // To which a parameter is converted.
  };

  PageNumber root = 0;
  KeyOrder order;
  std::vector<Field> key;  // The first fields, at least one. For a table, the rowid.
  bool is_write = false;
  // The statement goes on through the entries that start with `key`, or searches for one of them.
  bool is_range = false;
  // If the statement reads the rows of the index entries that it finds, the search in their table, without a
  // key.
  std::shared_ptr<const SeekTemplate> row_seek;
};

// Each search appears once. The operands are the statement's own parameters, without types.
std::vector<SeekTemplate> find_seek_templates(const Program& program);

// Returns the key for `parameters` as a client sends them, or nothing if one is missing or invalid.
std::vector<Value> bind_seek(const SeekTemplate& seek, std::span<const Value> parameters);

struct ChildRange {
  size_t first_index = 0;
  size_t last_index = 0;
  size_t child_count = 0;  // Of the page.
};

// `page` is in the tree of `seek`, and `key` is a prefix of bind_seek's result. Returns the children that can
// hold an entry with that key, or nullopt for a leaf or a malformed page.
std::optional<ChildRange> find_child_range(storage::ConstPageSpan page, const SeekTemplate& seek,
                                           std::span<const Value> key);
// Returns the rowids of the first `max_count` entries of the index page that start with `key`.
std::vector<int64_t> find_rowids(storage::ConstPageSpan page, const SeekTemplate& seek,
                                 std::span<const Value> key, size_t max_count);
// `index` is below the child_count that find_child_range has returned. Returns 0 for a malformed cell.
PageNumber find_child_page(storage::ConstPageSpan page, size_t index);

}  // namespace quorate::sql::direct
