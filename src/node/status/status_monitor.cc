#include "node/status/status_monitor.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "node/restart_state.h"
#include "storage/damage_state.h"

namespace quorate::node {
namespace {

constexpr Duration kMaxDiskStall = std::chrono::seconds(5);
// Leaves time to drop the entry, and for the peers to report that they have executed it.
constexpr Duration kIrreproducibleEntryDelay = std::chrono::seconds(5);
constexpr Duration kMaxVoteDelay = std::chrono::seconds(3);
constexpr Duration kMaxSampleAge = std::chrono::seconds(3);
// After a pause of the whole process, a request can be served before the network thread has sampled again.
constexpr Duration kFreshSampleTimeout = std::chrono::milliseconds(100);
// A node that is further behind the commit index reports that it cannot serve.
constexpr uint64_t kMaxServingLagCount = 100'000;

struct Gauges {
  prometheus::Gauge& term = metrics::get_gauge("quorate_term", "Current election term");
  prometheus::Gauge& is_master = metrics::get_gauge("quorate_is_master", "1 on the master");
  prometheus::Gauge& has_conflicting_commits = metrics::get_gauge(
      "quorate_has_conflicting_commits", "1 if this node holds commits that the cluster lacks");
  prometheus::Gauge& has_irreproducible_entry = metrics::get_gauge(
      "quorate_has_irreproducible_entry", "1 if no reachable node can execute an entry of the log");
  prometheus::Gauge& unreachable_voters =
      metrics::get_gauge("quorate_unreachable_voters", "Voters that this node does not reach");
  prometheus::Gauge& commit_index =
      metrics::get_gauge("quorate_commit_index", "Highest index known to be committed");
  prometheus::Gauge& applied_index =
      metrics::get_gauge("quorate_applied_index", "Highest index that reads can see");
  prometheus::Gauge& checkpoint_index =
      metrics::get_gauge("quorate_checkpoint_index", "Index of the last checkpoint");
  prometheus::Gauge& pending_jobs = metrics::get_gauge("quorate_pending_jobs", "Jobs that have not run yet");
  prometheus::Gauge& dirty_page_bytes =
      metrics::get_gauge("quorate_dirty_page_bytes", "Page versions that await a commit or a checkpoint");
};

}  // namespace

StatusMonitor::StatusMonitor(const NodeConfig& self, execution::Engine& engine)
    : self_id_(make_node_id(self)),
      engine_(engine),
      replica_(engine.get_replica()),
      sample_{.name = self.name, .site = self.site},
      status_(sample_) {
  metrics::get_gauge("quorate_failure_restarts",
                     "Restarts after a failure or a kill, since the last clean stop")
      .Set(static_cast<double>(get_failure_history().failure_count));
  metrics::get_gauge("quorate_start_timestamp_seconds", "When the node last started or restarted")
      .SetToCurrentTime();
  sample(nullptr, /*has_master=*/false, Clock::now());  // /status can be read before the first poll.
}

void StatusMonitor::sample(const consensus::Core* core, bool has_master, TimePoint now) {
  sample_.commit_index = sample_.applied_index = replica_.get_applied_index();
  sample_.checkpoint_index = replica_.get_checkpointer().get_checkpoint_index();
  sample_.pending_job_count = replica_.get_records().get_pending_job_count();
  sample_.failure_count = get_failure_history().failure_count;
  sample_.is_failing_repeatedly = get_failure_history().is_failing_repeatedly(now);
  if (core != nullptr) {
    sample_consensus(*core);
    sample_refusal(now);
    sample_.can_serve = has_master && core->can_serve_reads() && !storage::is_awaiting_copy_check() &&
                        sample_.applied_index + kMaxServingLagCount >= sample_.commit_index;
    sample_votes(*core, now);
  }
  const bool has_unapplied_commits =
      std::min(sample_.commit_index, replica_.get_installed_index()) > sample_.applied_index;
  if (sample_.applied_index != status_.applied_index || !has_unapplied_commits) {
    apply_stall_.record_progress(now);
  } else {
    apply_stall_.record_unfinished_work(now, [this] { return replica_.get_apply_cpu_time(); });
  }
  set_gauges(core != nullptr ? core->get_cluster_commit_index() : Index());
  publish_sample(now);
}

void StatusMonitor::sample_consensus(const consensus::Core& core) {
  static auto& paused_gauge =
      metrics::get_gauge("quorate_master_paused_ratio",
                         "Share of the time in which the master pauses for a voter that is behind");
  paused_gauge.Set(core.get_paused_share());
  sample_.role = consensus::get_role_name(core.get_role());
  sample_.wait_reason = core.get_wait_reason();
  sample_.alarm = core.get_alarm();
  sample_.term = core.get_term();
  sample_.commit_index = std::max(sample_.commit_index, core.get_commit_index());
  sample_.master.reset();
  const std::vector<consensus::Member>& members = core.get_membership().members;
  sample_.members.resize(members.size());
  for (auto entry = sample_.members.begin(); const consensus::Member& member : members) {
    if (core.get_master() == member.id) sample_.master = member.config.name;
    MemberStatus& status = *entry++;
    status.name = member.config.name;
    status.site = member.config.site;
    status.is_voter = member.is_voter();
    status.voted_index = core.get_voted_index(member.id);
    status.peer_address = member.config.peer_address;
    status.http_address = member.config.http_address;
    status.round_trip_ms.reset();
    if (const std::optional<Duration> round_trip = core.get_round_trip(member.id)) {
      status.round_trip_ms = std::chrono::duration<double, std::milli>(*round_trip).count();
    }
  }
}

void StatusMonitor::sample_refusal(TimePoint now) {
  const Index next_index = replica_.get_installed_index() + 1;
  const auto has_executed = [&](const MemberStatus& member) {
    return member.round_trip_ms && member.voted_index >= next_index;
  };
  if (sample_.alarm || !engine_.is_refusing() || std::ranges::any_of(sample_.members, has_executed)) {
    unreproduced_since_.reset();
    has_irreproducible_entry_ = false;
    return;
  }
  if (!unreproduced_since_) unreproduced_since_ = now;
  if (now - *unreproduced_since_ < kIrreproducibleEntryDelay) return;
  sample_.alarm = fmt::format(
      "no reachable node can reproduce the command at index {}, which may have been acknowledged. Start or "
      "restart every node; if none executes it then, keep all data directories and use `quorate backup "
      "--salvage`",
      next_index);
  if (!std::exchange(has_irreproducible_entry_, true)) spdlog::critical("{}", *sample_.alarm);
}

// A hung log or a command that cannot execute stops the votes, while the node may still serve. If that
// happens to most voters, the commit index stops too, so the master's vote also counts.
void StatusMonitor::sample_votes(const consensus::Core& core, TimePoint now) {
  const auto get_vote = [&](NodeId id) { return core.get_voted_index(id).value_or(Index()); };
  const Index target_index =
      std::max(core.get_cluster_commit_index(), get_vote(core.get_master().value_or(self_id_)));
  const Duration delay = vote_backlog_.update(target_index, get_vote(self_id_), now);
  sample_.can_vote.reset();
  if (core.get_membership().has_voter(self_id_))
    sample_.can_vote = core.can_serve_reads() && delay < kMaxVoteDelay && !storage::is_awaiting_repair();
}

void StatusMonitor::set_gauges(Index cluster_commit_index) const {
  static const Gauges gauges;
  const auto set_gauge = [](prometheus::Gauge& gauge, auto value) { gauge.Set(static_cast<double>(value)); };
  set_gauge(gauges.term, sample_.term.value);
  set_gauge(gauges.is_master, sample_.role == "master");
  set_gauge(gauges.has_conflicting_commits, sample_.alarm && !has_irreproducible_entry_);
  set_gauge(gauges.has_irreproducible_entry, has_irreproducible_entry_);
  set_gauge(gauges.unreachable_voters,
            std::ranges::count_if(sample_.members, [&](const MemberStatus& member) {
              return member.is_voter && !member.round_trip_ms && member.name != sample_.name;
            }));
  // A node's own commit index ends with its log, which stays near its execution.
  set_gauge(gauges.commit_index, std::max(sample_.commit_index, cluster_commit_index).value);
  set_gauge(gauges.applied_index, sample_.applied_index.value);
  set_gauge(gauges.checkpoint_index, sample_.checkpoint_index.value);
  set_gauge(gauges.pending_jobs, sample_.pending_job_count);
  set_gauge(gauges.dirty_page_bytes, replica_.get_pages().get_dirty_bytes());
}

void StatusMonitor::publish_sample(TimePoint now) {
  if (sample_.role != status_.role || sample_.term != status_.term || sample_.master != status_.master) {
    spdlog::info("{} in term {} at index {}; master: {}", sample_.role, sample_.term, sample_.commit_index,
                 sample_.master.value_or("none"));
  }
  const std::lock_guard lock(mutex_);
  status_ = sample_;
  published_at_ = now;
  sample_published_.notify_all();
}

Status StatusMonitor::get_status() const {
  std::unique_lock lock(mutex_);
  const bool is_fresh = sample_published_.wait_for(
      lock, kFreshSampleTimeout, [this] { return Clock::now() - published_at_ <= kMaxSampleAge; });
  Status status = status_;
  if (!is_fresh) {
    status.can_serve = false;
    if (status.can_vote) status.can_vote = false;
  }
  return status;
}

bool StatusMonitor::is_healthy(TimePoint now, Duration disk_wait) const {
  return std::max(apply_stall_.get_stall_duration(now), disk_wait) < kMaxDiskStall;
}

}  // namespace quorate::node
