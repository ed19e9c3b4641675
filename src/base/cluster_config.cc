#include "base/cluster_config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>
#include <toml++/toml.h>
#include <xxhash.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <set>
#include <system_error>

#include "base/config_name.h"
#include "base/limits.h"

namespace quorate {
namespace {

bool is_name_character(char character) {
  return absl::ascii_isalnum(character) || character == '_' || character == '-' || character == '.';
}

// Reads the keys of one table. Every error names the file, the line and the key.
class TableReader {
 public:
  TableReader(const std::filesystem::path& path, const toml::table& table,
              const std::vector<std::string_view>& known_keys)
      : path_(path), table_(table) {
    for (const auto& [key, value] : table) {
      if (std::ranges::find(known_keys, key.str()) == known_keys.end()) {
        throw_error(key.str(), fmt::format("unknown key; expected one of {}", fmt::join(known_keys, ", ")));
      }
    }
  }

  [[noreturn]] void throw_error(std::string_view key, std::string_view message) const {
    const toml::node* value = table_.get(key);
    const auto line = (value != nullptr ? *value : table_).source().begin.line;
    throw ConfigError(fmt::format("{}:{}: {}: {}", path_.string(), line, key, message));
  }

  bool has_key(std::string_view key) const { return table_.contains(key); }

  bool get_boolean(std::string_view key, bool default_value) const {
    if (!has_key(key)) return default_value;
    if (!table_[key].is_boolean()) throw_error(key, "expected true or false");
    return table_[key].as_boolean()->get();
  }

  // Returns `parse` of the string at `key`, adding the location to its ConfigError.
  template <typename Parse>
  auto parse_string(std::string_view key, Parse parse) const {
    if (!has_key(key)) throw_error(key, "required key is missing");
    if (!table_[key].is_string()) throw_error(key, "expected a quoted string");
    try {
      return parse(table_[key].as_string()->get());
    } catch (const ConfigError& error) {
      throw_error(key, error.what());
    }
  }

  std::filesystem::path get_path(std::string_view key) const {
    return parse_string(key, [&](const std::string& text) { return resolve_path(text); });
  }

  std::string read_file(std::string_view key) const {
    return parse_string(key, [&](const std::string& text) { return read_config_file(resolve_path(text)); });
  }

  std::vector<TableReader> get_tables(std::string_view key,
                                      const std::vector<std::string_view>& known_keys) const {
    if (!table_[key].is_array_of_tables()) throw_error(key, fmt::format("expected [[{}]] tables", key));
    std::vector<TableReader> readers;
    for (const toml::node& element : *table_[key].as_array()) {
      readers.emplace_back(path_, *element.as_table(), known_keys);
    }
    return readers;
  }

 private:
  std::filesystem::path resolve_path(const std::string& text) const {
    if (text.empty()) throw ConfigError("the path is empty");
    return std::filesystem::absolute(path_).parent_path() / text;
  }

