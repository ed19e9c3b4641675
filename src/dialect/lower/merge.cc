#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/lower/lowerings.h"
#include "dialect/signatures/overloads.h"
#include "dialect/syntax/lowering.h"
#include "dialect/syntax/table_names.h"

namespace quorate::sql {
namespace {

constexpr std::string_view kChoicePrefix = "quorate_choice_";
constexpr std::string_view kKeyPrefix = "quorate_key_";
// Starts the name of a WITH query whose columns need their table's name, as those of OLD and NEW do.
constexpr std::string_view kVersionPrefix = "quorate_choice_version_";
// Ends the name of a WITH query whose first column is a scalar function's. See ResolvedColumn::is_row_value.
constexpr std::string_view kScalarSuffix = "_scalar";

// Whether a trigger or a constraint of `table_name` can drop an inserted row without an error.
bool may_skip_inserts(Schema& schema, std::string_view table_name) {
  return std::ranges::any_of(schema.list_objects(), [&](const SchemaObject& object) {
    return equals_ignoring_case(object.table_name, table_name) &&
           has_token(object.sql, [](const Token& token, const Token& next) {
             return token.is_any({"(", "CONFLICT"}) && next.is("IGNORE");
           });
  });
}

// The expressions of the clause `clause_name` move to a select list, which would allow these calls.
void check_plain_value(const Expression& value, std::string_view clause_name, const TokenCursor& cursor) {
  if (value.window != nullptr)
    cursor.throw_error(value.token_index, sqlstate::kWindowingError,
                       fmt::format("window functions are not allowed in {}", clause_name));
  if (value.kind == ExpressionKind::kFunction) {
    const std::string name = to_lower(unquote_token(cursor.get_token(value.token_index)));
    const bool is_sqlite_scalar = (name == "min" || name == "max") && value.operands.size() > 1;
    if (has_signature_trait(name, kAggregate) && !is_sqlite_scalar)
      cursor.throw_error(value.token_index, sqlstate::kGroupingError,
                         fmt::format("aggregate functions are not allowed in {}", clause_name));
    if (has_signature_trait(name, kReturnsRows))
      cursor.throw_unsupported(value.token_index, fmt::format("a set-returning function in {}", clause_name));
  }
  for (const auto* parts : {&value.operands, &value.clauses}) {
    for (const Expression& part : *parts) check_plain_value(part, clause_name, cursor);
  }
}

// For each kind of match, one WITH query has the source's columns, the target's key and the number of the
// clause that applies. All of them run before the first write.
class MergeLowering {
 public:
  MergeLowering(const Write& write, const Source& source_table, bool is_source_volatile, const Source& target,
                const TokenCursor& cursor)
      : write_(write),
        target_(target),
        cursor_(cursor),
        source_(cursor.get_text(write.block.source_range)),
        target_text_(cursor.get_text({write.first_token_index + 2, write.block.source_range.begin - 1})) {
    returns_source_ =
        std::ranges::any_of(write.block.items,
                            [](const ResultItem& item) { return !item.expression && !item.name; }) ||
        returns_name(source_table.name) ||
        std::ranges::any_of(source_table.columns,
                            [&](const ResolvedColumn& column) { return returns_name(column.name); });
    const TableReference& source = write.block.tables.front();
    source_name_ =
        quote_identifier(source.get_visible_name().empty() ? "quorate_source" : source.get_visible_name());
    if (std::ranges::any_of(source_table.columns, &ResolvedColumn::is_row_value))
      name_suffix_ = kScalarSuffix;
    if (source.query != nullptr || !source.calls.empty() || is_source_volatile) {
      const std::string name = fmt::format("{}source{}", kChoicePrefix, name_suffix_);
      common_tables_.push_back(fmt::format("{} AS MATERIALIZED (SELECT * FROM {})", name, source_));
      source_ = name + " AS " + source_name_;
    }
    source_items_ = format_source_items(source_table);
    for (const std::string& key : list_row_keys(target, "MERGE")) {
      keys_.push_back(quote_identifier(target.name) + "." + quote_identifier(key));
      key_names_.push_back(fmt::format("{}{}", kKeyPrefix, keys_.size()));
    }
  }

  // Whether the result pairs the inserted rows with those of the source, which it does by their order.
  bool pairs_inserted_rows() const {
    return returns_source_ &&
           std::ranges::count(write_.merge_clauses, MergeAction::kInsert, &MergeClause::action) != 0;
  }

