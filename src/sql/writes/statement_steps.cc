// Runs the writes of a WITH clause, one after the other, before their statement.
#include <fmt/format.h>

#include <map>
#include <ranges>

#include "base/sqlstate.h"
#include "dialect/functions/row_functions.h"
#include "dialect/syntax/table_names.h"
#include "sql/compiled_statement.h"

namespace quorate::sql {
namespace {

// What the earlier writes of a statement have changed. In PostgreSQL no part of a statement sees the changes
// of another.
class ChangedTables {
 public:
  explicit ChangedTables(SchemaCache& schema) : schema_(schema) {}

  // Throws 0A000 if `translation` would see an earlier change. Then adds its own.
  void add_step(const Translation& translation, std::span<const std::string> written_tables) {
    const auto has_pair = [&](std::initializer_list<std::string_view> firsts, std::string_view second) {
      return has_token(translation.text, [&](const Token& token, const Token& next) {
        return token.is_any(firsts) && next.is(second);
      });
    };
    for (const std::string& name : list_source_names(translation.text))
      check_read(name, /*is_restored=*/true);
    checked_views_.clear();
    if (written_tables.empty()) return;
    const std::string target = to_lower(written_tables.front());
    if (has_pair({"DO"}, "UPDATE") || has_replace_clause(translation.text)) {
      check_read(target, /*is_restored=*/false);
    } else if (has_pair({"DELETE"}, "FROM") ||
               has_token(translation.text,
                         [](const Token& token, const Token&) { return token.is("SET"); })) {
      check_read(target, /*is_restored=*/true);
    }
    for (const std::string& table : written_tables) {
      bool& is_tracked = is_tracked_by_name_.try_emplace(to_lower(table), true).first->second;
      is_tracked &= equals_ignoring_case(table, target) && translation.tracks_changed_rows &&
                    !has_replace_clause(translation.text) && !may_change_indirectly(table, written_tables);
    }
  }

 private:
  void check_read(const std::string& name, bool is_restored) {
    if (const auto entry = is_tracked_by_name_.find(name);
        entry != is_tracked_by_name_.end() && !(is_restored && entry->second)) {
      throw SqlException(
          Error{.sqlstate = sqlstate::kFeatureNotSupported,
                .message = fmt::format("this use of \"{}\" after another part of the statement has changed "
                                       "that table is not supported",
                                       name),
                .detail = "It is a view's table, the target of ON CONFLICT DO UPDATE, or was changed by a "
                          "trigger or a foreign key.",
                .hint = "Read the table in a WITH query before the write, or use separate statements."});
    }
    const Table* table = schema_.find_table(name);
    if (table == nullptr || table->view_sql.empty() || is_tracked_by_name_.empty() ||
        !checked_views_.insert(name).second)
      return;
    for (const std::string& source : list_source_names(table->view_sql))
      check_read(source, /*is_restored=*/false);
  }

  // Whether a trigger or a foreign key's action can change rows of `table`.
  bool may_change_indirectly(const std::string& table, std::span<const std::string> written_tables) const {
    const auto is_written = [&](const std::string& name) {
      return std::ranges::any_of(written_tables,
                                 [&](const std::string& other) { return equals_ignoring_case(name, other); });
    };
    const auto has_writing_trigger = [&](const SchemaObject& object) {
      return object.type == "trigger" && is_written(object.table_name) &&
             has_token(object.sql, [&](const Token& token, const Token& next) {
               return token.is_any(
                          {"INTO", "UPDATE", "FROM", "REPLACE", "IGNORE", "ABORT", "FAIL", "ROLLBACK"}) &&
                      equals_ignoring_case(unquote_token(next), table);
             });
    };
    const TableTraits& traits = schema_.get_traits(table);
    return traits.may_replace_rows || std::ranges::any_of(schema_.list_objects(), has_writing_trigger) ||
           std::ranges::any_of(traits.foreign_keys, [&](const ForeignKey& key) {
             return (key.has_update_action || key.has_delete_action) && is_written(key.parent);
           });
  }

  SchemaCache& schema_;
  std::map<std::string, bool> is_tracked_by_name_;  // In lower case.
  std::set<std::string> checked_views_;
};

}  // namespace

void CompiledStatement::compile_steps() {
  ChangedTables changed_tables(context_.schema);
  for (Translation& step : std::exchange(translation_.steps, {})) {
    const CompiledStatement& compiled = *steps_.emplace_back(
        std::make_unique<CompiledStatement>(context_, "", verb_, std::move(step), /*is_step=*/true));
    changed_tables.add_step(compiled.translation_, compiled.prepared_.written_tables);
  }
  changed_tables.add_step(translation_, prepared_.written_tables);
  CompiledStatement* later_write = prepared_.written_tables.empty() ? nullptr : this;
  for (const std::unique_ptr<CompiledStatement>& step : std::views::reverse(steps_)) {
    if (!step->prepared_.written_tables.empty()) step->next_write_ = std::exchange(later_write, step.get());
  }
}

uint64_t CompiledStatement::run_steps(std::vector<Value>& parameters) {
  parameters.resize(translation_.parameter_types.size());
  earlier_violation_count_ = 0;
  for (const std::unique_ptr<CompiledStatement>& step : steps_) step->earlier_violation_count_ = 0;
  uint64_t change_count = 0;
  for (const std::unique_ptr<CompiledStatement>& step : steps_) {
    // The rows stay in `context_.result_bytes`, so the limit of a result bounds all steps together.
    StatementResult result;
    const uint64_t row_count = step->run(parameters, &result);
    if (step->translation_.is_merge_action) change_count += row_count;
    Blob rows;
    append_packed_values(rows.bytes, result.values);
    parameters.emplace_back(std::move(rows));
  }
  return change_count;
}

}  // namespace quorate::sql
