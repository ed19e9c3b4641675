#include "dialect/lower/view_writes.h"

#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/catalog/object_names.h"
#include "dialect/catalog/source_text.h"
#include "dialect/catalog/sql_function.h"
#include "dialect/functions/text.h"
#include "dialect/resolve/scope.h"
#include "dialect/signatures/overloads.h"
#include "dialect/syntax/lowering.h"
#include "dialect/syntax/object_positions.h"
#include "dialect/syntax/statement_parsers.h"
#include "dialect/syntax/table_names.h"

namespace quorate::sql {
namespace {

constexpr int kMaxNestingDepth = 16;

struct MappedColumn {
  std::string name;
  std::string table_column;  // Empty if it is computed.
};

// The rows of a query, as a selection from those of `table`.
struct Projection {
  const Table* table = nullptr;
  std::vector<MappedColumn> columns;
  bool has_condition = false;
};

bool changes_row_count(std::string_view item, Schema& schema) {
  std::set<std::string> set_functions;
  for (const CatalogEntry& function : schema.list_catalog_entries(0, ObjectKind::kFunction)) {
    if (parse_sql_function(function).returns_set)
      set_functions.insert(to_lower(split_stored_name(schema, function.name).name));
  }
  return calls_any(item, set_functions) || has_token(item, [](const Token& token, const Token& next) {
           const std::string name = to_lower(unquote_token(token));
           return token.is("OVER") || (next.is("(") && (has_signature_trait(name, kAggregate) ||
                                                        has_signature_trait(name, kReturnsRows)));
         });
}

void add_item(const TokenCursor& cursor, TokenRange range, const Projection& source, Projection& result) {
  while (range.begin + 2 < range.end && cursor.get_token(range.begin + 1).is(".")) range.begin += 2;
  const Token& first = cursor.get_token(range.begin);
  const Token& last = cursor.get_token(range.end - 1);
  if (first.is("*")) return void(std::ranges::copy(source.columns, std::back_inserter(result.columns)));
  const bool is_column =
      first.is_identifier() && (range.end == range.begin + 1 ||
                                (range.end == range.begin + 3 && cursor.get_token(range.begin + 1).is("AS")));
  const MappedColumn* column = is_column ? find_by_name(source.columns, unquote_token(first)) : nullptr;
  result.columns.push_back({unquote_token(last), column != nullptr ? column->table_column : ""});
}

std::optional<Projection> find_relation_projection(const Table* relation, Schema& schema, int depth);

// Consumes the query at `cursor`, if it has a projection.
std::optional<Projection> read_projection(TokenCursor& cursor, Schema& schema, int depth) {
  if (depth > kMaxNestingDepth || !cursor.accept_token("SELECT") || cursor.peek_token().is("DISTINCT"))
    return std::nullopt;
  std::vector<TokenRange> items;
  do {
    items.push_back(skip_terms_until(cursor, {",", "FROM"}));
    if (items.back().is_empty()) return std::nullopt;
  } while (cursor.accept_token(","));
  if (changes_row_count(cursor.get_text({items.front().begin, items.back().end}), schema))
    return std::nullopt;
  if (!cursor.accept_token("FROM") || cursor.get_token(cursor.get_index() - 2).is("DISTINCT"))
    return std::nullopt;
  const bool is_subquery = cursor.accept_token("(");
  if (cursor.peek_token(1).is_identifier()) cursor.accept_token("ONLY");
  std::optional<Projection> source =
      is_subquery ? read_projection(cursor, schema, depth + 1)
                  : find_relation_projection(schema.find_table(read_object_name(cursor)), schema, depth + 1);
  if (!source || (is_subquery && !cursor.accept_token(")"))) return std::nullopt;
  if (cursor.accept_token("AS") || (cursor.peek_token().is_identifier() &&
                                    !cursor.peek_token().is_any({"WHERE", "ORDER", "LIMIT", "OFFSET"})))
    cursor.read_token();
  const std::vector<std::string> aliases =
      cursor.peek_token().is("(") ? cursor.read_name_list() : std::vector<std::string>();
  for (size_t index = 0; index < std::min(aliases.size(), source->columns.size()); ++index)
    source->columns[index].name = aliases[index];
  Projection result{source->table, {}, source->has_condition || cursor.peek_token().is("WHERE")};
  if (cursor.peek_token().is("WHERE"))
    skip_terms_until(cursor, {"GROUP", "HAVING", "WINDOW", "UNION", "EXCEPT", "INTERSECT", "ORDER", "LIMIT",
                              "OFFSET", "FETCH"});
  if (cursor.peek_token().is("ORDER") &&
      changes_row_count(cursor.get_text(skip_terms_until(cursor, {"LIMIT", "OFFSET", "FETCH"})), schema))
    return std::nullopt;
  if (!cursor.is_at_end() && !cursor.peek_token().is(")")) return std::nullopt;
  for (const TokenRange item : items) add_item(cursor, item, *source, result);
  return result;
}

std::optional<Projection> find_relation_projection(const Table* relation, Schema& schema, int depth) {
  if (relation == nullptr || relation->is_materialized) return std::nullopt;
  std::optional<Projection> projection = Projection{relation};
  if (relation->view_sql.empty()) {
    for (const TableColumn& column : relation->columns)
      projection->columns.push_back({column.name, column.name});
    return projection;
  }
  const std::optional<CatalogEntry> view = schema.find_catalog_entry({ObjectKind::kView}, relation->name);
  if (!view || !schema.list_catalog_entries(view->oid, ObjectKind::kTrigger).empty()) return std::nullopt;
  TokenCursor cursor(view->source);
  projection = read_projection(cursor, schema, depth);
  if (!projection || projection->columns.size() != relation->columns.size()) return std::nullopt;
  for (size_t index = 0; index < relation->columns.size(); ++index)
    projection->columns[index].name = relation->columns[index].name;
  return projection;
}

class ViewWriteLowering {
 public:
  ViewWriteLowering(const Write& write, const Table& view, Projection projection, Schema& schema,
                    const TokenCursor& cursor)
      : write_(write),
        view_(view),
        projection_(std::move(projection)),
        schema_(schema),
        cursor_(cursor),
        alias_(quote_identifier(write.target.get_visible_name())) {}