  std::string format_statement() {
    for (const MergeMatch match : {MergeMatch::kBoth, MergeMatch::kSourceOnly, MergeMatch::kTargetOnly})
      add_choice(match);
    std::vector<size_t> indexes;
    // A deletion or an update may free a unique value for a later action.
    for (const MergeAction action : {MergeAction::kDelete, MergeAction::kUpdate, MergeAction::kInsert}) {
      for (size_t index = 0; index < write_.merge_clauses.size(); ++index) {
        if (write_.merge_clauses[index].action == action) indexes.push_back(index);
      }
    }
    if (indexes.empty()) indexes.push_back(0);
    std::string statement;
    if (write_.block.items.empty()) {
      statement = format_write(indexes.back());
      indexes.pop_back();
    }
    for (const size_t index : indexes) {
      const std::string query = add_write(index);
      if (!write_.block.items.empty()) statement += (statement.empty() ? "" : " UNION ALL ") + query;
    }
    std::ranges::move(result_tables_, std::back_inserter(common_tables_));
    return fmt::format("{} {} {}", write_.common_tables.empty() ? "WITH" : ",",
                       fmt::join(common_tables_, ", "), statement);
  }

 private:
  std::string format_choice_name(MergeMatch match) const {
    return fmt::format("{}{}{}", kChoicePrefix, static_cast<int>(match),
                       match == MergeMatch::kTargetOnly ? "" : name_suffix_);
  }

  // Each item ends in a comma. Of a table with grants on columns, only those that the statement may read.
  std::string format_source_items(const Source& source) const {
    std::string all_columns = source_name_ + ".*, ";
    if (returns_source_ || source.columns.empty() || !source.columns.front().access) return all_columns;
    const auto is_name = [&](uint32_t index, std::string_view name) {
      const Token& token = cursor_.get_token(index);
      return token.is_identifier() && equals_ignoring_case(unquote_token(token), name);
    };
    std::set<std::string> names;
    for (uint32_t index = write_.block.source_range.end; index < write_.block.range.end; ++index) {
      const bool is_qualified = cursor_.get_token(index - 1).is(".");
      if (!is_qualified && is_name(index, source.name) &&
          (!cursor_.get_token(index + 1).is(".") || cursor_.get_token(index + 2).is("*")))
        return all_columns;
      if (is_qualified && !is_name(index - 2, source.name)) continue;
      if (cursor_.get_token(index - 1).is("SET")) continue;
      for (const ResolvedColumn& column : source.columns) {
        if (is_name(index, column.name)) names.insert(column.name);
      }
    }
    std::string items;
    for (const std::string& name : names)
      items += fmt::format("{}.{}, ", source_name_, quote_identifier(name));
    return items;
  }

  void add_choice(MergeMatch match) {
    std::string cases;
    for (size_t index = 0; index < write_.merge_clauses.size(); ++index) {
      const MergeClause& clause = write_.merge_clauses[index];
      if (clause.match != match) continue;
      if (clause.condition) check_plain_value(*clause.condition, "MERGE WHEN conditions", cursor_);
      cases += fmt::format(" WHEN {} THEN {}",
                           clause.condition ? cursor_.get_text(clause.condition->range) : "true",
                           clause.action == MergeAction::kNothing ? -1 : static_cast<int>(index));
    }
    if (cases.empty()) return;
    std::string items = match == MergeMatch::kTargetOnly ? "" : source_items_;
    for (size_t index = 0; index < keys_.size() && match != MergeMatch::kSourceOnly; ++index)
      items += fmt::format("{} AS {}, ", keys_[index], key_names_[index]);
    const std::string_view condition = cursor_.get_text(write_.block.conditions.front().range);
    const bool reads_source = match != MergeMatch::kTargetOnly;
    const std::string tables = match == MergeMatch::kBoth
                                   ? fmt::format("{} JOIN {} ON {}", source_, target_text_, condition)
                                   : fmt::format("{} WHERE NOT EXISTS (SELECT 1 FROM {} WHERE {})",
                                                 reads_source ? source_ : target_text_,
                                                 reads_source ? target_text_ : source_, condition);
    std::string query = fmt::format("SELECT {}CASE{} END AS quorate_clause FROM {}", items, cases, tables);
    if (match == MergeMatch::kBoth) {
      query = fmt::format(
          "SELECT * FROM (SELECT *, count(*) OVER (PARTITION BY {}) AS quorate_count FROM ({} OFFSET 0) AS "
          "quorate_rows WHERE "
          R"(quorate_clause >= 0) AS quorate_rows WHERE "?check_merged_row"(quorate_count))",
          fmt::join(key_names_, ", "), query);
    }
    if (match == MergeMatch::kSourceOnly && returns_source_)
      query = fmt::format(
          "SELECT *, row_number() OVER (PARTITION BY quorate_clause) AS quorate_position FROM ({} OFFSET 0) "
          "AS quorate_rows",
          query);
    common_tables_.push_back(fmt::format("{} AS MATERIALIZED ({})", format_choice_name(match), query));
  }

