#include "sql/long_changes/row_validation.h"

#include <fmt/ranges.h>

#include "dialect/functions/key_casts.h"
#include "dialect/resolve/scope.h"
#include "dialect/types/conversion.h"
#include "sql/long_changes/change_claims.h"
#include "sql/long_changes/row_tracker.h"
#include "sql/schema/relation_size.h"
#include "sql/schema/table_constraints.h"
#include "sql/writes/reference_check.h"

namespace quorate::sql {
namespace {

// A range is read twice, so it must be shorter than the pages that a long scan leaves in the cache.
constexpr Duration kRangeDuration = std::chrono::milliseconds(8);
constexpr size_t kMinRangeRowCount = 16;

// ChangeRequest::definition.
struct Validation {
  RowRule rule;
  Error violation;
  std::vector<std::string> key;
  std::string time_zone;
  std::string description;  // From describe_rule.
};

std::string describe_rule(TransactionContext& context, const RowRule& rule) {
  std::string description = describe_tracked_columns(context, rule.table, rule.columns) +
                            describe_named_enums(context.schema, rule.violation);
  if (rule.parent.empty() || context.schema.find_table(rule.parent) == nullptr) return description;
  // Without a key, the scan would read the whole parent for each row.
  return fmt::format("{}; {}; {}", description,
                     describe_tracked_columns(context, rule.parent, rule.parent_columns),
                     count_unique_keys(context, rule.parent, rule.parent_columns) != 0);
}

// The event of a trigger for any update that can change `columns`, or the key of their row.
std::string format_update_event(TransactionContext& context, const std::string& table,
                                std::vector<std::string> columns) {
  for (const TableColumn& column : context.schema.find_table(table)->columns) {
    if (column.is_generated && std::ranges::any_of(columns, [&](const std::string& name) {
          return equals_ignoring_case(name, column.name);
        }))
      return "UPDATE";
    if (column.is_key) columns.push_back(column.name);
  }
  return fmt::format("UPDATE OF {}, rowid, _rowid_, oid", quote_identifiers(columns));
}

// In a trigger of the parent: terms, each ending in AND, that hold for all rows that referred to the old row.
std::string format_child_filter(TransactionContext& context, const RowRule& rule) {
  const ForeignKey key{rule.columns, rule.parent, rule.parent_columns};
  std::string filter;
  for (size_t index = 0; index < rule.columns.size(); ++index) {
    const auto [type, parent_type] = get_key_types(context.schema, rule.table, key, index);
    const bool has_same_affinity =
        type.type == parent_type.type ? type.type != Type::kUnknown && type.is_exact == parent_type.is_exact
        : is_integer_type(type.type)  ? is_integer_type(parent_type.type)
                                      : is_text_type(type.type) && is_text_type(parent_type.type);
    if (has_same_affinity && find_key_cast(type, parent_type) == nullptr &&
        find_optional_cast(type, parent_type) == nullptr)
      filter += fmt::format("OLD.{} = child.{} AND ", quote_identifier(rule.parent_columns[index]),
                            quote_identifier(rule.columns[index]));
  }
  return filter;
}

void check_rows(TransactionContext& context, const Validation& validation, const std::string& condition,
                const Row& parameters) {
  const TimeZoneScope time_zone(validation.time_zone);
  context.schema.find_table(validation.rule.table);  // This registers the collations of enums.
  const std::string query =
      fmt::format("SELECT 1 FROM {} {} WHERE {} AND ({}) LIMIT 1", validation.rule.format_source(),
                  format_table_tree_clause(context.connection, validation.rule.table), condition,
                  validation.rule.violation);
  if (!context.connection.run_query(query, parameters).empty()) throw SqlException(validation.violation);
}

void check_recorded_rows(TransactionContext& context, const SteppedChange& change, size_t max_count) {
  const auto validation = decode<Validation>(change.request.definition);
  RowTracker(context.connection, change.id, validation.key)
      .remove_keys(max_count, [&](const std::string& condition, const Row& parameters) {
        check_rows(context, validation, condition, parameters);
      });
}

class RowValidationHandler final : public ChangeHandler {
  void begin_change(TransactionContext& context, SteppedChange& change) const override {
    const auto validation = decode<Validation>(change.request.definition);
    const RowRule& rule = validation.rule;
    check_same_description(describe_rule(context, rule), validation.description);
    RowTracker tracker(context.connection, change.id, validation.key);
    tracker.create_table();
    const std::string prefix = quote_identifier(rule.row_name) + ".";
    const auto format_body = [&](const std::string& filter) {
      const std::string key = format_key(validation.key, prefix);
      return tracker.format_insert(fmt::format("SELECT {} FROM {} WHERE {}({})",
                                               key.substr(1, key.size() - 2), rule.format_source(), filter,
                                               rule.violation));
    };
    const std::string child_body = format_body(
        fmt::format("{} = {} AND ", format_key(validation.key, prefix), format_key(validation.key, "NEW.")));
    tracker.add_trigger(rule.table, "INSERT", child_body);
    tracker.add_trigger(rule.table, format_update_event(context, rule.table, rule.columns), child_body);
    if (!rule.parent.empty()) {
      const std::string filter = format_child_filter(context, rule);
      tracker.add_trigger(rule.parent, "DELETE", format_body(filter));
      // The first term spares the search for children if an update assigns the old values.
      std::vector<std::string> comparisons;
      comparisons.reserve(rule.parent_columns.size());
      for (const std::string& column : rule.parent_columns)
        comparisons.push_back(fmt::format("OLD.{0} IS NOT NEW.{0}", quote_identifier(column)));
      tracker.add_trigger(rule.parent, format_update_event(context, rule.parent, rule.parent_columns),
                          format_body(fmt::format("({}) AND {}", fmt::join(comparisons, " OR "), filter)));
    }
    // SQLite compiles a trigger only with a write, and no writer may get its error.
    context.connection.prepare_statement(
        fmt::format("INSERT INTO {} DEFAULT VALUES", quote_identifier(rule.table)));
    change.state = encode(KeyScan::start(context.connection, rule.table, validation.key));
  }

