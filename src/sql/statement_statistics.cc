#include "sql/statement_statistics.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <atomic>
#include <mutex>

#include "sql/dialect/tokenizer.h"

namespace quorate::sql {
namespace {

// Threads that share a shard rarely run at once, so its mutex and counters stay in one core's cache.
constexpr size_t kShardCount = 32;
constexpr size_t kMaxShardEntryCount = 256;
constexpr size_t kMaxShardAliasCount = 1024;
constexpr size_t kMaxTextBytes = 512;
// Only this much of a command is hashed and tokenized.
constexpr size_t kMaxInspectedStatementCount = 8;
constexpr size_t kMaxInspectedStatementBytes = 2048;

using Texts = absl::InlinedVector<std::string_view, kMaxInspectedStatementCount>;
using Key = std::pair<ExecutionKind, std::string>;

// Returns false if it has stopped before the end of `statement`.
bool append_without_literals(std::string_view statement, std::string& output) {
  try {
    Tokenizer tokenizer(statement);
    const char* previous_end = nullptr;
    for (Token token = tokenizer.read_token(); token.kind != TokenKind::kEnd;
         token = tokenizer.read_token()) {
      const bool is_literal = token.kind == TokenKind::kString || token.kind == TokenKind::kBlob ||
                              token.kind == TokenKind::kNumber;
      const std::string_view text = is_literal ? "?" : token.text;
      if (output.size() + text.size() > kMaxTextBytes) return false;
      if (previous_end != nullptr && previous_end != token.text.begin()) output += ' ';
      // A token at the cut may end inside a character.
      previous_end = token.text.end();
      if (previous_end == statement.begin() + kMaxInspectedStatementBytes) return false;
      output += text;
    }
  } catch (const SqlException&) {
    return false;
  }
  return statement.size() < kMaxInspectedStatementBytes;
}

// A run of statements that differ only in their literals appears once.
std::string normalize_texts(const Texts& texts) {
  std::string output;
  std::string previous;
  for (const std::string_view text : texts) {
    std::string normalized;
    const bool is_whole = append_without_literals(text, normalized);
    if (!is_whole) normalized += "...";
    if (normalized == previous) continue;
    if (!output.empty() && output.size() + normalized.size() > kMaxTextBytes) return output + "; ...";
    output += (output.empty() ? "" : "; ") + normalized;
    previous = std::move(normalized);
  }
  return output;
}

struct Counters {
  int64_t execution_count = 0;
  int64_t conflict_count = 0;
  Duration total_time{};
  Duration max_time{};

  void add_counters(const Counters& other) {
    execution_count += other.execution_count;
    conflict_count += other.conflict_count;
    total_time += other.total_time;
    max_time = std::max(max_time, other.max_time);
  }
};

class alignas(64) Shard {
 public:
  // `alias` is a hash of `kind` and `texts`, which saves tokenizing them again.
  void count_execution(size_t alias, ExecutionKind kind, const Texts& texts, Duration duration) {
    const std::lock_guard lock(mutex_);
    const auto found = aliases_.find(alias);
    (found != aliases_.end() ? *found->second : add_alias(alias, kind, texts))
        .add_counters({1, 0, duration, duration});
  }

  void count_conflict(size_t alias) {
    const std::lock_guard lock(mutex_);
    if (const auto found = aliases_.find(alias); found != aliases_.end()) ++found->second->conflict_count;
  }

  void add_to_totals(absl::flat_hash_map<Key, Counters>& totals) {
    const std::lock_guard lock(mutex_);
    for (const auto& [key, counters] : entries_) totals[key].add_counters(counters);
  }

 private:
  Counters& add_alias(size_t alias, ExecutionKind kind, const Texts& texts) {
    if (entries_.size() >= kMaxShardEntryCount) evict_cheaper_half();
    if (aliases_.size() >= kMaxShardAliasCount) aliases_.clear();
    Counters& counters =
        entries_[{kind, kind == ExecutionKind::kJob ? std::string(texts.front()) : normalize_texts(texts)}];
    aliases_[alias] = &counters;
    return counters;
  }

  void evict_cheaper_half() {
    std::vector<Duration> times;
    times.reserve(entries_.size());
    for (const auto& [key, counters] : entries_) times.push_back(counters.total_time);
    const auto median = times.begin() + std::ssize(times) / 2;
    std::ranges::nth_element(times, median);
    aliases_.clear();
    absl::erase_if(entries_, [&](const auto& entry) { return entry.second.total_time <= *median; });
  }

  std::mutex mutex_;
  absl::node_hash_map<Key, Counters> entries_;
  absl::flat_hash_map<size_t, Counters*> aliases_;
};

std::array<Shard, kShardCount>& get_shards() {
  static auto* const shards = new std::array<Shard, kShardCount>();  // Outlives threads that run at exit.
  return *shards;
}

Shard& get_thread_shard() {
  static std::atomic<size_t> thread_count = 0;
  thread_local Shard& shard = get_shards()[thread_count++ % kShardCount];
  return shard;
}

thread_local std::optional<size_t> last_alias;

}  // namespace

StatementTimer::StatementTimer(ExecutionKind kind, std::span<const Statement> statements)
    : kind_(kind), statements_(statements.first(std::min(statements.size(), kMaxInspectedStatementCount))) {}

StatementTimer::StatementTimer(std::string_view job_procedure_name)
    : kind_(ExecutionKind::kJob), job_procedure_name_(job_procedure_name) {}

StatementTimer::~StatementTimer() {
  const Duration duration = Clock::now() - started_at_;
  Texts texts;
  if (kind_ == ExecutionKind::kJob) texts.push_back(job_procedure_name_);
  for (const Statement& statement : statements_) {
    texts.push_back(std::string_view(statement.text).substr(0, kMaxInspectedStatementBytes));
  }
  last_alias = absl::HashOf(kind_, texts);
  try {
    get_thread_shard().count_execution(*last_alias, kind_, texts, duration);
  } catch (const std::bad_alloc&) {  // The execution stays uncounted.
    last_alias.reset();
  }
}

void count_statement_conflict() {
  if (const auto alias = std::exchange(last_alias, std::nullopt)) get_thread_shard().count_conflict(*alias);
}

std::vector<StatementStatistics> collect_statement_statistics() {
  absl::flat_hash_map<Key, Counters> totals;
  for (Shard& shard : get_shards()) shard.add_to_totals(totals);
  std::vector<StatementStatistics> statistics;
  statistics.reserve(totals.size());
  for (const auto& [key, counters] : totals) {
    statistics.push_back({key.first, key.second, counters.execution_count, counters.conflict_count,
                          counters.total_time, counters.max_time});
  }
  return statistics;
}

}  // namespace quorate::sql
