#include "tests/simulation/cluster.h"

#include <absl/strings/str_split.h>

#include <algorithm>

namespace quorate::simulation {
namespace {

std::vector<std::string> split_names(std::string_view names) {
  return absl::StrSplit(std::string(names), ' ', absl::SkipEmpty());
}

}  // namespace

NodeConfig make_node_config(std::string_view name) {
  const size_t name_length = name.size() - (name.ends_with('*') ? 1 : 0);
  return {.name = std::string(name.substr(0, name_length)),
          .site = std::string(name.substr(0, 1)),
          .peer_address = {.host = std::string(name.substr(name_length))},
          .is_voter = name.at(1) != 'n'};
}

Cluster::Cluster(uint64_t seed, std::string_view names) : environment(seed) {
  for (const std::string& name : split_names(names))
    environment.options.nodes.push_back(add_machine(name).get_config());
  environment.options.trusts_disks_after_outage = true;
  environment.options.allow_single_site =
      !consensus::make_membership(environment.options.nodes).spans_two_sites();
}

Node& Cluster::add_machine(std::string_view name) {
  return nodes_.emplace_back(environment, make_node_config(name));
}

Node& Cluster::get_node(std::string_view name) {
  return *environment.nodes.at(make_node_id(make_node_config(name)));
}

std::vector<Node*> Cluster::get_nodes(std::string_view names) {
  std::vector<Node*> nodes;
  std::ranges::transform(split_names(names), std::back_inserter(nodes),
                         [&](const std::string& name) { return &get_node(name); });
  return nodes;
}

std::vector<Node*> Cluster::get_all_nodes() {
  std::vector<Node*> nodes;
  nodes.reserve(nodes_.size());
  for (Node& node : nodes_) nodes.push_back(&node);
  return nodes;
}

Node* Cluster::find_master() {
  Node* master = nullptr;
  for (Node& node : nodes_) {
    if (!node.has_role(consensus::Role::kMaster)) continue;
    if (master == nullptr || node.get_core().get_term() > master->get_core().get_term()) master = &node;
  }
  return master;
}

void Cluster::start_processes(std::string_view names) {
  for (Node* node : get_nodes(names)) node->start_process();
}

void Cluster::kill_processes(std::string_view names) {
  for (Node* node : get_nodes(names)) node->kill_process();
}

void Cluster::isolate_nodes(std::string_view names) {
  const std::vector<Node*> isolated = get_nodes(names);
  for (Node& node : nodes_) {
    if (std::ranges::count(isolated, &node) == 0) cut_links(names, node.get_name());
  }
}

void Cluster::cut_links(std::string_view names, std::string_view other_names) {
  for (const Node* node : get_nodes(names)) {
    for (const Node* other : get_nodes(other_names)) {
      environment.network.cut_link(node->get_id(), other->get_id());
      environment.network.cut_link(other->get_id(), node->get_id());
    }
  }
}

void Cluster::set_write_load(Duration interval, size_t payload_bytes) {
  ++load_id_;
  if (interval > 0ms) schedule_write(load_id_, interval, payload_bytes);
}

void Cluster::schedule_write(uint64_t load_id, Duration interval, size_t payload_bytes) {
  const Duration delay = environment.scheduler.draw_duration(interval / 2, interval * 3 / 2);
  environment.scheduler.schedule_after(delay, [=, this] {
    if (load_id != load_id_) return;
    for (Node& node : nodes_) node.submit_write(payload_bytes);
    schedule_write(load_id, interval, payload_bytes);
  });
}

bool Cluster::run_until(absl::FunctionRef<bool()> condition, Duration timeout) {
  for (const TimePoint end = get_time() + timeout; !condition(); run_for(1ms)) {
    if (get_time() >= end) return false;
  }
  return true;
}

bool Cluster::commit_write(Duration timeout) {
  std::optional<LogPosition> write;
  return run_until(
      [&] {
        Node* master = find_master();
        if (master == nullptr) return false;
        if (!write || write->term != master->get_core().get_term()) write = master->submit_write(0);
        return write && master->get_core().get_commit_index() >= write->index;
      },
      timeout);
}

bool Cluster::has_converged(Index index) {
  const Node* master = find_master();
  return master != nullptr &&
         std::ranges::all_of(
             master->get_core().get_membership().members, [&](const consensus::Member& member) {
               const Node& node = *environment.nodes.at(member.id);
               return node.is_running() && node.get_core().can_serve_reads() && !member.is_learner &&
                      node.get_core().get_master() == master->get_id() && node.get_applied_index() >= index;
             });
}

std::string Cluster::describe_nodes() {
  std::string text =
      fmt::format("time {} ms, commit index {}\n", get_time().time_since_epoch() / 1ms, get_commit_index());
  for (const Node& node : nodes_) {
    if (!node.is_running()) {
      text += fmt::format("  {} {}\n", node.get_name(), node.is_replaying() ? "replaying" : "down");
      continue;
    }
    const consensus::Core& core = node.get_core();
    text += fmt::format(
        "  {} {}{}: term {}, commit {} of term {}, voted {}, refused {}, bad disk {}, members",
        node.get_name(), get_role_name(core.get_role()), core.get_alarm() ? " (alarm)" : "", core.get_term(),
        core.get_commit_index(), core.get_committed().term, *core.get_voted_index(node.get_id()),
        node.get_refused_command().value_or(LogPosition()).index, node.has_bad_disk());
    for (const auto& member : core.get_membership().members) {
      text += fmt::format(" {}{}", environment.nodes.at(member.id)->get_name(),
                          member.is_learner ? "(learner)" : "");
    }
    text += '\n';
  }
  return text;
}

}  // namespace quorate::simulation
