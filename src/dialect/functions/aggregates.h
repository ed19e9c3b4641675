// The aggregates that translated text calls. All are deterministic and innocuous.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "dialect/types/value.h"

namespace quorate::sql {

// The state of one group or window frame. Each method may throw SqlException.
class Aggregate {
 public:
  virtual ~Aggregate() = default;

  virtual void add_row(std::span<Value> arguments) = 0;
  // Removes the oldest row from a frame. `arguments` are those with which it was added.
  virtual void remove_row(std::span<Value> arguments) = 0;
  virtual Value compute_result() = 0;
  // The memory that grows with the rows or their size.
  virtual size_t get_held_bytes() const { return 0; }
};

struct AggregateFunction {
  std::string name;
  int argument_count;
  std::unique_ptr<Aggregate> (*create_state)();
  bool has_bounded_state = false;  // If so, GROUP BY may keep the states of many groups at once.
};

template <typename State>
std::unique_ptr<Aggregate> create_state() {
  return std::make_unique<State>();
}

std::span<const AggregateFunction> get_aggregate_functions();

// The parts of get_aggregate_functions.
void add_collecting_aggregates(std::vector<AggregateFunction>& functions);
void add_json_aggregates(std::vector<AggregateFunction>& functions);
void add_statistical_aggregates(std::vector<AggregateFunction>& functions);

}  // namespace quorate::sql
