#include "tools/bench/request_id_preload.h"

#include <cstring>

#include "sql/request_ids/request_record.h"
#include "storage/records/record_store.h"
#include "tools/bench/random.h"
#include "tools/bench/receipt.h"

namespace quorate::bench {
namespace {

constexpr uint64_t kSeed = 0;
constexpr size_t kStoreMemoryBytes = kGiB;
constexpr size_t kRecordsPerWrite = 1000;

storage::RecordWrite make_record(uint64_t number) {
  const uint64_t bits = Random(~kSeed, number).draw_bits();
  sql::Fingerprint raw_fingerprint;
  std::memcpy(raw_fingerprint.data(), &bits, raw_fingerprint.size());
  sql::Fingerprint converted_fingerprint;
  const uint64_t other_bits = Random(bits, number).draw_bits();
  std::memcpy(converted_fingerprint.data(), &other_bits, converted_fingerprint.size());
  const sql::StatementResult result{"CALL", {{.name = "enqueue_unique"}}, {static_cast<int64_t>(number)}};
  return {sql::make_request_key("admin", generate_request_id(kSeed, number).data()),
          sql::encode_request_record(raw_fingerprint, converted_fingerprint, result)};
}

}  // namespace

void store_request_ids(const std::filesystem::path& directory, uint64_t request_id_count) {
  storage::RecordStore store(directory, kStoreMemoryBytes);
  std::vector<storage::RecordWrite> writes;
  for (uint64_t number = 1; number <= request_id_count; ++number) {
    writes.push_back(make_record(number));
    if (writes.size() < kRecordsPerWrite && number < request_id_count) continue;
    store.apply(store.get_applied_index(), writes);
    writes.clear();
  }
  store.flush();
  store.wait_for_maintenance();
}

}  // namespace quorate::bench
