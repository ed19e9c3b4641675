// `quorate upgrade-state` migrates a state directory and replays logs on it, for a later release.
#include <fcntl.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/prctl.h>

#include <csignal>

#include "base/cluster_config.h"
#include "base/codec.h"
#include "base/descriptor.h"
#include "base/memory/memory_shares.h"
#include "base/thread.h"
#include "cli/commands.h"
#include "node/upgrade/offline_replica.h"
#include "node/upgrade/state_upgrade.h"
#include "node/upgrade/upgrade_protocol.h"
#include "storage/damage_state.h"

namespace quorate::cli {
namespace {

namespace protocol = node::upgrade_protocol;

struct UpgradeOptions {
  std::filesystem::path state_directory;
  size_t memory_limit_bytes = 0;
  bool is_repair_possible = false;
};

void send_response(const protocol::Response& response) {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  protocol::write_message(STDOUT_FILENO, encode(response));
}

class NoticeSink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    send_response(protocol::LogNotice{message.level >= spdlog::level::err,
                                      {message.payload.begin(), message.payload.end()}});
  }
  void flush_() override {}
};

protocol::Reply make_failure_reply(const std::exception& error) {
  using enum protocol::Failure;
  const bool is_storage_error = dynamic_cast<const StorageError*>(&error) != nullptr ||
                                dynamic_cast<const std::filesystem::filesystem_error*>(&error) != nullptr;
  return {.failure = dynamic_cast<const node::ReplayError*>(&error) != nullptr ? kReplay
                     : dynamic_cast<const CorruptionError*>(&error) != nullptr ? kCorruption
                     : dynamic_cast<const ConfigError*>(&error) != nullptr     ? kConfig
                     : is_storage_error                                        ? kStorage
                                                                               : kOther,
          .message = error.what()};
}

class UpgradeServer {
 public:
  explicit UpgradeServer(std::filesystem::path state_directory) : directory_(std::move(state_directory)) {}

  protocol::Reply answer_request(protocol::Request request) {
    protocol::Reply reply;
    try {
      std::visit([this](auto& body) { execute_request(body); }, request);
    } catch (const std::exception& error) {
      reply = make_failure_reply(error);
    }
    if (replica_) {
      reply.position = replica_->get_position();
      reply.has_untyped_state = replica_->has_untyped_state();
    }
    reply.replayed_index = replayed_index_;
    reply.has_damage = storage::has_damage();
    return reply;
  }

 private:
  void execute_request(const protocol::Migrate& request) {
    node::upgrade_state(directory_, request.tolerates_damage);
  }

  void execute_request(const protocol::Open& request) {
    std::optional<execution::Engine::Salvage> salvage;
    if (request.salvaged_state_directory) {
      salvage = {*request.salvaged_state_directory,
                 [](const std::string& text) { send_response(protocol::DifferenceNotice{text}); }};
    }
    replica_.emplace(
        directory_, [this](Index index) { replayed_index_ = index; }, std::move(salvage),
        request.accepts_new_translations);
    if (request.assumes_intermediate_release) replica_->assume_intermediate_release();
  }

  void execute_request(protocol::Replay& request) {
    replica_.value().replay_batch(
        {.kind = request.is_membership ? BatchKind::kMembership : BatchKind::kCommands,
         .term = request.end.term,
         .first_index = request.first_index,
         .last_index = request.end.index,
         .commit_index = request.commit_index,
         .payload = make_shared_bytes(std::move(request.payload))},
        request.last_executed_index);
  }

  void execute_request(protocol::FinishReplay) { replica_.value().finish_replay(); }
  void execute_request(protocol::WriteCheckpoint) { replica_.value().write_checkpoint(); }

  const std::filesystem::path directory_;
  std::optional<node::OfflineReplica> replica_;
  Index replayed_index_;
};

// The state is crash-safe, so no destructor needs to run.
[[noreturn]] void serve_requests(const UpgradeOptions& options) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  // Waits for a run whose parent has just been killed.
  const Descriptor lock(open(options.state_directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC),
                        "cannot open " + options.state_directory.string());
  check_system_call(flock(lock.get_number(), LOCK_EX), "cannot lock " + options.state_directory.string());
  if (options.memory_limit_bytes != 0) set_memory_limit(options.memory_limit_bytes);
  storage::set_is_repair_possible(options.is_repair_possible);
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("upgrade", std::make_shared<NoticeSink>()));
  spdlog::set_level(spdlog::level::warn);
  set_fatal_error_handler([](const std::exception& error) {
    send_response(make_failure_reply(error));
    std::_Exit(EXIT_FAILURE);
  });
  UpgradeServer server(options.state_directory);
  while (const std::optional<std::string> request = protocol::read_message(STDIN_FILENO))
    send_response(server.answer_request(decode<protocol::Request>(*request)));
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace

void add_upgrade_state_command(CLI::App& app) {
  const auto options = std::make_shared<UpgradeOptions>();
  CLI::App& command = *app.add_subcommand("upgrade-state", "Serve a later release's upgrade requests");
  command.group("");  // Only that release runs it.
  command.add_option("--state-dir", options->state_directory)->required();
  command.add_option("--memory-limit-bytes", options->memory_limit_bytes);
  command.add_flag("--repair-possible", options->is_repair_possible);
  command.callback([options] { serve_requests(*options); });
}

}  // namespace quorate::cli