  const std::filesystem::path& path_;
  const toml::table& table_;
};

toml::table parse_toml(const std::filesystem::path& path) {
  const std::string contents = read_config_file(path);
  size_t line_number = 0;
  for (const auto& line : absl::StrSplit(contents, '\n')) {
    ++line_number;
    // The parser recurses on dotted keys, whose depth only the length of the line bounds.
    if (line.size() > limits::kMaxConfigLineBytes) {
      throw ConfigError(fmt::format("{}:{}: the line is longer than {} bytes", path.string(), line_number,
                                    limits::kMaxConfigLineBytes));
    }
  }
  try {
    return toml::parse(contents);
  } catch (const toml::parse_error& error) {
    throw ConfigError(
        fmt::format("{}:{}: {}", path.string(), error.source().begin.line, error.description()));
  }
}

std::string read_secret(const TableReader& root, std::string_view key) {
  std::string secret = root.read_file(key);
  if (secret.size() < limits::kMinSecretBytes) {
    root.throw_error(key, fmt::format("the secret has {} bytes; at least {} are required", secret.size(),
                                      limits::kMinSecretBytes));
  }
  return secret;
}

// A missing file is reported by the code that reads it.
bool is_world_readable(const std::filesystem::path& path) {
  using std::filesystem::perms;
  std::error_code error;
  const perms permissions = std::filesystem::status(path, error).permissions();
  return !error && (permissions & perms::others_read) != perms::none;
}

void read_credentials(const TableReader& root, ClusterConfig& config) {
  config.secret = read_secret(root, "secret_file");
  if (root.has_key("accepted_secret_file"))
    config.accepted_secret = read_secret(root, "accepted_secret_file");
  config.admin_password =
      std::string(absl::StripSuffix(absl::StripSuffix(root.read_file("admin_password_file"), "\n"), "\r"));
  if (config.admin_password.empty()) root.throw_error("admin_password_file", "the password is empty");

  if (root.has_key("tls_certificate_file") || root.has_key("tls_key_file")) {
    config.tls_certificate_file = root.get_path("tls_certificate_file");
    config.tls_key_file = root.get_path("tls_key_file");
  }
  config.allow_plaintext_clients = root.get_boolean("allow_plaintext_clients", false);
  config.allow_anonymous_monitoring =
      root.get_boolean("allow_anonymous_monitoring", config.allow_plaintext_clients);

  for (const char* key : {"secret_file", "accepted_secret_file", "admin_password_file", "tls_key_file"}) {
    if (root.has_key(key) && is_world_readable(root.get_path(key)))
      config.world_readable_files.push_back(root.get_path(key).string());
  }
}

std::chrono::seconds parse_duration(const std::string& text) {
  static const std::map<std::string, std::chrono::seconds> kUnits = {{"s", std::chrono::seconds(1)},
                                                                     {"min", std::chrono::minutes(1)},
                                                                     {"h", std::chrono::hours(1)},
                                                                     {"d", std::chrono::days(1)}};
  const size_t unit_index = std::min(text.find_first_not_of("0123456789 "), text.size());
  const auto unit = kUnits.find(text.substr(unit_index));
  uint32_t count = 0;
  if (unit == kUnits.end() || !absl::SimpleAtoi(text.substr(0, unit_index), &count) || count == 0) {
    throw ConfigError(
        fmt::format(R"({:?} is not a positive duration such as "30d", "12h", "90min" or "60s")", text));
  }
  return count * unit->second;
}

std::chrono::sys_seconds parse_time(const std::string& text) {
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_sec, text, &time, nullptr) || time < absl::UnixEpoch() ||
      absl::ToCivilYear(time, absl::UTCTimeZone()).year() > 9999)
    throw ConfigError(fmt::format(R"({:?} is not a time such as "2030-01-31T12:00:00Z")", text));
  return std::chrono::sys_seconds(std::chrono::seconds(absl::ToUnixSeconds(time)));
}

void read_sizes(const TableReader& root, ClusterConfig& config) {
  if (root.has_key("memory_limit")) {
    config.memory_limit_bytes = root.parse_string("memory_limit", parse_byte_size);
    if (config.memory_limit_bytes < limits::kMinMemoryLimitBytes) {
      root.throw_error("memory_limit",
                       fmt::format("must be at least {}MiB", limits::kMinMemoryLimitBytes / kMiB));
    }
  }
  if (root.has_key("log_retention")) {
    config.log_retention_bytes = root.parse_string("log_retention", parse_byte_size);
  }
  if (root.has_key("temporary_file_limit")) {
    config.temporary_file_limit_bytes = root.parse_string("temporary_file_limit", parse_byte_size);
  }
  if (root.has_key("request_id_retention")) {
    config.request_id_retention = root.parse_string("request_id_retention", parse_duration);
  }
  if (root.has_key("verify_interval")) {
    config.verify_interval = root.parse_string("verify_interval", parse_duration);
  }
  if (root.has_key("layout_copy_delay")) {
    config.layout_copy_delay = root.parse_string("layout_copy_delay", parse_duration);
  }
  if (root.has_key("isolated_read_timeout")) {
    config.isolated_read_timeout = root.parse_string("isolated_read_timeout", parse_duration);
  }
}

