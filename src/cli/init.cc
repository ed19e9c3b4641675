// `quorate init` writes the files of a new cluster, `quorate issue-certificate` a new server certificate,
// and `quorate issue-keys` the credentials of backup hosts and of monitoring.
#include <absl/strings/str_split.h>

#include <map>
#include <set>

#include "base/config_name.h"
#include "base/derived_keys.h"
#include "base/temporary_directory.h"
#include "cli/cluster_view.h"
#include "cli/commands.h"
#include "consensus/membership.h"
#include "setup/certificate.h"
#include "setup/cluster_files.h"

namespace quorate::cli {
namespace {

constexpr const char* kClusterFile = "cluster.toml";
constexpr const char* kAuthorityCertificateFile = "ca.crt";
constexpr const char* kAuthorityKeyFile = "ca.key";
constexpr const char* kBackupHostFile = "backup.toml";
constexpr const char* kMonitoringTokenFile = "monitoring.token";
// Apple's TLS libraries refuse a server certificate that is valid for over 825 days.
constexpr std::chrono::days kCertificateValidity{730};
// An outdated copy of the cluster file can form a second cluster only within this time.
constexpr std::chrono::hours kFormationPeriod{1};

using FileContents = std::map<std::string, std::string>;  // By file name.

struct InitOptions {
  std::string cluster_name;
  std::vector<std::string> sites;
  std::filesystem::path output_directory;
  std::string memory_limit = "4GiB";
  bool allow_single_site = false;
  uint16_t sql_port = 5441;
  uint16_t peer_port = 7441;
  uint16_t http_port = 8441;
};

struct CertificateOptions {
  std::filesystem::path config_path;
  std::filesystem::path authority_directory;
  std::filesystem::path output_directory;
  std::vector<std::string> extra_hosts;
};

std::string parse_host(const std::string& text) {
  const bool needs_brackets = text.find(':') != std::string::npos && !text.starts_with('[');
  try {
    std::string host = parse_address(needs_brackets ? "[" + text + "]:1" : text + ":1").host;
    if (!needs_brackets || std::ranges::count(text, ':') > 1) return host;
  } catch (const ConfigError&) {  // NOLINT(bugprone-empty-catch): its message is about a port too.
  }
  throw ConfigError(fmt::format("{:?} is not a host name or an IP address without a port", text));
}

// Each further node on one host takes the next three ports.
std::vector<NodeConfig> parse_sites(const InitOptions& options) {
  std::vector<NodeConfig> nodes;
  std::map<std::string, int> node_count_by_site;
  std::map<std::string, int> node_count_by_host;
  for (const std::string& text : options.sites) {
    const std::vector<std::string> parts = absl::StrSplit(text, '=');
    if (parts.size() != 2)
      throw ConfigError(fmt::format("--site {:?} is not of the form NAME=HOST,...", text));
    const std::string site = parse_name(parts[0]);
    for (const auto& host_text : absl::StrSplit(parts[1], ',')) {
      const std::string host = parse_host(std::string(host_text));
      const auto make_address = [&, offset = node_count_by_host[host]++](uint16_t port) {
        if (port + offset > UINT16_MAX) throw ConfigError(fmt::format("{} has no port above {}", host, port));
        return Address{host, static_cast<uint16_t>(port + offset)};
      };
      nodes.push_back({.name = fmt::format("{}{}{}", site, std::isdigit(site.back()) != 0 ? "-" : "",
                                           ++node_count_by_site[site]),
                       .site = site,
                       .sql_address = make_address(options.sql_port),
                       .peer_address = make_address(options.peer_port),
                       .http_address = make_address(options.http_port)});
    }
  }
  return nodes;
}

FileContents make_server_files(const ClusterConfig& config, const setup::CertifiedKey& authority,
                               const std::vector<std::string>& extra_hosts) {
  std::set<std::string> hosts;
  for (const NodeConfig& node : config.nodes)
    hosts.insert(get_reachable_address(node, node.sql_address).host);
  for (const std::string& host : extra_hosts) hosts.insert(parse_host(host));
  const setup::CertifiedKey server =
      setup::make_server_certificate({hosts.begin(), hosts.end()}, kCertificateValidity, &authority);
  return {{setup::kCertificateFile, server.certificate}, {setup::kKeyFile, server.private_key}};
}

// Writes nothing if one of the files exists.
void create_files(const std::filesystem::path& directory, const FileContents& files) {
  for (const auto& [name, contents] : files) {
    if (exists(symlink_status(directory / name))) {
      throw ConfigError(fmt::format("{} exists; nothing was written", (directory / name).string()));
    }
  }
  if (create_directories(directory)) permissions(directory, std::filesystem::perms::owner_all);
  for (const auto& [name, contents] : files) setup::create_private_file(directory / name, contents);
}

FileContents make_cluster_files(const ClusterConfig& config) {
  return {{kClusterFile, setup::format_cluster_file(config, /*use_tls=*/true)},
          {setup::kSecretFile, setup::make_secret()},
          {setup::kPasswordFile, setup::make_password()}};
}

FileContents make_derived_key_files(const ClusterConfig& config, std::string_view secret) {
  return {{kBackupHostFile, setup::format_backup_host_file(config)},
          {setup::kBackupKeyFile, derive_backup_key(secret) + "\n"},
          {kMonitoringTokenFile, derive_monitoring_token(secret) + "\n"}};
}

// Applies the rules that a node applies at its start. The temporary credentials are never used.
void validate_config(const ClusterConfig& config) {
  const TemporaryDirectory directory;
  create_files(directory.get_path(), make_cluster_files(config));
  try {
    load_cluster_config(directory.get_path() / kClusterFile);
  } catch (const ConfigError& error) {
    throw ConfigError(std::string(error.what()).substr(directory.get_path().string().size() + 1));
  }
}

void print_next_steps(const ClusterConfig& config, const std::filesystem::path& directory) {
  fmt::print(
      "Wrote {}. Copy cluster.toml, cluster.secret, admin.password, server.crt and server.key\n"
      "to /etc/quorate on every host. Give ca.crt to clients, backup.toml and backup.key to backup hosts,\n"
      "and monitoring.token to Prometheus. Keep ca.key off the hosts. Then start:\n\n",
      directory.string());
  for (const NodeConfig& node : config.nodes) {
    fmt::print("  on {}: systemctl enable --now quorate@{}\n", node.peer_address.host, node.name);
  }
  const Address& address = config.nodes.front().sql_address;
  fmt::print(
      "\nThe cluster forms once all nodes are up. If that is over an hour from now, also run\n"
      "`quorate bootstrap --config cluster.toml`.\n"
      "\nThe password of admin is in admin.password. In that directory, run:\n\n"
      "  psql \"host={} port={} dbname={} user=admin sslmode=verify-full sslrootcert={}\"\n",
      address.host, address.port, config.name, kAuthorityCertificateFile);
  if (const auto site = consensus::find_critical_site(consensus::make_membership(config.nodes))) {
    fmt::print(stderr, "warning: writes would stop without site {}\n", *site);
  }
}

void write_new_cluster(const InitOptions& options) {
  const ClusterConfig config{
      .name = parse_name(options.cluster_name),
      .allow_single_site = options.allow_single_site,
      .formation_deadline =
          std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()) + kFormationPeriod,
      .memory_limit_bytes = parse_byte_size(options.memory_limit),
      .nodes = parse_sites(options)};
  validate_config(config);
  const setup::CertifiedKey authority = setup::make_authority(config.name);
  FileContents files = make_server_files(config, authority, {});
  files.merge(make_cluster_files(config));
  files.merge(make_derived_key_files(config, files.at(setup::kSecretFile)));
  files[kAuthorityCertificateFile] = authority.certificate;
  files[kAuthorityKeyFile] = authority.private_key;
  create_files(options.output_directory, files);
  print_next_steps(config, options.output_directory);
}

void issue_certificate(const CertificateOptions& options) {
  const setup::CertifiedKey authority{
      read_config_file(options.authority_directory / kAuthorityCertificateFile),
      read_config_file(options.authority_directory / kAuthorityKeyFile)};
  create_files(options.output_directory,
               make_server_files(load_cluster_config(options.config_path), authority, options.extra_hosts));
  fmt::print("Wrote {} and {} to {}, valid for {} days.\n", setup::kCertificateFile, setup::kKeyFile,
             options.output_directory.string(), kCertificateValidity.count());
}

void add_init_command(CLI::App& app) {
  const auto options = std::make_shared<InitOptions>();
  CLI::App& command = *app.add_subcommand(
      "init", "Write the cluster file, secret, password and certificates of a new cluster");
  command.footer(
      "The nodes of site a are named a1, a2 and so on. Each further node on one host takes the next "
      "ports.\n\n"
      "Example:\n  quorate init --name ledger --output ledger \\\n"
      "    --site a=10.0.1.1,10.0.1.2 --site b=10.0.2.1,10.0.2.2 --site c=10.0.3.1,10.0.3.2");
  command.add_option("--name", options->cluster_name, "Name of the cluster and of its database")->required();
  command.add_option("--site", options->sites, "A site and its hosts, one for each node")
      ->type_name("NAME=HOST,...")
      ->required();
  command.add_option("--output", options->output_directory, "Directory of the files; none is overwritten")
      ->required();
  command.add_option("--memory-limit", options->memory_limit, "Memory of each node")->capture_default_str();
  command.add_flag("--allow-single-site", options->allow_single_site,
                   "Accept that losing one site loses data");
  command.add_option("--sql-port", options->sql_port, "Port for PostgreSQL clients")->capture_default_str();
  command.add_option("--peer-port", options->peer_port, "Port for the other nodes")->capture_default_str();
  command.add_option("--http-port", options->http_port, "Port of the status page")->capture_default_str();
  command.callback([options] { write_new_cluster(*options); });
}

void add_issue_certificate_command(CLI::App& app) {
  const auto options = std::make_shared<CertificateOptions>();
  CLI::App& command = *app.add_subcommand(
      "issue-certificate", "Write a new server certificate for the hosts of a cluster file, with a new key");
  command.footer(
      "Example:\n  quorate issue-certificate --config cluster.toml --authority . --output renewed");
  command.add_option("--config", options->config_path, "The cluster file")->required();
  command.add_option("--authority", options->authority_directory, "Directory of ca.crt and ca.key")
      ->required();
  command.add_option("--output", options->output_directory, "Directory of the files; none is overwritten")
      ->required();
  command.add_option("--host", options->extra_hosts,
                     "Another name that clients use, such as a load balancer's");
  command.callback([options] { issue_certificate(*options); });
}

void add_issue_keys_command(CLI::App& app) {
  const auto config_path = std::make_shared<std::filesystem::path>();
  const auto output_directory = std::make_shared<std::filesystem::path>();
  CLI::App& command = *app.add_subcommand(
      "issue-keys", "Write the read-only credentials for backup hosts and for monitoring");
  command.footer("Example:\n  quorate issue-keys --config cluster.toml --output keys");
  command.add_option("--config", *config_path, "The cluster file")->required();
  command.add_option("--output", *output_directory, "Directory of the files; none is overwritten")
      ->required();
  command.callback([config_path, output_directory] {
    const ClusterConfig config = load_cluster_config(*config_path);
    create_files(*output_directory, make_derived_key_files(config, config.secret));
    fmt::print("Wrote {}, {} and {} to {}.\n", kBackupHostFile, setup::kBackupKeyFile, kMonitoringTokenFile,
               output_directory->string());
  });
}

}  // namespace

void add_setup_commands(CLI::App& app) {
  add_init_command(app);
  add_issue_certificate_command(app);
  add_issue_keys_command(app);
}

}  // namespace quorate::cli
