#include "sql/sql_functions.h"

#include <fmt/ranges.h>

#include <bit>
#include <boost/endian/conversion.hpp>
#include <thread>

#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/execution_host.h"
#include "dialect/functions/arguments.h"
#include "dialect/types/conversion.h"
#include "dialect/types/datetime.h"
#include "sql/locks/lock_functions.h"
#include "sql/schema/catalog_view.h"
#include "sql/sequence_functions.h"
#include "sql/writes/copy_loader.h"
#include "sql/writes/deferrable_keys.h"
#include "sqlite/memory_budget.h"
#include "sqlite/sqlite_error.h"

namespace quorate::sql {
namespace {

constexpr int64_t kNoInsertedRowid = std::numeric_limits<int64_t>::min();

Value make_random_integer(Inputs& inputs) {
  std::array<uint8_t, sizeof(int64_t)> bytes{};
  inputs.fill_random_bytes(bytes);
  // As in SQLite, abs(random()) never overflows.
  return std::max(std::bit_cast<int64_t>(bytes), -std::numeric_limits<int64_t>::max());
}

Value make_random_fraction(Inputs& inputs) {
  return static_cast<double>(static_cast<uint64_t>(std::get<int64_t>(make_random_integer(inputs))) >> 11) *
         0x1p-53;
}

Value make_random_blob(Inputs& inputs, Value& size_argument) {
  convert_value(size_argument, Type::kInt8);
  const auto* requested_size = std::get_if<int64_t>(&size_argument);
  const auto size =
      static_cast<size_t>(requested_size == nullptr ? 1 : std::max<int64_t>(*requested_size, 1));
  if (size > limits::kMaxValueBytes) throw make_value_size_error();
  MemoryBudget::reserve_bytes(size);
  Blob blob{std::string(size, '\0')};
  inputs.fill_random_bytes({reinterpret_cast<uint8_t*>(blob.bytes.data()), size});
  return blob;
}

// pgcrypto's gen_random_bytes, with its limit.
Value make_bounded_random_blob(Inputs& inputs, Value& size_argument) {
  constexpr int64_t kMaxSize = 1024;
  convert_value(size_argument, Type::kInt8);
  const auto* size = std::get_if<int64_t>(&size_argument);
  if (size == nullptr) return {};
  if (*size < 1 || *size > kMaxSize)
    throw SqlException(sqlstate::kDataException,
                       fmt::format("gen_random_bytes takes a length from 1 to {}", kMaxSize));
  return make_random_blob(inputs, size_argument);
}

// Without `time_us`, version 4, and otherwise version 7.
Value make_random_uuid(Inputs& inputs, std::optional<int64_t> time_us = std::nullopt) {
  std::array<uint8_t, 16> bytes{};
  inputs.fill_random_bytes(bytes);
  if (time_us) {
    if (*time_us < 0)
      throw SqlException(sqlstate::kDatetimeFieldOverflow, "the time of a UUID cannot precede 1970");
    // 48 bits of milliseconds, the version, and 12 bits of their fraction.
    boost::endian::store_big_u64(
        bytes.data(),
        static_cast<uint64_t>(require_finite_time(*time_us) / 1000) << 16 | *time_us % 1000 * 4096 / 1000);
  }
  bytes[6] = (bytes[6] & 0x0f) | (time_us ? 0x70 : 0x40);
  bytes[8] = (bytes[8] & 0x3f) | 0x80;  // The variant of RFC 4122.
  return format_uuid({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

Value make_bounded_random_integer(Inputs& inputs, std::span<Value> bounds) {
  if (std::ranges::any_of(bounds, is_null)) return {};
  const int64_t minimum = get_integer_argument(bounds[0]);
  const int64_t maximum = get_integer_argument(bounds[1]);
  if (minimum > maximum) throw_invalid_argument("lower bound must be less than or equal to upper bound");
  std::array<uint8_t, sizeof(unsigned __int128)> bytes{};
  inputs.fill_random_bytes(bytes);
  const auto value_count = static_cast<unsigned __int128>(__int128{maximum} - minimum + 1);
  return static_cast<int64_t>(minimum +
                              static_cast<__int128>(std::bit_cast<unsigned __int128>(bytes) % value_count));
}

// A replay has nobody who waits for it.
Value sleep_seconds(const Inputs& inputs, Value& argument) {
  using Seconds = std::chrono::duration<double>;
  constexpr Seconds kPollInterval(0.005);
  if (is_null(argument)) return {};
  const Seconds duration(get_float_or_nan_argument(argument));
  const auto start_time = std::chrono::steady_clock::now();
  for (Seconds remaining = duration; remaining.count() > 0 && !inputs.is_replaying();
       remaining = duration - (std::chrono::steady_clock::now() - start_time)) {
    std::this_thread::sleep_for(std::min(remaining, kPollInterval));
    ExecutionHost::check_interrupt();
  }
  return std::string();
}

Value raise_null_violation(std::span<Value> arguments) {
  throw_sqlite_error(SQLITE_CONSTRAINT_NOTNULL, fmt::format("NOT NULL constraint failed: {}.{}",
                                                            get_text(arguments[0]), get_text(arguments[1])));
}

Value raise_exception(std::span<Value> arguments) {
  convert_value(arguments[0], Type::kText);
  throw SqlException(sqlstate::kRaiseException, get_text(arguments[0]));
}

[[noreturn]] void throw_undefined_counter(std::string message) {
  throw SqlException(Error{.sqlstate = sqlstate::kObjectNotInPrerequisiteState,
                           .message = std::move(message),
                           .hint = "Use a RETURNING clause."});
}

Value get_last_insert_rowid(const TransactionContext& context) {
  const int64_t rowid = sqlite3_last_insert_rowid(context.connection.get_handle());
  if (rowid == kNoInsertedRowid) {
    throw_undefined_counter("last_insert_rowid() needs an earlier INSERT in the same transaction");
  }
  if (context.has_drawn_serial_key) {
    throw_undefined_counter("last_insert_rowid() does not give a SERIAL or identity key");
  }
  return rowid;
}

Value get_change_count(const TransactionContext& context) {
  if (!context.has_change_count) {
    throw_undefined_counter(
        "changes() needs an earlier INSERT, UPDATE or DELETE in the same transaction, "
        "and no ALTER TABLE, DROP or setval after it");
  }
  return int64_t{sqlite3_changes64(context.connection.get_handle())};
}

}  // namespace

void register_sql_functions(TransactionContext& context) {
  const auto add_function = [&](const char* name, int argument_count, Connection::Function function) {
    context.connection.register_function(name, argument_count, 0, std::move(function));
  };
  add_function("now", 0, [&](auto) { return format_timestamp(context.inputs.get_time_us()); });
  add_function("quorate_statement_time", 0, [&](auto) {
    return format_timestamp(context.load_time_us ? *context.load_time_us
                                                 : context.inputs.get_statement_time_us());
  });
  add_function("random", 0, [&](auto) { return make_random_integer(context.inputs); });
  add_function("quorate_random", 0, [&](auto) { return make_random_fraction(context.inputs); });
  add_function("randomblob", 1,
               [&](auto arguments) { return make_random_blob(context.inputs, arguments[0]); });
  add_function("quorate_gen_random_bytes", 1,
               [&](auto arguments) { return make_bounded_random_blob(context.inputs, arguments[0]); });
  add_function("gen_random_uuid", 0, [&](auto) { return make_random_uuid(context.inputs); });
  add_function("quorate_uuidv7", 1, [&](auto arguments) {
    return is_null(arguments[0]) ? Value()
                                 : make_random_uuid(context.inputs, get_time_argument(arguments[0]));
  });
  add_function("quorate_random_between", 2,
               [&](auto arguments) { return make_bounded_random_integer(context.inputs, arguments); });
  add_function("quorate_clock_time", 0,
               [&](auto) { return format_timestamp(context.inputs.advance_clock_us()); });
  add_function("pg_sleep", 1, [&](auto arguments) { return sleep_seconds(context.inputs, arguments[0]); });
  add_function("current_user", 0, [&](auto) { return context.user; });
  register_sequence_functions(context);
  register_lock_functions(context);
  register_copy_function(context);
  register_catalog_access(context);
  register_duplicate_function(context);
  add_function("quorate_internal_count_violation", 4, [&](std::span<Value> arguments) {
    const auto change = static_cast<int32_t>(std::get<int64_t>(arguments[0]));
    return int64_t{
        context.counted_violations.try_count_row(change, get_text(arguments[1]), arguments.subspan(2))};
  });
  add_function("quorate_fail_null", 2, raise_null_violation);
  add_function("fail", 1, raise_exception);
  add_function("last_insert_rowid", 0, [&](auto) { return get_last_insert_rowid(context); });
  add_function("changes", 0, [&](auto) { return get_change_count(context); });
}

void reset_function_state(TransactionContext& context) {
  sqlite3_set_last_insert_rowid(context.connection.get_handle(), kNoInsertedRowid);
  context.has_change_count = false;
  context.has_drawn_serial_key = false;
}

}  // namespace quorate::sql
