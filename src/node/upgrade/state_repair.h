// Finds and repairs the damage of an earlier release's state before its migration. A migration skips the
// tables that it cannot read, so afterwards the pages of nodes with different damage no longer fit together.
#pragma once

#include "node/data_directory.h"
#include "node/rpc_host.h"

namespace quorate::node {

// Each reads all of its part of `state_directory`, changes no file there, and logs and counts any damage.
bool has_damaged_pages(const std::filesystem::path& state_directory);
bool has_damaged_records(const std::filesystem::path& state_directory);

// Writes the upgraded state to the incoming path of `directory`, with each damaged page replaced by an intact
// one of `donor_ids`. Their checkpoints must hold the same commands as this node's, and they and this node
// must serve a StoredPageReader. Marks the state as partial if damage remains. Throws TransferError or
// StorageError.
void upgrade_repaired_state(const DataDirectory& directory, RpcHost& host, std::span<const NodeId> donor_ids);

}  // namespace quorate::node
