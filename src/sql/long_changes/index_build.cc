#include "sql/long_changes/index_build.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/functions/collations.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/table_names.h"
#include "sql/direct/btree_cursor.h"
#include "sql/long_changes/entry_sorter.h"
#include "sql/long_changes/foreign_entries.h"
#include "sql/long_changes/garbage.h"
#include "sql/long_changes/row_tracker.h"
#include "sql/schema/relation_size.h"
#include "sqlite/authorizer.h"
#include "sqlite/nondeterministic_error.h"
#include "sqlite/sqlite_value.h"

namespace quorate::sql {
namespace {

using direct::BtreeCursor, direct::Bytes, direct::Fallback, direct::KeyOrder, direct::kRecordSlackBytes;

constexpr size_t kMaxSortBytes = 128 * kMiB;
constexpr uint64_t kBatchRowCount = 64;
constexpr size_t kMaxStepBytes = 192 * kKiB;
constexpr size_t kMaxViewCount = 64;

struct IndexSpecification {
  bool is_unique = false;
  std::string body;
  std::vector<std::string> columns;  // Those that `body` names.
  std::string identities;            // From describe_identities.
};

std::string describe_identities(TransactionContext& context, const std::string& table,
                                std::span<const std::string> columns, std::string_view body) {
  return describe_tracked_columns(context, table, columns) + describe_named_enums(context.schema, body);
}

// SteppedChange::state.
struct BuildState {
  std::string last_record;  // Of the last step. A new master needs only the entries above it.
  uint64_t entry_count = 0;
};

std::string get_tombstones_name(const SteppedChange& change) {
  return fmt::format("{}tombstones_{}", kInternalPrefix, change.id);
}

Bytes view_bytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

// A list of records, each after its size.
void append_record(std::string& records, Bytes record) {
  uint8_t size[direct::kMaxVarintBytes];
  records.append(size, direct::write_varint(size, record.size()));
  records.append(reinterpret_cast<const char*>(record.data()), record.size());
}

// Readable slack follows each record.
void visit_records(std::string records, absl::FunctionRef<void(Bytes)> visit) {
  const size_t size = records.size();
  records.resize(size + kRecordSlackBytes);
  const Bytes bytes = view_bytes(records).first(size);
  for (const uint8_t* input = bytes.data(); input < bytes.data() + size;) {
    const size_t record_size = direct::read_varint(input);
    visit({input, record_size});
    input += record_size;
  }
}

[[noreturn]] void throw_unbuildable(const SteppedChange& change, std::string_view reason) {
  throw SqlException(
      Error{.sqlstate = sqlstate::kProgramLimitExceeded,
            .message = fmt::format("cannot build the index {} in steps: {}",
                                   quote_for_message(change.request.subject), reason),
            .hint = fmt::format("An entry may have {} bytes. Index a hash of a longer value, or SET "
                                "quorate.stepped_change_threshold = off.",
                                direct::kMaxValueBytes)});
}

// The query of the index's entries, which also describes the index.
class EntryScan {
 public:
  EntryScan(Connection& connection, const std::string& index)
      : statement_(connection.prepare_statement("REINDEX main." + quote_identifier(index)).handle) {
    SqliteInstruction open{};
    int address = 0;
    do sqlite3_get_instruction(statement_.get(), nullptr, ++address, &open);
    while (std::string_view(open.opcode) != "OpenRead");
    root_ = static_cast<storage::PageNumber>(open.p2);
    std::vector<FieldOrder> fields(open.field_count);
    for (int index_of_field = 0; FieldOrder & field : fields)
      sqlite3_get_field_order(statement_.get(), nullptr, address, index_of_field++, &field);
    order_ = KeyOrder(std::move(fields), open.field_count);
  }

  sqlite3_stmt* get_statement() const { return statement_.get(); }
  storage::PageNumber get_root() const { return root_; }
  const KeyOrder& get_order() const { return order_; }

  // In a key, a virtual column or the predicate.
  bool has_function_call() const {
    int register_count = 0;
    int cursor_count = 0;
    const int size = sqlite3_get_program_size(statement_.get(), nullptr, &register_count, &cursor_count);
    for (int address = 0; address < size; ++address) {
      SqliteInstruction instruction{};
      sqlite3_get_instruction(statement_.get(), nullptr, address, &instruction);
      const std::string_view opcode = instruction.opcode;
      if (opcode == "Function" || opcode == "PureFunc") return true;
    }
    return false;
  }

