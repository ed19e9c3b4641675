#include "sql/plan_cache.h"

#include "base/memory/memory_shares.h"
#include "sqlite/memory_budget.h"

namespace quorate::sql {
namespace {

constexpr size_t kStatementCapacity = 256;
constexpr size_t kTemplateCapacity = 128;
constexpr size_t kProcedureCapacity = 128;
constexpr size_t kMaxCachedTextBytes = 8 * kKiB;

bool may_use_template(const StatementPlan& plan) {
  const ParsedStatement& parsed = plan.get_parsed();
  return (parsed.kind == StatementKind::kWrite ||
          (parsed.kind == StatementKind::kRead && parsed.verb != "EXPLAIN")) &&
         parsed.parameter_count == 0 && plan.get_declared_types().empty();
}

}  // namespace

StatementPlan::StatementPlan(std::string text, std::vector<Type> declared_types, TemplateCache* templates)
    : text_(std::move(text)),
      declared_types_(std::move(declared_types)),
      parsed_(parse_statement(text_)),
      templates_(templates) {}

CompiledStatement& StatementPlan::compile(TransactionContext& context) {
  if (compiled_) return *compiled_;
  MemoryBudget::reserve_bytes(parsed_.token_count * MemoryShares::kBytesPerToken);
  if (template_ == nullptr && templates_ != nullptr) {
    TemplateCache::Match match = templates_->match_statement(context, *this);
    template_ = std::move(match.plan);
    literals_ = std::move(match.parameters);
  }
  if (template_ != nullptr) return *template_->compiled_;
  return compiled_.emplace(
      context, text_, parsed_.verb,
      translate_statement(text_, parsed_, context.schema, declared_types_,
                          context.inputs.is_import() ? Typing::kLoose : Typing::kStrict));
}

TemplateCache::TemplateCache() : plans_(kTemplateCapacity) {}

TemplateCache::Match TemplateCache::match_statement(TransactionContext& context,
                                                    const StatementPlan& statement) {
  if (!may_use_template(statement)) return {};
  if (!partial_index_names_) partial_index_names_ = list_partial_index_names(context.schema);
  try {
    std::optional<LiteralTemplate> extracted =
        extract_literals(std::string_view(statement.get_text()).substr(0, statement.get_parsed().body_size),
                         *partial_index_names_, kMaxCachedTextBytes);
    if (!extracted) return {};
    std::shared_ptr<StatementPlan> plan =
        plans_.find_entry({extracted->text, extracted->declared_types, get_session_time_zone()});
    if (plan == nullptr) {
      plan =
          std::make_shared<StatementPlan>(std::move(extracted->text), std::move(extracted->declared_types));
      plans_.insert_entry(plan);
    }
    auto parameters =
        convert_literals(std::move(extracted->literals), plan->compile(context).get_translation());
    return parameters ? Match{std::move(plan), std::move(*parameters)} : Match{};
  } catch (const SqlException&) {
    return {};  // The statement itself reports the error, with the right position.
  }
}

void TemplateCache::clear() {
  plans_.clear();
  partial_index_names_.reset();
}

ProcedurePlan::ProcedurePlan(ProcedureDetails details)
    : details_(std::move(details)), statements_(details_.statements.size()) {}

CompiledStatement& ProcedurePlan::compile_statement(TransactionContext& context, size_t index) {
  if (statements_[index]) return *statements_[index];
  const std::string& text = details_.statements[index];
  try {
    return statements_[index].emplace(context, text, parse_statement(text).verb,
                                      translate_procedure_statement(text, details_, context.schema));
  } catch (const SqlException& exception) {
    // A client would look for the position in its own statement.
    Error error = exception.get_error();
    error.position = 0;
    error.detail = fmt::format("In statement {} of procedure {}.", index + 1, details_.name);
    throw SqlException(std::move(error));
  }
}

PlanCache::PlanCache() : statements_(kStatementCapacity), procedures_(kProcedureCapacity) {}

std::shared_ptr<StatementPlan> PlanCache::get_statement_plan(const std::string& text,
                                                             const std::vector<Type>& declared_types) {
  if (auto plan = statements_.find_entry({text, declared_types, get_session_time_zone()})) return plan;
  auto plan = std::make_shared<StatementPlan>(text, declared_types, &templates_);
  if (should_cache(*plan)) statements_.insert_entry(plan);
  return plan;
}

bool PlanCache::should_cache(const StatementPlan& plan) {
  // The translation of DDL serves one execution.
  if (plan.get_text().size() > kMaxCachedTextBytes || plan.get_parsed().kind == StatementKind::kDdl)
    return false;
  if (plan.get_parsed().parameter_count != 0) return true;
  // Most statements with literals never come again, and would evict those that do.
  const size_t hash = absl::HashOf(plan.get_text());
  return std::exchange(recent_text_hashes_[hash % recent_text_hashes_.size()], hash) == hash;
}

std::shared_ptr<ProcedurePlan> PlanCache::get_procedure_plan(SchemaCache& schema, const std::string& name) {
  if (auto plan = procedures_.find_entry({name, get_session_time_zone()})) return plan;
  auto plan = std::make_shared<ProcedurePlan>(schema.get_procedure(name));
  procedures_.insert_entry(plan);
  return plan;
}

void PlanCache::clear() {
  statements_.clear();
  templates_.clear();
  procedures_.clear();
}

}  // namespace quorate::sql
