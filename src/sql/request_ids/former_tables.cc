#include "sql/request_ids/former_tables.h"

#include "dialect/syntax/table_names.h"
#include "sql/privilege_check.h"
#include "sql/request_ids/former_procedures.h"

namespace quorate::sql {
namespace {

// The history is in records, because a table would appear in sqlite_schema.
constexpr char kFormerTablesKind = 'n';  // A lower-case name follows in the key.
// No table has this name.
constexpr std::string_view kLastChangeName = "quorate_internal_last_change";
// Limits the work for a statement that fits no schema.
constexpr size_t kMaxFormerSchemaCount = 100;
// Limits a record, of which the log entry of the next change has a copy.
constexpr size_t kMaxRecordBytes = 256 * kKiB;

// What a description depends on. It is stored with base/codec.h.
struct FormerColumn {
  std::string name;
  Type type = Type::kUnknown;
  bool resolves_as_int4 = false;
  bool is_generated = false;
  bool is_key = false;

  bool operator==(const FormerColumn&) const = default;
};

// The columns that a name had until a schema change.
struct FormerTable {
  int64_t version = 0;  // See advance_version. It is raised above the name's previous version.
  std::vector<FormerColumn> columns;
};

using FormerTables = std::vector<FormerTable>;  // Oldest first.

std::string make_history_key(std::string_view name) {
  return kFormerTablesKind + to_lower(name);
}

FormerTables read_history(TransactionContext& context, std::string_view key) {
  const std::optional<std::string> value = context.records.read_record(key);
  return value ? decode<FormerTables>(*value) : FormerTables();
}

// Orders the changes of different names, which their times cannot: a block has the time of its BEGIN, and the
// nodes' clocks differ. The changes of one transaction share a version.
int64_t advance_version(TransactionContext& context) {
  struct LastChange {
    int64_t time_us = 0;
    int64_t version = 0;
  };
  const std::string key = make_history_key(kLastChangeName);
  const std::optional<std::string> value = context.records.read_record(key);
  const LastChange last = value ? decode<LastChange>(*value) : LastChange();
  const int64_t time_us = context.inputs.get_time_us();
  if (time_us == last.time_us) return last.version;
  const int64_t version = std::max(time_us, last.version + 1);
  context.records.write_record(key, encode(LastChange{time_us, version}));
  return version;
}

// Returns nothing for a view of an earlier release that cannot be read.
std::vector<FormerColumn> list_columns(Schema& schema, const std::string& name) {
  const std::string query = "SELECT * FROM " + quote_identifier(name);
  std::vector<FormerColumn> columns;
  try {
    const std::vector<DeclaredType> types =
        translate_statement(query, parse_statement(query), schema, {}).result_types;
    for (const TableColumn& column : schema.find_table(name)->columns) {
      // SQLite does not know the type of a view's computed column.
      const DeclaredType& type = columns.size() < types.size() ? types[columns.size()] : column.type;
      columns.push_back({column.name, type.type, type.resolves_as_int4, column.is_generated, column.is_key});
    }
  } catch (const SqlException&) {
    return {};
  }
  return columns;
}

// The tables as they were before some of the latest schema changes. A former view appears as a table.
class FormerSchema final : public Schema {
 public:
  explicit FormerSchema(TransactionContext& context) : context_(context) {}

  const Table* find_table(std::string_view name) override {
    const auto [entry, is_new] = histories_.try_emplace(to_lower(name));
    if (is_new) entry->second = load_history(entry->first);
    const auto former = entry->second.lower_bound(first_undone_version_);
    return former == entry->second.end() ? context_.schema.find_table(name) : &former->second;
  }
  const ProcedureDetails* find_procedure(std::string_view name) override {
    return context_.schema.find_procedure(name);
  }
  std::vector<SchemaObject> list_objects() override { return context_.schema.list_objects(); }
  std::optional<CatalogEntry> find_catalog_entry(std::initializer_list<ObjectKind> kinds,
                                                 const std::string& name) override {
    std::optional<CatalogEntry> entry = context_.schema.find_catalog_entry(kinds, name);
    // A search path may have led to a former table.
    if (!entry && std::ranges::count(kinds, ObjectKind::kTable) != 0 && find_table(name) != nullptr &&
        context_.schema.find_table(name) == nullptr)
      return CatalogEntry{.kind = ObjectKind::kTable, .name = name};
    return entry;
  }
  const EnumType* find_enum(Type type) override { return context_.schema.find_enum(type); }
  bool is_checked_by_sqlite() const override { return false; }
  std::string make_sequence_name() override { return context_.schema.make_sequence_name(); }

