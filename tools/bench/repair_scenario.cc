// Damages, stops and backs up a follower under the burst. See docs/benchmark.md.
#include <absl/functional/function_ref.h>

#include <fstream>
#include <regex>

#include "backup/page_comparison.h"
#include "execution/replica.h"
#include "node/data_directory.h"
#include "node/upgrade/offline_replica.h"
#include "node/verification/record_digest.h"
#include "tools/bench/scenario.h"
#include "tools/bench/stored_receipts.h"

namespace quorate::bench {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kDefaultUserCount = 5000;
constexpr double kAbsenceSeconds = 30;
constexpr auto kStepTimeout = std::chrono::minutes(5);
constexpr const char* kMaxRate = "1GiB";

void wait_until(const std::string& description, absl::FunctionRef<bool()> is_done) {
  for (const TimePoint deadline = Clock::now() + kStepTimeout; !is_done(); sleep_for_seconds(0.01)) {
    if (Clock::now() > deadline)
      throw std::runtime_error(fmt::format("waited {} minutes until {}", kStepTimeout.count(), description));
  }
}

double get_size_mib(const fs::path& path) {
  std::error_code error;  // A node may be moving the files.
  uintmax_t byte_count = 0;
  for (fs::recursive_directory_iterator entry(path, error); !error && entry != fs::end(entry);
       entry.increment(error)) {
    if (std::error_code size_error; entry->is_regular_file(size_error)) {
      const uintmax_t size = entry->file_size(size_error);
      byte_count += size_error ? 0 : size;
    }
  }
  return static_cast<double>(byte_count) / kMiB;
}

// A restart resets the metric, so this takes the sizes of corrections and of snapshots from the log.
double parse_received_mib(const std::string& log) {
  const std::regex pattern(R"((?:received|copied) (\d+) ([KM])iB)");
  double size_mib = 0;
  for (std::sregex_iterator match(log.begin(), log.end(), pattern); match != std::sregex_iterator(); ++match)
    size_mib += std::stod((*match)[1]) / ((*match)[2] == "K" ? 1024 : 1);
  return size_mib;
}

// The hash of all pages, and the digests of the records, of a directory that no node has open.
auto hash_state(const fs::path& data_directory, const ClusterConfig& config, const std::string& node_name) {
  const node::DataDirectory directory(get_posix_file_system(), data_directory, config.name, node_name);
  const fs::path state_directory = directory.get_state_path();
  const uint64_t page_hash = backup::compute_page_digest(state_directory).hash;
  node::OfflineReplica replica(state_directory, [](Index) {});
  const storage::RecordStore& records = replica.get_records();
  return std::pair(page_hash,
                   node::compute_record_digests(records, records.open_snapshot(), records.get_applied_index(),
                                                replica.read_request_horizon_ms(), [](size_t) {}));
}

class RepairScenario {
 public:
  explicit RepairScenario(Run& run) : run_(run), node_(find_near_follower(run)) {}

  void play() {
    hold_steady();
    if (run_.get_options().preload_method == PreloadMethod::kComputed) {
      catch_up();
      run_.finish();
      return add_targets();
    }
    back_up("full backup");
    repair_damaged_page();
    correct_page_that_a_write_reads();
    correct_page_that_verify_finds();
    back_up("incremental backup");
    catch_up();
    back_up("incremental backup");
    run_.finish();
    write_backup();
    add_targets();
    compare_hashes();
  }

 private:
  struct Transfer {
    const Phase* phase;
    double size_mib;
    const Phase* detection = nullptr;
  };

  void hold_steady() {
    run_.hold_transition("steady", run_.get_rate(), run_.get_seconds(kAbsenceSeconds) / 10);
  }

  std::string run_subcommand(std::vector<std::string> arguments, int expected_exit_code = 0) {
    const auto [exit_code, output] = cluster_.run_subcommand(arguments);
    if (exit_code == expected_exit_code) return output;
    throw std::runtime_error(fmt::format("quorate {} exited with {}:\n{}", arguments[0], exit_code, output));
  }

