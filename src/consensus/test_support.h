// Builders for the unit tests of this directory.
#pragma once

#include <initializer_list>
#include <string>
#include <vector>

#include "consensus/options.h"

namespace quorate::consensus {

// A node's site is the first letter of its name.
inline std::vector<NodeConfig> make_nodes(std::initializer_list<std::string> names) {
  std::vector<NodeConfig> nodes;
  for (const std::string& name : names) nodes.push_back({.name = name, .site = name.substr(0, 1)});
  return nodes;
}

inline NodeId make_test_id(const std::string& name) {
  return make_node_id({.name = name});
}

inline std::vector<NodeConfig> make_six_nodes() {
  return make_nodes({"a1", "a2", "b1", "b2", "c1", "c2"});
}

inline LogPosition make_position(uint64_t index, uint64_t term) {
  return {{index}, {term}};
}

// A log of one term, of which nothing has committed.
inline LogShape make_shape(LogPosition end) {
  return {{}, {{Index{1}, end.term}}, end};
}

inline Batch make_commands(uint64_t first_index, uint64_t last_index, uint64_t term) {
  return {.term = {term},
          .first_index = {first_index},
          .last_index = {last_index},
          .payload = std::make_shared<const std::string>("commands")};
}

inline Batch make_term_start(uint64_t index, uint64_t term) {
  return {.kind = BatchKind::kMembership,
          .term = {term},
          .first_index = {index},
          .last_index = {index},
          .payload = encode_membership_record({ClusterId{7}, make_membership(make_six_nodes())})};
}

}  // namespace quorate::consensus
