#include "dialect/resolve/expansion.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/execution_host.h"
#include "dialect/syntax/parser.h"

namespace quorate::sql {
namespace {

// A large statement may still read its common tables a few times.
constexpr size_t kFreeCopyCount = 4;
constexpr size_t kStarColumnsBetweenChecks = 2048;

}  // namespace

ExpansionMeter::Level::Level(ExpansionMeter& meter, const Expansion& size)
    : meter_(meter), depth_(size.depth) {
  ++meter.written_node_count_;
  meter.add_copy(size);
  meter.depth_ += size.depth;
}

void ExpansionMeter::add_star_column(size_t name_bytes) {
  star_column_bytes_ += sizeof(Expression) + 2 * name_bytes;
  if (++star_column_count_ % kStarColumnsBetweenChecks != 0) return;
  ExecutionHost::reserve_memory(star_column_bytes_);
  ExecutionHost::check_interrupt();
}

void ExpansionMeter::add_copy(const Expansion& definition) {
  total_.depth = std::max(total_.depth, depth_ + definition.depth);
  check_expression_depth(total_.depth);
  total_.node_count += definition.node_count;
  if (total_.node_count > limits::kMaxExpandedNodes + kFreeCopyCount * written_node_count_) {
    throw SqlException(
        sqlstate::kProgramLimitExceeded,
        fmt::format("statement exceeds the limit of {} nodes once its views, common tables and "
                    "subqueries are expanded",
                    limits::kMaxExpandedNodes));
  }
}

}  // namespace quorate::sql