 private:
  StatementHandle statement_;
  storage::PageNumber root_ = 0;
  KeyOrder order_;
};

// The comparator of an enum or a locale belongs to one connection, and so cannot serve a whole sort.
bool is_static_collation(const FieldOrder& field) {
  return field.collation == nullptr || std::ranges::any_of(get_collations(), [&](const Collation& collation) {
           return &collation == field.collation;
         });
}

// Adds the entries above `last_record` to a sorter, from one snapshot after another.
class TableScanner {
 public:
  TableScanner(const KeyOrder& order, std::string last_record, EntrySorter& sorter)
      : order_(order), last_record_(std::move(last_record)), sorter_(sorter) {
    const size_t size = last_record_.size();
    last_record_.resize(size + kRecordSlackBytes);
    if (size != 0) direct::unpack_record(view_bytes(last_record_).first(size), last_entry_);
  }

  bool is_finished() const { return is_finished_; }
  uint64_t get_row_count() const { return row_count_; }
  uint64_t get_entry_count() const { return entry_count_; }

  // After an error of the snapshot, the next call goes on behind the last batch.
  void scan_rows(Connection& connection, const SteppedChange& change, Duration duration) {
    const EntryScan scan(connection, get_built_index_name(change));
    sqlite3_stmt* const statement = scan.get_statement();
    const Row first_key = row_key_;  // SQLite does not copy it.
    if (!first_key.empty()) bind_values(statement, first_key);
    const TimePoint deadline = Clock::now() + duration;
    do scan_batch(connection, change, statement);
    while (!is_finished_ && Clock::now() < deadline);
  }

 private:
  void scan_batch(Connection& connection, const SteppedChange& change, sqlite3_stmt* statement) {
    std::string records;
    uint64_t row_count = 0;
    for (; row_count < kBatchRowCount && !(is_finished_ = !connection.step_statement(statement));
         ++row_count) {
      const Datum record = view_value(sqlite3_column_value(statement, 0));
      if (!record.has_bytes()) continue;  // A partial index lacks the row.
      if (record.size > direct::kMaxValueBytes) throw_unbuildable(change, "an entry is too long");
      append_record(records, direct::get_record_bytes(record));
    }
    Row row_key;
    for (int index = 1; index < sqlite3_data_count(statement); ++index)
      row_key.push_back(copy_value(sqlite3_column_value(statement, index)));
    visit_records(std::move(records), [&](Bytes record) {
      if (!last_entry_.empty() && direct::compare_record(record, last_entry_, order_) <= 0) return;
      sorter_.add_record(record);
      ++entry_count_;
    });
    row_key_ = std::move(row_key);
    row_count_ += row_count;
  }

  const KeyOrder& order_;
  std::string last_record_;
  std::vector<Datum> last_entry_;  // Its fields.
  EntrySorter& sorter_;
  Row row_key_;  // Of the last row that has been scanned.
  uint64_t row_count_ = 0;
  uint64_t entry_count_ = 0;
  bool is_finished_ = false;
};

// Every node stores the master's entries, and its queries would miss those that it computes differently.
void check_same_libraries(const ChangeDriver& driver) {
  const std::string peer_description = driver.describe_peer_with_other_libraries();
  if (peer_description.empty()) return;
  throw SqlException(Error{
      .sqlstate = sqlstate::kObjectNotInPrerequisiteState,
      .message = fmt::format("cannot build the index {} in steps, because it calls a function and {}",
                             quote_for_message(driver.get_change().request.subject), peer_description),
      .hint = "Install the same libraries on all nodes, or SET quorate.stepped_change_threshold = off."});
}

void submit_entries(ChangeDriver& driver, EntrySorter& sorter, ChangeProgress progress,
                    bool has_function_call) {
  for (Bytes record = sorter.read_record(); !record.empty();) {
    if (has_function_call) check_same_libraries(driver);
    std::string records;
    size_t count = 0;
    for (const size_t max_count = driver.get_step_unit_count();
         !record.empty() && count < max_count && records.size() < kMaxStepBytes; ++count) {
      append_record(records, record);
      record = sorter.read_record();
    }
    progress.done_count += count;
    driver.report_progress(progress);
    driver.submit_step(std::move(records), count);
  }
}

struct DuplicateKey {};

[[noreturn]] void throw_duplicate(TransactionContext& context, const ChangeRequest& request) {
  const std::string name = split_stored_name(context.schema, request.subject).name;
  throw SqlException(Error{.sqlstate = sqlstate::kUniqueViolation,
                           .message = "could not create unique index " + quote_for_message(name),
                           .detail = "Two rows have the same key.",
                           .table = split_stored_name(context.schema, request.table).name,
                           .constraint = name});
}

// Inserts ascending entries. Methods throw Fallback and DuplicateKey.
class EntryInserter {
 public:
  EntryInserter(TransactionContext& context, const SteppedChange& change)
      : scan_(context.connection, get_built_index_name(change)) {
    if (scan_.has_function_call()) check_foreign_entries(context);
    const auto [is_unique, body, columns, identities] = decode<IndexSpecification>(change.request.definition);
    if (is_unique) {
      const IndexDefinition definition = parse_index_body(body);
      unique_field_count_ = definition.keys.size();
      // See patches/sqlite/unique-key-options.patch.
      has_equal_nulls_ = has_token(body, [](const Token& token, const Token& next) {
        return token.is("NULLS") && next.is_any({"FIRST", "LAST"});
      });
    }
    const storage::PageNumber tombstones_root =
        EntryScan(context.connection, get_tombstones_name(change)).get_root();
    pages_.emplace(context.connection.get_pages());
    index_.open_tree(*pages_, scan_.get_root(), scan_.get_order(), /*is_for_write=*/true);
    tombstones_.open_tree(*pages_, tombstones_root, scan_.get_order(), /*is_for_write=*/false);
  }

