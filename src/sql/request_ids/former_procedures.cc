#include "sql/request_ids/former_procedures.h"

#include "base/sqlstate.h"
#include "dialect/syntax/tokenizer.h"
#include "sqlite/authorizer.h"

namespace quorate::sql {
namespace {

constexpr std::string_view kFormerProcedureTable = "quorate_internal_former_procedures";

// `schema` with `procedure` in place of the one that has its name.
class SchemaWithProcedure final : public Schema {
 public:
  SchemaWithProcedure(Schema& schema, const ProcedureDetails& procedure)
      : schema_(schema), procedure_(procedure) {}

  const Table* find_table(std::string_view name) override { return schema_.find_table(name); }
  const ProcedureDetails* find_procedure(std::string_view name) override {
    return equals_ignoring_case(name, procedure_.name) ? &procedure_ : schema_.find_procedure(name);
  }
  std::vector<SchemaObject> list_objects() override { return schema_.list_objects(); }
  std::optional<CatalogEntry> find_catalog_entry(std::initializer_list<ObjectKind> kinds,
                                                 const std::string& name) override {
    return schema_.find_catalog_entry(kinds, name);
  }
  const EnumType* find_enum(Type type) override { return schema_.find_enum(type); }
  bool is_checked_by_sqlite() const override { return false; }
  std::string make_sequence_name() override { return schema_.make_sequence_name(); }

 private:
  Schema& schema_;
  const ProcedureDetails& procedure_;
};

StatementDescription describe_call(const StatementPlan& plan, Schema& schema) {
  const ParsedStatement& parsed = plan.get_parsed();
  StatementDescription description{
      translate_statement(plan.get_text(), parsed, schema, plan.get_declared_types()).parameter_types};
  const ProcedureDetails& procedure = *schema.find_procedure(std::get<ProcedureDetails>(parsed.details).name);
  if (!procedure.statements.empty())
    description.columns =
        translate_procedure_statement(procedure.statements.back(), procedure, schema).columns;
  return description;
}

}  // namespace

void retain_procedure_definition(TransactionContext& context, const std::string& name) {
  const ProcedureDetails* procedure = context.schema.find_procedure(name);
  if (procedure == nullptr) return;
  context.connection.run_query(
      fmt::format("CREATE TABLE IF NOT EXISTS {} (name TEXT, parameter_count INTEGER, "
                  "definition TEXT NOT NULL, PRIMARY KEY (name, parameter_count)) WITHOUT ROWID",
                  kFormerProcedureTable));
  context.connection.run_query(
      fmt::format("REPLACE INTO {} SELECT name, ?2, definition FROM {} WHERE name = ?1",
                  kFormerProcedureTable, kProcedureTable),
      {procedure->name, std::ssize(procedure->parameters)});
}

StatementDescription describe_former_call(TransactionContext& context, const StatementPlan& plan,
                                          Schema& schema) {
  try {
    return describe_call(plan, schema);
  } catch (const SqlException& exception) {
    if (exception.get_error().sqlstate != sqlstate::kUndefinedFunction ||
        context.schema.find_table(kFormerProcedureTable) == nullptr)
      throw;
    for (const Row& row : context.connection.run_query(
             fmt::format("SELECT definition FROM {} WHERE name = ?1", kFormerProcedureTable),
             {std::get<ProcedureDetails>(plan.get_parsed().details).name})) {
      const ProcedureDetails procedure = parse_stored_procedure(get_text(row[0]));
      SchemaWithProcedure former_schema(schema, procedure);
      try {
        return describe_call(plan, former_schema);
      } catch (const SqlException& former_exception) {
        if (former_exception.get_error().sqlstate != sqlstate::kUndefinedFunction) throw;
      }
    }
    throw;
  }
}

}  // namespace quorate::sql
