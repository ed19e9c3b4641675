#include "transport/peer_libraries.h"

#include <fmt/format.h>

#include <map>
#include <mutex>

namespace quorate::transport {
namespace {

struct Registry {
  std::mutex mutex;
  std::map<std::string, std::string> differences_by_peer_name;
};

// Never destroyed, since the network thread may outlive the static objects.
Registry& get_registry() {
  static auto* const registry = new Registry();
  return *registry;
}

}  // namespace

void set_library_differences(const std::string& peer_name, std::string differences) {
  Registry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  if (differences.empty()) {
    registry.differences_by_peer_name.erase(peer_name);
  } else {
    registry.differences_by_peer_name[peer_name] = std::move(differences);
  }
}

std::string describe_peer_with_other_libraries() {
  Registry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  if (registry.differences_by_peer_name.empty()) return {};
  const auto& [peer_name, differences] = *registry.differences_by_peer_name.begin();
  return fmt::format("node {:?} has {}", peer_name, differences);
}

}  // namespace quorate::transport
