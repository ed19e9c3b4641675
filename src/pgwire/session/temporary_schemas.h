#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <set>
#include <stop_token>
#include <string>

#include "base/types.h"

namespace quorate::pgwire {

// The names of the temporary schemas that the sessions of this process use. Thread-safe. See
// sql/schema/temporary_objects.h.
class TemporarySchemas : public std::enable_shared_from_this<TemporarySchemas> {
 public:
  explicit TemporarySchemas(std::string_view node_name) : prefix_(make_prefix(node_name)) {}

  // Starts the name of each temporary schema of the node, in all of its processes.
  static std::string make_prefix(std::string_view node_name);

  // Returns a new name, which is in use while a copy of the pointer exists.
  std::shared_ptr<const std::string> reserve_name();
  // Whether `name` is of this node, and no longer in use.
  bool is_abandoned(const std::string& name) const;
  // Returns true as soon as a name has been released since the last call, and false at `timeout` or a stop.
  bool wait_for_release(const std::stop_token& stop_token, Duration timeout);

 private:
  void release_name(const std::string& name);

  const std::string prefix_;
  mutable std::mutex mutex_;
  std::condition_variable_any released_;
  std::set<std::string> names_;
  bool has_release_ = false;
};

}  // namespace quorate::pgwire
