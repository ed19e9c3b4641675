#include "pgwire/session/statement_cache.h"

namespace quorate::pgwire {
namespace {

constexpr size_t kMaxTextBytes = 64 * kKiB;
constexpr size_t kMaxTotalBytes = 8 * kMiB;

}  // namespace

const StatementCache::Entry* StatementCache::find(uint64_t schema_version, const std::string& user,
                                                  std::string_view text,
                                                  std::span<const sql::Type> declared_types) {
  if (std::exchange(schema_version_, schema_version) != schema_version) clear();
  if (text.size() > kMaxTextBytes) return nullptr;
  const auto entry = entries_.find(make_key(user, text, declared_types));
  return entry == entries_.end() ? nullptr : &entry->second;
}

void StatementCache::insert(uint64_t schema_version, const std::string& user, Entry entry) {
  const PreparedStatement& statement = *entry.statement;
  if (schema_version != schema_version_ || statement.text.size() > kMaxTextBytes) return;
  if (total_bytes_ > kMaxTotalBytes) clear();
  const std::string& key = make_key(user, statement.text, statement.declared_types);
  total_bytes_ += key.size() + statement.estimate_bytes();
  entries_.insert_or_assign(key, std::move(entry));
}

// The protocol's strings hold no NUL, so the key is unambiguous.
const std::string& StatementCache::make_key(const std::string& user, std::string_view text,
                                            std::span<const sql::Type> declared_types) {
  key_.assign(user).append(1, '\0').append(text).append(1, '\0');
  return key_.append(reinterpret_cast<const char*>(declared_types.data()), declared_types.size_bytes());
}

void StatementCache::clear() {
  entries_.clear();
  total_bytes_ = 0;
}

}  // namespace quorate::pgwire
