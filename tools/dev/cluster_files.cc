#include "tools/dev/cluster_files.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "setup/certificate.h"
#include "setup/cluster_files.h"

namespace quorate::dev {
namespace {

constexpr std::chrono::days kCertificateValidity{10 * 365};

void create_missing_file(const std::filesystem::path& path, std::string_view contents) {
  if (!std::filesystem::exists(path)) setup::create_private_file(path, contents);
}

}  // namespace

void write_cluster_files(const std::filesystem::path& config_path, const ClusterConfig& config,
                         bool use_tls) {
  const std::filesystem::path directory = config_path.parent_path();
  // Only a local cluster keeps its logs beside its cluster file.
  if (std::filesystem::exists(config_path) &&
      !std::filesystem::exists(directory / (config.nodes.front().name + ".log"))) {
    throw std::runtime_error(
        fmt::format("{} belongs to another cluster, and would be overwritten; choose another --directory",
                    config_path.string()));
  }
  create_missing_file(directory / setup::kSecretFile, setup::make_secret());
  create_missing_file(directory / setup::kPasswordFile, setup::make_password());
  if (use_tls) {
    const setup::CertifiedKey server =
        setup::make_server_certificate({"localhost", "127.0.0.1"}, kCertificateValidity, nullptr);
    create_missing_file(directory / setup::kKeyFile, server.private_key);
    create_missing_file(directory / setup::kCertificateFile, server.certificate);
  }
  std::filesystem::remove(config_path);
  setup::create_private_file(config_path, setup::format_cluster_file(config, use_tls));
}

void write_libpq_password_file(const std::filesystem::path& directory, const std::string& admin_password) {
  std::filesystem::remove(directory / kLibpqPasswordFile);
  setup::create_private_file(
      directory / kLibpqPasswordFile,
      "*:*:*:admin:" + absl::StrReplaceAll(admin_password, {{"\\", "\\\\"}, {":", "\\:"}}) + "\n");
}

std::filesystem::path get_namespace_link_path(const std::filesystem::path& config_path) {
  return config_path.parent_path() / "emulated-network";
}

}  // namespace quorate::dev
