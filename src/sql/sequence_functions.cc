#include "sql/sequence_functions.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/resolve/scope.h"
#include "sqlite/authorizer.h"

namespace quorate::sql {
namespace {

int64_t draw_value(TransactionContext& context, const std::string& first_counter) {
  context.check_may_write("nextval()", Role::kReadWrite);
  if (!is_sequence_name(first_counter)) {
    throw SqlException(sqlstate::kUndefinedTable,
                       fmt::format("sequence \"{}\" does not exist", first_counter));
  }
  context.has_drawn_serial_key = true;
  const auto changed = context.changed_sequences.find(first_counter);
  const SequenceState& state = changed != context.changed_sequences.end()
                                   ? changed->second.state
                                   : context.schema.get_sequence_state(first_counter);
  int64_t value = 0;
  if (__builtin_add_overflow(state.offset, context.inputs.draw_sequence_value(state.counter), &value)) {
    throw SqlException(sqlstate::kSequenceGeneratorLimitExceeded,
                       "nextval: reached maximum value of the sequence");
  }
  SequenceChanges& changes =
      changed != context.changed_sequences.end() ? context.changed_sequences : context.stored_sequences;
  if (const auto change = changes.find(first_counter); change != changes.end())
    change->second.last_value = value;
  return value;
}

Value draw_named_value(TransactionContext& context, std::span<Value> arguments) {
  return draw_value(context, context.schema.get_sequence(get_text(arguments[0])).counter);
}

Value set_value(TransactionContext& context, std::span<Value> arguments) {
  context.check_may_write("setval()", Role::kReadWrite);
  const ColumnSequence& sequence = context.schema.get_sequence(get_text(arguments[0]));
  convert_value(arguments[1], Type::kInt8);
  const int64_t value = std::get<int64_t>(arguments[1]);
  if (value < 1) {
    throw SqlException(
        sqlstate::kNumericValueOutOfRange,
        fmt::format("setval: value {} is out of bounds for sequence \"{}\"", value, sequence.name));
  }
  if (arguments.size() == 3) convert_value(arguments[2], Type::kBoolean);
  const bool is_called = arguments.size() == 2 || std::get<int64_t>(arguments[2]) != 0;
  const int64_t last_value = is_called ? value : value - 1;
  context.changed_sequences[sequence.counter] = {{context.schema.make_sequence_name(), last_value},
                                                 last_value};
  return value;
}

Value get_sequence_name(TransactionContext& context, std::span<Value> arguments) {
  const std::string table_name = parse_relation_name(get_text(arguments[0]));
  const Table* table = context.schema.find_table(table_name);
  if (table == nullptr)
    throw SqlException(sqlstate::kUndefinedTable, fmt::format("relation \"{}\" does not exist", table_name));
  const TableColumn* column = find_by_name(table->columns, get_text(arguments[1]));
  if (column == nullptr) {
    throw SqlException(
        sqlstate::kUndefinedColumn,
        fmt::format(R"(column "{}" of relation "{}" does not exist)", get_text(arguments[1]), table->name));
  }
  const std::optional<ColumnSequence> sequence = find_column_sequence(table->name, *column);
  if (!sequence) return Null();
  const std::string& name = sequence->name;
  const bool is_plain =
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz_0123456789") == std::string::npos &&
      name.find_first_of("0123456789") != 0;
  return "public." + (is_plain ? name : quote_identifier(name));
}

}  // namespace

void register_sequence_functions(TransactionContext& context) {
  const auto add_strict_function = [&](const char* name, int argument_count, auto function) {
    context.connection.register_function(
        name, argument_count, 0, [&context, function](std::span<Value> arguments) {
          return std::ranges::count(arguments, Value()) != 0 ? Value() : function(context, arguments);
        });
  };
  add_strict_function("nextval", 1, draw_named_value);
  add_strict_function("setval", 2, set_value);
  add_strict_function("setval", 3, set_value);
  add_strict_function("pg_get_serial_sequence", 2, get_sequence_name);
  context.connection.register_function("quorate_nextval", -1, 0, [&context](std::span<Value> arguments) {
    return draw_value(context, arguments.empty() ? "" : get_text(arguments[0]));
  });
}

void store_changed_sequences(TransactionContext& context) {
  context.connection.run_as_ddl([&] {
    context.connection.run_query(
        fmt::format("CREATE TABLE IF NOT EXISTS {} (name TEXT PRIMARY KEY, counter TEXT NOT NULL, "
                    "value_offset INTEGER NOT NULL) WITHOUT ROWID",
                    kSequenceTable));
    for (const auto& [first_counter, change] : std::exchange(context.changed_sequences, {})) {
      context.connection.run_query(fmt::format("REPLACE INTO {} VALUES (?1, ?2, ?3)", kSequenceTable),
                                   {first_counter, change.state.counter, change.state.offset});
      context.stored_sequences[first_counter] = change;
    }
  });
  context.schema.clear();
}

void restore_changed_sequences(TransactionContext& context) {
  context.changed_sequences = context.stored_sequences;
  if (!context.changed_sequences.empty()) store_changed_sequences(context);
}

std::vector<Statement> list_sequence_updates(const TransactionContext& context) {
  std::vector<Statement> statements;
  for (const auto& [first_counter, change] : context.stored_sequences) {
    statements.push_back({.text = "SELECT setval($1, $2, $3)",
                          .parameters = {first_counter, std::max<int64_t>(change.last_value, 1),
                                         int64_t{change.last_value != 0}}});
  }
  return statements;
}

}  // namespace quorate::sql