std::vector<NodeConfig> read_nodes(const TableReader& root) {
  std::vector<NodeConfig> nodes;
  std::set<std::string> names;
  // Nodes on different machines may share a listening address such as 0.0.0.0:5441, so an address
  // conflicts only among nodes with the same peer host.
  std::map<std::pair<std::string, std::string>, std::string> address_owners;
  for (const TableReader& table :
       root.get_tables("nodes", {"name", "site", "sql_address", "peer_address", "http_address", "voter"})) {
    NodeConfig& node = nodes.emplace_back();
    node.name = table.parse_string("name", parse_name);
    if (!names.insert(node.name).second) {
      table.throw_error("name", fmt::format("another node is already named {:?}", node.name));
    }
    node.site = table.parse_string("site", parse_name);
    node.is_voter = table.get_boolean("voter", true);
    for (const auto& [key, address] : {std::pair{"peer_address", &node.peer_address},
                                       {"sql_address", &node.sql_address},
                                       {"http_address", &node.http_address}}) {
      *address = table.parse_string(key, parse_address);
      const auto [owner, is_new] = address_owners.try_emplace(
          {node.peer_address.host, format_address(*address)}, fmt::format("{} of node {}", key, node.name));
      if (!is_new) {
        table.throw_error(key, fmt::format("{} is already the {}", format_address(*address), owner->second));
      }
    }
  }
  return nodes;
}

void read_placement(const TableReader& root, ClusterConfig& config) {
  std::set<std::string> voter_sites;
  for (const NodeConfig& node : config.nodes) {
    if (node.is_voter) voter_sites.insert(node.site);
  }
  if (voter_sites.empty()) root.throw_error("nodes", "at least one node must be a voter");

  config.allow_single_site = root.get_boolean("allow_single_site", false);
  if (voter_sites.size() == 1 && !config.allow_single_site) {
    root.throw_error("nodes", fmt::format("all voters are in site {:?}, so losing that site loses data; add "
                                          "another site or set allow_single_site = true",
                                          *voter_sites.begin()));
  }
  if (root.has_key("preferred_master_site")) {
    config.preferred_master_site = root.parse_string("preferred_master_site", parse_name);
    if (!voter_sites.contains(*config.preferred_master_site)) {
      root.throw_error("preferred_master_site",
                       fmt::format("site {:?} has no voter", *config.preferred_master_site));
    }
  }
}

}  // namespace

std::string read_config_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string contents(limits::kMaxConfigFileBytes + 1, '\0');
  file.read(contents.data(), static_cast<std::streamsize>(contents.size()));
  if (!file.is_open() || file.bad()) {
    throw ConfigError(
        fmt::format("cannot read {}: {}", path.string(), std::generic_category().message(errno)));
  }
  contents.resize(file.gcount());
  if (contents.size() > limits::kMaxConfigFileBytes) {
    throw ConfigError(fmt::format("{} is larger than {} bytes", path.string(), limits::kMaxConfigFileBytes));
  }
  return contents;
}

std::string parse_name(const std::string& text) {
  if (text.empty() || text.size() > limits::kMaxConfigNameBytes ||
      !std::ranges::all_of(text, is_name_character)) {
    throw ConfigError(fmt::format("{:?} is not a name of 1 to {} letters, digits, '_', '-' or '.'", text,
                                  limits::kMaxConfigNameBytes));
  }
  return text;
}

const NodeConfig& ClusterConfig::get_node(std::string_view node_name) const {
  const auto node = std::ranges::find(nodes, node_name, &NodeConfig::name);
  if (node == nodes.end()) throw ConfigError(fmt::format("the cluster has no node named {:?}", node_name));
  return *node;
}

