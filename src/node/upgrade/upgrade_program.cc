#include "node/upgrade/upgrade_program.h"

#include <poll.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>

#include "base/cluster_config.h"
#include "base/codec.h"
#include "base/memory/memory_shares.h"
#include "storage/damage_state.h"

namespace quorate::node {
namespace {

namespace fs = std::filesystem;
namespace protocol = upgrade_protocol;

fs::path get_program_path(uint32_t version) {
  const char* configured_path = secure_getenv("QUORATE_UPGRADE_PROGRAM");
  fs::path path = configured_path != nullptr
                      ? configured_path
                      : fs::read_symlink("/proc/self/exe").replace_filename("quorate-upgrade");
  if (version > kFirstProgramVersion) path += "-0.4.0";
  return path;
}

// `socket` becomes the standard input and output of the new process.
pid_t spawn_process(std::vector<std::string> arguments, const Descriptor& socket) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, socket.get_number(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, socket.get_number(), STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t process_id = 0;
  const int error = posix_spawn(&process_id, pointers.front(), &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    throw ConfigError(fmt::format("cannot start the upgrade program {}: {}", arguments.front(),
                                  std::generic_category().message(error)));
  }
  return process_id;
}

void throw_if_failed(const protocol::Reply& reply) {
  switch (reply.failure) {
    case protocol::Failure::kNone:
      return;
    case protocol::Failure::kReplay:
      throw ReplayError(reply.message);
    case protocol::Failure::kCorruption:
      throw CorruptionError(reply.message);
    case protocol::Failure::kStorage:
      throw StorageError(reply.message);
    case protocol::Failure::kConfig:
      throw ConfigError(reply.message);
    case protocol::Failure::kOther:
      throw std::runtime_error(reply.message);
  }
}

}  // namespace

bool UpgradeProgram::is_installed(uint32_t version) {
  std::error_code ignored;
  return version <= kLastProgramVersion && fs::is_regular_file(get_program_path(version), ignored);
}

std::string suggest_upgrade_program(const Semantics& semantics) {
  if (semantics.version > kLastProgramVersion || UpgradeProgram::is_installed(semantics.version)) return "";
  return fmt::format(
      ". The upgrade program {} can read it, but is missing: build it with `make upgrade-program`, or "
      "install the package",
      get_program_path(semantics.version).string());
}

void UpgradeProgram::check_first_installed(std::string_view subject) {
  if (is_installed(kFirstProgramVersion)) return;
  throw ConfigError(fmt::format("{} is from a release before 0.3.0. Nothing was changed{}", subject,
                                suggest_upgrade_program({})));
}

UpgradeProgram::UpgradeProgram(uint32_t version, const fs::path& state_directory,
                               std::function<void(const std::string&)> on_difference)
    : version_(std::max(version, kFirstProgramVersion)), on_difference_(std::move(on_difference)) {
  if (version_ == kFirstProgramVersion) check_first_installed("the data");
  std::array<int, 2> numbers{};
  check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, numbers.data()), "socketpair");
  socket_ = Descriptor(numbers[0], "socketpair");
  std::vector<std::string> arguments = {
      get_program_path(version_),    "upgrade-state",        "--state-dir",
      fs::absolute(state_directory), "--memory-limit-bytes", std::to_string(get_memory_shares().limit_bytes)};
  if (storage::is_repair_possible()) arguments.emplace_back("--repair-possible");
  process_id_ = spawn_process(std::move(arguments), Descriptor(numbers[1], "socketpair"));
}

// The state is crash-safe.
UpgradeProgram::~UpgradeProgram() {
  kill(process_id_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(process_id_, nullptr, 0));
}

void UpgradeProgram::execute_request(const protocol::Request& request, const std::function<void()>& on_wait) {
  // A program that has failed between two requests has left its reply.
  std::ignore = protocol::write_message(socket_.get_number(), encode(request));
  const bool had_damage = last_reply_.has_damage;
  receive_reply(on_wait);
  if (last_reply_.has_damage && !had_damage)
    storage::report_damage(CorruptionError("the upgrade program has read damaged data"));
  throw_if_failed(last_reply_);
}

void UpgradeProgram::receive_reply(const std::function<void()>& on_wait) {
  const auto wait_for_message = [&] {
    constexpr int kPollTimeoutMs = 100;
    pollfd descriptor{.fd = socket_.get_number(), .events = POLLIN};
    do {
      on_wait();
    } while (poll(&descriptor, 1, kPollTimeoutMs) <= 0);
    return protocol::read_message(socket_.get_number());
  };
  while (const std::optional<std::string> message = wait_for_message()) {
    const auto response = decode<protocol::Response>(*message);
    if (const auto* notice = std::get_if<protocol::LogNotice>(&response)) {
      spdlog::log(notice->is_error ? spdlog::level::err : spdlog::level::warn, "{}", notice->text);
    } else if (const auto* difference = std::get_if<protocol::DifferenceNotice>(&response)) {
      on_difference_(difference->text);
    } else {
      last_reply_ = std::get<protocol::Reply>(response);
      return;
    }
  }
  throw StorageError(
      fmt::format("the upgrade program {} has ended without a reply", get_program_path(version_).string()));
}

}  // namespace quorate::node