  std::string read_log(size_t offset = 0) const {
    std::ifstream file(cluster_.get_log_path(node_.name));
    file.seekg(static_cast<std::streamoff>(offset));
    return {std::istreambuf_iterator<char>(file), {}};
  }

  double fetch_received_mib() const {
    MetricsByNode metrics = fetch_metrics(run_.get_topology());
    return metrics[node_.name]["quorate_snapshot_received_bytes_total"] / kMiB;
  }

  // The repair's phase begins once a statement or `verify` has met the damage.
  void time_repair(const std::string& name, PageDamage damage,
                   absl::FunctionRef<void(const std::string& condition)> detect_damage) {
    const size_t log_size = read_log().size();
    const double initial_mib = fetch_received_mib();
    const Phase& detection = run_.begin_phase("detect " + name, run_.get_rate());
    const auto [user_id, receipt_id] = damager_.damage_receipt(damage);
    const std::string condition = fmt::format("user_id = {} AND receipt_id = {}", user_id, receipt_id);
    detect_damage(condition);
    const Phase& phase = run_.begin_phase(name, run_.get_rate());
    const bool restarts = damage == PageDamage::kRow;
    wait_until(name + " is repaired", [&] {
      return read_log(log_size).find(restarts ? "serves SQL" : "damaged pages in place") != std::string::npos;
    });
    const double received_mib =
        restarts ? parse_received_mib(read_log(log_size)) : fetch_received_mib() - initial_mib;
    wait_for_catch_up(run_, node_.name);
    SqlClient client(run_.get_topology(), {node_});
    if (client.execute("SELECT note FROM receipts WHERE " + condition).get_text(0, 0) !=
        compute_receipt(receipt_id).note)
      throw std::runtime_error(fmt::format("node {} still has a wrong row where {}", node_.name, condition));
    repairs_.push_back({&phase, received_mib, &detection});
    hold_steady();
  }

  void repair_damaged_page() {
    time_repair("damaged page", PageDamage::kChecksum, [this](const std::string& condition) {
      SqlClient(run_.get_topology(), {node_}).execute("SELECT note FROM receipts WHERE " + condition);
    });
  }

  void correct_page_that_a_write_reads() {
    time_repair("wrong row, write", PageDamage::kRow, [this](const std::string& condition) {
      SqlClient(run_.get_topology(), {run_.wait_for_master()})
          .execute("UPDATE receipts SET note = note WHERE " + condition);
    });
  }

  void correct_page_that_verify_finds() {
    time_repair("wrong row, verify", PageDamage::kRow, [this](const std::string&) {
      run_subcommand({"verify", "--in-place", "--max-rate", kMaxRate}, /*expected_exit_code=*/1);
    });
  }

  // Returns the backup's directory.
  fs::path write_backup() {
    fs::path directory = cluster_.get_directory() / fmt::format("backup-{}", backups_.size());
    std::vector<std::string> arguments{"backup", "--output", directory, "--max-rate", kMaxRate};
    if (!backups_.empty()) arguments.insert(arguments.end(), {"--base", backups_.back()});
    run_subcommand(std::move(arguments));
    return backups_.emplace_back(std::move(directory));
  }

  void back_up(const std::string& name) {
    const Phase& phase = run_.begin_phase(name, run_.get_rate());
    copies_.push_back({&phase, get_size_mib(write_backup())});
    hold_steady();
  }

  // The node is killed again once its delta has begun to arrive.
  void catch_up() {
    cluster_.kill_nodes(node_.name);
    run_.hold_phase("without " + node_.name, run_.get_rate(), run_.get_seconds(kAbsenceSeconds));
    const Phase& phase = run_.begin_phase("catch-up", run_.get_rate());
    const fs::path incoming_path = cluster_.get_data_directory(node_.name) / "incoming";
    cluster_.start_nodes(node_.name);
    double received_mib = 0;
    const auto has_caught_up_or_received = [&](double max_mib) {
      received_mib = std::max(received_mib, get_size_mib(incoming_path));
      return received_mib > max_mib || has_caught_up(run_.get_status(), node_.name, run_.get_rate());
    };
    wait_until("a delta arrives", [&] { return has_caught_up_or_received(kMibBeforeKill); });
    cluster_.kill_nodes(node_.name);
    cluster_.start_nodes(node_.name);
    wait_until("the node has caught up", [&] { return has_caught_up_or_received(INFINITY); });
    wait_for_catch_up(run_, node_.name);
    copies_.push_back({&phase, received_mib});
    hold_steady();
  }

