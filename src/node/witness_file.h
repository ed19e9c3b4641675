#pragma once

#include <filesystem>
#include <optional>

#include "base/cluster_config.h"
#include "base/descriptor.h"
#include "consensus/witness.h"

namespace quorate::node {

// Holds a node's consensus::Witness in a mapped file on a tmpfs: in systemd's RUNTIME_DIRECTORY, or else in
// /dev/shm. The file's name depends on the node's name, its peer address and the cluster's secret. Without
// such a file system, it logs a warning and holds nothing. Not thread-safe.
class WitnessFile {
 public:
  // The process must be listening on the node's peer address, so that no other uses the file.
  WitnessFile(const ClusterConfig& config, const NodeConfig& self,
              const std::filesystem::path& data_directory);
  WitnessFile(const WitnessFile&) = delete;
  WitnessFile& operator=(const WitnessFile&) = delete;
  ~WitnessFile();

  // Returns nullopt if no witness was stored since the machine's start.
  std::optional<consensus::Witness> read_witness() const;
  // Makes no system call. If the process ends during it, the previous witness remains.
  void store_witness(const consensus::Witness& witness);
  void remove_file() const;

 private:
  struct Contents;
  friend void remove_obsolete_witness_files();

  void map_file();

  const std::filesystem::path path_;
  Descriptor descriptor_;  // Holds a shared lock.
  Contents* contents_ = nullptr;
};

// Removes the witness files of stopped nodes whose data directories no longer exist. Ignores errors.
void remove_obsolete_witness_files();

}  // namespace quorate::node
