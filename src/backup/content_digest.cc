#include "backup/content_digest.h"

#include <fmt/ranges.h>

#include <bit>
#include <set>

#include "backup/interruption.h"
#include "backup/sqlite_database.h"
#include "dialect/syntax/statement.h"
#include "sql/hasher.h"
#include "sql/jobs/job_record.h"
#include "sql/request_ids/request_record.h"

namespace quorate::backup {
namespace {

constexpr size_t kRecordsPerScan = 128;

class PartHasher {
 public:
  template <typename Item>
  void add_item(const Item& item) {
    hasher_.add_values(item);
    ++item_count_;
  }
  PartDigest take_digest() { return {item_count_, hasher_.take_digest()}; }

 private:
  sql::Hasher hasher_;
  uint64_t item_count_ = 0;
};

using PartHashers = std::map<std::string, PartHasher>;

void hash_tables(const SqliteDatabase& database, PartHashers& parts) {
  for (const SchemaEntry& entry : database.list_schema()) {
    const std::string table = sql::quote_identifier(entry.table_name);
    parts["definition of " + table].add_item(entry);
    if (entry.type != "table") continue;
    PartHasher& rows = parts["table " + table];
    TableColumns columns = database.list_writable_columns(entry.name);
    std::ranges::copy(database.list_generated_columns(entry.name).names, std::back_inserter(columns.names));
    SqliteStatement scan = database.prepare_statement(format_select(entry.name, columns));
    for (sql::Row row; scan.read_row(row);) rows.add_item(row);
  }
}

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

void hash_records(const storage::RecordReader& reader, PartHashers& parts) {
  for (char kind = '!'; kind <= '~'; ++kind) {
    const std::string part(describe_record_kind(kind));
    const std::string end(1, static_cast<char>(kind + 1));
    for (std::string begin(1, kind);;) {
      const std::vector<storage::Record> records = reader.scan_records(begin, end, kRecordsPerScan);
      if (records.empty()) break;
      throw_if_interrupted();
      for (const storage::Record& record : records) parts[part].add_item(record);
      begin = records.back().key + '\0';
    }
  }
}

// Nodes store them in different orders, so this adds up the digests of the records.
PartDigest hash_request_records(const storage::RecordStore& store, int64_t request_horizon_ms) {
  sql::Hasher hasher;
  uint64_t record_count = 0;
  __uint128_t sum = 0;
  store.visit_request_records([&](std::string_view key, std::string_view value) {
    if (sql::parse_request_time_ms(key).value_or(request_horizon_ms) < request_horizon_ms) return;
    throw_if_interrupted();
    hasher.add_values(key, value);
    sum += std::bit_cast<__uint128_t>(hasher.take_digest());
    ++record_count;
  });
  return {record_count, std::bit_cast<sql::Digest>(sum)};
}

// nullopt stands for the nodes that lack the part.
using NodesByVersion = std::map<std::optional<PartDigest>, std::vector<std::string>>;

void list_part_differences(const std::string& part, const NodesByVersion& versions,
                           std::vector<std::string>& lines) {
  for (const auto& [version, names] : versions) {
    const auto is_as_common = [node_count = names.size()](const auto& other) {
      return other.second.size() >= node_count;
    };
    if (std::ranges::count_if(versions, is_as_common) == 1) continue;
    const std::string detail = version ? fmt::format("count {}, digest {:02x}", version->item_count,
                                                     fmt::join(std::span(version->digest).first(4), ""))
                                       : "missing";
    for (const std::string& name : names)
      lines.push_back(fmt::format("node {} differs in {} ({})", name, part, detail));
  }
}

}  // namespace

ContentDigest compute_content_digest(const std::filesystem::path& state_directory,
                                     const storage::RecordStore& records, int64_t request_horizon_ms) {
  const SqliteDatabase database = open_checkpoint(state_directory);
  if (const auto damage = database.find_damage(/*checks_indexes=*/true))
    throw CorruptionError(fmt::format("its database is inconsistent: {}; REINDEX repairs an index", *damage));
  PartHashers parts;
  hash_tables(database, parts);
  hash_records(records, parts);
  ContentDigest digest;
  if (const PartDigest requests = hash_request_records(records, request_horizon_ms); requests.item_count != 0)
    digest.emplace("request IDs", requests);
  for (auto& [part, hasher] : parts) digest.emplace(part, hasher.take_digest());
  return digest;
}

std::vector<std::string> list_differences(const std::map<std::string, ContentDigest>& digests) {
  std::set<std::string> parts;
  for (const auto& [name, digest] : digests) {
    for (const auto& [part, part_digest] : digest) parts.insert(part);
  }
  std::vector<std::string> lines;
  for (const std::string& part : parts) {
    NodesByVersion versions;
    for (const auto& [name, digest] : digests) {
      versions[digest.contains(part) ? std::optional(digest.at(part)) : std::nullopt].push_back(name);
    }
    list_part_differences(part, versions, lines);
  }
  return lines;
}

}  // namespace quorate::backup
