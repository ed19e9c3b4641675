#include "node/cluster_change_tracker.h"

#include "base/metrics.h"
#include "base/sqlstate.h"
#include "node/interrupt.h"

namespace quorate::node {
namespace {

using consensus::AddNode;
using consensus::Core;
using consensus::Member;
using consensus::RemoveNode;
using consensus::SetNode;
using Request = ClusterChangeTracker::Request;
using OptionalOutcome = std::optional<ClusterChangeOutcome>;

// The core also refuses while another change or an election settles, so a refusal is final only after this.
constexpr Duration kRefusalRetryPeriod = std::chrono::seconds(2);
// The core has abandoned a handover by then.
constexpr Duration kTransferTimeout = std::chrono::seconds(2);

// Returns nullptr if the master is unknown or has been removed.
const Member* find_master(const Core& core) {
  const std::optional<NodeId> master = core.get_master();
  return master ? core.get_membership().find_member(*master) : nullptr;
}

std::optional<Error> make_refusal(std::optional<std::string> reason) {
  if (!reason) return std::nullopt;
  return Error{sqlstate::kObjectNotInPrerequisiteState, std::move(*reason)};
}

Error make_not_member_error(const std::string& name) {
  return {sqlstate::kUndefinedObject, fmt::format("node {:?} is not a member", name)};
}

// Each returns why the change cannot start. A change that is already in the log counts as started.
std::optional<Error> start_change(Core& core, const TransferMaster& change) {
  if (!change.successor) return make_refusal(core.transfer_mastership(std::nullopt));
  const Member* successor = core.get_membership().find_member_by_name(*change.successor);
  if (successor == nullptr) return make_not_member_error(*change.successor);
  return make_refusal(core.transfer_mastership(successor->id));
}

std::optional<Error> start_change(Core& core, const AddNode& change) {
  const Member* member = core.get_membership().find_member_by_name(change.config.name);
  if (member == nullptr) return make_refusal(core.change_membership(change));
  if (member->config == change.config) return std::nullopt;
  return Error{
      sqlstate::kDuplicateObject,
      fmt::format("node {:?} is a member with other settings; use `quorate set-node`", change.config.name)};
}

std::optional<Error> start_change(Core& core, const RemoveNode& change) {
  if (core.get_membership().find_member_by_name(change.name) != nullptr) {
    return make_refusal(core.change_membership(change));
  }
  if (core.get_committed_membership().find_member_by_name(change.name) != nullptr) return std::nullopt;
  return make_not_member_error(change.name);
}

std::optional<Error> start_change(Core& core, const SetNode& change) {
  const Member* member = core.get_membership().find_member_by_name(change.config.name);
  if (member == nullptr) return make_not_member_error(change.config.name);
  return member->config == change.config ? std::nullopt : make_refusal(core.change_membership(change));
}

// The next master may or may not have the change in its log.
OptionalOutcome check_mastership(const Core& core, const Request& request) {
  if (core.get_role() == consensus::Role::kMaster && core.get_term() == request.start_term)
    return std::nullopt;
  return Error{sqlstate::kStatementCompletionUnknown, "the mastership ended before the change had finished"};
}

// Each returns nullopt while the started change goes on.
OptionalOutcome find_outcome(const Core& core, const TransferMaster& change, Request& request,
                             TimePoint now) {
  const Member* master = find_master(core);
  if (master == nullptr) return std::nullopt;
  const std::string& name = master->config.name;
  if (change.successor ? name == *change.successor : core.get_role() != consensus::Role::kMaster) return name;
  if (now - request.started_at < kTransferTimeout) return std::nullopt;
  return Error{sqlstate::kObjectNotInPrerequisiteState,
               fmt::format("the successor did not take over; the master is {:?}", name)};
}

template <typename Change>
  requires std::same_as<Change, AddNode> || std::same_as<Change, SetNode>
OptionalOutcome find_outcome(const Core& core, const Change& change, Request& request, TimePoint /*now*/) {
  const std::string& name = change.config.name;
  const Member* member = core.get_committed_membership().find_member_by_name(name);
  if (member != nullptr && member->config == change.config) {
    request.has_joined = true;
    if (!member->is_learner) return name;
  } else if (request.has_joined) {
    return Error{sqlstate::kObjectNotInPrerequisiteState,
                 fmt::format("node {:?} was {} before it had caught up", name,
                             member == nullptr ? "removed" : "changed")};
  }
  return check_mastership(core, request);
}

OptionalOutcome find_outcome(const Core& core, const RemoveNode& change, Request& request,
                             TimePoint /*now*/) {
  if (core.get_committed_membership().find_member_by_name(change.name) == nullptr) return change.name;
  return check_mastership(core, request);
}

bool changes_membership(const Request& request) {
  return !std::holds_alternative<TransferMaster>(request.change);
}

// A request is compared with the log's membership, so it must wait for the earlier changes that the log
// lacks.
OptionalOutcome start_request(Core& core, Request& request, bool has_earlier_change, TimePoint now) {
  if (core.get_role() != consensus::Role::kMaster) {
    const Member* master = find_master(core);
    return Error{sqlstate::kCannotConnectNow,
                 fmt::format("this node is not the master, which is {}",
                             master != nullptr ? master->config.name : "unknown")};
  }
  if (changes_membership(request) && (has_earlier_change || core.has_unlogged_membership_change())) {
    request.submitted_at = now;  // kRefusalRetryPeriod follows this wait.
    if (!poll_interrupt(request.interrupt, now)) return std::nullopt;
    return Error{sqlstate::kObjectNotInPrerequisiteState,
                 "another change of membership or of master is in progress"};
  }
  std::optional<Error> error =
      std::visit([&](const auto& change) { return start_change(core, change); }, request.change);
  if (!error) {
    request.start_term = core.get_term();
    request.started_at = now;
    return std::nullopt;
  }
  const bool is_final = error->sqlstate != sqlstate::kObjectNotInPrerequisiteState ||
                        now - request.submitted_at > kRefusalRetryPeriod ||
                        poll_interrupt(request.interrupt, now);
  return is_final ? OptionalOutcome(std::move(*error)) : std::nullopt;
}

OptionalOutcome advance_request(Core& core, Request& request, bool has_earlier_change, TimePoint now) {
  if (!request.start_term) return start_request(core, request, has_earlier_change, now);
  OptionalOutcome outcome = std::visit(
      [&](const auto& change) { return find_outcome(core, change, request, now); }, request.change);
  if (outcome || !poll_interrupt(request.interrupt, now)) return outcome;
  return Error{sqlstate::kStatementCompletionUnknown,
               request.has_joined ? "the node has joined as a learner, and will vote once it has caught up"
                                  : "the change has started, and may still finish"};
}

}  // namespace

void ClusterChangeTracker::submit_change(ClusterChange change, Interrupt interrupt,
                                         Callback<ClusterChangeOutcome> on_outcome) {
  const std::lock_guard lock(mutex_);
  requests_.push_back({std::move(change), std::move(interrupt), std::move(on_outcome), Clock::now()});
}

void ClusterChangeTracker::advance_changes(Core& core, TimePoint now) {
  const std::lock_guard lock(mutex_);
  static auto& gauge = metrics::get_gauge("quorate_pending_cluster_changes",
                                          "Changes of the cluster that have no outcome yet");
  gauge.Set(static_cast<double>(requests_.size()));
  bool has_unstarted_change = false;
  for (Request& request : std::exchange(requests_, {})) {
    if (OptionalOutcome outcome = advance_request(core, request, has_unstarted_change, now)) {
      request.on_outcome(std::move(*outcome));
    } else {
      has_unstarted_change |= changes_membership(request) && !request.start_term;
      requests_.push_back(std::move(request));
    }
  }
}

}  // namespace quorate::node