  void insert_record(Bytes record) {
    if (pages_->get_view_count() > kMaxViewCount) {
      pages_->release_views();
      index_.view_pages_again();
      tombstones_.view_pages_again();
    }
    direct::unpack_record(record, key_);
    if (has_tombstone()) return;
    std::span<const Datum> searched_key = std::span(key_).first(unique_field_count_);
    if (searched_key.empty() || (!has_equal_nulls_ && std::ranges::any_of(searched_key, &Datum::is_null)))
      searched_key = key_;
    if (!index_.find_following_key(searched_key)) return index_.put_key(key_, record, /*reuses_search=*/true);
    if (index_.compare_key(key_) != 0) throw DuplicateKey();
  }

  void commit_changes() { pages_->commit_changes(); }

 private:
  // Keeps the cursor on the first tombstone that is not below the key.
  bool has_tombstone() {
    if (!has_more_tombstones_ || (*has_more_tombstones_ && tombstones_.compare_key(key_) < 0))
      has_more_tombstones_ = tombstones_.seek_bound(key_, /*is_forward=*/true, /*is_inclusive=*/true);
    return *has_more_tombstones_ && tombstones_.compare_key(key_) == 0;
  }

  const EntryScan scan_;
  size_t unique_field_count_ = 0;
  bool has_equal_nulls_ = false;
  std::optional<storage::StatementPages> pages_;
  BtreeCursor index_;
  BtreeCursor tombstones_;
  std::optional<bool> has_more_tombstones_;
  std::vector<Datum> key_;
};

class IndexBuildHandler final : public ChangeHandler {
  void begin_change(TransactionContext& context, SteppedChange& change) const override {
    const auto [is_unique, body, columns, identities] = decode<IndexSpecification>(change.request.definition);
    check_same_description(describe_identities(context, change.request.table, columns, body), identities);
    for (const std::string& name : {get_built_index_name(change), get_tombstones_name(change)}) {
      context.connection.run_query(fmt::format("CREATE {}INDEX {} ON {} {}", is_unique ? "UNIQUE " : "",
                                               quote_identifier(name), quote_identifier(change.request.table),
                                               body));
    }
    if (!std::ranges::all_of(EntryScan(context.connection, get_built_index_name(change)).get_order().fields,
                             is_static_collation))
      throw_unbuildable(change, "it has the collation of an enum or a locale");
    change.state = encode(BuildState());
  }

