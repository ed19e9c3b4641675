// Generates a cluster file and its credential files.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/cluster_config.h"

namespace quorate::setup {

// The names by which a generated cluster file refers to the files beside it.
inline constexpr const char* kSecretFile = "cluster.secret";
inline constexpr const char* kPasswordFile = "admin.password";
inline constexpr const char* kCertificateFile = "server.crt";
inline constexpr const char* kKeyFile = "server.key";
inline constexpr const char* kBackupKeyFile = "backup.key";

// Each returns a line of random hexadecimal digits.
std::string make_secret();
std::string make_password();

// Ignores the credentials in `config`, whose names and addresses must be valid.
std::string format_cluster_file(const ClusterConfig& config, bool use_tls);

// Returns the cluster file of a backup host, which refers to no credential but kBackupKeyFile.
std::string format_backup_host_file(const ClusterConfig& config);

// Creates a file that only its owner can read. Throws std::system_error, also if `path` exists.
void create_private_file(const std::filesystem::path& path, std::string_view contents);

}  // namespace quorate::setup
