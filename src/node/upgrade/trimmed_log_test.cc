#include <gtest/gtest.h>

#include "base/temporary_directory.h"
#include "node/upgrade/log_tail.h"

namespace quorate::node {
namespace {

// Site a was rolled back to the checkpoint at which site c stopped. Site b has trimmed its log past it.
TEST(TrimmedLogTest, LaterCheckpointShowsCommitsThatItsLogNoLongerHolds) {
  const storage::CheckpointMetadata earlier{.position = {Index{10}, Term{1}}};
  const storage::CheckpointMetadata later{.position = {Index{300}, Term{2}}};
  const TemporaryDirectory directory;
  std::vector<NodeConfig> nodes;
  TailReports reports;
  for (const std::string name : {"a1", "a2", "b1", "b2", "c1", "c2"}) {
    nodes.push_back({.name = name, .site = name.substr(0, 1)});
    const storage::CheckpointMetadata& checkpoint = name.starts_with('b') ? later : earlier;
    storage::Log log(get_posix_file_system(), directory.get_path() / name);
    log.reset(checkpoint.position);
    reports[make_node_id(nodes.back())] = find_tail(log, earlier, {checkpoint});
  }
  EXPECT_TRUE(may_disk_faults_hide_commit(consensus::make_membership(nodes), reports));
}

}  // namespace
}  // namespace quorate::node
