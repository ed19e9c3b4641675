#include "cli/emulated_network.h"

#include "base/error.h"
#include "tools/dev/cluster_files.h"
#include "tools/emulator/network_namespace.h"

namespace quorate::cli {

void join_emulated_network(const std::filesystem::path& config_path) {
  const std::filesystem::path link = dev::get_namespace_link_path(config_path);
  if (!std::filesystem::is_symlink(link)) return;
  if (!std::filesystem::exists(link))
    throw ConfigError(fmt::format("the `quorate dev` of {} is not running", config_path.string()));
  emulator::enter_network_namespace(link);
}

}  // namespace quorate::cli
