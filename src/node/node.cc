#include "node/node.h"

#include "base/thread.h"
#include "execution/crash_guard.h"
#include "node/environment_check.h"
#include "node/failure_handler.h"
#include "node/format_versions.h"
#include "node/member_marker.h"
#include "node/restart_state.h"
#include "node/runtime.h"
#include "node/upgrade/directory_upgrade.h"
#include "sql/long_changes/foreign_entries.h"
#include "storage/damage_state.h"

namespace quorate::node {

Node::Node(FileSystem& file_system, const ClusterConfig& config, const std::string& node_name,
           const std::filesystem::path& data_directory, std::function<void()> on_restart_required) {
  const bool has_peers = config.nodes.size() > 1;
  const auto handle_failure = [this, has_peers, on_restart_required](const std::exception& error) {
    handle_node_failure(error, directory_.get(), has_peers, on_restart_required);
  };
  const auto handle_open_failure = [&](const std::exception& error) {
    // A restart cannot mend a wrong path or mode.
    if (std::error_code ignored; !std::filesystem::is_directory(data_directory, ignored))
      throw ConfigError(error.what());
    check_directory_access(data_directory);
    handle_failure(error);
  };
  try {
    MemberMarker(config, node_name, data_directory).remove_file_if_wiped();
    directory_ = std::make_unique<DataDirectory>(file_system, data_directory, config.name,
                                                 config.get_node(node_name).name);
  } catch (const StorageError& error) {
    handle_open_failure(error);
  } catch (const std::filesystem::filesystem_error& error) {
    handle_open_failure(error);
  }
  check_environment(data_directory);
  directory_->persist_damage_count();
  storage::set_is_repair_possible(has_peers);
  storage::set_is_awaiting_copy_check(directory_->is_unchecked_copy());
  set_fatal_error_handler(handle_failure);
  execution::install_crash_handler();
  try {
    if (upgrade_directory(config, config.get_node(node_name), *directory_) == UpgradeResult::kRestartRequired)
      on_restart_required();
    sql::set_foreign_entry_policy(get_semantics_hash(), sql::ForeignEntryPolicy::kRefuse);
    begin_run(data_directory);
    runtime_ = std::make_unique<Runtime>(config, node_name, *directory_, std::move(on_restart_required));
  } catch (const StorageError& error) {
    handle_failure(error);
  } catch (const std::filesystem::filesystem_error& error) {
    handle_failure(error);
  }
}

Node::~Node() {
  // Its threads never stop, so the parts that they use must stay.
  std::ignore = runtime_.release();
  std::ignore = directory_.release();
}

Database& Node::get_database() {
  return runtime_->get_database();
}

Status Node::get_status() const {
  return runtime_->get_status();
}

void Node::hand_over() {
  runtime_->hand_over();
}

}  // namespace quorate::node
