#pragma once

#include <absl/container/flat_hash_map.h>

#include "sql/direct/seek_template.h"
#include "sql/executor.h"

namespace quorate::execution {

using SeekPlan = std::shared_ptr<const std::vector<sql::direct::SeekTemplate>>;

// Compiles statements on the committed schema, to find the searches whose keys follow from their parameters.
// Not thread-safe.
//
// A statement that crashes the compiler must do so on a worker, which makes that its result. So a kind of
// statement gets a plan only once the `execution` of its first instance has expired.
class SeekPlans {
 public:
  using ExecutionToken = std::weak_ptr<const void>;

  explicit SeekPlans(storage::PageStore& pages) : pages_(pages) {}

  // Forgets the plans of another schema.
  void set_schema_version(uint64_t version);
  // These may return null. They throw StorageError.
  SeekPlan find_statement_plan(const sql::Statement& statement, const ExecutionToken& execution);
  SeekPlan find_job_plan(const std::string& procedure_name, const ExecutionToken& execution);

 private:
  struct FirstInstance {
    uint64_t shape_hash = 0;
    ExecutionToken execution;
  };
  struct CachedPlan {
    std::vector<sql::Type> parameter_types;
    SeekPlan plan;
  };
  using Plans = absl::flat_hash_map<std::string, CachedPlan>;

  bool has_been_executed(std::string_view text, const ExecutionToken& execution);
  SeekPlan compile_plan(absl::FunctionRef<std::vector<sql::direct::SeekTemplate>()> list_seeks);
  static void add_plan(Plans& plans, const std::string& text, CachedPlan plan);

  storage::PageStore& pages_;
  sql::Executor executor_;
  uint64_t schema_version_ = 0;
  Plans statement_plans_;                            // Of statements with parameters, by their text.
  Plans job_plans_;                                  // By procedure.
  std::array<FirstInstance, 1024> first_instances_;  // Direct-mapped.
};

}  // namespace quorate::execution
