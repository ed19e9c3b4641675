#include "execution/engine.h"

#include <bit>

namespace quorate::execution {
namespace {

OriginId generate_origin_id() {
  return {std::bit_cast<std::array<uint64_t, 4>>(generate_random_seed())[0] | 1};
}

}  // namespace

Engine::Engine(FileSystem& file_system, Options options)
    : options_(std::move(options)),
      origin_(generate_origin_id()),
      replica_(file_system,
               {options_.directory, options_.page_cache_bytes, options_.record_cache_bytes,
                [this](Index index, const auto& pending_jobs) { report_applied(index, pending_jobs); },
                options_.write_back_mode}),
      crashes_(file_system, options_.salvage ? options_.salvage->node_state_directory : options_.directory),
      replayer_(replica_, crashes_, origin_,
                {[this](ExecutedBatch executed) { push_event(Replayed{std::move(executed)}); },
                 [this](Replayer::Refusal refusal) { push_event(std::move(refusal)); },
                 options_.salvage ? options_.salvage->on_difference : nullptr,
                 [this] { push_event(Prepared{}); }}) {
  if (options_.warms_cache)
    cache_warmer_.emplace(file_system, options_.directory / kPagesDirectoryName, replica_.get_pages());
}

// The master uses the replica, whose apply thread uses `master_`.
Engine::~Engine() {
  if (master_call_.valid()) master_call_.wait();
  const std::lock_guard lock(master_mutex_);
  master_.reset();
}

std::vector<Engine::Event> Engine::take_events() {
  std::vector<Event> events = events_.take_all();
  for (const Event& event : events) {
    const auto* refusal = std::get_if<Replayer::Refusal>(&event);
    if (refusal != nullptr && refusal->has_crashed) mark_irreproducible(refusal->command);
  }
  return events;
}

void Engine::poll() {
  replayer_.poll();
  if (master_) master_->poll();
}

bool Engine::is_master_call_running() const {
  return master_call_.valid() && master_call_.wait_for(Duration{}) != std::future_status::ready;
}

bool Engine::try_pause_master() {
  if (!master_) return true;
  if (!master_call_.valid()) master_call_ = std::async(std::launch::async, &Master::pause, master_.get());
  if (is_master_call_running()) return false;
  master_call_.get();
  return true;
}

bool Engine::try_suspend() {
  if (is_master_call_running()) return false;
  if (master_call_.valid()) master_call_.get();
  if (!master_) return replayer_.try_pause();
  const std::lock_guard lock(master_mutex_);
  master_call_ = std::async(std::launch::async, [master = std::move(master_)]() mutable { master.reset(); });
  return false;
}

void Engine::discard_after(Index index) {
  {
    const std::lock_guard lock(master_mutex_);
    master_.reset();
  }
  replayer_.discard_after(index);
}

Master& Engine::open_master(Term term) {
  if (master_) return *master_;
  const std::lock_guard lock(master_mutex_);
  locked_rows_.forget_writes();
  master_ = std::make_unique<Master>(
      replica_, crashes_, locked_rows_,
      Master::Options{term, origin_, irreproducible_commands_, [this] { return get_expiry_time_ms(); },
                      [this](ExecutedBatch sealed) { push_event(Sealed{std::move(sealed)}); }});
  return *master_;
}

void Engine::mark_irreproducible(CommandId command) {
  const std::lock_guard lock(master_mutex_);
  irreproducible_commands_.insert(command);
}

Duration Engine::get_longest_disk_wait() {
  return std::max({replica_.is_backlogged() ? replica_.get_checkpointer().get_disk_wait() : Duration{},
                   replayer_.get_longest_wait(), get_longest_read_wait()});
}

Duration Engine::get_longest_read_wait() const {
  return std::max(replayer_.get_longest_read_wait(), master_ ? master_->get_longest_disk_wait() : Duration{});
}

int64_t Engine::get_expiry_time_ms() const {
  if (!options_.request_id_retention) return 0;
  return std::min(get_wall_time_us() / 1000, quorum_time_ms_.load()) -
         std::chrono::milliseconds(*options_.request_id_retention).count();
}

void Engine::push_event(Event event) {
  if (events_.push(std::move(event))) options_.on_event();
}

void Engine::report_applied(Index index, const std::vector<sql::PendingJobHeader>& pending_jobs) {
  options_.on_applied(index);
  if (pending_jobs.empty()) return;
  const std::lock_guard lock(master_mutex_);
  for (const sql::PendingJobHeader& job : pending_jobs)  // It may have been retried.
    irreproducible_commands_.erase({{}, static_cast<uint64_t>(job.id)});
  if (master_) master_->add_pending_jobs(pending_jobs);
}

}  // namespace quorate::execution