  void drive_change(ChangeDriver& driver) const override {
    const auto validation = decode<Validation>(driver.get_change().request.definition);
    const RowRule& rule = validation.rule;
    auto scan = decode<KeyScan>(driver.get_change().state);
    uint64_t total_count = 0;
    driver.read_snapshot([&](TransactionContext& context, const SteppedChange&) {
      total_count = estimate_table_size(context, rule.table).row_count;
    });
    for (size_t row_count = kMinRangeRowCount; !scan.is_finished();) {
      driver.report_progress({"validating rows", scan.row_count, std::max(total_count, scan.row_count)});
      driver.read_snapshot([&](TransactionContext& context, const SteppedChange&) {
        const TimePoint deadline = Clock::now() + driver.get_snapshot_duration();
        do {
          const TimePoint started_at = Clock::now();
          KeyScan advanced_scan = scan;
          const KeyRange range =
              advanced_scan.take_range(context.connection, rule.table, validation.key, row_count);
          check_rows(context, validation, range.format_condition(validation.key), range.parameters);
          scan = std::move(advanced_scan);
          row_count = Clock::now() - started_at < kRangeDuration ? row_count * 3 / 2
                                                                 : std::max(row_count / 2, kMinRangeRowCount);
        } while (!scan.is_finished() && Clock::now() < deadline);
      });
      driver.submit_step(encode(TrackerStep(scan)), 0);
    }
    // Every row is recorded if writers insert a child before its parent.
    drain_recorded_rows(driver, "validating changed rows");
  }

  void apply_step(TransactionContext& context, SteppedChange& change,
                  std::string_view payload) const override {
    std::visit(Overloaded{[&](const KeyScan& scan) { change.state = encode(scan); },
                          [&](uint64_t row_count) { check_recorded_rows(context, change, row_count); }},
               decode<TrackerStep>(payload));
  }

  void undo_change(TransactionContext& context, const SteppedChange& change) const override {
    RowTracker::drop_objects(context, change.id);
  }

  std::string describe_dependencies(TransactionContext& context, const SteppedChange& change) const override {
    return hash_description(describe_rule(context, decode<Validation>(change.request.definition).rule));
  }
};

}  // namespace

bool try_claim_validation(TransactionContext& context, const RowRule& rule, const Error& violation) {
  const Validation validation{rule, violation, find_row_key(context, rule.table),
                              std::string(context.time_zone), describe_rule(context, rule)};
  // In a trigger, these names would hide the changed row.
  if (validation.key.empty() || Token{.text = rule.row_name}.is_any({"new", "old"})) return false;
  if (needs_session(rule.violation)) return false;
  const std::optional<SteppedChange> change = claim_change(
      context, {ChangeKind::kConstraint, rule.table, rule.name, encode(validation), rule.parent});
  if (!change) return false;
  check_recorded_rows(context, *change, INT64_MAX);
  RowTracker::drop_objects(context, change->id);
  return true;
}

const ChangeHandler& get_row_validation_handler() {
  static const RowValidationHandler kHandler;
  return kHandler;
}

}  // namespace quorate::sql
