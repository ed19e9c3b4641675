#include "setup/cluster_files.h"

#include <absl/cleanup/cleanup.h>
#include <absl/time/time.h>
#include <fcntl.h>
#include <openssl/rand.h>
#include <unistd.h>

#include <system_error>

#include "base/check.h"
#include "base/file.h"

namespace quorate::setup {
namespace {

std::string make_random_line(int random_byte_count) {
  std::vector<unsigned char> bytes(random_byte_count);
  QUORATE_CHECK(RAND_bytes(bytes.data(), random_byte_count) == 1);
  return fmt::format("{:02x}\n", fmt::join(bytes, ""));
}

std::string format_byte_size(size_t byte_count) {
  if (byte_count % kGiB == 0) return fmt::format("{}GiB", byte_count / kGiB);
  if (byte_count % kMiB == 0) return fmt::format("{}MiB", byte_count / kMiB);
  return fmt::format("{}B", byte_count);
}

std::string format_entry(std::string_view key, std::string_view value) {
  return fmt::format("{} = \"{}\"\n", key, value);
}

std::string format_node_table(const NodeConfig& node) {
  return "\n[[nodes]]\n" + format_entry("name", node.name) + format_entry("site", node.site) +
         format_entry("sql_address", format_address(node.sql_address)) +
         format_entry("peer_address", format_address(node.peer_address)) +
         format_entry("http_address", format_address(node.http_address)) +
         (node.is_voter ? "" : "voter = false\n");
}

}  // namespace

std::string make_secret() {
  return make_random_line(32);
}

std::string make_password() {
  return make_random_line(12);
}

std::string format_cluster_file(const ClusterConfig& config, bool use_tls) {
  std::string text = format_entry("name", config.name) + format_entry("secret_file", kSecretFile) +
                     format_entry("admin_password_file", kPasswordFile);
  if (use_tls)
    text += format_entry("tls_certificate_file", kCertificateFile) + format_entry("tls_key_file", kKeyFile);
  if (config.allow_single_site) text += "allow_single_site = true\n";
  if (config.formation_deadline) {
    const absl::Time deadline = absl::FromUnixSeconds(config.formation_deadline->time_since_epoch().count());
    text += "# After this time, empty nodes form a cluster only with `quorate bootstrap`. Keep the key.\n";
    text += format_entry("formation_deadline",
                         absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", deadline, absl::UTCTimeZone()));
  }
  if (config.preferred_master_site)
    text += format_entry("preferred_master_site", *config.preferred_master_site);
  text += format_entry("memory_limit", format_byte_size(config.memory_limit_bytes));
  if (config.log_retention_bytes)
    text += format_entry("log_retention", format_byte_size(*config.log_retention_bytes));
  for (const NodeConfig& node : config.nodes) text += format_node_table(node);
  return text;
}

std::string format_backup_host_file(const ClusterConfig& config) {
  std::string text = format_entry("name", config.name) + format_entry("backup_key_file", kBackupKeyFile);
  for (const NodeConfig& node : config.nodes) text += format_node_table(node);
  return text;
}

void create_private_file(const std::filesystem::path& path, std::string_view contents) {
  const auto check_result = [&](auto result) {
    if (result < 0) throw std::system_error(errno, std::generic_category(), "cannot create " + path.string());
    return result;
  };
  const int descriptor = check_result(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  const absl::Cleanup close_file = [&] { close(descriptor); };
  while (!contents.empty())
    contents.remove_prefix(check_result(write(descriptor, contents.data(), contents.size())));
  check_result(fsync(descriptor));
  get_posix_file_system().flush_directory(std::filesystem::absolute(path).parent_path());
}

}  // namespace quorate::setup
