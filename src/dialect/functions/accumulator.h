#pragma once

// Makes aggregates of states that can only grow.
#include <list>

#include "dialect/functions/aggregates.h"
#include "dialect/functions/arguments.h"
#include "dialect/memory_size.h"

namespace quorate::sql {

// An Accumulator has `void add_row(Arguments)`, which must leave its arguments usable, and `Value
// compute_result()`. If its size grows with the rows, it has `size_t get_held_bytes() const`. With
// `keeps_frame`, a window frame that has lost rows is accumulated again.
template <typename Accumulator, bool keeps_frame>
class AccumulatingAggregate final : public Aggregate {
 public:
  void add_row(Arguments arguments) override {
    if (accumulator_) accumulator_->add_row(arguments);
    if (!keeps_frame) return;
    frame_bytes_ += count_row_bytes(frame_.emplace_back(arguments.begin(), arguments.end()));
  }

  void remove_row(Arguments /*arguments*/) override {
    if (frame_.empty()) return;
    frame_bytes_ -= std::min(frame_bytes_, count_row_bytes(frame_.front()));
    frame_.pop_front();
    accumulator_.reset();
  }

  Value compute_result() override {
    if (!accumulator_) {
      accumulator_.emplace();
      for (std::vector<Value>& row : frame_) accumulator_->add_row(row);
    }
    return accumulator_->compute_result();
  }

  size_t get_held_bytes() const override {
    if constexpr (requires { accumulator_->get_held_bytes(); }) {
      if (accumulator_) return frame_bytes_ + accumulator_->get_held_bytes();
    }
    return frame_bytes_;
  }

 private:
  static size_t count_row_bytes(const std::vector<Value>& row) {
    return sizeof(std::vector<Value>) + row.size() * sizeof(Value) + count_content_bytes(row);
  }

  std::optional<Accumulator> accumulator_{std::in_place};
  std::list<std::vector<Value>> frame_;  // An empty deque would allocate.
  size_t frame_bytes_ = 0;
};

// Adds the aggregate `name` and its variant for SignatureTrait::kHasWindowVariant.
template <typename Accumulator>
void add_aggregate(std::vector<AggregateFunction>& functions, const std::string& name, int argument_count) {
  constexpr bool kGrows = requires(const Accumulator& accumulator) { accumulator.get_held_bytes(); };
  functions.push_back(
      {name, argument_count, create_state<AccumulatingAggregate<Accumulator, false>>, !kGrows});
  functions.push_back(
      {name + "_window", argument_count, create_state<AccumulatingAggregate<Accumulator, true>>});
}

}  // namespace quorate::sql
