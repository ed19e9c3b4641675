// The upgrade program, `quorate-upgrade`, is an earlier commit of Quorate. It has all code for the states
// and logs of semantics versions up to 4, and leaves a state of version 4. See journal/upgrade-program.md.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>

#include "base/descriptor.h"
#include "base/semantics.h"
#include "node/upgrade/upgrade_protocol.h"

namespace quorate::node {

// A command had other effects than its entry in the log records.
class ReplayError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// One run of the program on a state directory that no node has open. The run ends with this object, or with
// the thread that created it. Not thread-safe.
class UpgradeProgram {
 public:
  // Whether the program is at $QUORATE_UPGRADE_PROGRAM, or without that variable beside this executable.
  static bool is_installed();
  // Throws ConfigError, which says that `subject` needs the program, unless is_installed.
  static void check_installed(std::string_view subject);

  // `on_difference` gets the text of each DifferenceNotice. Throws as check_installed does.
  explicit UpgradeProgram(const std::filesystem::path& state_directory,
                          std::function<void(const std::string&)> on_difference = {});
  UpgradeProgram(const UpgradeProgram&) = delete;
  ~UpgradeProgram();

  // Waits for the reply, logs the program's messages, and reports any damage that it has found. Throws the
  // request's failure, or StorageError if the program has ended.
  void execute_request(const upgrade_protocol::Request& request);
  const upgrade_protocol::Reply& get_last_reply() const { return last_reply_; }

 private:
  void receive_reply();

  const std::function<void(const std::string&)> on_difference_;
  Descriptor socket_;
  pid_t process_id_ = 0;
  upgrade_protocol::Reply last_reply_;
};

// For the end of an error message about a log of `semantics`. Returns a period and a sentence on how to get
// the program, if it is missing and could replay that log. Otherwise returns an empty string.
std::string suggest_upgrade_program(const Semantics& semantics);

}  // namespace quorate::node
