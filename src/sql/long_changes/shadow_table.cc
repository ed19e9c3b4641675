#include "sql/long_changes/shadow_table.h"

#include <absl/strings/str_replace.h>

#include "base/sqlstate.h"
#include "dialect/resolve/scope.h"
#include "dialect/types/conversion.h"
#include "sql/long_changes/change_claims.h"
#include "sql/long_changes/row_tracker.h"
#include "sql/schema/constraint_names.h"
#include "sql/schema/relation_size.h"
#include "sql/schema/stored_definition.h"
#include "sql/schema/table_storage.h"
#include "sqlite/authorizer.h"

namespace quorate::sql {
namespace {

// The steps between two looks at the scan, whose end only the steps find.
constexpr int kStepsPerSnapshot = 32;

struct Definition {
  ShadowTable shadow;
  std::string identities;  // From describe_tracked_columns, for ShadowTable::read_columns.
  std::string labels;      // From describe_enum_labels.
};

std::string describe_enum_labels(SchemaCache& schema, const ShadowTable& shadow) {
  std::string text = shadow.table_sql + shadow.copy.format_insert("target", "source");
  for (const ShadowTable::Index& index : shadow.indexes) text += index.body;
  return describe_named_enums(schema, text);
}

std::string make_shadow_name(int64_t change_id) {
  return fmt::format("{}shadow_{}", kInternalPrefix, change_id);
}

std::string make_index_name(int64_t change_id, size_t index) {
  return fmt::format("{}_{}", make_shadow_name(change_id), index);
}

class RowCopier {
 public:
  RowCopier(TransactionContext& context, const SteppedChange& change, const ShadowTable& shadow,
            const std::string& source)
      : context_(context),
        change_(change),
        shadow_(shadow),
        source_(source),
        time_zone_(shadow.time_zone),
        tracker_(context.connection, change.id, shadow.key) {}

  void copy_range(KeyScan& scan, size_t row_count) {
    const KeyRange range = scan.take_range(context_.connection, source_, shadow_.key, row_count);
    copy_rows(range.format_condition(shadow_.key), range.parameters);
  }

  void copy_recorded_rows(size_t max_row_count) {
    tracker_.remove_keys(max_row_count, [&](const std::string& condition, const Row& parameters) {
      // The scan has copied those that were recorded ahead of it.
      context_.connection.run_query(
          fmt::format("DELETE FROM {} WHERE {}", make_shadow_name(change_.id), condition), parameters);
      copy_rows(condition, parameters);
    });
  }

 private:
  void copy_rows(const std::string& condition, const Row& parameters) {
    const std::string name = make_shadow_name(change_.id);
    try {
      shadow_.copy.copy_rows(context_, name, source_, condition, parameters);
    } catch (const SqlException& exception) {
      Error error = exception.get_error();
      std::vector<std::pair<std::string, std::string>> real_names = {{name, change_.request.table}};
      for (size_t index = 0; index < shadow_.indexes.size(); ++index)
        real_names.emplace_back(make_index_name(change_.id, index), shadow_.indexes[index].name);
      for (std::string* text : {&error.message, &error.table, &error.constraint})
        absl::StrReplaceAll(real_names, text);
      add_constraint_names(context_.schema, {&change_.request.table, 1}, error);
      throw SqlException(std::move(error));
    }
  }

  TransactionContext& context_;
  const SteppedChange& change_;
  const ShadowTable& shadow_;
  const std::string& source_;
  const TimeZoneScope time_zone_;
  const RowTracker tracker_;
};

void add_triggers(RowTracker& tracker, const SteppedChange& change, std::span<const std::string> key) {
  const std::string record_row = tracker.format_insert("VALUES " + format_key(key, "NEW."));
  const std::string delete_copy = fmt::format("DELETE FROM {} WHERE {} = {};", make_shadow_name(change.id),
                                              format_key(key), format_key(key, "OLD."));
  tracker.add_trigger(change.request.table, "INSERT", record_row);
  tracker.add_trigger(change.request.table, "UPDATE", delete_copy + record_row);
  tracker.add_trigger(change.request.table, "DELETE", delete_copy);
}

class ShadowTableHandler final : public ChangeHandler {
  void begin_change(TransactionContext& context, SteppedChange& change) const override {
    const auto [shadow, identities, labels] = decode<Definition>(change.request.definition);
    const std::string& table = change.request.table;
    check_same_description(describe_tracked_columns(context, table, shadow.read_columns), identities);
    check_same_description(describe_enum_labels(context.schema, shadow), labels);
    const StoredTable source = load_stored_table(context, table);
    std::string types;
    for (const std::string& column : shadow.converted_columns)
      types += describe_column_type(*find_by_name(source.columns, column));
    check_same_description(types, shadow.converted_types);
    StoredTable definition = parse_stored_table(shadow.table_sql);
    definition.name = make_shadow_name(change.id);
    context.connection.run_query(format_stored_table(definition));
    for (size_t index = 0; index < shadow.indexes.size(); ++index) {
      context.connection.run_query(
          fmt::format("CREATE {} INDEX {} ON {} {}", shadow.indexes[index].is_unique ? "UNIQUE" : "",
                      make_index_name(change.id, index), definition.name, shadow.indexes[index].body));
    }
    RowTracker tracker(context.connection, change.id, shadow.key);
    tracker.create_table();
    add_triggers(tracker, change, shadow.key);
    context.connection.prepare_statement(shadow.copy.format_insert(definition.name, table));
    change.state = encode(KeyScan::start(context.connection, table, shadow.key));
  }

