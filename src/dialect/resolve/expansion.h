// SQLite copies a view or a common table into each query that reads it, and a subquery's expression into each
// reference to its column. A short statement can so become exponentially large, or deep enough to overflow
// the stack. The resolver measures that expansion first.
#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

namespace quorate::sql {

struct Expansion {
  size_t node_count = 0;
  size_t depth = 0;
};

// Throws SqlException (54000) as soon as a limit is passed.
class ExpansionMeter {
 public:
  // Counts one level of the statement's own text while it exists.
  class Level {
   public:
    explicit Level(ExpansionMeter& meter, const Expansion& size = {1, 1});
    ~Level() { meter_.depth_ -= depth_; }

   private:
    ExpansionMeter& meter_;
    size_t depth_;
  };

  size_t get_node_count() const { return total_.node_count; }

  // Counts a copy of a definition below the current level.
  void add_copy(const Expansion& definition);

  // Reserves working memory for a column that a * stands for. Throws bad_alloc.
  void add_star_column(size_t name_bytes);

  // Returns the expansion of what `resolve` visits.
  template <typename Function>
  Expansion measure_part(Function resolve) {
    const Expansion before = {total_.node_count, std::exchange(total_.depth, depth_)};
    resolve();
    const Expansion part = {total_.node_count - before.node_count, total_.depth - depth_};
    total_.depth = std::max(total_.depth, before.depth);
    return part;
  }

  // Likewise for a definition that counts only where it is copied.
  template <typename Function>
  Expansion measure_definition(Function resolve) {
    const Expansion definition = measure_part(resolve);
    total_.node_count -= definition.node_count;
    return definition;
  }

 private:
  Expansion total_;
  size_t depth_ = 0;
  size_t written_node_count_ = 0;
  size_t star_column_count_ = 0;
  size_t star_column_bytes_ = 0;
};

}  // namespace quorate::sql