ClusterConfig load_cluster_config(const std::filesystem::path& path) {
  const toml::table table = parse_toml(path);
  if (table.contains("backup_key_file")) {
    throw ConfigError(fmt::format(
        "{} has backup_key_file, which serves only backup, archive, export and verify of a running cluster; "
        "use the cluster file that has secret_file",
        path.string()));
  }
  const TableReader root(path, table,
                         {"name",
                          "secret_file",
                          "accepted_secret_file",
                          "admin_password_file",
                          "tls_certificate_file",
                          "tls_key_file",
                          "allow_plaintext_clients",
                          "allow_anonymous_monitoring",
                          "isolated_read_timeout",
                          "allow_single_site",
                          "trust_disks_after_outage",
                          "formation_deadline",
                          "preferred_master_site",
                          "memory_limit",
                          "temporary_file_limit",
                          "log_retention",
                          "request_id_retention",
                          "layout_copy_delay",
                          "verify_interval",
                          "nodes"});
  ClusterConfig config;
  config.name = root.parse_string("name", parse_name);
  read_credentials(root, config);
  read_sizes(root, config);
  config.nodes = read_nodes(root);
  read_placement(root, config);
  config.trust_disks_after_outage = root.get_boolean("trust_disks_after_outage", false);
  if (root.has_key("formation_deadline"))
    config.formation_deadline = root.parse_string("formation_deadline", parse_time);
  config.marker_directory = std::filesystem::absolute(path).parent_path();
  return config;
}

ClusterConfig load_backup_config(const std::filesystem::path& path) {
  const toml::table table = parse_toml(path);
  if (!table.contains("backup_key_file")) return load_cluster_config(path);
  const TableReader root(path, table, {"name", "backup_key_file", "nodes"});
  return {.name = root.parse_string("name", parse_name),
          .secret = std::string(absl::StripAsciiWhitespace(read_secret(root, "backup_key_file"))),
          .nodes = read_nodes(root)};
}

Address parse_address(std::string_view text) {
  const size_t colon_index = text.rfind(':');
  std::string_view host = text.substr(0, colon_index);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (is_bracketed) host = host.substr(1, host.size() - 2);
  const auto is_host_character = [&](char character) {
    return is_name_character(character) || (is_bracketed && (character == ':' || character == '%'));
  };
  if (colon_index == std::string_view::npos || host.empty() ||
      !std::ranges::all_of(host, is_host_character)) {
    throw ConfigError(fmt::format("{:?} is not of the form host:port or [IPv6]:port", text));
  }
  const std::string port_text(text.substr(colon_index + 1));
  uint32_t port = 0;
  if (!std::ranges::all_of(port_text, absl::ascii_isdigit) || !absl::SimpleAtoi(port_text, &port) ||
      port == 0 || port > UINT16_MAX) {
    throw ConfigError(fmt::format("the port of {:?} is not a number from 1 to 65535", text));
  }
  return {std::string(host), static_cast<uint16_t>(port)};
}

std::string format_address(const Address& address) {
  if (address.host.find(':') != std::string::npos) return fmt::format("[{}]:{}", address.host, address.port);
  return fmt::format("{}:{}", address.host, address.port);
}

// The upper half depends on the name alone, so that addresses do not change the order that breaks ties.
NodeId make_node_id(const NodeConfig& node) {
  const uint64_t name_hash = XXH3_64bits(node.name.data(), node.name.size());
  const std::string address = format_address(node.peer_address);
  return {name_hash >> 32 << 32 | XXH3_64bits_withSeed(address.data(), address.size(), name_hash) >> 32 | 1};
}

size_t parse_byte_size(std::string_view text) {
  static const std::map<std::string, double> kUnits = {
      {"", 1},      {"B", 1},      {"kB", 1e3},   {"KB", 1e3},   {"MB", 1e6},         {"GB", 1e9},
      {"TB", 1e12}, {"KiB", kKiB}, {"MiB", kMiB}, {"GiB", kGiB}, {"TiB", kKiB * kGiB}};
  constexpr double kMaxBytes = 0x1p62;
  const size_t unit_index = std::min(text.find_first_not_of("0123456789. "), text.size());
  const auto unit = kUnits.find(std::string(text.substr(unit_index)));
  double count = 0;
  if (unit == kUnits.end() || !absl::SimpleAtod(std::string(text.substr(0, unit_index)), &count) ||
      count * unit->second > kMaxBytes) {
    throw ConfigError(fmt::format(R"({:?} is not a size such as "4GiB" or "512MB")", text));
  }
  return static_cast<size_t>(count * unit->second);
}

}  // namespace quorate
