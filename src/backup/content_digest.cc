#include "backup/content_digest.h"

#include <fmt/ranges.h>

#include <set>

#include "backup/interruption.h"
#include "backup/sqlite_database.h"
#include "dialect/syntax/statement.h"
#include "sql/long_changes/garbage.h"
#include "sqlite/authorizer.h"

namespace quorate::backup {
namespace {

using node::PartHasher;
using PartHashers = std::map<std::string, PartHasher>;

// The rows of these tables differ between page layouts.
bool holds_page_numbers(const std::string& table) {
  return table == sql::kGarbageTable || table.starts_with(fmt::format("{}load_", sql::kInternalPrefix));
}

void hash_tables(const SqliteDatabase& database, PartHashers& parts) {
  for (const SchemaEntry& entry : database.list_schema()) {
    const std::string table = sql::quote_identifier(entry.table_name);
    parts["definition of " + table].add_item(entry);
    if (entry.type != "table" || holds_page_numbers(entry.name)) continue;
    PartHasher& rows = parts["table " + table];
    TableColumns columns = database.list_writable_columns(entry.name);
    std::ranges::copy(database.list_generated_columns(entry.name).names, std::back_inserter(columns.names));
    SqliteStatement scan = database.prepare_statement(format_select(entry.name, columns));
    for (sql::Row row; scan.read_row(row);) rows.add_item(row);
  }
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
  database.register_enum_collations();
  if (const auto damage = database.find_damage(/*checks_indexes=*/true))
    throw CorruptionError(fmt::format("its database is inconsistent: {}; REINDEX repairs an index", *damage));
  PartHashers parts;
  hash_tables(database, parts);
  ContentDigest digest;
  for (auto& [part, part_digest] :
       node::compute_record_digests(records, records.open_snapshot(), records.get_applied_index(),
                                    request_horizon_ms, [](size_t) { throw_if_interrupted(); }))
    digest.emplace(std::move(part), part_digest);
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
