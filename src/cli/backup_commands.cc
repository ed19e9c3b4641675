// `quorate backup`, `restore`, `archive`, `import`, `export` and `verify`.
#include <absl/strings/numbers.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include "backup/archiver.h"
#include "backup/backup.h"
#include "backup/files.h"
#include "backup/interruption.h"
#include "backup/restore.h"
#include "backup/sqlite_export.h"
#include "backup/sqlite_import.h"
#include "backup/verify.h"
#include "base/thread.h"
#include "cli/commands.h"
#include "cli/emulated_network.h"
#include "dialect/syntax/statement.h"
#include "dialect/types/datetime.h"

namespace quorate::cli {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMinBytesPerSecond = kMiB;
constexpr Duration kArchiveInterval = std::chrono::seconds(1);
constexpr int kFinalArchiveAttemptCount = 3;
constexpr int kNiceValue = 10;

struct Options : backup::CopyOptions {
  fs::path config_path;
  fs::path input_path;
  fs::path output_path;
  std::vector<fs::path> base_directories;  // Of the backup in `input_path`.
};

// Files are private, and a node on the same machine gets the CPU first.
void prepare_process() {
  umask(S_IRWXG | S_IRWXO);
  backup::catch_termination_signals();
  setpriority(PRIO_PROCESS, 0, kNiceValue);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("command"));
  spdlog::set_pattern("%l: %v");
  spdlog::set_level(spdlog::level::warn);
  set_fatal_error_handler([](const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    backup::OutputDirectory::remove_all_and_exit(EXIT_FAILURE);
  });
}

// An unset shell variable gives an empty value, which must not count as an absent option.
void reject_empty_values(const CLI::App& command) {
  for (const CLI::Option* option : command.get_options()) {
    if (std::ranges::any_of(option->results(), &std::string::empty))
      throw ConfigError(fmt::format("the value of {} is empty", option->get_name()));
  }
  for (const CLI::App* group : command.get_subcommands(/*filter=*/nullptr)) reject_empty_values(*group);
}

// Also joins the emulated network of a cluster of `quorate dev`, so no thread may have been started.
ClusterConfig load_running_cluster(const fs::path& config_path) {
  join_emulated_network(config_path);
  return load_backup_config(config_path);
}

ClusterConfig load_source_cluster(const Options& options) {
  return options.data_directory.empty() ? load_running_cluster(options.config_path)
                                        : load_cluster_config(options.config_path);
}

// The subcommand prepares the process, and then calls `run`.
CLI::App& add_command(CLI::App& app, const char* name, const char* description, std::string_view examples,
                      std::function<void()> run) {
  CLI::App& command = *app.add_subcommand(name, description);
  command.footer(fmt::format("Example:\n  {}", examples));
  command.callback([&command, run = std::move(run)] {
    reject_empty_values(command);
    prepare_process();
    run();
  });
  return command;
}

void add_rate_option(CLI::App& command, Options& options) {
  const auto set_rate = [&options](const std::string& text) {
    options.max_bytes_per_second = parse_byte_size(text);
    if (options.max_bytes_per_second < kMinBytesPerSecond)
      throw ConfigError("--max-rate must be at least 1MiB");
  };
  command
      .add_option_function<std::string>("--max-rate", set_rate,
                                        "Bytes a second that are read from a node (default 100MiB)")
      ->type_name("SIZE");
}

void add_copy_options(CLI::App& command, Options& options) {
  CLI::Option* node =
      command.add_option("--node", options.node_name, "The node to copy (default: the nearest follower)");
  CLI::Option* data_directory =
      command
          .add_option("--data-dir", options.data_directory,
                      "Copy this data directory of the stopped --node instead, with all of its log")
          ->needs(node);
  command
      .add_flag("--salvage", options.is_salvage,
                "Keep all that a damaged or irreproducible log gives; exits with 1 if anything may be lost")
      ->needs(data_directory);
  add_rate_option(command, options);
}

void print_backup(const backup::Manifest& manifest, const fs::path& directory) {
  fmt::print("wrote a verified backup to {}: commit index {}, term {}, {}, {:.1f} MiB{}\n",
             directory.string(), manifest.position.index, manifest.position.term,
             backup::format_time(manifest.time_us), static_cast<double>(manifest.get_total_bytes()) / kMiB,
             manifest.find_base() != nullptr
                 ? fmt::format(", incremental from commit index {}", manifest.find_base()->position.index)
                 : "");
}