  std::vector<SourceEdit> list_edits() {
    if (!write_.merge_clauses.empty()) refuse_write("by MERGE");
    check_names();
    const TableReference& target = write_.target;
    std::string text = fmt::format("{} AS {}", format_name(*projection_.table), alias_);
    if (write_.source != nullptr && write_.columns.empty()) text += format_column_list();
    edits_.push_back(
        {{target.name_range.begin, std::max(target.name_range.end, target.alias_range.end)}, text});
    if (projection_.has_condition &&
        (write_.is_delete || (!write_.has_upsert && !write_.assignments.empty())))
      add_row_condition();
    for (const ResultItem& item : write_.block.items) {
      if (!item.expression) expand_star(item);
    }
    return std::move(edits_);
  }

 private:
  [[noreturn]] void refuse_write(const std::string& form) const {
    cursor_.throw_unsupported(write_.target.name_range.begin,
                              fmt::format("a write to view {} {}", quote_for_message(view_.name), form),
                              "Write the view's table, or give the view an INSTEAD OF trigger.");
  }

  std::string format_name(const Table& relation) const {
    return split_stored_name(schema_, relation.name).format_text(/*qualifies_public=*/true);
  }

  // The statement keeps its names, which must mean the same in the table.
  void check_names() const {
    std::vector<std::string> targets = write_.columns;
    for (const Assignment& assignment : write_.assignments) {
      std::ranges::copy(assignment.columns, std::back_inserter(targets));
      // PostgreSQL assigns NULL, not the table's default.
      if (assignment.value.kind == ExpressionKind::kDefault ||
          std::ranges::count(assignment.value.operands, ExpressionKind::kDefault, &Expression::kind) != 0)
        refuse_write("that assigns DEFAULT");
    }
    for (const std::string& name : targets) {
      if (find_by_name(projection_.columns, name) == nullptr)
        throw SqlException(sqlstate::kUndefinedColumn,
                           fmt::format("column {} of relation {} does not exist", quote_for_message(name),
                                       quote_for_message(view_.name)));
    }
    for (const MappedColumn& column : projection_.columns) {
      if (!equals_ignoring_case(column.name, column.table_column) &&
          has_name(cursor_.get_text(), column.name))
        refuse_write("that names its renamed or computed column " + quote_for_message(column.name));
    }
    const bool has_other_columns = projection_.columns.size() != projection_.table->columns.size() ||
                                   std::ranges::any_of(projection_.columns, [](const MappedColumn& column) {
                                     return column.name != column.table_column;
                                   });
    // The first token behind the target's alias.
    const uint32_t begin = std::max(write_.target.name_range.end, write_.target.alias_range.end);
    for (uint32_t index = begin; index < cursor_.get_token_count() && has_other_columns; ++index) {
      const Token& token = cursor_.get_token(index);
      const bool is_row = token.is_identifier() &&
                          !cursor_.get_token(index - 1).is_any({".", "FROM", "JOIN"}) &&
                          Token{.text = unquote_token(token)}.is_any(
                              {write_.target.get_visible_name(), "old", "new", "excluded"}) &&
                          (!cursor_.get_token(index + 1).is(".") ||
                           (cursor_.get_token(index + 2).is("*") && !begins_returned_star(index)));
      if (is_row) refuse_write("that uses its whole row");
    }
    check_table_names();
  }

  bool begins_returned_star(uint32_t index) const {
    return std::ranges::any_of(write_.block.items, [&](const ResultItem& item) {
      return !item.expression && item.range.begin == index;
    });
  }

