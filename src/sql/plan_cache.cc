#include "sql/plan_cache.h"

#include <atomic>

#include "base/memory/memory_shares.h"
#include "dialect/memory_size.h"
#include "sql/writes/conflict_target.h"
#include "sqlite/memory_budget.h"

namespace quorate::sql {
namespace {

constexpr size_t kStatementCapacity = 256;
constexpr size_t kTemplateCapacity = 128;
constexpr size_t kProcedureCapacity = 128;
constexpr size_t kMaxCachedTextBytes = 8 * kKiB;
constexpr size_t kUntrimmedBytes = 128 * kKiB;

constinit std::atomic<size_t> total_plan_bytes = 0;

template <typename Element>
size_t get_capacity_bytes(const std::vector<Element>& elements) {
  return elements.capacity() * sizeof(Element);
}

size_t estimate_translation_bytes(const Translation& translation) {
  size_t byte_count = translation.text.capacity() + get_capacity_bytes(translation.parameter_types) +
                      get_capacity_bytes(translation.parameter_columns) +
                      get_capacity_bytes(translation.parameter_assignments) +
                      get_capacity_bytes(translation.columns) + get_capacity_bytes(translation.result_types) +
                      get_capacity_bytes(translation.call_arguments) +
                      get_capacity_bytes(translation.source_map);
  for (const Column& column : translation.columns) byte_count += column.name.size();
  return byte_count;
}

CompiledStatement& compile_and_charge(std::optional<CompiledStatement>& compiled, PlanCharge& charge,
                                      TransactionContext& context, std::string_view text, std::string verb,
                                      Translation translation) {
  const size_t translation_bytes = estimate_translation_bytes(translation);
  MemoryBudget::reserve_bytes(translation_bytes);
  const int64_t earlier_bytes = MemoryBudget::get_used_bytes();
  compiled.emplace(context, text, std::move(verb), std::move(translation));
  charge.add_bytes(translation_bytes + std::max<int64_t>(MemoryBudget::get_used_bytes() - earlier_bytes, 0));
  return *compiled;
}

// Calls `compile` with `text`, and once more if another spelling of a conflict target may find its index.
template <typename Compile>
CompiledStatement& compile_any_spelling(std::string_view text, const Compile& compile) {
  try {
    return compile(text);
  } catch (const SqlException& exception) {
    const std::optional<std::string> respelled = respell_conflict_targets(text, exception.get_error());
    if (!respelled) throw;
    return compile(*respelled);
  }
}

bool may_use_template(const StatementPlan& plan) {
  const ParsedStatement& parsed = plan.get_parsed();
  return (parsed.kind == StatementKind::kWrite ||
          (parsed.kind == StatementKind::kRead && parsed.verb != "EXPLAIN")) &&
         parsed.parameter_count == 0 && plan.get_declared_types().empty();
}

}  // namespace

PlanCharge::~PlanCharge() {
  if (cache_bytes_ == nullptr) return;
  *cache_bytes_ -= byte_count_;
  total_plan_bytes -= byte_count_;
}

void PlanCharge::add_bytes(size_t byte_count) {
  if (cache_bytes_ == nullptr) return;
  byte_count_ += byte_count;
  *cache_bytes_ += byte_count;
  total_plan_bytes += byte_count;
}

StatementPlan::StatementPlan(std::string text, std::vector<Type> declared_types, TemplateCache* templates,
                             size_t* cache_bytes)
    : text_(std::move(text)),
      declared_types_(std::move(declared_types)),
      parsed_(parse_statement(text_)),
      templates_(templates),
      charge_(cache_bytes) {
  charge_.add_bytes(sizeof *this + text_.size() + get_capacity_bytes(declared_types_));
}

CompiledStatement& StatementPlan::compile(TransactionContext& context) {
  if (compiled_) return *compiled_;
  MemoryBudget::reserve_bytes(parsed_.token_count * MemoryShares::kBytesPerToken);
  if (template_ == nullptr && templates_ != nullptr) {
    TemplateCache::Match match = templates_->match_statement(context, *this);
    template_ = std::move(match.plan);
    literals_ = std::move(match.parameters);
    charge_.add_bytes(get_capacity_bytes(literals_) + count_content_bytes(literals_));
  }
  if (template_ != nullptr) return *template_->compiled_;
  return compile_any_spelling(text_, [&](std::string_view text) -> CompiledStatement& {
    return compile_and_charge(
        compiled_, charge_, context, text, parsed_.verb,
        translate_statement(text, parsed_, context.schema, declared_types_,
                            context.inputs.is_import() ? Typing::kLoose : Typing::kStrict));
  });
}

TemplateCache::TemplateCache(size_t& cache_bytes) : cache_bytes_(cache_bytes), plans_(kTemplateCapacity) {}

TemplateCache::Match TemplateCache::match_statement(TransactionContext& context,
                                                    const StatementPlan& statement) {
  if (!may_use_template(statement)) return {};
  if (!partial_index_names_) partial_index_names_ = list_partial_index_names(context.schema);
  try {
    std::string buffer;
    std::optional<LiteralTemplate> extracted =
        extract_literals(get_statement_body(statement.get_text(), statement.get_parsed(), buffer),
                         *partial_index_names_, kMaxCachedTextBytes);
    if (!extracted) return {};
    std::shared_ptr<StatementPlan> plan =
        plans_.find_entry({extracted->text, extracted->declared_types, get_session_time_zone()});
    if (plan == nullptr) {
      plan = std::make_shared<StatementPlan>(std::move(extracted->text), std::move(extracted->declared_types),
                                             nullptr, &cache_bytes_);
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

ProcedurePlan::ProcedurePlan(ProcedureDetails details, size_t* cache_bytes)
    : details_(std::move(details)), statements_(details_.statements.size()), charge_(cache_bytes) {
  size_t byte_count = get_capacity_bytes(statements_) + get_capacity_bytes(details_.statements);
  for (const std::string& text : details_.statements) byte_count += text.size();
  MemoryBudget::reserve_bytes(byte_count);
  charge_.add_bytes(byte_count);
}

CompiledStatement& ProcedurePlan::compile_statement(TransactionContext& context, size_t index) {
  if (statements_[index]) return *statements_[index];
  try {
    return compile_any_spelling(details_.statements[index], [&](std::string_view text) -> CompiledStatement& {
      return compile_and_charge(statements_[index], charge_, context, text, parse_statement(text).verb,
                                translate_procedure_statement(text, details_, context.schema));
    });
  } catch (const SqlException& exception) {
    // A client would look for the position in its own statement.
    Error error = exception.get_error();
    error.position = 0;
    error.detail = fmt::format("In statement {} of procedure {}.", index + 1, details_.name);
    throw SqlException(std::move(error));
  }
}

std::vector<Column> ProcedurePlan::describe_result(TransactionContext& context) {
  if (statements_.empty()) return {};
  return compile_statement(context, statements_.size() - 1).get_translation().columns;
}

PlanCache::PlanCache(Schema& schema, PathFilter filter_path)
    : qualifier_(schema),
      filter_path_(std::move(filter_path)),
      statements_(kStatementCapacity),
      procedures_(kProcedureCapacity) {}

std::shared_ptr<StatementPlan> PlanCache::get_statement_plan(const std::string& text,
                                                             const std::vector<Type>& declared_types) {
  if (auto plan = find_statement_plan(text, declared_types)) return plan;
  if (const TextWithPath parts = split_search_path(text); parts.text.size() != text.size()) {
    const std::string path = filter_path_(parts.path);
    std::string qualified = qualifier_.qualify_names({parts.text, parts.temporary_schema, path});
    // A path that the client has written at the end of its text must not apply.
    if (has_search_path(qualified)) qualified += ' ';
    return get_statement_plan(qualified, declared_types);
  }
  trim_plans();
  auto plan = std::make_shared<StatementPlan>(text, declared_types, &templates_, &byte_count_);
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
  if (auto plan = find_procedure_plan(name)) return plan;
  trim_plans();
  auto plan = std::make_shared<ProcedurePlan>(schema.get_procedure(name), &byte_count_);
  procedures_.insert_entry(plan);
  return plan;
}

void PlanCache::trim_plans() {
  const auto has_surplus = [&] {
    return byte_count_ > kUntrimmedBytes &&
           (byte_count_ > get_share_bytes() / 4 || total_plan_bytes > get_share_bytes());
  };
  for (bool has_evicted = true; has_evicted && has_surplus();) {
    has_evicted = statements_.evict_entry() != nullptr;
    has_evicted |= has_surplus() && templates_.evict_plan();
    has_evicted |= has_surplus() && procedures_.evict_entry() != nullptr;
  }
}

size_t PlanCache::get_total_bytes() {
  return total_plan_bytes;
}

size_t PlanCache::get_share_bytes() {
  return get_memory_shares().limit_bytes / 32;
}

void PlanCache::clear() {
  qualifier_.clear();
  statements_.clear();
  templates_.clear();
  procedures_.clear();
}

}  // namespace quorate::sql
