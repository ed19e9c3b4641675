// Generates a cluster file with its secret, password and certificate.
#pragma once

#include <filesystem>

#include "base/cluster_config.h"

namespace quorate::dev {

// Writes `config`, apart from its credentials, to `config_path`. Creates the credential files beside it
// unless they exist. With `use_tls`, these include a self-signed certificate for localhost.
void write_cluster_files(const std::filesystem::path& config_path, const ClusterConfig& config, bool use_tls);

// For psql's `passfile`, because other users can read a password in its arguments.
inline constexpr const char* kLibpqPasswordFile = "pgpass";
void write_libpq_password_file(const std::filesystem::path& directory, const std::string& admin_password);

// The peer addresses of an emulated cluster exist only inside its network namespaces. This is the path of a
// symbolic link to one of them, which no other cluster has.
std::filesystem::path get_namespace_link_path(const std::filesystem::path& config_path);

}  // namespace quorate::dev