  std::string format_write(size_t index) const {
    const MergeClause& clause = write_.merge_clauses[index];
    const std::string rows = fmt::format("{} AS {} WHERE quorate_clause = {}",
                                         format_choice_name(clause.match), source_name_, index);
    if (clause.action == MergeAction::kNothing)
      return fmt::format("DELETE FROM {} WHERE false", target_text_);
    if (clause.action == MergeAction::kInsert)
      return format_insert(clause, returns_source_ ? rows + " ORDER BY quorate_position" : rows);
    const std::string head =
        clause.action == MergeAction::kDelete
            ? "DELETE FROM " + target_text_
            : fmt::format("UPDATE {} {}", target_text_, cursor_.get_text(clause.assignment_range));
    if (clause.action == MergeAction::kUpdate && clause.match == MergeMatch::kBoth)
      return fmt::format("{} FROM {} AND ({}) = ({})", head, rows, fmt::join(keys_, ", "),
                         fmt::join(key_names_, ", "));
    return fmt::format("{} WHERE ({}) IN (SELECT {} FROM {})", head, fmt::join(keys_, ", "),
                       fmt::join(key_names_, ", "), rows);
  }

  // A query has no DEFAULT, so such a column is left out.
  std::string format_insert(const MergeClause& clause, std::string_view rows) const {
    std::vector<std::string> names = clause.columns;
    for (const ResolvedColumn& column : target_.columns) {
      if (clause.columns.empty() && !column.is_hidden && names.size() < clause.values.size())
        names.push_back(column.name);
    }
    if (names.size() != clause.values.size())
      cursor_.throw_error(
          clause.values.front().range.begin, sqlstate::kSyntaxError,
          fmt::format("INSERT has {} expressions for {} target columns", clause.values.size(), names.size()));
    std::vector<std::string> columns;
    std::vector<std::string_view> values;
    for (size_t index = 0; index < names.size(); ++index) {
      if (clause.values[index].kind == ExpressionKind::kDefault) continue;
      check_plain_value(clause.values[index], "VALUES", cursor_);
      columns.push_back(names[index]);
      values.push_back(cursor_.get_text(clause.values[index].range));
    }
    if (values.empty())
      cursor_.throw_unsupported(write_.first_token_index, "an INSERT of only defaults in MERGE");
    return fmt::format("INSERT INTO {} ({}) {} SELECT {} FROM {}", target_text_, quote_identifiers(columns),
                       clause.overrides_identity ? "OVERRIDING SYSTEM VALUE" : "", fmt::join(values, ", "),
                       rows);
  }

  TokenRange get_returning_range() const {
    const std::vector<ResultItem>& items = write_.block.items;
    return items.empty() ? TokenRange() : TokenRange{items.front().range.begin, items.back().range.end};
  }

  bool returns_name(std::string_view name) const {
    return has_name(cursor_.get_text(get_returning_range()), name);
  }

  std::string format_returned_items(MergeAction action) const {
    const TokenRange range = get_returning_range();
    std::vector<SourceEdit> edits;
    for (uint32_t index = range.begin; index < range.end; ++index) {
      if (cursor_.get_token(index).is("merge_action") && cursor_.get_token(index + 1).is("(") &&
          cursor_.get_token(index + 2).is(")"))
        edits.push_back({{index, index + 3},
                         fmt::format(R"("?merge_action"('{}'))", kActionNames[static_cast<size_t>(action)])});
    }
    return apply_edits(cursor_, range, std::move(edits));
  }

  // Adds the WITH query of the clause `index`. Returns the query of its part of the result.
  std::string add_write(size_t index) {
    const MergeClause& clause = write_.merge_clauses[index];
    const std::string name = fmt::format("{}{}", kMergeActionPrefix, index);
    const std::string items = format_returned_items(clause.action);
    if (returns_source_) return fmt::format("SELECT {} FROM {}", items, add_write_with_rows(index, name));
    common_tables_.push_back(
        fmt::format("{} AS ({}{}{})", name, format_write(index), items.empty() ? "" : " RETURNING ", items));
    return "SELECT * FROM " + name;
  }

