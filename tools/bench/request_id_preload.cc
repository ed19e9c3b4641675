#include "tools/bench/request_id_preload.h"

#include <cstring>

#include "execution/replica.h"
#include "node/data_directory.h"
#include "sql/request_ids/request_record.h"
#include "tools/bench/parallel.h"
#include "tools/bench/random.h"
#include "tools/bench/receipt.h"

namespace quorate::bench {
namespace {

constexpr size_t kStoreMemoryBytes = kGiB;
constexpr size_t kRecordsPerWrite = 1000;

storage::RecordWrite make_record(uint64_t seed, uint64_t number) {
  const uint64_t bits = Random(~seed, number).draw_bits();
  sql::Fingerprint raw_fingerprint;
  std::memcpy(raw_fingerprint.data(), &bits, raw_fingerprint.size());
  sql::Fingerprint converted_fingerprint;
  const uint64_t other_bits = Random(bits, number).draw_bits();
  std::memcpy(converted_fingerprint.data(), &other_bits, converted_fingerprint.size());
  const sql::StatementResult result{"CALL", {{.name = "enqueue_unique"}}, {static_cast<int64_t>(number)}};
  return {sql::make_request_key("admin", generate_request_id(seed, number).data()),
          sql::encode_request_record(raw_fingerprint, converted_fingerprint, result)};
}

}  // namespace

void preload_request_ids(dev::LocalCluster& cluster, uint64_t seed, uint64_t request_id_count) {
  cluster.terminate_nodes("all");
  const ClusterConfig& config = cluster.get_config();
  run_in_parallel(config.nodes.size(), [&](size_t node_index) {
    const std::string& name = config.nodes[node_index].name;
    const node::DataDirectory directory(get_posix_file_system(), cluster.get_data_directory(name),
                                        config.name, name);
    storage::RecordStore store(directory.get_state_path() / execution::kRecordsDirectoryName,
                               kStoreMemoryBytes);
    std::vector<storage::RecordWrite> writes;
    for (uint64_t number = 1; number <= request_id_count; ++number) {
      writes.push_back(make_record(seed, number));
      if (writes.size() < kRecordsPerWrite && number < request_id_count) continue;
      store.apply(store.get_applied_index(), writes);
      writes.clear();
    }
    store.flush();
  });
  cluster.start_nodes("all");
  cluster.wait_until_healthy("all", std::chrono::minutes(1));
}

}  // namespace quorate::bench
