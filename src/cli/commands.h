// Each function adds subcommands, whose callbacks run them and throw std::exception on failure.
#pragma once

#include <CLI/CLI.hpp>

namespace quorate::cli {

// `arguments` is main's argv, with which the node restarts itself.
void add_serve_command(CLI::App& app, char** arguments);
void add_setup_commands(CLI::App& app);
void add_status_command(CLI::App& app);
void add_cluster_change_commands(CLI::App& app);
void add_quorum_commands(CLI::App& app);
void add_backup_commands(CLI::App& app);
void add_dev_command(CLI::App& app);

}  // namespace quorate::cli
