// An upgrade program is an earlier commit of Quorate, which executes that release's logs exactly. See
// journal/upgrade-program.md.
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

// `quorate-upgrade` has all code for the states and logs of semantics versions up to this one, and leaves a
// state of this version.
constexpr uint32_t kFirstProgramVersion = 4;
// `quorate-upgrade-0.4.0` executes logs of this version, on a state of this version or the first one.
constexpr uint32_t kLastProgramVersion = 5;

// One run of a program on a state directory that no node has open. The run ends with this object, or with
// the thread that created it. Not thread-safe.
class UpgradeProgram {
 public:
  // Whether a program for the logs of `version` is installed. The first is at $QUORATE_UPGRADE_PROGRAM, or
  // without that variable beside this executable. The path of the last one has a suffix.
  static bool is_installed(uint32_t version);
  // Throws ConfigError, which says that `subject` needs the first program, unless that is installed.
  static void check_first_installed(std::string_view subject);

  // Starts the program for the logs of `version`. `on_difference` gets the text of each DifferenceNotice.
  // Throws ConfigError.
  UpgradeProgram(uint32_t version, const std::filesystem::path& state_directory,
                 std::function<void(const std::string&)> on_difference = {});
  UpgradeProgram(const UpgradeProgram&) = delete;
  ~UpgradeProgram();

  // Waits for the reply, logs the program's messages, and reports any damage that it has found. Throws the
  // request's failure, or StorageError if the program has ended. Calls `on_wait`, which may throw, at once
  // and then several times a second.
  void execute_request(
      const upgrade_protocol::Request& request, const std::function<void()>& on_wait = [] {});
  const upgrade_protocol::Reply& get_last_reply() const { return last_reply_; }
  // That of the states which it writes.
  uint32_t get_version() const { return version_; }

 private:
  void receive_reply(const std::function<void()>& on_wait);

  const uint32_t version_;
  const std::function<void(const std::string&)> on_difference_;
  Descriptor socket_;
  pid_t process_id_ = 0;
  upgrade_protocol::Reply last_reply_;
};

// For the end of an error message about a log of `semantics`. Returns a period and a sentence on how to get
// a program, if one is missing that could replay that log. Otherwise returns an empty string.
std::string suggest_upgrade_program(const Semantics& semantics);

}  // namespace quorate::node
