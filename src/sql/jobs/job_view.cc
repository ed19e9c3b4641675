// The view quorate_jobs: an eponymous virtual table over the records of pending and failed jobs.

#include <absl/strings/escaping.h>

#include <cmath>

#include "dialect/functions/text.h"
#include "sql/jobs/jobs.h"
#include "sql/virtual_table.h"
#include "sqlite/authorizer.h"
#include "sqlite/memory_budget.h"
#include "storage/records/scan_page.h"

namespace quorate::sql {
namespace {

enum JobColumn { kId, kProcedure, kArguments, kState, kError, kEnqueuedAt };
constexpr int kNoFilter = -1;

std::string format_json_string(std::string_view text) {
  std::string json = "\"";
  for (const char character : text) {
    if (static_cast<unsigned char>(character) < 0x20) {
      json += fmt::format("\\u{:04x}", static_cast<int>(character));
      continue;
    }
    if (character == '"' || character == '\\') json += '\\';
    json += character;
  }
  return json + '"';
}

std::string format_json_value(const Value& value) {
  return std::visit(
      Overloaded{
          [](Null) { return std::string("null"); }, [](int64_t integer) { return fmt::to_string(integer); },
          [](double real) {
            return std::isinf(real) ? (real < 0 ? "-9e999" : "9e999") : fmt::to_string(real);
          },
          [](const std::string& text) { return format_json_string(text); },
          [](const Blob& blob) { return format_json_string("\\x" + absl::BytesToHexString(blob.bytes)); }},
      value);
}

std::string format_json_array(const std::vector<Value>& values) {
  std::string json = "[";
  for (const Value& value : values) json += (json.size() > 1 ? ", " : "") + format_json_value(value);
  return json + ']';
}

class JobCursor {
 public:
  static constexpr const char* kDeclaration =
      "CREATE TABLE x (id INTEGER, procedure TEXT, arguments TEXT, state TEXT, error TEXT, "
      "enqueued_at TIMESTAMPTZ)";

  explicit JobCursor(TransactionContext& context)
      : context_(context), records_(context.records), visible_key_count_(records_.get_written_key_count()) {}

  // The index number is the column of the equality that narrows the scan most.
  static void choose_index(sqlite3_index_info& info) {
    constexpr std::pair<int, double> kCostByColumn[] = {{kId, 1}, {kState, 1e5}};
    info.idxNum = kNoFilter;
    info.estimatedCost = 1e6;
    for (const auto& [column, cost] : kCostByColumn) {
      for (int index = 0; index < info.nConstraint; ++index) {
        const auto& constraint = info.aConstraint[index];
        if (constraint.usable && constraint.op == SQLITE_INDEX_CONSTRAINT_EQ &&
            constraint.iColumn == column) {
          info.aConstraintUsage[index].argvIndex = 1;
          info.idxNum = column;
          info.estimatedCost = cost;
          return;
        }
      }
    }
  }

  // The argument is compared with the column `filter_column`. SQLite checks the comparison again.
  void start_scan(int filter_column, std::span<Value> arguments) {
    const Value filter = arguments.empty() ? Value() : arguments[0];
    page_ = {};
    index_ = 0;
    remaining_kinds_ = {kFailedJobKind, kPendingJobKind};
    if (filter_column == kState && filter == Value("pending")) remaining_kinds_ = {kPendingJobKind};
    if (filter_column == kState && filter == Value("failed")) remaining_kinds_ = {kFailedJobKind};
    if (filter_column == kId && std::holds_alternative<int64_t>(filter)) {
      for (const char kind : std::exchange(remaining_kinds_, {})) {
        std::string key = make_job_key(kind, std::get<int64_t>(filter));
        if (auto value = records_.read_record(key)) page_.records.push_back({std::move(key), *value});
      }
    }
    charge_page();
    load_row();
  }

  void advance_row() {
    ++index_;
    load_row();
  }

  bool is_at_end() const { return index_ == page_.records.size(); }
  int64_t get_rowid() const { return decode_job_id(page_.records[index_].key); }

  Value get_column(int column) const {
    switch (column) {
      case kId:
        return get_rowid();
      case kProcedure:
        return job_.call.procedure;
      case kArguments:
        return format_json_array(job_.call.arguments);
      case kState:
        return job_.error ? "failed" : "pending";
      case kError:
        return job_.error ? Value(job_.error->sqlstate + ": " + replace_invalid_utf8(job_.error->message))
                          : Null();
      default:
        return format_timestamp(job_.enqueued_at_us);
    }
  }

 private:
  // The factor covers the decoded copy in `job_`.
  void charge_page() { charge_.set_bytes(2 * storage::count_value_bytes(page_.records)); }

  // Moves on to the next job that the user may see, unless this is one.
  void load_row() {
    for (load_job(); !is_at_end() && !may_access_job(context_, job_); load_job()) {
      context_.inputs.check_interrupt();
      ++index_;
    }
  }

  void load_job() {
    while (is_at_end() && !remaining_kinds_.empty()) {
      const char kind = remaining_kinds_.back();
      page_.records.clear();
      page_ = records_.scan_records(page_.next_key.value_or(make_job_key(kind, 0)), std::string{kind, '\xff'},
                                    visible_key_count_);
      charge_page();
      index_ = 0;
      if (!page_.next_key) remaining_kinds_.pop_back();
    }
    if (!is_at_end()) job_ = decode_job(page_.records[index_].value);
  }

  TransactionContext& context_;
  RecordOverlay& records_;
  const size_t visible_key_count_;  // A scan does not see the jobs that its own statement changes.
  // The last is scanned first. Pending jobs come first, so that a retried job is not seen twice.
  std::string remaining_kinds_;
  RecordOverlay::ScanPage page_;
  size_t index_ = 0;
  Job job_;
  MemoryBudget::Charge charge_;
};

}  // namespace

void register_job_view(TransactionContext& context) {
  VirtualTable<JobCursor>::register_module(context, kJobView);
}

}  // namespace quorate::sql
