#include "sql/sequence_functions.h"

#include <fmt/format.h>

#include <ranges>

#include "base/sqlstate.h"
#include "dialect/resolve/scope.h"
#include "sql/privilege_check.h"
#include "sql/request_ids/request_record.h"
#include "sql/schema/definition_support.h"
#include "sqlite/authorizer.h"
#include "sqlite/nondeterministic_error.h"

namespace quorate::sql {
namespace {

// An expectation names the state that setval replaced as "!<first counter> <counter>", with its offset.
constexpr std::string_view kReplacedStatePrefix = "!";
// It names the call itself as "+<first counter>", with the new offset.
constexpr std::string_view kCallPrefix = "+";
// A precondition of an update: a state, in the same form, that must still be current.
constexpr std::string_view kRequiredStatePrefix = "^";

const SequenceState& get_state(TransactionContext& context, const std::string& first_counter) {
  for (const SequenceChanges* states : {&context.sequences.changed, &context.sequences.replayed}) {
    if (const auto found = states->find(first_counter); found != states->end()) return found->second;
  }
  return context.schema.get_sequence_state(first_counter);
}

KeyDraw describe_key_draw(TransactionContext& context, const std::string& first_counter) {
  const bool is_small = context.schema.is_small_sequence(first_counter);
  if (!context.inputs.is_recording()) return {.is_small = is_small};
  const auto has_sequence = [&](const std::string& table_name) {
    const Table* table = context.schema.find_table(table_name);
    return table != nullptr && std::ranges::any_of(table->columns, [&](const TableColumn& column) {
             return column.default_expression.find(first_counter) != std::string::npos;
           });
  };
  return {.is_small = is_small,
          .follows_query = std::ranges::any_of(context.sequences.queried_tables, has_sequence)};
}

int64_t draw_value(TransactionContext& context, const std::string& first_counter, bool is_named = false) {
  context.check_may_write("nextval()", Role::kReadWrite);
  if (!is_sequence_name(first_counter)) {
    throw SqlException(sqlstate::kUndefinedTable,
                       fmt::format("sequence \"{}\" does not exist", first_counter));
  }
  context.has_drawn_serial_key = true;
  const SequenceState& state = get_state(context, first_counter);
  const KeyDraw key = describe_key_draw(context, first_counter);
  // A sequence with other options than the defaults has left its first counter. A column checks its own
  // range.
  const SequenceOptions options = is_named || state.counter != first_counter
                                      ? context.schema.get_counter_options(first_counter)
                                      : SequenceOptions();
  const int64_t step_count = context.inputs.draw_sequence_value(state.counter, key);
  DrawnValues& step_counts = context.sequences.drawn_step_counts;
  if (step_count > step_counts.find_value(state.counter).value_or(0))
    step_counts.record_value(state.counter, step_count, /*is_drawn=*/true);
  const std::optional<int64_t> value = options.advance_value(state.offset, step_count);
  if (!value) {
    throw SqlException(sqlstate::kSequenceGeneratorLimitExceeded,
                       fmt::format("nextval: reached {} value of the sequence",
                                   options.increment > 0 ? "maximum" : "minimum"));
  }
  if (is_named && context.inputs.is_recording() && !context.sequences.calls_setval)
    context.sequences.cached_values[state.counter] = step_count;
  context.sequences.drawn_values.record_value(first_counter, *value, /*is_drawn=*/true);
  return *value;
}

Value draw_named_value(TransactionContext& context, std::span<Value> arguments) {
  const ColumnSequence& sequence = context.schema.get_sequence(get_text(arguments[0]));
  check_privileges(context, ObjectKind::kSequence, sequence.name, kUsage | kUpdate);
  // A cached value may be below keys that were issued earlier, so setval must not start from it.
  if (context.inputs.is_recording() && context.sequences.calls_setval) {
    const SequenceState& state = get_state(context, sequence.counter);
    context.inputs.discard_cached_values(state.counter);
    context.sequences.cached_values.erase(state.counter);
  }
  return draw_value(context, sequence.counter, /*is_named=*/true);
}

// `value` may be computed from the result of an earlier nextval. Throws unless that was the highest one
// issued.
void check_cached_value(TransactionContext& context, const SequenceState& state, int64_t value,
                        int64_t increment) {
  const auto cached = context.sequences.cached_values.extract(state.counter);
  if (cached.empty() || (__int128{value} - state.offset) / increment < cached.mapped()) return;
  const SequenceRange run = context.inputs.discard_cached_values(state.counter);
  if (cached.mapped() >= run.first && context.inputs.draw_sequence_value(state.counter) == run.last + 1)
    return;
  throw NondeterministicError{
      {.sqlstate = sqlstate::kSerializationFailure,
       .message = "setval follows a nextval whose value is below values that were issued elsewhere",
       .hint = "Retry the transaction, or call both functions in one statement."}};
}

// The expectation makes the master choose the counter of `state`, which has not been drawn from yet.
Statement make_update(const TransactionContext& context, const std::string& first_counter,
                      const SequenceState& state, const SequenceOptions& options) {
  const SequenceProgress& sequences = context.sequences;
  std::vector<SequenceValue> entries = {get_sequence_name_draw(state.counter),
                                        {std::string(kCallPrefix) + first_counter, state.offset},
                                        {fmt::format("{}{} {}", kRequiredStatePrefix, first_counter,
                                                     sequences.replaced_counters.at(first_counter))}};
  for (const std::string& key : {sequences.block_request_key, sequences.last_request_key}) {
    if (!key.empty()) entries.push_back({std::string(kUnusedRequestPrefix) + key});
  }
  const bool is_called = options.is_in_range(state.offset);
  const int64_t value = is_called ? state.offset : state.offset + options.increment;
  Hasher hasher;
  hasher.add_result({.tag = "SELECT 1", .columns = {{"setval", Type::kInt8}}, .values = {value}});
  const std::string text = "SELECT setval($1, $2, $3)";
  return {.text = context.temporary_schema.empty()
                      ? text
                      : append_search_path(text, context.temporary_schema, kPublicSchema),
          .parameters = {first_counter, value, int64_t{is_called}},
          .expectation =
              Expectation{.sequence_values = std::move(entries), .result_digest = hasher.take_digest()}};
}

// `entry_name` is that of any sequence value of an expectation.
void check_update_precondition(TransactionContext& context, std::string_view entry_name) {
  const auto throw_conflict = [](std::string message) {
    throw SqlException(Error{.sqlstate = sqlstate::kSerializationFailure,
                             .message = std::move(message),
                             .hint = "Retry the transaction."});
  };
  if (consume_prefix(entry_name, kRequiredStatePrefix)) {
    const auto [first_counter, counter] = split_once(entry_name, ' ');
    const ColumnSequence& sequence = context.schema.get_sequence(std::string(first_counter));
    if (context.schema.get_sequence_state(sequence.counter).counter != counter)
      throw_conflict("a concurrent transaction has called setval for the same sequence");
  } else if (consume_prefix(entry_name, kUnusedRequestPrefix) && context.records.read_record(entry_name)) {
    throw_conflict("another attempt with the same request ID has committed");
  }
}

Value set_value(TransactionContext& context, std::span<Value> arguments) {
  context.check_may_write("setval()", Role::kReadWrite);
  const ColumnSequence& sequence = context.schema.get_sequence(get_text(arguments[0]));
  check_privileges(context, ObjectKind::kSequence, sequence.name, kUpdate);
  convert_value(arguments[1], Type::kInt8);
  const int64_t value = std::get<int64_t>(arguments[1]);
  if (!sequence.options.is_in_range(value)) {
    throw SqlException(
        sqlstate::kNumericValueOutOfRange,
        fmt::format("setval: value {} is out of bounds for sequence \"{}\"", value, sequence.name));
  }
  if (arguments.size() == 3) convert_value(arguments[2], Type::kBoolean);
  const bool is_called = arguments.size() == 2 || std::get<int64_t>(arguments[2]) != 0;
  const SequenceValue call{std::string(kCallPrefix) + sequence.counter,
                           is_called ? value : get_restart_offset(value, sequence.options)};
  if (context.inputs.is_recording()) {
    const SequenceState& replaced = get_state(context, sequence.counter);
    check_cached_value(context, replaced, value, sequence.options.increment);
    if (!context.sequences.changed.contains(sequence.counter))
      context.sequences.replaced_counters[sequence.counter] = replaced.counter;
    context.inputs.record_value(
        {fmt::format("{}{} {}", kReplacedStatePrefix, sequence.counter, replaced.counter), replaced.offset});
    context.inputs.record_value(call);
  } else if (context.inputs.is_replaying()) {
    --context.sequences.remaining_call_counts[sequence.counter];
    context.sequences.replayed_calls.push_back(call);
  }
  context.sequences.changed[sequence.counter] = {context.schema.make_sequence_name(), call.value};
  if (is_called) context.sequences.drawn_values.record_value(sequence.counter, value, /*is_drawn=*/false);
  return value;
}

// currval, and without an argument lastval.
Value get_drawn_value(TransactionContext& context, std::span<Value> arguments) {
  const auto setting = std::ranges::find(context.settings, kDrawnValuesSetting, &SessionSetting::name);
  DrawnValues values =
      setting != context.settings.end() ? DrawnValues::parse_text(setting->value) : DrawnValues();
  values.merge_values(context.sequences.drawn_values);
  const ColumnSequence* sequence =
      arguments.empty() ? nullptr : &context.schema.get_sequence(get_text(arguments[0]));
  const std::optional<std::string> counter =
      sequence != nullptr ? sequence->counter : values.find_last_counter();
  if (sequence != nullptr) {
    check_privileges(context, ObjectKind::kSequence, sequence->name, kUsage | kSelect);
  } else if (const auto last = counter && context.needs_privilege_checks
                                   ? find_sequence(context.schema, *counter)
                                   : std::nullopt) {
    check_privileges(context, ObjectKind::kSequence, last->name, kUsage | kSelect);
  }
  if (const std::optional<int64_t> value = counter ? values.find_value(*counter) : std::nullopt)
    return *value;
  throw SqlException(
      sqlstate::kObjectNotInPrerequisiteState,
      fmt::format("{} is not yet defined in this {}",
                  sequence != nullptr ? fmt::format("currval of sequence \"{}\"", sequence->name) : "lastval",
                  setting != context.settings.end() ? "session" : "transaction"));
}

Value read_offset(TransactionContext& context, std::span<Value> arguments) {
  return read_last_offset(context, get_text(arguments[0]));
}

Value get_sequence_name(TransactionContext& context, std::span<Value> arguments) {
  const CatalogEntry table = get_relation_entry(context, parse_relation_name(get_text(arguments[0])),
                                                {ObjectKind::kTable, ObjectKind::kView});
  const int64_t column_number = get_column_entry(context, table, get_text(arguments[1])).number;
  for (const CatalogEntry& sequence :
       context.schema.get_store().list_children(table.oid, ObjectKind::kSequence)) {
    if (sequence.number == column_number)
      return split_stored_name(context.schema, sequence.name).format_text(/*qualifies_public=*/true);
  }
  return Null();
}

}  // namespace

int64_t get_restart_offset(int64_t value, const SequenceOptions& options) {
  int64_t offset = 0;
  if (__builtin_sub_overflow(value, options.increment, &offset)) {
    throw SqlException(sqlstate::kFeatureNotSupported,
                       "starting a sequence within one increment of the limit of bigint is not supported");
  }
  return offset;
}

int64_t read_last_offset(TransactionContext& context, const std::string& first_counter) {
  const SequenceState& state = get_state(context, first_counter);
  const std::optional<std::string> record = context.records.read_record(make_sequence_key(state.counter));
  const int64_t step_count =
      std::max(record ? decode<int64_t>(*record) : 0,
               context.sequences.drawn_step_counts.find_value(state.counter).value_or(0));
  if (step_count == 0) return state.offset;
  const SequenceOptions& options = context.schema.get_counter_options(first_counter);
  return options.advance_value(state.offset, step_count)
      .value_or(options.increment > 0 ? options.get_maximum() : options.get_minimum());
}

void write_sequence_states(TransactionContext& context, const SequenceChanges& states) {
  if (states.empty()) return;
  context.connection.run_as_ddl([&] {
    context.connection.run_query(
        fmt::format("CREATE TABLE IF NOT EXISTS {} (name TEXT PRIMARY KEY, counter TEXT NOT NULL, "
                    "value_offset INTEGER NOT NULL) WITHOUT ROWID",
                    kSequenceTable));
    for (const auto& [first_counter, state] : states) {
      context.connection.run_query(fmt::format("REPLACE INTO {} VALUES (?1, ?2, ?3)", kSequenceTable),
                                   {first_counter, state.counter, state.offset});
    }
  });
  context.schema.clear();
}

void register_sequence_functions(TransactionContext& context) {
  const auto add_strict_function = [&](const char* name, int argument_count, auto function) {
    context.connection.register_function(
        name, argument_count, 0, [&context, function](std::span<Value> arguments) {
          return std::ranges::count(arguments, Value()) != 0 ? Value() : function(context, arguments);
        });
  };
  add_strict_function("nextval", 1, draw_named_value);
  add_strict_function("currval", 1, get_drawn_value);
  add_strict_function("lastval", 0, get_drawn_value);
  add_strict_function("quorate_last_value", 1, read_offset);
  add_strict_function("setval", 2, set_value);
  add_strict_function("setval", 3, set_value);
  add_strict_function("pg_get_serial_sequence", 2, get_sequence_name);
  context.connection.register_function("quorate_nextval", -1, 0, [&context](std::span<Value> arguments) {
    return draw_value(context, arguments.empty() ? "" : get_text(arguments[0]));
  });
}

void record_queried_tables(TransactionContext& context, std::span<const std::string> tables) {
  std::vector<std::string>& queried_tables = context.sequences.queried_tables;
  for (const std::string& table : tables) {
    if (std::ranges::count(queried_tables, table) == 0) queried_tables.push_back(table);
  }
}

void store_changed_sequences(TransactionContext& context) {
  write_sequence_states(context, accept_changed_sequences(context));
  // That write replaces SQLite's count, except in a replay, which must give the same result.
  context.has_change_count = false;
}

SequenceChanges accept_changed_sequences(TransactionContext& context) {
  SequenceProgress& sequences = context.sequences;
  SequenceChanges new_states;
  for (const auto& [first_counter, state] : std::exchange(sequences.changed, {})) {
    sequences.has_called_setval = true;
    if (context.inputs.is_replaying() && sequences.replayed.contains(first_counter)) {
      sequences.replayed[first_counter] = state;
      // Only an update proves that the state which it replaced was current, and the last state has none.
      if (sequences.remaining_call_counts[first_counter] <= 0) sequences.replayed.erase(first_counter);
      continue;
    }
    sequences.replayed.erase(first_counter);
    sequences.stored[first_counter] = new_states[first_counter] = state;
    if (context.inputs.is_recording())
      sequences.updates.push_back(
          make_update(context, first_counter, state, context.schema.get_counter_options(first_counter)));
  }
  return new_states;
}

void commit_sequences_after_rollback(TransactionContext& context) {
  context.connection.begin_transaction();
  context.rows.begin_statement();
  std::erase_if(context.sequences.stored,
                [&](const auto& entry) { return !find_sequence(context.schema, entry.first); });
  restore_changed_sequences(context);
  context.connection.commit_transaction();
}

void restore_changed_sequences(TransactionContext& context) {
  write_sequence_states(context, context.sequences.stored);
}

std::vector<Statement> list_sequence_updates(const TransactionContext& context) {
  return context.sequences.updates;
}

void check_updates_keep_request_ids(const TransactionContext& context) {
  const std::string block_precondition =
      std::string(kUnusedRequestPrefix) + context.sequences.block_request_key;
  for (const Statement& update : context.sequences.updates) {
    const std::vector<SequenceValue>& entries = update.expectation->sequence_values;
    if (std::ranges::count(entries, block_precondition, &SequenceValue::sequence_name) != 0) continue;
    for (const SequenceValue& entry : entries) {
      std::string_view key = entry.sequence_name;
      if (!consume_prefix(key, kUnusedRequestPrefix) || context.records.has_write(key)) continue;
      throw SqlException(
          Error{.sqlstate = sqlstate::kFeatureNotSupported,
                .message =
                    "ROLLBACK TO cannot undo the request ID that covers a setval, which a retry would repeat",
                .hint = "Send SET LOCAL quorate.request_id before the statement that calls setval."});
    }
  }
}

bool finish_sequence_replay(TransactionContext& context, const Expectation& expectation) {
  const std::vector<SequenceValue> calls = std::exchange(context.sequences.replayed_calls, {});
  const auto is_call = [](const SequenceValue& entry) {
    return entry.sequence_name.starts_with(kCallPrefix);
  };
  const auto get_fields = [](const SequenceValue& entry) {
    return std::tie(entry.sequence_name, entry.value);
  };
  return std::ranges::equal(calls, expectation.sequence_values | std::views::filter(is_call), {}, get_fields,
                            get_fields);
}

void prepare_sequence_replay(TransactionContext& context, std::span<const Statement> statements) {
  SequenceChanges& replayed = context.sequences.replayed;
  for (const Statement& statement : statements) {
    if (!statement.expectation || statement.expectation->result_digest == Digest{}) continue;
    for (const SequenceValue& entry : statement.expectation->sequence_values) {
      std::string_view name = entry.sequence_name;
      check_update_precondition(context, name);
      if (!consume_prefix(name, kReplacedStatePrefix)) continue;
      const auto [first_counter, counter] = split_once(name, ' ');
      replayed.try_emplace(std::string(first_counter), std::string(counter), entry.value);
      ++context.sequences.remaining_call_counts[std::string(first_counter)];
    }
  }
  // A sequence that the block creates gets its state only from the replay.
  std::erase_if(replayed, [&](const auto& entry) {
    return context.schema.get_sequence_state(entry.first).counter == entry.second.counter;
  });
}

}  // namespace quorate::sql