void throw_if_incomplete(std::string_view output_name, const std::vector<std::string>& losses) {
  if (losses.empty()) return;
  throw std::runtime_error(fmt::format("the {} is written, but may lack acknowledged writes: {}", output_name,
                                       fmt::join(losses, "; ")));
}

void add_backup_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      add_command(app, "backup", "Take a consistent, verified backup of a running cluster",
                  "quorate backup --config cluster.toml --output /backups/2026-04-15", [options] {
                    const auto [manifest, losses, inconsistency] =
                        backup::back_up_node(load_source_cluster(*options), *options, options->output_path);
                    print_backup(manifest, options->output_path);
                    throw_if_incomplete("backup", losses);
                    if (!inconsistency) return;
                    throw std::runtime_error(fmt::format(
                        "the backup is written, but is inconsistent, like the node's database: {}. Keep your "
                        "earlier backups, and run `quorate verify`",
                        *inconsistency));
                  });
  command.add_option("--config", options->config_path, "The cluster file")->required();
  command.add_option("--output", options->output_path, "A missing or empty directory")->required();
  add_copy_options(command, *options);
  command
      .add_option("--base", options->base_directory,
                  "Store only the changes since this backup, which a restore then needs too")
      ->excludes("--data-dir");
}

void add_base_option(CLI::App& command, std::vector<fs::path>& directories) {
  command.add_option(
      "--base", directories,
      "The earlier backups that an incremental --input needs, if they have moved relative to it");
}

void add_restore_command(CLI::App& app) {
  const auto config_path = std::make_shared<fs::path>();
  const auto options = std::make_shared<backup::RestoreOptions>();
  CLI::App& command = add_command(
      app, "restore", "Write one node's data directory from a backup; the restored nodes form a new cluster",
      "quorate restore --input /backups/2026-04-15 --config cluster.toml --node a1 --data-dir "
      "/var/lib/quorate/a1",
      [config_path, options] {
        const Index index = backup::restore_node(load_cluster_config(*config_path), *options);
        fmt::print("restored node {} to commit index {}; restore every node alike, then start them\n",
                   options->node_name, index);
      });
  command.add_option("--input", options->backup_directory, "The backup")->required();
  add_base_option(command, options->base_directories);
  command.add_option("--config", *config_path, "The new cluster's file")->required();
  command.add_option("--node", options->node_name, "This node's name in the cluster file")->required();
  command.add_option("--data-dir", options->data_directory, "A missing or empty directory")->required();
  CLI::Option* archive = command.add_option("--archive", options->archive_directory,
                                            "Also replay the log that `quorate archive` wrote here");
  // CLI11 would read the leading zeros of a segment's name as the prefix of an octal number.
  const auto set_index = [options](const std::string& text) {
    if (!absl::SimpleAtoi(text, &options->until_index.emplace().value))
      throw ConfigError(fmt::format("--until-index must be a decimal commit index, not {}", text));
  };
  const auto set_time = [options](const std::string& text) {
    options->until_time_us = sql::parse_datetime(text, sql::Type::kTimestampTz);
  };
  CLI::Option* index =
      command.add_option_function<std::string>("--until-index", set_index, "Stop after this commit index")
          ->type_name("UINT")
          ->needs(archive);
  command
      .add_option_function<std::string>(
          "--until-time", set_time,
          "Stop at this time, such as 2026-04-15T23:30:00-04:00; UTC without an offset")
      ->needs(archive)
      ->excludes(index);
}

void run_archiver(const Options& options) {
  const ClusterConfig config = load_running_cluster(options.config_path);
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(spdlog::level::info);
  backup::Archiver archiver(config, options.output_path);
  // The nodes may have moved, or rotated their secret.
  const auto archive_or_reload = [&] {
    if (archiver.archive_new_batches()) return true;
    try {
      archiver.update_config(load_backup_config(options.config_path));
    } catch (const ConfigError& error) {
      spdlog::warn("cannot read the cluster file again: {}", error.what());
    }
    return false;
  };
  for (; !backup::is_interrupted(); std::this_thread::sleep_for(kArchiveInterval)) archive_or_reload();
  for (int attempt = 0; attempt < kFinalArchiveAttemptCount; ++attempt) {
    if (!archive_or_reload()) continue;
    if (archiver.has_gap()) throw std::runtime_error("the archive has a gap; take a new backup");
    return;
  }
  throw std::runtime_error("the archive may lack the latest writes: " + archiver.get_last_error());
}