  // Undoes the latest remaining change of a name that find_table was given. Returns false if there is none.
  bool undo_change() {
    int64_t latest_version = 0;
    for (const auto& [name, history] : histories_) {
      const auto undone = history.lower_bound(first_undone_version_);
      if (undone != history.begin()) latest_version = std::max(latest_version, std::prev(undone)->first);
    }
    first_undone_version_ = latest_version;
    return latest_version != 0;
  }

 private:
  using History = std::map<int64_t, Table>;  // By version.

  History load_history(const std::string& name) {
    History history;
    for (FormerTable& former : read_history(context_, make_history_key(name))) {
      Table& table = history[former.version] = {.name = name};
      for (FormerColumn& column : former.columns) {
        table.columns.push_back({.name = std::move(column.name),
                                 .type = {.type = column.type, .resolves_as_int4 = column.resolves_as_int4},
                                 .is_generated = column.is_generated,
                                 .is_key = column.is_key});
      }
    }
    return history;
  }

  TransactionContext& context_;
  std::map<std::string, History> histories_;
  int64_t first_undone_version_ = INT64_MAX;
};

StatementDescription describe_with_schema(TransactionContext& context, const StatementPlan& plan,
                                          Schema& schema) {
  if (plan.get_parsed().kind == StatementKind::kCall) return describe_former_call(context, plan, schema);
  Translation translation =
      translate_statement(plan.get_text(), plan.get_parsed(), schema, plan.get_declared_types());
  return {std::move(translation.parameter_types), std::move(translation.columns)};
}

}  // namespace

void retain_table_columns(TransactionContext& context, const std::string& name) {
  if (is_temporary_object(name)) return;  // No later session can name it.
  const std::vector<FormerColumn> columns = list_columns(context.schema, name);
  if (columns.empty()) return;
  std::string key = make_history_key(name);
  FormerTables history = read_history(context, key);
  const int64_t version =
      std::max(advance_version(context), history.empty() ? 1 : history.back().version + 1);
  // An earlier equal entry stays, since it may be the only one that fits the other tables of its time.
  if (!history.empty() && history.back().columns == columns) history.pop_back();
  while (history.size() >= kMaxFormerSchemaCount || encode(history).size() > kMaxRecordBytes)
    history.erase(history.begin());
  history.push_back({version, columns});
  context.records.write_record(std::move(key), encode(history));
}

std::optional<StatementDescription> describe_former_statement(TransactionContext& context,
                                                              const StatementPlan& plan,
                                                              std::string_view text) {
  if (!plan.get_parsed().request_id) return std::nullopt;
  FormerSchema schema(context);
  for (size_t undone_count = 0; undone_count <= kMaxFormerSchemaCount; ++undone_count) {
    context.inputs.check_interrupt();
    try {
      std::optional<StatementPlan> former_plan;
      if (TextWithPath parts = split_search_path(text); parts.text.size() != text.size()) {
        const std::string path = remove_unusable_schemas(context, parts.path);
        parts.path = path;
        former_plan.emplace(NameQualifier(schema).qualify_names(parts), plan.get_declared_types());
      }
      StatementDescription description =
          describe_with_schema(context, former_plan ? *former_plan : plan, schema);
      description.is_from_former_schema = true;
      return description;
    } catch (const SqlException& exception) {
      if (!may_be_schema_error(exception.get_error()) || !schema.undo_change()) break;
    }
  }
  return std::nullopt;
}

}  // namespace quorate::sql
