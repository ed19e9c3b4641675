#include "sql/statement_statistics.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>
#include <absl/strings/ascii.h>

#include <atomic>
#include <mutex>

#include "dialect/syntax/tokenizer.h"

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

bool is_literal_separator(char character) {
  return character == ' ' || character == '(' || character == ',' || character == '=' || character == '.';
}

bool starts_other_quoting(std::string_view text) {
  if (text[0] == '$') return text.size() == 1 || !absl::ascii_isdigit(text[1]);
  return text[0] == '"' || text[0] == '`' || text[0] == '[' || text.starts_with("--") ||
         text.starts_with("/*");
}

// Skips integers and plain strings, several times faster than the tokenizer. From a comment or any other
// quoting on, it skips nothing. So texts with equal hashes have equal normalized texts.
size_t hash_without_literals(std::string_view text, size_t seed) {
  size_t kept_offset = 0;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const char character = text[offset];
    if (character > '9' && character != '[' && character != '`') continue;
    const std::string_view rest = text.substr(offset);
    size_t literal_size = 0;
    if (character == '\'') {
      literal_size = rest.find('\'', 1) + 1;
      if (literal_size == 0 || rest.substr(0, literal_size).find('\\') != std::string_view::npos) break;
    } else if (absl::ascii_isdigit(character) && offset > 0 && is_literal_separator(text[offset - 1])) {
      literal_size = std::ranges::find_if_not(rest, absl::ascii_isdigit) - rest.begin();
    } else if (starts_other_quoting(rest)) {
      break;
    }
    if (literal_size == 0) continue;
    seed = absl::HashOf(seed, text.substr(kept_offset, offset - kept_offset), character == '\'');
    kept_offset = offset + literal_size;
    offset = kept_offset - 1;
  }
  return absl::HashOf(seed, text.substr(kept_offset));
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
  // Returns the alias of the entry: a hash that finds it without the tokenizer.
  size_t count_execution(ExecutionKind kind, const Texts& texts, Duration duration) {
    const size_t exact_alias = absl::HashOf(kind, texts);
    const std::lock_guard lock(mutex_);
    auto found = aliases_.find(exact_alias);
    if (found == aliases_.end()) {
      auto alias = static_cast<size_t>(kind);
      for (const std::string_view text : texts) alias = hash_without_literals(text, alias);
      found = aliases_.find(alias);
      if (found == aliases_.end()) {
        Counters* counters = &find_or_add_entry(kind, texts);
        aliases_.emplace(exact_alias, counters);
        found = aliases_.emplace(alias, counters).first;
      }
    }
    found->second->add_counters({1, 0, duration, duration});
    return found->first;
  }

  void count_conflict(size_t alias) {
    const std::lock_guard lock(mutex_);
    if (const auto found = aliases_.find(alias); found != aliases_.end()) ++found->second->conflict_count;
  }

  void add_to_totals(absl::flat_hash_map<Key, Counters>& totals) {
    const std::lock_guard lock(mutex_);
    for (const auto& [key, counters] : entries_) totals[key].add_counters(counters);
  }

  void clear() {
    const std::lock_guard lock(mutex_);
    aliases_.clear();
    entries_.clear();
  }

 private:
  // Also makes room for its aliases.
  Counters& find_or_add_entry(ExecutionKind kind, const Texts& texts) {
    if (entries_.size() >= kMaxShardEntryCount) evict_cheaper_half();
    if (aliases_.size() >= kMaxShardAliasCount) aliases_.clear();
    return entries_[{kind,
                     kind == ExecutionKind::kJob ? std::string(texts.front()) : normalize_texts(texts)}];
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
  try {
    last_alias = get_thread_shard().count_execution(kind_, texts, duration);
  } catch (const std::bad_alloc&) {  // The execution stays uncounted.
    last_alias.reset();
  }
}

std::optional<size_t> take_last_statement_alias() {
  return std::exchange(last_alias, std::nullopt);
}

void count_statement_conflict(size_t alias) {
  get_thread_shard().count_conflict(alias);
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

void reset_statement_statistics() {
  for (Shard& shard : get_shards()) shard.clear();
}

}  // namespace quorate::sql