void add_archive_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = add_command(
      app, "archive",
      "Copy the committed log to a directory until SIGTERM, for restores to an index or a time",
      "quorate archive --config cluster.toml --output /backups/log", [options] { run_archiver(*options); });
  command.add_option("--config", options->config_path, "The cluster file")->required();
  command.add_option("--output", options->output_path, "The archive; an existing one is continued")
      ->required();
}

void add_import_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = add_command(
      app, "import", "Convert a SQLite file to a backup, from which `quorate restore` starts a cluster",
      "quorate import --input app.sqlite --output imported", [options] {
        print_backup(backup::import_sqlite_file(options->input_path, options->output_path),
                     options->output_path);
      });
  command.add_option("--input", options->input_path, "The SQLite file, which is only read")->required();
  command.add_option("--output", options->output_path, "A missing or empty directory")->required();
}

void run_export(const Options& options) {
  auto [index, damaged_tables, losses] =
      options.config_path.empty()
          ? backup::export_backup(options.input_path, options.base_directories, options.output_path)
          : backup::export_node(load_source_cluster(options), options, options.output_path);
  fmt::print("exported commit index {} to {}\n", index, options.output_path.string());
  if (!damaged_tables.empty())
    losses.push_back("the export lacks the rows on damaged pages of " +
                     sql::quote_identifiers(damaged_tables));
  throw_if_incomplete("export", losses);
}

void add_export_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = add_command(
      app, "export", "Write the tables of a cluster or a backup as an ordinary SQLite file",
      "quorate export --config cluster.toml --output ledger.sqlite", [options] { run_export(*options); });
  CLI::App& source = *command.add_option_group("Source")->require_option(1);
  source.add_option("--config", options->config_path, "The file of a running cluster");
  source.add_option("--input", options->input_path, "A backup");
  add_base_option(command, options->base_directories);
  command.add_option("--output", options->output_path, "The new SQLite file")->required();
  add_copy_options(command, *options);
}

void run_verification(const Options& options, backup::VerifyOptions verify_options) {
  const ClusterConfig config = load_running_cluster(options.config_path);
  const char* temporary_directory =
      std::getenv("TMPDIR");  // NOLINT(concurrency-mt-unsafe): there is one thread.
  fs::path parent =
      temporary_directory != nullptr && *temporary_directory != 0 ? temporary_directory : "/var/tmp";
  if (!options.output_path.empty()) {
    parent = options.output_path;
    verify_options.method = backup::VerifyMethod::kCopies;
  }
  verify_options.scratch_directory = parent / fmt::format("quorate-verify-{}", getpid());
  verify_options.max_bytes_per_second = options.max_bytes_per_second;
  const backup::Verification result = backup::verify_nodes(config, verify_options);
  for (const std::string& problem : result.problems) fmt::print("{}\n", problem);
  std::fflush(stdout);
  if (!result.problems.empty())
    throw std::runtime_error(fmt::format("verification failed at commit index {}", result.index));
  for (const auto& [part, digest] : result.digests.begin()->second) {
    if (!part.starts_with("definition")) fmt::print("{:>12}  {}\n", digest.item_count, part);
  }
  for (const std::vector<std::string>& names : result.layouts) {
    fmt::print(fmt::runtime(names.size() > 1 ? "{} have identical pages\n" : "{} has its own page layout\n"),
               fmt::join(names, ", "));
  }
  fmt::print("{} nodes have the same contents at commit index {}\n", result.digests.size(), result.index);
}

void add_verify_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  const auto verify_options = std::make_shared<backup::VerifyOptions>();
  CLI::App& command = add_command(
      app, "verify",
      "Compare the contents of the running nodes; those that a majority contradicts repair themselves",
      "quorate verify --config cluster.toml",
      [options, verify_options] { run_verification(*options, *verify_options); });
  command.add_option("--config", options->config_path, "The cluster file")->required();
  command.add_option("--node", verify_options->node_names, "The nodes to compare (default: all)");
  CLI::Option* scratch_directory =
      command.add_option("--scratch-dir", options->output_path,
                         "Copy each node here, and also check indexes against their tables (default: up to "
                         "1GiB in all, to TMPDIR or /var/tmp)");
  command
      .add_flag_callback(
          "--in-place", [verify_options] { verify_options->method = backup::VerifyMethod::kInPlace; },
          "Compare hashes of pages and records, without copies (default: for a larger database)")
      ->excludes(scratch_directory);
  add_rate_option(command, *options);
}

}  // namespace

void add_backup_commands(CLI::App& app) {
  add_backup_command(app);
  add_restore_command(app);
  add_archive_command(app);
  add_import_command(app);
  add_export_command(app);
  add_verify_command(app);
}

}  // namespace quorate::cli