  void add_targets() {
    const fs::path database_path = get_database_path();
    const double data_mib =
        static_cast<double>(
            storage::read_manifest(get_posix_file_system(), database_path.parent_path())->page_count) *
        storage::kPageBytes / kMiB;
    for (const auto& [phase, size_mib, detection] : repairs_) {
      run_.expect_at_most(fmt::format("{}: repair, after {:.2f} s of detection", phase->name,
                                      detection->get_window().get_seconds()),
                          phase->get_window().get_seconds(), 60, "s");
      run_.expect_at_most(
          fmt::format("{}: {:.0f} KiB moved, of {:.0f} MiB", phase->name, size_mib * 1024, data_mib),
          100 * size_mib / data_mib, 5, "%");
    }
    for (const auto& [phase, size_mib, detection] : copies_) {
      // A node with little to catch up on replays the log instead.
      if (size_mib > 0) {
        run_.expect_at_least(fmt::format("{}: {:.0f} MiB in {:.1f} s", phase->name, size_mib,
                                         phase->get_window().get_seconds()),
                             phase->to_rate(size_mib), 20, "MiB/s");
      }
    }
  }

  void compare_hashes() {
    fmt::print(stderr, "Comparing the nodes' pages, and the restored chain of {} backups\n", backups_.size());
    run_subcommand({"verify", "--in-place", "--max-rate", kMaxRate});
    cluster_.terminate_nodes("all");
    const auto expected_hashes =
        hash_state(cluster_.get_data_directory(node_.name), cluster_.get_config(), node_.name);
    const fs::path restored_directory = cluster_.get_directory() / "restored";
    run_subcommand(
        {"restore", "--input", backups_.back(), "--node", node_.name, "--data-dir", restored_directory});
    if (hash_state(restored_directory, cluster_.get_config(), node_.name) != expected_hashes)
      throw std::runtime_error(fmt::format("the restored backups differ from node {}", node_.name));
  }

  fs::path get_database_path() const {
    return cluster_.get_data_directory(node_.name) / "state" / execution::kPagesDirectoryName /
           storage::kDatabaseFileName;
  }

  static constexpr double kMibBeforeKill = 20;

  Run& run_;
  dev::LocalCluster& cluster_ = run_.get_cluster();
  const NodeConfig node_;
  ReceiptDamager damager_{get_database_path(), run_.get_options().preloaded_user_count};
  std::vector<fs::path> backups_;
  std::vector<Transfer> repairs_;
  std::vector<Transfer> copies_;
};

void configure_repair(RunOptions& options) {
  options.seconds = options.seconds.value_or(kAbsenceSeconds);
  options.further_seconds = 60;
  options.preload_method = options.preload_method.value_or(PreloadMethod::kStored);
  if (options.preload_method == PreloadMethod::kSql)
    throw std::runtime_error("scenario repair needs --preload stored or computed");
  if (options.preload_method == PreloadMethod::kStored && options.preloaded_user_count == 0)
    options.preloaded_user_count = kDefaultUserCount;
  // A delta cannot be added to computed request IDs.
  options.preloaded_request_id_count = options.preloaded_request_id_count.value_or(0);
  std::optional<size_t>& log_retention_bytes = options.deployment.local.log_retention_bytes;
  log_retention_bytes = log_retention_bytes.value_or(kMiB);
}

}  // namespace

Scenario get_repair_scenario() {
  return {"repair", "A follower has wrong pages, and misses the log; backups are restored",
          Scenario::Requirement::kLocalQuorate, [](Run& run) { RepairScenario(run).play(); },
          configure_repair};
}

}  // namespace quorate::bench