  void drive_change(ChangeDriver& driver) const override {
    const auto [last_record, done_count] = decode<BuildState>(driver.get_change().state);
    KeyOrder order;
    uint64_t estimated_row_count = 0;
    bool has_function_call = false;
    driver.read_snapshot([&](TransactionContext& context, const SteppedChange& change) {
      const EntryScan scan(context.connection, get_built_index_name(change));
      order = scan.get_order();
      has_function_call = scan.has_function_call();
      estimated_row_count = estimate_table_size(context, change.request.table).row_count;
    });
    EntrySorter sorter(order, std::min(get_memory_shares().limit_bytes / 64, kMaxSortBytes),
                       [&driver] { driver.check_interrupt(); });
    try {
      TableScanner scanner(order, last_record, sorter);
      while (!scanner.is_finished()) {
        if (has_function_call) check_same_libraries(driver);
        driver.report_progress({"building index: scanning table", scanner.get_row_count(),
                                std::max(scanner.get_row_count(), estimated_row_count)});
        driver.read_snapshot([&](TransactionContext& context, const SteppedChange& change) {
          scanner.scan_rows(context.connection, change, driver.get_snapshot_duration());
        });
      }
      submit_entries(
          driver, sorter,
          {"building index: loading tuples in tree", done_count, done_count + scanner.get_entry_count()},
          has_function_call);
    } catch (const Fallback& fallback) {
      throw_unbuildable(driver.get_change(), fallback.reason);
    }
  }

  void apply_step(TransactionContext& context, SteppedChange& change,
                  std::string_view payload) const override {
    auto state = decode<BuildState>(change.state);
    try {
      EntryInserter inserter(context, change);
      size_t last_size = 0;
      // An error of the pages, such as a full pool, is this node's alone.
      call_external([&] {
        visit_records(std::string(payload), [&](Bytes record) {
          inserter.insert_record(record);
          last_size = record.size();
          ++state.entry_count;
        });
        inserter.commit_changes();
      });
      state.last_record = payload.substr(payload.size() - last_size);
    } catch (const Fallback& fallback) {
      throw_unbuildable(change, fallback.reason);
    } catch (const DuplicateKey&) {
      throw_duplicate(context, change.request);
    }
    context.connection.revalidate_cached_pages();
    change.state = encode(state);
  }

  void undo_change(TransactionContext& context, const SteppedChange& change) const override {
    for (const std::string& name : {get_built_index_name(change), get_tombstones_name(change)})
      drop_hidden_index(context, name);
  }

  // The hidden indexes, and what decides the value of each column in their entries.
  std::string describe_dependencies(TransactionContext& context, const SteppedChange& change) const override {
    const std::string name = get_built_index_name(change);
    std::string description;
    for (const Row& row : context.connection.run_query("SELECT sql FROM sqlite_schema WHERE name IN (?1, ?2)",
                                                       {name, get_tombstones_name(change)}))
      description += get_text(row[0]) + "\n;";
    for (const Row& row : context.connection.run_query(
             "SELECT name, coll, \"desc\" FROM pragma_index_xinfo(?1) WHERE name NOT NULL", {name})) {
      description += fmt::format("{} {} {};", quote_identifier(get_text(row[0])),
                                 quote_identifier(get_text(row[1])), std::get<int64_t>(row[2]));
    }
    const std::vector<SchemaObject> objects = context.schema.list_table_objects(change.request.table);
    const auto table = std::ranges::find(objects, "table", &SchemaObject::type);
    if (table == objects.end()) return description;
    // The expression of a generated column names further columns.
    std::vector<StoredColumn> columns = parse_stored_table(table->sql).columns;
    const auto is_named = [&](const StoredColumn& column) { return has_name(description, column.name); };
    for (auto column = std::ranges::find_if(columns, is_named); column != columns.end();
         column = std::ranges::find_if(columns, is_named)) {
      description += fmt::format("{}\n{}\n{}\n{}\n;", column->type_sql, column->collation_sql,
                                 column->generated_sql, column->missing_sql);
      columns.erase(column);
    }
    const std::string labels =
        describe_named_enums(context.schema, decode<IndexSpecification>(change.request.definition).body);
    return labels.empty() ? description : description + hash_description(labels);
  }
};

}  // namespace

const ChangeHandler& get_index_build_handler() {
  static const IndexBuildHandler kHandler;
  return kHandler;
}

ChangeRequest make_index_request(TransactionContext& context, const std::string& table,
                                 const std::string& name, bool is_unique, std::string_view body) {
  IndexSpecification specification{is_unique, std::string(body)};
  for (const Row& column : run_pragma(context.connection, "table_xinfo", table)) {
    if (has_name(body, get_text(column[1]))) specification.columns.push_back(get_text(column[1]));
  }
  specification.identities = describe_identities(context, table, specification.columns, body);
  return {ChangeKind::kIndex, table, name, encode(specification)};
}

// A writer's duplicate is reported with the part behind the space.
std::string get_built_index_name(const SteppedChange& change) {
  return fmt::format("{}building_{} {}", kInternalPrefix, change.id, change.request.subject);
}

}  // namespace quorate::sql
