// The view quorate_statements: this node's statement statistics, by descending total time.

#include "base/sqlstate.h"
#include "sql/statement_statistics.h"
#include "sql/virtual_table.h"

namespace quorate::sql {
namespace {

constexpr const char* kViewName = "quorate_statements";
constexpr const char* kKindNames[] = {"read", "write", "job"};

double convert_to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

class StatementCursor {
 public:
  static constexpr const char* kDeclaration =
      "CREATE TABLE x (kind TEXT, statement TEXT, execution_count INTEGER, conflict_count INTEGER, "
      "total_ms REAL, mean_ms REAL, max_ms REAL)";

  explicit StatementCursor(TransactionContext& context) : context_(context) {}

  static void choose_index(sqlite3_index_info& /*info*/) {}

  void start_scan(int /*index_number*/, std::span<Value> /*arguments*/) {
    if (context_.role != Role::kAdmin) {
      throw SqlException(sqlstate::kInsufficientPrivilege,
                         fmt::format("permission denied: {} needs the role admin", kViewName));
    }
    // Other nodes execute everything else again, and have other rows.
    if (!context_.is_read_only) {
      throw SqlException(
          sqlstate::kFeatureNotSupported,
          fmt::format("{} differs between nodes, so read it outside a write or a transaction block",
                      kViewName));
    }
    rows_ = collect_statement_statistics();
    std::ranges::sort(rows_, std::greater(), &StatementStatistics::total_time);
    index_ = 0;
  }

  void advance_row() { ++index_; }
  bool is_at_end() const { return index_ == rows_.size(); }
  int64_t get_rowid() const { return static_cast<int64_t>(index_); }

  Value get_column(int column) const {
    const StatementStatistics& row = rows_[index_];
    const Value values[] = {kKindNames[static_cast<int>(row.kind)],
                            row.text,
                            row.execution_count,
                            row.conflict_count,
                            convert_to_milliseconds(row.total_time),
                            convert_to_milliseconds(row.total_time / row.execution_count),
                            convert_to_milliseconds(row.max_time)};
    return values[column];
  }

 private:
  TransactionContext& context_;
  std::vector<StatementStatistics> rows_;
  size_t index_ = 0;
};

}  // namespace

void register_statement_view(TransactionContext& context) {
  VirtualTable<StatementCursor>::register_module(context, kViewName);
}

}  // namespace quorate::sql