  // The write returns whole rows, which are then joined with those of the source: by their old keys, or for
  // an insert by their order. Returns that join, in which each table has the name that RETURNING knows.
  std::string add_write_with_rows(size_t index, const std::string& name) {
    for (const ResultItem& item : write_.block.items) {
      if (item.expression) check_plain_value(*item.expression, "RETURNING", cursor_);
    }
    const MergeMatch match = write_.merge_clauses[index].match;
    std::vector<std::string> returned_values;
    const auto add_value = [&](std::string_view row, const std::string& column, const std::string& alias) {
      returned_values.push_back(fmt::format("{}.{} AS c{}", quote_identifier(row), quote_identifier(column),
                                            returned_values.size()));
      return fmt::format("c{} AS {}, ", returned_values.size() - 1, quote_identifier(alias));
    };
    std::string tables =
        match == MergeMatch::kTargetOnly ? source_ : format_choice_name(match) + " AS " + source_name_;
    std::vector<std::string> queries;
    const std::string target_name = quote_identifier(target_.name);
    for (const std::string& row : {target_.name, std::string("old"), std::string("new")}) {
      const bool is_target = queries.empty();
      if (!is_target && (!returns_name(row) || row == target_.name || quote_identifier(row) == source_name_))
        continue;
      std::string columns;
      std::string condition = fmt::format("{}.quorate_position = {}.quorate_position", quote_identifier(row),
                                          is_target ? source_name_ : target_name);
      for (const ResolvedColumn& column : target_.columns)
        columns += add_value(row, column.name, column.name);
      if (is_target && match == MergeMatch::kBoth) {
        condition = "true";
        for (size_t key_index = 0; const std::string& key : list_row_keys(target_, "MERGE")) {
          columns += add_value("old", key, key_names_[key_index]);
          condition +=
              fmt::format(" AND {0}.{2} = {1}.{2}", target_name, source_name_, key_names_[key_index++]);
        }
      }
      const std::string query_name =
          fmt::format("{}{}_{}", is_target ? kChoicePrefix : kVersionPrefix, name, queries.size());
      queries.push_back(fmt::format("{} AS (SELECT {}row_number() OVER () AS quorate_position FROM {})",
                                    query_name, columns, name));
      const bool lacks_source = is_target && match == MergeMatch::kTargetOnly;
      tables += fmt::format(" {}JOIN {} AS {} ON {}", lacks_source ? "RIGHT " : "", query_name,
                            quote_identifier(row), lacks_source ? "false" : condition);
    }
    common_tables_.push_back(
        fmt::format("{} AS ({} RETURNING {})", name, format_write(index), fmt::join(returned_values, ", ")));
    std::ranges::move(queries, std::back_inserter(result_tables_));
    return match == MergeMatch::kTargetOnly ? tables
                                            : fmt::format("{} WHERE quorate_clause = {}", tables, index);
  }

  // By MergeAction. A clause that does nothing returns no row.
  static constexpr std::array kActionNames = {"DELETE", "UPDATE", "INSERT", ""};

  const Write& write_;
  const Source& target_;
  const TokenCursor& cursor_;
  std::string source_;  // These two are items of FROM.
  std::string target_text_;
  std::string source_name_;
  std::string source_items_;
  std::string_view name_suffix_;
  std::vector<std::string> keys_;
  std::vector<std::string> key_names_;
  std::vector<std::string> common_tables_;
  std::vector<std::string>
      result_tables_;            // They follow all writes, so that they need no steps of their own.
  bool returns_source_ = false;  // RETURNING may read a column of the source.
};

}  // namespace

void hide_merge_columns(std::string_view table_name, ResolvedColumns& columns) {
  if (!table_name.starts_with(kChoicePrefix)) return;
  columns.front().is_row_value = table_name.ends_with(kScalarSuffix);
  for (ResolvedColumn& column : columns) {
    column.is_hidden |= column.name.starts_with(kKeyPrefix) || column.name == "quorate_clause" ||
                        column.name == "quorate_count" || column.name == "quorate_position";
    column.is_merged |= table_name.starts_with(kVersionPrefix);
  }
}

void lower_merge(const Write& write, const Source& source, bool is_source_volatile, const Source& target,
                 Schema& schema, const TokenCursor& cursor) {
  if (std::ranges::any_of(write.common_tables, &CommonTable::is_recursive))
    cursor.throw_error(write.first_token_index, sqlstate::kSyntaxError,
                       "WITH RECURSIVE is not supported for MERGE statement");
  MergeLowering lowering(write, source, is_source_volatile, target, cursor);
  if (lowering.pairs_inserted_rows() && may_skip_inserts(schema, write.target.name))
    cursor.throw_unsupported(write.first_token_index,
                             "returning the source's columns from a MERGE whose inserts IGNORE may skip",
                             "Return columns of the target whose names the source does not have.");
  restart_translation(cursor, {{write.block.range, lowering.format_statement()}});
}

}  // namespace quorate::sql
