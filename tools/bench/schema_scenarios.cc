#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "tools/bench/parallel.h"
#include "tools/bench/preload.h"
#include "tools/bench/scenario.h"
#include "tools/bench/sql_client.h"

namespace quorate::bench {
namespace {

constexpr auto kStatementTimeout = std::chrono::minutes(30);
constexpr size_t kDefaultMemoryLimitBytes = 512 * kMiB;
// The nodes share one disk, and each reads and writes its own pages.
constexpr const char* kDefaultLayout = "1,1,1";
constexpr size_t kTableBytesPerMemoryByte = 4;
constexpr size_t kMinReceiptBytes = 240;  // In the table's pages.
constexpr double kFailoverSeconds = 3;
constexpr double kMinPhaseSeconds = 1;

struct AddedIndex {
  const char* name;
  const char* statement;
  const char* checksum;  // An aggregate of the columns that the primary key lacks.
};
constexpr AddedIndex kPlainIndex{"receipts_by_date",
                                 "CREATE INDEX receipts_by_date ON receipts (user_id, spent_on)",
                                 "sum(ascii(right(spent_on, 1)) * (receipt_id % 1009))"};
constexpr AddedIndex kUniqueIndex{
    "receipts_by_amount",
    "CREATE UNIQUE INDEX receipts_by_amount ON receipts (user_id, amount_cents, receipt_id)",
    "sum(amount_cents * (receipt_id % 1009))"};
// add_receipt inserts the receipt before the account.
constexpr const char* kAddForeignKey =
    "ALTER TABLE receipts ADD CONSTRAINT receipts_owner FOREIGN KEY (user_id) REFERENCES accounts DEFERRABLE "
    "INITIALLY DEFERRED";
constexpr const char* kAddColumn =
    "ALTER TABLE receipts ADD COLUMN stored_at TIMESTAMPTZ NOT NULL DEFAULT now()";

// Keeps the rate until `action` has returned. The whole run takes minutes, so it prints a first result.
const Phase& hold_phase_during(Run& run, std::string name, const std::function<void()>& action) {
  const Phase& phase = run.begin_phase(std::move(name), run.get_rate());
  const TimePoint start_time = Clock::now();
  action();
  const double seconds = std::chrono::duration<double>(Clock::now() - start_time).count();
  sleep_for_seconds(kMinPhaseSeconds - seconds);
  Counters counters = run.get_load().get_progress().counters;
  counters.accumulate(phase.begin.counters, -1);
  fmt::print(stderr, "Finished {:?} in {:.1f} s, beside {:.0f} writes a second and {} busy errors\n",
             phase.name, seconds,
             static_cast<double>(counters.acknowledged_count) / std::max(seconds, kMinPhaseSeconds),
             counters.busy_count);
  return phase;
}

// The request ID makes it safe to repeat.
void change_schema(SqlClient& client, const std::string& statement) {
  client.execute(
      fmt::format("{} WITH (request_id = 'schema {}')", statement, std::hash<std::string>()(statement)));
}

// The accounts of the export's snapshot must have the sums of its receipts.
void export_receipts(Run& run, SqlClient& client) {
  int64_t receipt_count = 0;
  int64_t total_cents = 0;
  std::pair<int64_t, int64_t> last_key;
  bool has_wrong_row = false;
  const SqlResult sums = client.execute_copy_out(
      "BEGIN READ ONLY; COPY receipts TO STDOUT; SELECT sum(receipt_count), sum(total_cents) FROM accounts; "
      "COMMIT",
      [&](std::string_view line) {
        std::array<absl::string_view, 6> fields;
        auto field = absl::StrSplit(absl::string_view(line.data(), line.size()), '\t');
        std::copy_n(field.begin(), fields.size(), fields.begin());
        std::pair<int64_t, int64_t> key;
        int64_t amount_cents = 0;
        has_wrong_row |= !absl::SimpleAtoi(fields[0], &key.first) ||
                         !absl::SimpleAtoi(fields[1], &key.second) ||
                         !absl::SimpleAtoi(fields[5], &amount_cents) || std::exchange(last_key, key) >= key;
        ++receipt_count;
        total_cents += amount_cents;
      });
  if (has_wrong_row)
    run.add_violation("the export has a receipt that is malformed, repeated or out of order");
  if (receipt_count != sums.get_integer(0, 0) || total_cents != sums.get_integer(0, 1)) {
    run.add_violation(
        fmt::format("the export has {} receipts and {} cents, but its accounts sum to {} and {}",
                    receipt_count, total_cents, sums.get_text(0, 0), sums.get_text(0, 1)));
  }
}

// Returns once a third of the entries are in the index, or `build` has ended.
void wait_for_partial_index(SqlClient& client, const std::future<void>& build) {
  while (build.wait_for(std::chrono::milliseconds(20)) != std::future_status::ready &&
         client.execute("SELECT 1 FROM pg_stat_progress_create_index WHERE phase LIKE '%loading%' AND "
                        "tuples_done * 3 > tuples_total")
                 .get_row_count() == 0) {
  }
}

void check_schema_on_node(Run& run, const NodeConfig& node) {
  SqlClient client(run.get_topology(), {node}, kStatementTimeout);
  constexpr const char* kKeyChecksum = "count(*), sum(user_id * (receipt_id % 1000003))";
  // No index has `stored_at`.
  const SqlResult rows =
      client.execute(fmt::format("SELECT {}, {}, {}, count(stored_at) FROM receipts", kKeyChecksum,
                                 kPlainIndex.checksum, kUniqueIndex.checksum));
  for (int column = 2; const AddedIndex& index : {kPlainIndex, kUniqueIndex}) {
    const SqlResult entries =
        client.execute(fmt::format("SELECT {}, {} FROM receipts INDEXED BY {} WHERE user_id > 0",
                                   kKeyChecksum, index.checksum, index.name));
    if (entries.get_text(0, 0) != rows.get_text(0, 0) || entries.get_text(0, 1) != rows.get_text(0, 1) ||
        entries.get_text(0, 2) != rows.get_text(0, column++))
      run.add_violation(fmt::format("node {}: the index {} differs from its table", node.name, index.name));
  }
  if (rows.get_text(0, 4) != rows.get_text(0, 0))
    run.add_violation(fmt::format("node {}: some receipts lack the added column", node.name));
  if (client.execute("SELECT 1 FROM pg_constraint WHERE conname = 'receipts_owner' AND convalidated")
          .get_row_count() != 1)
    run.add_violation(fmt::format("node {}: the foreign key is missing", node.name));
}

// The floor depends on the master's site.
double get_p99_above_floor_ms(const Phase& phase, const std::string& site) {
  return phase.statistics.sites.at(site).commit.p99_ms -
         (phase.floors_ms.empty() ? 0 : phase.floors_ms.at(site));
}

void expect_unaffected_commits(Run& run, const Phase& phase, const Phase& burst,
                               const std::string& excluded_site) {
  double gap_ms = 0;
  double added_ms = -std::numeric_limits<double>::infinity();
  for (const auto& [site, site_gap_ms] : phase.longest_gaps_ms) {
    if (site == excluded_site) continue;
    gap_ms = std::max(gap_ms, site_gap_ms);
    added_ms = std::max(added_ms, get_p99_above_floor_ms(phase, site) - get_p99_above_floor_ms(burst, site));
  }
  run.expect_at_most(phase.name + ": longest gap", gap_ms, 200, "ms");
  run.expect_at_most(phase.name + ": commit p99 above the burst's", added_ms, 10, "ms");
}

void play_schema_changes(Run& run) {
  const std::string lost_site = run.wait_for_master().site;
  std::vector<NodeConfig> nodes = run.get_topology().get_writable_nodes();
  std::erase_if(nodes, [&](const NodeConfig& node) { return node.site == lost_site; });
  if (nodes.empty()) throw std::runtime_error("scenario schema-changes needs three sites");
  SqlClient client(run.get_topology(), nodes, kStatementTimeout);
  const int64_t table_bytes = client.execute("SELECT pg_relation_size('receipts')").get_integer(0, 0);

  const Phase& burst = run.hold_phase("burst", run.get_rate(), run.get_seconds(10));
  std::vector<const Phase*> phases = {
      &hold_phase_during(run, "export", [&] { export_receipts(run, client); }),
      &hold_phase_during(run, "index", [&] { change_schema(client, kPlainIndex.statement); }),
      &hold_phase_during(run, "foreign key", [&] { change_schema(client, kAddForeignKey); }),
      &hold_phase_during(run, "column", [&] { change_schema(client, kAddColumn); }),
      &run.begin_phase("unique index", run.get_rate())};
  std::future<void> build =
      std::async(std::launch::async, [&] { change_schema(client, kUniqueIndex.statement); });
  SqlClient observer(run.get_topology(), nodes);
  wait_for_partial_index(observer, build);
  run.hold_transition("unique index tail", run.get_rate(), 0.25);
  const Phase& failover = run.begin_phase("lose site " + lost_site, run.get_rate());
  run.get_cluster().kill_nodes(lost_site);
  sleep_for_seconds(std::min(kFailoverSeconds, run.get_seconds(kFailoverSeconds)));
  const Phase& resumed = hold_phase_during(run, "unique index resumed", [&] { build.get(); });
  run.hold_phase("burst with all changes", run.get_rate(), run.get_seconds(10) / 2);
  run.hold_transition("restart site " + lost_site, run.get_rate(), 0);
  run.get_cluster().start_nodes(lost_site);
  run.finish();

  fmt::print(stderr, "Checking each index against its table on every node\n");
  const std::vector<NodeConfig>& all_nodes = run.get_topology().config.nodes;
  run_in_parallel(all_nodes.size(), [&](size_t index) { check_schema_on_node(run, all_nodes[index]); });
  run.expect_at_least(
      "size of receipts, in memory limits",
      static_cast<double>(table_bytes) / static_cast<double>(run.get_report().memory_limit_bytes),
      kTableBytesPerMemoryByte, "");
  for (const Phase* phase : phases) expect_unaffected_commits(run, *phase, burst, "");
  for (const auto& [site, gap_ms] : failover.longest_gaps_ms) {
    if (site != lost_site) run.expect_at_most("site loss: longest gap in site " + site, gap_ms, 1000, "ms");
  }
  expect_unaffected_commits(run, resumed, burst, lost_site);
}

void configure_schema_changes(RunOptions& options) {
  std::optional<size_t>& memory_limit_bytes = options.deployment.local.memory_limit_bytes;
  memory_limit_bytes = memory_limit_bytes.value_or(kDefaultMemoryLimitBytes);
  if (options.schema.has_auto_key || options.preload_method == PreloadMethod::kComputed)
    throw std::runtime_error("scenario schema-changes needs --preload sql or stored");
  if (options.preloaded_user_count != 0) return;
  options.preloaded_user_count = static_cast<uint32_t>(*memory_limit_bytes * kTableBytesPerMemoryByte /
                                                       (kPreloadedReceiptsPerUser * kMinReceiptBytes));
  options.preload_method = options.preload_method.value_or(PreloadMethod::kStored);
}

}  // namespace

std::vector<Scenario> get_schema_scenarios() {
  return {
      {"schema-changes", "An export, two indexes, a foreign key, a column and a site loss, on a large table",
       Scenario::Requirement::kLocalQuorate, play_schema_changes, configure_schema_changes, kDefaultLayout}};
}

}  // namespace quorate::bench
