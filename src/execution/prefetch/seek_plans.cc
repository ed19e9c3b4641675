#include "execution/prefetch/seek_plans.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

namespace quorate::execution {
namespace {

constexpr size_t kMaxPlanCount = 256;
// As in the executor, whose plans of longer statements are not cached.
constexpr size_t kMaxTextBytes = 8 * kKiB;

// Compilation takes no input.
class CompilingEnvironment final : public sql::Environment {
 public:
  int64_t get_time_us() override { return get_wall_time_us(); }
  sql::RandomSeed get_random_seed() override { return {}; }
  int64_t draw_sequence_value(std::string_view /*name*/) override { return 1; }
  std::optional<std::string> read_record(std::string_view /*key*/) override { return std::nullopt; }
  std::vector<storage::Record> scan_records(std::string_view /*begin*/, std::string_view /*end*/,
                                            size_t /*max_count*/) override {
    return {};
  }
  void check_interrupt() override {}
};

// Ignores digits and strings, so that statements which differ only in their literals are equal.
uint64_t hash_shape(std::string_view text) {
  uint64_t hash = 1;
  bool is_in_string = false;
  for (const char character : text) {
    if (character == '\'') is_in_string = !is_in_string;
    if (!is_in_string && character != '\'' && !absl::ascii_isdigit(character))
      hash = hash * 1'000'003 + static_cast<uint8_t>(character);
  }
  return hash;
}

}  // namespace

void SeekPlans::set_schema_version(uint64_t version) {
  if (std::exchange(schema_version_, version) == version) return;
  statement_plans_.clear();
  job_plans_.clear();
  first_instances_ = {};
}

SeekPlan SeekPlans::find_statement_plan(const sql::Statement& statement, const ExecutionToken& execution) {
  if (statement.text.size() > kMaxTextBytes) return nullptr;
  const auto cached = statement_plans_.find(statement.text);
  if (cached != statement_plans_.end() && cached->second.parameter_types == statement.parameter_types)
    return cached->second.plan;
  if (!has_been_executed(statement.text, execution)) return nullptr;
  SeekPlan plan = compile_plan([&] { return executor_.list_seeks_local(statement); });
  if (!statement.parameters.empty())
    add_plan(statement_plans_, statement.text, {statement.parameter_types, plan});
  return plan;
}

SeekPlan SeekPlans::find_job_plan(const std::string& procedure_name, const ExecutionToken& execution) {
  if (const auto cached = job_plans_.find(procedure_name); cached != job_plans_.end())
    return cached->second.plan;
  if (!has_been_executed(procedure_name, execution)) return nullptr;
  SeekPlan plan = compile_plan([&] { return executor_.list_job_seeks_local(procedure_name); });
  add_plan(job_plans_, procedure_name, {{}, plan});
  return plan;
}

bool SeekPlans::has_been_executed(std::string_view text, const ExecutionToken& execution) {
  const uint64_t shape_hash = hash_shape(text);
  FirstInstance& first = first_instances_[absl::HashOf(shape_hash) % first_instances_.size()];
  if (first.shape_hash == shape_hash) return first.execution.expired();
  first = {shape_hash, execution};
  return false;
}

SeekPlan SeekPlans::compile_plan(absl::FunctionRef<std::vector<sql::direct::SeekTemplate>()> list_seeks) {
  storage::PageTransaction transaction(pages_, pages_.open_committed_snapshot(),
                                       storage::PageTransaction::Purpose::kLocal, kMiB);
  CompilingEnvironment environment;
  const absl::Cleanup end_transaction = [&] { executor_.end_local(); };
  try {
    executor_.begin_local(transaction, environment);
    return std::make_shared<const std::vector<sql::direct::SeekTemplate>>(list_seeks());
  } catch (const SqlException&) {
    return nullptr;  // Its execution reports the error.
  }
}

void SeekPlans::add_plan(Plans& plans, const std::string& text, CachedPlan plan) {
  if (plans.size() == kMaxPlanCount) plans.erase(plans.begin());
  plans.insert_or_assign(text, std::move(plan));
}

}  // namespace quorate::execution
