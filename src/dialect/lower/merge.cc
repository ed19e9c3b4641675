#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/lower/lowerings.h"
#include "dialect/signatures/overloads.h"
#include "dialect/syntax/lowering.h"

namespace quorate::sql {
namespace {

constexpr std::string_view kChoicePrefix = "quorate_choice_";
constexpr std::string_view kKeyPrefix = "quorate_key_";

// The values of an INSERT become a select list, which would allow these calls.
void check_inserted_value(const Expression& value, const TokenCursor& cursor) {
  if (value.window != nullptr)
    cursor.throw_error(value.token_index, sqlstate::kWindowingError,
                       "window functions are not allowed in VALUES");
  if (value.kind == ExpressionKind::kFunction) {
    const std::string name = to_lower(unquote_token(cursor.get_token(value.token_index)));
    const bool is_sqlite_scalar = (name == "min" || name == "max") && value.operands.size() > 1;
    if (has_signature_trait(name, kAggregate) && !is_sqlite_scalar)
      cursor.throw_error(value.token_index, sqlstate::kGroupingError,
                         "aggregate functions are not allowed in VALUES");
    if (has_signature_trait(name, kReturnsRows))
      cursor.throw_unsupported(value.token_index, "a set-returning function in the VALUES of MERGE");
  }
  for (const Expression& operand : value.operands) check_inserted_value(operand, cursor);
}

// For each kind of match, one WITH query has the source's columns, the target's key and the number of the
// clause that applies. All of them run before the first write.
class MergeLowering {
 public:
  MergeLowering(const Write& write, const Source& target, const TokenCursor& cursor)
      : write_(write),
        target_(target),
        cursor_(cursor),
        source_(cursor.get_text(write.block.source_range)),
        target_text_(cursor.get_text({write.first_token_index + 2, write.block.source_range.begin - 1})) {
    const TableReference& source = write.block.tables.front();
    source_name_ =
        quote_identifier(source.get_visible_name().empty() ? "quorate_source" : source.get_visible_name());
    if (source.query != nullptr || !source.calls.empty()) {
      common_tables_.push_back(fmt::format("quorate_source AS MATERIALIZED (SELECT * FROM {})", source_));
      source_ = "quorate_source AS " + source_name_;
    }
    for (const std::string& key : list_row_keys(target, "MERGE")) {
      keys_.push_back(quote_identifier(target.name) + "." + quote_identifier(key));
      key_names_.push_back(fmt::format("{}{}", kKeyPrefix, keys_.size()));
    }
  }

  std::string format_statement() {
    for (const MergeMatch match : {MergeMatch::kBoth, MergeMatch::kSourceOnly, MergeMatch::kTargetOnly})
      add_choice(match);
    std::vector<std::string> writes;
    // A deletion or an update may free a unique value for a later action.
    for (const MergeAction action : {MergeAction::kDelete, MergeAction::kUpdate, MergeAction::kInsert}) {
      for (size_t index = 0; index < write_.merge_clauses.size(); ++index) {
        if (write_.merge_clauses[index].action == action)
          writes.push_back(format_write(index) + format_returning(action));
      }
    }
    if (writes.empty())
      writes.push_back(
          fmt::format("DELETE FROM {} WHERE false{}", target_text_, format_returning(MergeAction::kDelete)));
    std::string statement;
    if (write_.block.items.empty()) {
      statement = std::move(writes.back());
      writes.pop_back();
    }
    for (size_t index = 0; index < writes.size(); ++index) {
      common_tables_.push_back(fmt::format("quorate_write_{} AS ({})", index, writes[index]));
      if (!write_.block.items.empty())
        statement += fmt::format("{}SELECT * FROM quorate_write_{}", index == 0 ? "" : " UNION ALL ", index);
    }
    return fmt::format("{} {} {}", write_.common_tables.empty() ? "WITH" : ",",
                       fmt::join(common_tables_, ", "), statement);
  }

 private:
  static std::string format_choice_name(MergeMatch match) {
    return fmt::format("{}{}", kChoicePrefix, static_cast<int>(match));
  }

