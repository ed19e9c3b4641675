#include "pgwire/session/temporary_schemas.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <utility>

#include "dialect/syntax/search_path.h"
#include "pgwire/auth/scram.h"

namespace quorate::pgwire {

std::string TemporarySchemas::make_prefix(std::string_view node_name) {
  return fmt::format("{}{:016x}_", sql::kTemporarySchemaPrefix, XXH64(node_name.data(), node_name.size(), 0));
}

std::shared_ptr<const std::string> TemporarySchemas::reserve_name() {
  constexpr size_t kRandomByteCount = 12;  // So that no process repeats the name of an earlier one.
  std::unique_lock lock(mutex_);
  const std::string& name =
      *names_.insert(prefix_ + absl::BytesToHexString(make_random_bytes(kRandomByteCount))).first;
  lock.unlock();
  return {&name, [self = shared_from_this()](const std::string* released) { self->release_name(*released); }};
}

void TemporarySchemas::release_name(const std::string& name) {
  const std::lock_guard lock(mutex_);
  names_.erase(names_.find(name));
  has_release_ = true;
  released_.notify_one();
}

bool TemporarySchemas::is_abandoned(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  return name.starts_with(prefix_) && !names_.contains(name);
}

bool TemporarySchemas::wait_for_release(const std::stop_token& stop_token, Duration timeout) {
  std::unique_lock lock(mutex_);
  released_.wait_for(lock, stop_token, timeout, [this] { return has_release_; });
  return std::exchange(has_release_, false);
}

}  // namespace quorate::pgwire
