#include "sql/schema/user_creations.h"

#include <absl/container/flat_hash_map.h>

#include <mutex>

namespace quorate::sql {
namespace {

std::mutex mutex;
absl::flat_hash_map<std::string, uint64_t> creation_counts;

}  // namespace

void record_user_creation(const std::string& name) {
  const std::lock_guard lock(mutex);
  ++creation_counts[name];
}

uint64_t count_user_creations(const std::string& name) {
  const std::lock_guard lock(mutex);
  const auto entry = creation_counts.find(name);
  return entry == creation_counts.end() ? 0 : entry->second;
}

}  // namespace quorate::sql
