#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/cluster_config.h"

namespace quorate::node {

struct MemberStatus {
  std::string name;
  std::string site;
  bool is_voter = true;
  std::optional<double> round_trip_ms;  // From this node; nullopt while unreachable.
  std::optional<Index> voted_index;     // Known only to the master.
  // /status omits these.
  Address peer_address;
  Address http_address;
};

struct Status {
  std::string name;
  std::string site;
  std::string role = "recovering";  // Or master, follower, candidate or learner.
  Term term;
  std::optional<std::string> master;
  Index commit_index;
  Index applied_index;
  Index checkpoint_index;
  int64_t pending_job_count = 0;
  bool can_serve = false;
  std::optional<bool> can_vote;  // Whether its votes keep up with the commits. nullopt unless it is a voter.
  // See FailureHistory. Earlier releases report neither.
  std::optional<int64_t> failure_count;
  std::optional<bool> is_failing_repeatedly;
  std::optional<std::string> wait_reason;  // Why recovery cannot proceed.
  std::vector<MemberStatus> members;
  std::optional<std::string> version;
  std::optional<std::string> alarm;  // See consensus::Core::get_alarm.
};

}  // namespace quorate::node
