#include "sql/statement_seeks.h"

#include "base/limits.h"
#include "sql/request_ids/request_record.h"

namespace quorate::sql {
namespace {

using direct::SeekTemplate;

// The analysis takes about as long as this many runs save.
constexpr uint64_t kRunCountBeforeAnalysis = 32;

// Passes each field that is a parameter to `substitute`, and cuts the key off where that returns false.
void substitute_parameters(std::vector<SeekTemplate>& seeks, auto substitute) {
  for (SeekTemplate& seek : seeks) {
    for (size_t index = 0; index < seek.key.size(); ++index) {
      SeekTemplate::Field& field = seek.key[index];
      if (field.operand.parameter_number == 0 || substitute(field.operand.parameter_number - 1, field))
        continue;
      seek.key.resize(index);
      seek.is_range = true;
    }
  }
  std::erase_if(seeks, [](const SeekTemplate& seek) { return seek.key.empty(); });
}

}  // namespace

std::string StatementAccesses::find_request_key(const std::string& user,
                                                std::span<const Value> parameters) const {
  if (request_id_number == 0 || request_id_number > parameters.size()) return {};
  const auto* request_id = std::get_if<std::string>(&parameters[request_id_number - 1]);
  if (request_id == nullptr || request_id->empty() || request_id->size() > limits::kMaxRequestIdBytes)
    return {};
  return make_request_key(user, *request_id);
}

void count_successful_run(TransactionContext& context, PlanCache& plans, StatementPlan& plan,
                          const Statement& statement) {
  if (++plan.learned.successful_run_count != kRunCountBeforeAnalysis) return;
  const std::optional<Operand>& request_id = plan.get_parsed().request_id;
  plan.learned.accesses = std::make_shared<const StatementAccesses>(
      list_statement_seeks(context, plans, statement), request_id ? request_id->parameter_number : 0);
}

void count_successful_job(TransactionContext& context, PlanCache& plans, ProcedurePlan& plan) {
  if (++plan.learned.successful_run_count != kRunCountBeforeAnalysis) return;
  plan.learned.accesses = std::make_shared<const StatementAccesses>(
      list_procedure_seeks(context, plans, plan.get_details().name));
}

std::vector<SeekTemplate> list_statement_seeks(TransactionContext& context, PlanCache& plans,
                                               const Statement& statement) {
  const TimeZoneScope time_zone(statement.time_zone);
  const std::shared_ptr<StatementPlan> plan =
      plans.get_statement_plan(statement.text, statement.parameter_types);
  const StatementKind kind = plan->get_parsed().kind;
  if (kind != StatementKind::kRead && kind != StatementKind::kWrite && kind != StatementKind::kCall)
    return {};
  const CompiledStatement& compiled = plan->compile(context);
  const Translation& translation = compiled.get_translation();
  const bool is_call = kind == StatementKind::kCall;
  std::vector<SeekTemplate> seeks =
      is_call
          ? list_procedure_seeks(context, plans, std::get<ProcedureDetails>(plan->get_parsed().details).name)
          : compiled.list_seeks();
  substitute_parameters(seeks, [&](size_t index, SeekTemplate::Field& field) {
    if (is_call) {
      if (index >= translation.call_arguments.size()) return false;
      field.operand = translation.call_arguments[index];
      return true;
    }
    if (index >= translation.parameter_types.size()) return false;
    field.type = translation.parameter_types[index];
    if (index < plan->get_literals().size()) field.operand = {0, plan->get_literals()[index]};
    return true;
  });
  return seeks;
}

std::vector<SeekTemplate> list_procedure_seeks(TransactionContext& context, PlanCache& plans,
                                               const std::string& procedure_name) {
  const std::shared_ptr<ProcedurePlan> procedure = plans.get_procedure_plan(context.schema, procedure_name);
  const ProcedureDetails& details = procedure->get_details();
  std::vector<SeekTemplate> seeks;
  for (size_t index = 0; index < details.statements.size(); ++index)
    std::ranges::move(procedure->compile_statement(context, index).list_seeks(), std::back_inserter(seeks));
  substitute_parameters(seeks, [&](size_t index, SeekTemplate::Field& field) {
    if (index < details.parameters.size()) field.type = details.parameters[index].type.type;
    return index < details.parameters.size();
  });
  return seeks;
}

}  // namespace quorate::sql
