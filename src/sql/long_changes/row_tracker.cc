#include "sql/long_changes/row_tracker.h"

#include <fmt/ranges.h>
#include <xxhash.h>

#include "base/sqlstate.h"
#include "dialect/resolve/scope.h"
#include "dialect/signatures/volatility.h"
#include "dialect/syntax/table_names.h"
#include "sql/long_changes/garbage.h"
#include "sql/schema/relation_size.h"
#include "sql/schema/table_storage.h"
#include "sqlite/authorizer.h"

namespace quorate::sql {
namespace {

// The statement processes the keys that remain, while the table's writers wait. The master ends once they are
// at most so many, and writers add them about as fast as it can see them go.
constexpr uint64_t kMaxRemainingKeyCount = 16'384;

std::string make_table_name(int64_t change_id) {
  return fmt::format("{}{}", kTrackerPrefix, change_id);
}

// Above twice kMaxRemainingKeyCount, it is an estimate.
uint64_t count_recorded_keys(ChangeDriver& driver) {
  constexpr uint64_t kMaxExactCount = 2 * kMaxRemainingKeyCount;
  uint64_t count = 0;
  driver.read_snapshot([&](TransactionContext& context, const SteppedChange& change) {
    const std::string table = make_table_name(change.id);
    const std::string query =
        fmt::format("SELECT count(*) FROM (SELECT 1 FROM {} LIMIT {})", table, kMaxExactCount);
    count = std::get<int64_t>(context.connection.run_query(query).at(0).at(0));
    if (count == kMaxExactCount) count = std::max(count, estimate_table_size(context, table).row_count);
  });
  return count;
}

}  // namespace

RowTracker::RowTracker(Connection& connection, int64_t change_id, std::span<const std::string> key)
    : connection_(connection), name_(make_table_name(change_id)), key_(key.begin(), key.end()) {
  for (size_t index = 0; index < key.size(); ++index) columns_.push_back(fmt::format("key_{}", index));
}

void RowTracker::create_table() {
  connection_.run_query(fmt::format("CREATE TABLE {0} ({1}, PRIMARY KEY ({1})) WITHOUT ROWID", name_,
                                    fmt::join(columns_, ", ")));
}

void RowTracker::add_trigger(const std::string& table, std::string_view event, std::string_view body) {
  connection_.run_query(fmt::format("CREATE TRIGGER {}_{} AFTER {} ON {} BEGIN {} END", name_,
                                    trigger_count_++, event, quote_identifier(table), body));
}

void RowTracker::drop_objects(TransactionContext& context, int64_t change_id) {
  const std::string name = make_table_name(change_id);
  for (const Row& row : context.connection.run_query(
           "SELECT name FROM sqlite_schema WHERE type = 'trigger' AND name GLOB ?1", {name + "_*"}))
    context.connection.run_query("DROP TRIGGER " + get_text(row[0]));
  if (has_internal_table(context.connection, name.c_str())) drop_hidden_table(context, name);
}

std::string RowTracker::format_insert(std::string_view query) const {
  return fmt::format("INSERT INTO {} {} ON CONFLICT DO NOTHING;", name_, query);
}

void RowTracker::remove_keys(size_t max_count,
                             absl::FunctionRef<void(const std::string&, const Row&)> process) const {
  KeyScan scan = KeyScan::start(connection_, name_, columns_);
  if (scan.is_finished()) return;
  const KeyRange range = scan.take_range(connection_, name_, columns_, max_count);
  const std::string keys = fmt::format("FROM {} WHERE {}", name_, range.format_condition(columns_));
  process(fmt::format("{} IN (SELECT * {})", format_key(key_), keys), range.parameters);
  connection_.run_query("DELETE " + keys, range.parameters);
}

uint64_t submit_row_count(ChangeDriver& driver) {
  const uint64_t row_count = driver.get_step_unit_count();
  driver.submit_step(encode(TrackerStep(row_count)), row_count);
  return row_count;
}

void drain_recorded_rows(ChangeDriver& driver, const std::string& phase) {
  for (uint64_t done_count = 0, previous_count = UINT64_MAX;;) {
    driver.wait_for_steps();
    const uint64_t count = count_recorded_keys(driver);
    if (count == 0 || (count <= kMaxRemainingKeyCount && count > previous_count / 2)) return;
    previous_count = count;
    for (const uint64_t end_count = done_count + count; done_count < end_count;
         done_count += submit_row_count(driver))
      driver.report_progress({phase, done_count, end_count});
  }
}

std::string describe_tracked_columns(TransactionContext& context, const std::string& table,
                                     std::span<const std::string> columns) {
  CatalogStore& store = context.schema.get_store();
  const std::optional<CatalogEntry> entry = store.find_entry({ObjectKind::kTable}, table);
  if (!entry) return "";
  std::string description = fmt::format("{} {}", entry->oid, format_key(find_row_key(context, table)));
  const std::vector<CatalogEntry> entries = store.list_children(entry->oid, ObjectKind::kColumn);
  for (const std::string& name : columns) {
    const CatalogEntry* column = find_by_name(entries, name);
    description += fmt::format(" {}", column != nullptr ? column->oid : 0);
  }
  return description;
}

std::string describe_named_enums(SchemaCache& schema, std::string_view text) {
  std::string description;
  for (const CatalogEntry& entry : schema.get_store().list_enums()) {
    const auto type = static_cast<Type>(entry.oid);
    if (text.find(format_enum_name(type)) == std::string_view::npos &&
        text.find(format_enum_name(get_array_type(type))) == std::string_view::npos)
      continue;
    description += fmt::format(" {}:", entry.oid);
    for (const auto& [label, position] : schema.find_enum(type)->positions)
      description += fmt::format("{}={},", quote_literal(label), position);
  }
  return description;
}

bool needs_session(std::string_view translation) {
  return has_token(translation, [](const Token& token, const Token& next) {
    if (!token.is_identifier() || !next.is("(")) return false;
    const std::string name = to_lower(unquote_token(token));
    std::string_view bare_name = name;
    consume_prefix(bare_name, "quorate_");
    return Token{.text = bare_name}.is_any(
               {"nextval", "currval", "lastval", "current_user", "current_database", "current_setting"}) ||
           bare_name.starts_with("pg_") || get_function_volatility(name) == Volatility::kEffect;
  });
}

std::string hash_description(std::string_view description) {
  return fmt::to_string(XXH3_64bits(description.data(), description.size()));
}

void check_same_description(std::string_view committed, std::string_view requested) {
  if (committed != requested)
    throw SqlException(sqlstate::kObjectNotInPrerequisiteState,
                       "the schema change depends on uncommitted definitions");
}

}  // namespace quorate::sql