  // A column that the view omits would capture a whole-row reference to another table of the same name.
  void check_table_names() const {
    std::set<uint32_t> name_indexes;  // The tokens that can name a table or its alias.
    for (const ObjectPosition& position : list_object_positions(cursor_)) {
      if (position.role != NameRole::kRelation) continue;
      const uint32_t index = position.index + (position.has_schema ? 2 : 0);
      name_indexes.insert({index, index + 1});
    }
    std::set<std::string> table_names;
    std::set<std::string> reference_names;
    for (uint32_t index = 1; index < cursor_.get_token_count(); ++index) {
      const Token& previous = cursor_.get_token(index - 1);
      const Token& next = cursor_.get_token(index + 1);
      if (!cursor_.get_token(index).is_identifier()) continue;
      const std::string name = to_lower(unquote_token(cursor_.get_token(index)));
      if (name_indexes.contains(index) || previous.is(")") ||
          (previous.is("AS") && (name_indexes.contains(index - 2) || cursor_.get_token(index - 2).is(")"))) ||
          (next.is("AS") && cursor_.get_token(index + 2).is_any({"(", "MATERIALIZED", "NOT"})))
        table_names.insert(name);
      else if (!previous.is(".") && !next.is_any({".", "("}))
        reference_names.insert(name);
    }
    for (const TableColumn& column : projection_.table->columns) {
      const std::string name = to_lower(column.name);
      if (table_names.contains(name) && reference_names.contains(name) &&
          find_by_name(projection_.columns, name) == nullptr)
        refuse_write("with a table or alias that is named like its omitted column " +
                     quote_for_message(column.name));
    }
  }

  const std::string& get_table_column(const MappedColumn& column) const {
    if (column.table_column.empty())
      refuse_write("that needs its computed column " + quote_for_message(column.name));
    return column.table_column;
  }

  std::string format_column_list() const {
    const QueryBlock& block = write_.source->blocks.front();
    size_t value_count = block.rows.empty() ? block.items.size() : block.rows.front().size();
    if (value_count == 0 ||
        std::ranges::any_of(block.items, [](const ResultItem& item) { return !item.expression; }))
      value_count = projection_.columns.size();
    std::vector<std::string> names;
    for (const MappedColumn& column : projection_.columns) {
      if (names.size() < value_count) names.push_back(get_table_column(column));
    }
    return fmt::format(" ({})", quote_identifiers(names));
  }

  // The view itself tells which rows it has.
  void add_row_condition() {
    const std::string view_alias = equals_ignoring_case(write_.target.get_visible_name(), "quorate_view")
                                       ? "quorate_other_view"
                                       : "quorate_view";
    std::vector<std::string> equalities;
    for (const TableColumn& key : projection_.table->columns) {
      if (!key.is_key) continue;
      const auto column = std::ranges::find(projection_.columns, key.name, &MappedColumn::table_column);
      if (column == projection_.columns.end())
        refuse_write("that has a condition and lacks its table's primary key");
      equalities.push_back(fmt::format("{}.{} = {}.{}", view_alias, quote_identifier(column->name), alias_,
                                       quote_identifier(key.name)));
    }
    if (equalities.empty()) refuse_write("that has a condition, on a table without a primary key,");
    const std::string test = fmt::format("EXISTS (SELECT 1 FROM {} AS {} WHERE {})", format_name(view_),
                                         view_alias, fmt::join(equalities, " AND "));
    const uint32_t end = write_.block.source_range.end;
    if (write_.block.conditions.empty()) {
      if (edits_.back().range.end == end) return void(edits_.back().text += " WHERE " + test);
      edits_.push_back({{end - 1, end}, fmt::format("{} WHERE {}", cursor_.get_token(end - 1).text, test)});
      return;
    }
    const TokenRange range = write_.block.conditions.front().range;
    edits_.push_back({range, fmt::format("({}) AND {}", cursor_.get_text(range), test)});
  }

  void expand_star(const ResultItem& item) {
    const std::string row = item.name.value_or(write_.target.get_visible_name());
    if (!Token{.text = row}.is_any({write_.target.get_visible_name(), "old", "new"})) return;
    if (!item.name && !write_.block.tables.empty()) refuse_write("with RETURNING * beside other tables");
    std::vector<std::string> items;
    items.reserve(projection_.columns.size());
    for (const MappedColumn& column : projection_.columns)
      items.push_back(fmt::format("{}.{} AS {}", quote_identifier(row),
                                  quote_identifier(get_table_column(column)), quote_identifier(column.name)));
    edits_.push_back({item.range, fmt::to_string(fmt::join(items, ", "))});
  }

  const Write& write_;
  const Table& view_;
  const Projection projection_;
  Schema& schema_;
  const TokenCursor& cursor_;
  const std::string alias_;
  std::vector<SourceEdit> edits_;
};

}  // namespace

void lower_view_write(const Write& write, const Table& view, Schema& schema, const TokenCursor& cursor) {
  if (cursor.get_token(write.first_token_index).is("TRUNCATE")) return;
  if (std::optional<Projection> projection = find_relation_projection(&view, schema, 0))
    restart_translation(cursor,
                        ViewWriteLowering(write, view, std::move(*projection), schema, cursor).list_edits());
}

const Table* find_written_table(const Table* relation, Schema& schema) {
  if (relation == nullptr || relation->view_sql.empty()) return relation;
  const std::optional<Projection> projection = find_relation_projection(relation, schema, 0);
  return projection ? projection->table : nullptr;
}

}  // namespace quorate::sql