  void drive_change(ChangeDriver& driver) const override {
    KeyScan scan;
    uint64_t total_count = 0;
    for (;;) {
      driver.read_snapshot([&](TransactionContext& context, const SteppedChange& change) {
        scan = decode<KeyScan>(change.state);
        if (total_count == 0) total_count = estimate_table_size(context, change.request.table).row_count;
      });
      if (scan.is_finished()) break;
      driver.report_progress({"rewriting rows", scan.row_count, std::max(total_count, scan.row_count)});
      for (int step_count = 0; step_count < kStepsPerSnapshot; ++step_count) submit_row_count(driver);
    }
    drain_recorded_rows(driver, "rewriting changed rows");
  }

  void apply_step(TransactionContext& context, SteppedChange& change,
                  std::string_view payload) const override {
    const ShadowTable shadow = decode<Definition>(change.request.definition).shadow;
    context.schema.find_table(change.request.table);  // This registers the collations of enums.
    const auto row_count = std::get<uint64_t>(decode<TrackerStep>(payload));
    RowCopier copier(context, change, shadow, change.request.table);
    auto scan = decode<KeyScan>(change.state);
    if (scan.is_finished()) return copier.copy_recorded_rows(row_count);
    copier.copy_range(scan, row_count);
    change.state = encode(scan);
  }

  void undo_change(TransactionContext& context, const SteppedChange& change) const override {
    RowTracker::drop_objects(context, change.id);
    drop_hidden_table(context, make_shadow_name(change.id));
  }

  std::string describe_dependencies(TransactionContext& context, const SteppedChange& change) const override {
    return hash_description(describe_tracked_columns(
        context, change.request.table, decode<Definition>(change.request.definition).shadow.read_columns));
  }
};

void exchange_trees(TransactionContext& context, const std::string& table, int64_t change_id,
                    const ShadowTable& shadow) {
  Connection& connection = context.connection;
  const std::string shadow_name = make_shadow_name(change_id);
  std::vector<std::pair<std::string, std::string>> names = {
      {load_table_object(context, table).name, shadow_name}};
  for (size_t index = 0; index < shadow.indexes.size(); ++index)
    names.emplace_back(shadow.indexes[index].name, make_index_name(change_id, index));
  // SQLite numbers the indexes of both tables' keys alike.
  for (const Row& row : connection.run_query("SELECT name FROM sqlite_schema WHERE type = 'index' AND sql IS "
                                             "NULL AND tbl_name = ?1 COLLATE NOCASE",
                                             {table})) {
    const std::string name = get_text(row[0]);
    names.emplace_back(name, fmt::format("sqlite_autoindex_{}{}", shadow_name, name.substr(name.rfind('_'))));
  }
  edit_schema(context, [&] {
    for (const auto& [left, right] : names) {
      const int64_t left_root = connection.find_root_page(left);
      const int64_t right_root = connection.find_root_page(right);
      if (left_root == 0 || right_root == 0)
        throw SqlException(sqlstate::kInternalError,
                           fmt::format(R"(the rewritten table has no b-tree for "{}")", left));
      connection.run_query(
          "UPDATE sqlite_schema SET rootpage = iif(name = ?1, ?4, ?3) WHERE type <> 'trigger' AND name IN "
          "(?1, ?2)",
          {left, right, left_root, right_root});
    }
  });
}

}  // namespace

std::string describe_column_type(const StoredColumn& column) {
  return fmt::format("{} {};", column.type_sql, column.collation_sql);
}

bool try_claim_shadow_table(TransactionContext& context, const std::string& table, const std::string& source,
                            const std::string& subject, const ShadowTable& shadow) {
  const Definition definition{shadow, describe_tracked_columns(context, table, shadow.read_columns),
                              describe_enum_labels(context.schema, shadow)};
  const std::optional<SteppedChange> change = claim_change(
      context, {ChangeKind::kColumn, table, subject, encode(definition)}, /*measured_table=*/source);
  if (!change) return false;
  RowCopier(context, *change, shadow, source).copy_recorded_rows(INT64_MAX);
  exchange_trees(context, table, change->id, shadow);
  get_shadow_table_handler().undo_change(context, *change);
  return true;
}

const ChangeHandler& get_shadow_table_handler() {
  static const ShadowTableHandler kHandler;
  return kHandler;
}

}  // namespace quorate::sql
