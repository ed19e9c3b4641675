#include "node/verification/record_digest.h"

#include <bit>
#include <map>

#include "sql/jobs/job_record.h"
#include "sql/request_ids/request_record.h"
#include "storage/background_work.h"

namespace quorate::node {
namespace {

constexpr size_t kRecordsPerScan = 128;

std::string_view describe_record_kind(char kind) {
  switch (kind) {
    case sql::kPendingJobKind:
    case sql::kFailedJobKind:
    case sql::kCommittedJobKind:
    case sql::kUniqueJobKind:
      return "jobs";
    default:
      return "sequences and counters";
  }
}

std::vector<NamedDigest> hash_sorted_records(const storage::RecordReader& reader,
                                             const std::function<void(size_t)>& pace) {
  std::map<std::string_view, PartHasher> parts;
  for (char kind = '!'; kind <= '~'; ++kind) {
    const std::string end(1, static_cast<char>(kind + 1));
    for (std::string begin(1, kind);;) {
      const std::vector<storage::Record> records = reader.scan_records(begin, end, kRecordsPerScan);
      if (records.empty()) break;
      size_t byte_count = 0;
      for (const storage::Record& record : records) {
        parts[describe_record_kind(kind)].add_item(record);
        byte_count += record.key.size() + record.value.size();
      }
      pace(byte_count);
      begin = records.back().key + '\0';
    }
  }
  std::vector<NamedDigest> digests;
  digests.reserve(parts.size());
  for (auto& [part, hasher] : parts) digests.push_back({std::string(part), hasher.take_digest()});
  return digests;
}

}  // namespace

std::vector<NamedDigest> compute_record_digests(const storage::RecordStore& store,
                                                std::shared_ptr<const storage::RecordReader> snapshot,
                                                Index index, int64_t request_horizon_ms,
                                                const std::function<void(size_t)>& pace) {
  std::vector<NamedDigest> digests = hash_sorted_records(*std::exchange(snapshot, nullptr), pace);
  // Nodes store request IDs in different orders, so this adds up the digests of the records.
  sql::Hasher hasher;
  uint64_t record_count = 0;
  __uint128_t sum = 0;
  const auto add_record = [&](std::string_view key, std::string_view value) {
    if (sql::parse_request_time_ms(key).value_or(request_horizon_ms) < request_horizon_ms) return;
    hasher.add_values(key, value);
    sum += std::bit_cast<__uint128_t>(hasher.take_digest());
    ++record_count;
  };
  const storage::BackgroundWork work(Duration::max());
  store.visit_request_records(add_record, index, pace);
  if (record_count != 0) digests.push_back({"request IDs", {record_count, std::bit_cast<sql::Digest>(sum)}});
  return digests;
}

}  // namespace quorate::node
