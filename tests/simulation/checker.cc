#include "tests/simulation/checker.h"

#include <algorithm>

#include "consensus/log_shape.h"
#include "tests/simulation/node.h"

namespace quorate::simulation {
namespace {

template <typename... Arguments>
[[noreturn]] void report_violation(const Node& node, fmt::format_string<Arguments...> format,
                                   Arguments&&... arguments) {
  throw PromiseViolation(node.get_name() + ": " + fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace

bool is_quorum(const consensus::Membership& membership, absl::FunctionRef<bool(NodeId)> predicate) {
  std::multiset<std::string> voter_sites;
  std::multiset<std::string> matching_sites;
  for (const consensus::Member& member : membership.members) {
    if (!member.is_voter()) continue;
    voter_sites.insert(member.config.site);
    if (predicate(member.id)) matching_sites.insert(member.config.site);
  }
  const auto spans_two_sites = [](const auto& sites) { return *sites.begin() != *sites.rbegin(); };
  return 2 * matching_sites.size() > voter_sites.size() &&
         (spans_two_sites(matching_sites) || !spans_two_sites(voter_sites));
}

void Checker::add_node(const Node& node) {
  nodes_[node.get_id()] = &node;
}

void Checker::on_commit(const Node& node, const Batch& batch) {
  if (batch.first_index <= get_commit_index()) {
    const Batch& expected = commits_.lower_bound(batch.first_index)->second.batch;
    if (consensus::get_end(expected) != consensus::get_end(batch) || *expected.payload != *batch.payload) {
      report_violation(node, "committed index {} in term {}, but term {} was committed there",
                       batch.first_index, batch.term, expected.term);
    }
    return;
  }
  if (batch.first_index != get_commit_index() + 1)
    report_violation(node, "skipped to index {}", batch.first_index);
  check_quorum(node, batch);
  commits_[batch.last_index] = {batch, node.get_core().get_term()};
  if (batch.kind == BatchKind::kMembership)
    membership_ = consensus::decode_membership_record(*batch.payload).membership;
  for (const LogPosition command : dropped_commands_) {
    if (has_committed(command))
      report_violation(node, "committed index {} after it was reported failed", command.index);
  }
}

void Checker::check_quorum(const Node& node, const Batch& batch) const {
  const LogPosition end = consensus::get_end(batch);
  const consensus::Membership& membership = node.get_core().get_membership();
  // A disk may be lost just after its vote, but then its node must not have recovered without the batch.
  if (!is_quorum(membership, [&](NodeId id) {
        return nodes_.at(id)->has_bad_disk() || nodes_.at(id)->has_flushed(end);
      })) {
    report_violation(node, "committed index {} before a quorum had it on disk", end.index);
  }
  if (!has_forced_votes_ &&
      !is_quorum(membership, [&](NodeId id) { return nodes_.at(id)->has_executed(end); })) {
    report_violation(node, "committed index {} before a quorum had executed it", end.index);
  }
}

void Checker::on_reproduced(const Node& node, Index index) {
  const auto commit = commits_.lower_bound(index);
  if (index <= reproduced_index_ || commit == commits_.end()) return;
  reproduced_index_ = index;
  const LogPosition end = consensus::get_end(commit->second.batch);
  const auto has_effects = [&](NodeId id) {
    return nodes_.at(id)->has_executed(end) || nodes_.at(id)->get_max_start_index() >= end.index;
  };
  if (!is_quorum(node.get_core().get_membership(), has_effects))
    report_violation(node, "acknowledged index {} before a quorum had executed it", index);
}

void Checker::on_mastership(const Node& node, Term term) {
  if (masters_.emplace(term, node.get_id()).first->second != node.get_id()) {
    report_violation(node, "is the second master of term {}", term);
  }
  const auto last = std::find_if(commits_.rbegin(), commits_.rend(),
                                 [&](const auto& entry) { return entry.second.committing_term < term; });
  if (last != commits_.rend()) check_holds_through(node, last->first, "became master");
}

void Checker::on_recovered(const Node& node, Index commit_index_at_start) {
  outage_nodes_.erase(node.get_id());
  if (misinformed_nodes_.erase(node.get_id()) == 0 || !node.get_core().get_restart_state().needs_read_index)
    on_serving_reads(node, commit_index_at_start);
}

void Checker::on_serving_reads(const Node& node, Index commit_index_at_start) const {
  if (commit_index_at_start != Index()) check_holds_through(node, commit_index_at_start, "recovered");
}

void Checker::check_holds_through(const Node& node, Index index, const char* event) const {
  if (!node.has_received(consensus::get_end(commits_.at(index).batch))) {
    report_violation(node, "{} without committed index {}", event, index);
  }
}

void Checker::on_read_index(const Node& node, Index index, Index commit_index_at_start) {
  if (index < commit_index_at_start || index > get_commit_index()) {
    report_violation(node, "got read index {}, expected {} to {}", index, commit_index_at_start,
                     get_commit_index());
  }
}

void Checker::on_command_dropped(const Node& node, LogPosition command) {
  if (has_committed(command)) report_violation(node, "reported committed index {} as failed", command.index);
  if (std::ranges::count(dropped_commands_, command) == 0) dropped_commands_.push_back(command);
}

bool Checker::has_committed(LogPosition command) const {
  const auto entry = commits_.lower_bound(command.index);
  return entry != commits_.end() && entry->second.batch.term == command.term;
}

void Checker::on_alarm(const Node& node, const consensus::Alarm& alarm) {
  alarms_.push_back(alarm);
  has_forced_votes_ |= alarm.text.find("cannot be dropped") != std::string::npos;
  if (alarm.text.find("can confirm this node's disk") == std::string::npos) return;
  has_exceeded_fault_model_ |= outage_nodes_.contains(node.get_id()) && node.has_undetectable_rollback();
}

void Checker::on_started(const Node& node) {
  const auto has_restarted = [&](NodeId id) {
    return nodes_.at(id)->is_running() && !nodes_.at(id)->has_recovered();
  };
  if (!is_quorum(node.get_core().get_membership(), has_restarted)) return;
  for (const auto& [id, other] : nodes_) {
    if (has_restarted(id)) outage_nodes_.insert(id);
  }
  if (std::ranges::any_of(outage_nodes_,
                          [&](NodeId id) { return nodes_.at(id)->has_undetectable_rollback(); }))
    misinformed_nodes_ = outage_nodes_;
}

}  // namespace quorate::simulation
