#include "consensus/context.h"

#include <algorithm>

namespace quorate::consensus {
namespace {

// An incarnation is a start count, then random bits that tell apart the starts of two copies of a disk.
constexpr int kIncarnationRandomBitCount = 32;

bool detect_lost_commits(const InitialState& state) {
  const bool has_held_commits =
      state.has_member_marker || (state.durable_state && state.durable_state->has_held_commits);
  return state.has_lost_commits || state.may_predate_growth ||
         (has_held_commits && state.log.end == LogPosition());
}

DurableState restore_durable_state(const Options& options, const InitialState& state) {
  DurableState durable = state.durable_state.value_or(
      DurableState{.node_name = options.node_name, .formation_id = make_restored_id(options.random_seed)});
  if (durable.node_name != options.node_name) {
    throw ConfigError(fmt::format(R"(the data directory belongs to node "{}", not to "{}")",
                                  durable.node_name, options.node_name));
  }
  durable.term = std::max(durable.term, state.log.end.term);
  durable.is_disk_suspect |= state.has_lost_data || detect_lost_commits(state);
  durable.is_log_partial |= durable.is_disk_suspect && state.log.end == LogPosition();
  // After an accepted loss of such an entry, it would contradict this node's own later commits.
  std::erase_if(durable.unlogged_resumptions,
                [&](LogPosition start) { return start.index > state.log.end.index; });
  return durable;
}

}  // namespace

Context::Context(Options core_options, const InitialState& state)
    : options(std::move(core_options)),
      self(make_node_id(options.get_own_config())),
      random(options.random_seed),
      had_lost_commits(detect_lost_commits(state)),
      has_member_marker(state.has_member_marker),
      may_predate_growth(state.may_predate_growth),
      marker_cluster_id(state.marker_cluster_id),
      missing_position(state.missing_position),
      durable(restore_durable_state(options, state)),
      log(options, state, durable.term, output.actions),
      is_witnessed(state.is_witnessed && !durable.is_disk_suspect) {}

bool Context::is_fed_by_master() const {
  const Member* member = get_quorum().find_member(self);
  return member != nullptr && (member->config.is_voter || get_quorum().has_voter(self));
}

bool Context::can_vote() const {
  return is_recovered && is_healthy && !log_health.is_hung() && !is_fetching_snapshot && !log.is_closed();
}

bool Context::can_be_master() const {
  return can_vote() && !is_shutting_down && now >= abstention_end && !missing_index && !log.has_diverged() &&
         get_quorum().has_voter(self);
}

bool Context::contradicts_commit(LogPosition position) const {
  const auto contradicts = [&](LogPosition own) { return are_incompatible(position, own); };
  const Index nearest_index = std::clamp(position.index, log.get_shape().start.index, log.get_commit_index());
  return contradicts(get_position(log.get_shape(), nearest_index)) ||
         std::ranges::any_of(durable.unlogged_resumptions, contradicts);
}

bool Context::contradicts_history(const History& history) const {
  return contradicts_commit(history.committed) || have_diverged(log.get_history(), history);
}

void Context::send_message(NodeId to, MessageBody body) {
  const History history = log.get_history();
  Message message{.cluster_id = durable.cluster_id,
                  .incarnation = incarnation,
                  .term = durable.term,
                  .body = std::move(body),
                  .committed = history.committed,
                  .last_resumption = history.get_last_resumption(),
                  .reproduced_index = log.get_reproduced_index()};
  if (to == self) {
    messages_to_self.push_back(std::move(message));
  } else {
    output.messages.push_back({to, std::move(message)});
  }
}

Duration Context::get_random_duration(Duration max) {
  return Duration(random() % max.count());
}

void Context::enter_term(Term term) {
  durable.term = term;
  durable.voted_for = {};
  master.reset();
  has_master_resigned = false;
}

void Context::note_master_contact(NodeId id) {
  if (has_master_resigned) return;
  master = id;
  master_contact_time = now;
}

Incarnation Context::get_incarnation(NodeId node) const {
  const auto entry = std::ranges::find(durable.incarnations, node, &NodeIncarnation::node);
  return entry == durable.incarnations.end() ? Incarnation() : entry->incarnation;
}

void Context::merge_incarnation(const NodeIncarnation& entry) {
  const auto known = std::ranges::find(durable.incarnations, entry.node, &NodeIncarnation::node);
  if (known == durable.incarnations.end()) {
    durable.incarnations.push_back(entry);
  } else if (known->incarnation < entry.incarnation) {
    known->incarnation = entry.incarnation;
  } else {
    return;
  }
  ++incarnation_list_version;
}

void Context::merge_incarnations(const std::vector<NodeIncarnation>& entries) {
  for (const NodeIncarnation& entry : entries) merge_incarnation(entry);
}

void Context::start_incarnation() {
  const uint64_t start_count = (get_incarnation(self).value >> kIncarnationRandomBitCount) + 1;
  incarnation = {start_count << kIncarnationRandomBitCount | random() >> (64 - kIncarnationRandomBitCount)};
  merge_incarnation({self, incarnation});
}

}  // namespace quorate::consensus
