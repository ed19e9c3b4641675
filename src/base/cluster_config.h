// The cluster file, which is the same on all nodes.
#pragma once

#include <filesystem>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/limits.h"
#include "base/types.h"

namespace quorate {

struct Address {
  std::string host;  // A host name or an IP address, without brackets.
  uint16_t port = 0;

  bool operator==(const Address&) const = default;
};

struct NodeConfig {
  std::string name;
  std::string site;
  Address sql_address;
  Address peer_address;
  Address http_address;
  bool is_voter = true;

  bool operator==(const NodeConfig&) const = default;
};

// Hashes the name and the peer address. A name can be added again for another host while the first still
// runs, but only one process receives what is sent to an address.
NodeId make_node_id(const NodeConfig& node);

struct ClusterConfig {
  std::string name;
  std::string secret;                          // Contents of secret_file, or else the backup key.
  std::optional<std::string> accepted_secret;  // Contents of accepted_secret_file.
  std::string admin_password;                  // Contents of admin_password_file.
  std::filesystem::path tls_certificate_file;
  std::filesystem::path tls_key_file;
  std::vector<std::string> world_readable_files;  // Among the secret, password and TLS key files.
  bool allow_plaintext_clients = false;
  bool allow_anonymous_monitoring = false;
  bool allow_single_site = false;
  bool trust_disks_after_outage = false;
  std::optional<std::chrono::sys_seconds> formation_deadline;
  std::optional<std::string> preferred_master_site;
  size_t memory_limit_bytes = limits::kDefaultMemoryLimitBytes;
  std::optional<size_t>
      log_retention_bytes;  // Kept for followers that fall behind. By default, a share of the disk.
  std::optional<uint64_t> temporary_file_limit_bytes;  // See configure_temporary_files.
  std::optional<std::chrono::seconds> request_id_retention;
  std::chrono::seconds isolated_read_timeout{30};
  std::chrono::seconds layout_copy_delay{600};
  std::chrono::seconds verify_interval = std::chrono::days(1);
  std::vector<NodeConfig> nodes;
  std::filesystem::path marker_directory;  // See node::MemberMarker. By default that of the cluster file.

  // Throws ConfigError if no node has that name.
  const NodeConfig& get_node(std::string_view node_name) const;
};

class ConfigError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Throws ConfigError, naming the file, the line and the key.
ClusterConfig load_cluster_config(const std::filesystem::path& path);
// Also accepts the file of a backup host, which has only the name, backup_key_file and the nodes.
ClusterConfig load_backup_config(const std::filesystem::path& path);

// Returns the contents of a small file. Throws ConfigError.
std::string read_config_file(const std::filesystem::path& path);

// Parses "host:port" or "[IPv6]:port". Throws ConfigError.
Address parse_address(std::string_view text);
std::string format_address(const Address& address);

// Parses a size such as "4GiB", "1.5 GB" or "4096". Throws ConfigError.
size_t parse_byte_size(std::string_view text);

}  // namespace quorate