  void add_choice(MergeMatch match) {
    std::string cases;
    for (size_t index = 0; index < write_.merge_clauses.size(); ++index) {
      const MergeClause& clause = write_.merge_clauses[index];
      if (clause.match != match) continue;
      cases +=
          fmt::format(" WHEN {} THEN {}",
                      clause.condition_range.is_empty() ? "true" : cursor_.get_text(clause.condition_range),
                      clause.action == MergeAction::kNothing ? -1 : static_cast<int>(index));
    }
    if (cases.empty()) return;
    std::string items = match == MergeMatch::kTargetOnly ? "" : source_name_ + ".*, ";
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
    common_tables_.push_back(fmt::format("{} AS MATERIALIZED ({})", format_choice_name(match), query));
  }

  std::string format_write(size_t index) const {
    const MergeClause& clause = write_.merge_clauses[index];
    const std::string rows = fmt::format("{} AS {} WHERE quorate_clause = {}",
                                         format_choice_name(clause.match), source_name_, index);
    if (clause.action == MergeAction::kInsert) return format_insert(clause, rows);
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
      check_inserted_value(clause.values[index], cursor_);
      columns.push_back(names[index]);
      values.push_back(cursor_.get_text(clause.values[index].range));
    }
    if (values.empty())
      cursor_.throw_unsupported(write_.first_token_index, "an INSERT of only defaults in MERGE");
    return fmt::format("INSERT INTO {} ({}) {} SELECT {} FROM {}", target_text_, quote_identifiers(columns),
                       clause.overrides_identity ? "OVERRIDING SYSTEM VALUE" : "", fmt::join(values, ", "),
                       rows);
  }

  std::string format_returning(MergeAction action) const {
    const std::vector<ResultItem>& items = write_.block.items;
    if (items.empty()) return "";
    const TokenRange range{items.front().range.begin, items.back().range.end};
    std::vector<SourceEdit> edits;
    for (uint32_t index = range.begin; index < range.end; ++index) {
      const Token& token = cursor_.get_token(index);
      const bool is_star = token.is("*") && cursor_.get_token(index - 1).is_any({"RETURNING", ","});
      const bool reads_source = cursor_.get_token(index + 1).is(".") &&
                                equals_ignoring_case(quote_identifier(unquote_token(token)), source_name_);
      if (is_star || (reads_source && (action != MergeAction::kUpdate || has_target_only_update())))
        cursor_.throw_unsupported(index, "a column of the source in this RETURNING clause of MERGE",
                                  "List the target's columns.");
      if (token.is("merge_action") && cursor_.get_token(index + 1).is("(") &&
          cursor_.get_token(index + 2).is(")"))
        edits.push_back({{index, index + 3},
                         fmt::format(R"("?merge_action"('{}'))", kActionNames[static_cast<size_t>(action)])});
    }
    return " RETURNING " + apply_edits(cursor_, range, std::move(edits));
  }

  bool has_target_only_update() const {
    return std::ranges::any_of(write_.merge_clauses, [](const MergeClause& clause) {
      return clause.match == MergeMatch::kTargetOnly && clause.action == MergeAction::kUpdate;
    });
  }

  static constexpr std::array kActionNames = {"DELETE", "UPDATE", "INSERT"};

  const Write& write_;
  const Source& target_;
  const TokenCursor& cursor_;
  std::string source_;  // These two are items of FROM.
  std::string target_text_;
  std::string source_name_;
  std::vector<std::string> keys_;
  std::vector<std::string> key_names_;
  std::vector<std::string> common_tables_;
};

}  // namespace

void hide_merge_columns(std::string_view table_name, ResolvedColumns& columns) {
  if (!table_name.starts_with(kChoicePrefix)) return;
  for (ResolvedColumn& column : columns) {
    column.is_hidden |= column.name.starts_with(kKeyPrefix) || column.name == "quorate_clause" ||
                        column.name == "quorate_count";
  }
}

void lower_merge(const Write& write, const Source& target, const TokenCursor& cursor) {
  if (std::ranges::any_of(write.common_tables, &CommonTable::is_recursive))
    cursor.throw_error(write.first_token_index, sqlstate::kSyntaxError,
                       "WITH RECURSIVE is not supported for MERGE statement");
  restart_translation(cursor, {{write.block.range, MergeLowering(write, target, cursor).format_statement()}});
}

}  // namespace quorate::sql
