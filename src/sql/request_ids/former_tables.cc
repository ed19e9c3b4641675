#include "sql/request_ids/former_tables.h"

#include "dialect/syntax/table_names.h"
#include "sql/request_ids/former_procedures.h"

namespace quorate::sql {
namespace {

// A row has the columns that a name had until a schema change. Later changes have higher versions.
constexpr std::string_view kFormerTableTable = "quorate_internal_former_tables";
// Limits the work for a statement that fits no schema.
constexpr int kMaxFormerSchemaCount = 100;

// What a description depends on. It is stored with base/codec.h.
struct FormerColumn {
  std::string name;
  Type type = Type::kUnknown;
  bool resolves_as_int4 = false;
  bool is_generated = false;
  bool is_key = false;
};

// Whether the statement does not fit the schema.
bool is_schema_error(const SqlException& exception) {
  return exception.get_error().sqlstate.starts_with("42");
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
    if (context_.schema.find_table(kFormerTableTable) == nullptr) return history;
    for (const Row& row : context_.connection.run_query(
             fmt::format("SELECT version, columns FROM {} WHERE name = ?1 ORDER BY version DESC LIMIT {}",
                         kFormerTableTable, kMaxFormerSchemaCount),
             {name})) {
      Table& table = history[std::get<int64_t>(row[0])] = {.name = name};
      for (FormerColumn& column : decode<std::vector<FormerColumn>>(std::get<Blob>(row[1]).bytes)) {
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

void retain_table_columns(TransactionContext& context, const StatementPlan& plan,
                          const SchemaObject& subject) {
  if (context.is_from_earlier_release || (subject.type != "table" && subject.type != "view") ||
      has_token(plan.get_text(), [](const Token& token, const Token&) { return token.is("ADD"); })) {
    return;
  }
  const std::vector<FormerColumn> columns = list_columns(context.schema, subject.name);
  if (columns.empty()) return;
  context.connection.run_query(
      fmt::format("CREATE TABLE IF NOT EXISTS {} (name TEXT, columns BLOB, version INTEGER NOT NULL, "
                  "PRIMARY KEY (name, columns)) WITHOUT ROWID",
                  kFormerTableTable));
  context.connection.run_query(
      fmt::format("CREATE INDEX IF NOT EXISTS {0}_by_version ON {0} (version)", kFormerTableTable));
  context.connection.run_query(
      fmt::format("REPLACE INTO {0} VALUES (?1, ?2, ifnull((SELECT max(version) FROM {0}), 0) + 1)",
                  kFormerTableTable),
      {to_lower(subject.name), Blob{encode(columns)}});
  context.has_change_count = false;  // That write has replaced SQLite's count.
}

std::optional<StatementDescription> describe_former_statement(TransactionContext& context,
                                                              const StatementPlan& plan) {
  if (!plan.get_parsed().request_id) return std::nullopt;
  FormerSchema schema(context);
  for (int undone_count = 0; undone_count <= kMaxFormerSchemaCount; ++undone_count) {
    context.inputs.check_interrupt();
    try {
      StatementDescription description = describe_with_schema(context, plan, schema);
      description.is_from_former_schema = true;
      return description;
    } catch (const SqlException& exception) {
      if (!is_schema_error(exception) || !schema.undo_change()) break;
    }
  }
  return std::nullopt;
}

}  // namespace quorate::sql
