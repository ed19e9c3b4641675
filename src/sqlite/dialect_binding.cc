#include "sqlite/dialect_binding.h"

#include "base/error.h"
#include "dialect/functions/aggregates.h"
#include "dialect/functions/collations.h"
#include "dialect/functions/functions.h"
#include "dialect/functions/key_casts.h"
#include "dialect/functions/locale_collations.h"
#include "sqlite/hash_table_binding.h"
#include "sqlite/memory_budget.h"
#include "sqlite/row_function_binding.h"
#include "sqlite/sqlite_value.h"

namespace quorate::sql {
namespace {

// The user data of one function.
struct Binding {
  std::exception_ptr* exception;
  decltype(ScalarFunction::call) call = nullptr;
  decltype(AggregateFunction::create_state) create_state = nullptr;
  bool has_bounded_state = false;
};

void delete_binding(void* binding) {
  delete static_cast<Binding*>(binding);
}

// No exception may cross SQLite's frames.
template <typename Body>
void guard_call(sqlite3_context* context, Body body) noexcept {
  const auto& binding = *static_cast<Binding*>(sqlite3_user_data(context));
  try {
    body(binding);
  } catch (const std::exception& error) {
    if (binding.exception != nullptr) keep_current_exception(*binding.exception);
    sqlite3_result_error(context, error.what(), -1);
  } catch (...) {
    if (binding.exception != nullptr) keep_current_exception(*binding.exception);
    sqlite3_result_error_code(context, SQLITE_ERROR);
  }
}

void call_scalar(sqlite3_context* context, int argument_count, sqlite3_value** arguments) {
  guard_call(context, [&](const Binding& binding) {
    auto values = copy_arguments(argument_count, arguments);
    set_function_result(context, binding.call(values));
  });
}

// Every integer operation ends in this check, so its success skips the conversions to Value and back.
template <typename Integer>
void check_integer(sqlite3_context* context, int argument_count, sqlite3_value** arguments) {
  if (sqlite3_value_type(*arguments) != SQLITE_INTEGER ||
      !std::in_range<Integer>(sqlite3_value_int64(*arguments)))
    return call_scalar(context, argument_count, arguments);
  sqlite3_result_int64(context, sqlite3_value_int64(*arguments));
}

auto choose_scalar_callback(std::string_view name) {
  return name == "quorate_int8"   ? check_integer<int64_t>
         : name == "quorate_int4" ? check_integer<int32_t>
                                  : call_scalar;
}

struct AggregateState {
  std::unique_ptr<Aggregate> aggregate;
  MemoryBudget::Charge charge;
};

// The state lives until finish_aggregate, which SQLite also calls after an error.
AggregateState& get_state(sqlite3_context* context, const Binding& binding) {
  auto** state = static_cast<AggregateState**>(sqlite3_aggregate_context(context, sizeof(AggregateState*)));
  if (state == nullptr) throw std::bad_alloc();
  if (*state == nullptr) *state = new AggregateState{binding.create_state()};
  return **state;
}

template <void (Aggregate::*step)(std::span<Value>)>
void step_aggregate(sqlite3_context* context, int argument_count, sqlite3_value** arguments) {
  guard_call(context, [&](const Binding& binding) {
    auto values = copy_arguments(argument_count, arguments);
    AggregateState& state = get_state(context, binding);
    (*state.aggregate.*step)(values);
    if (!binding.has_bounded_state) state.charge.set_bytes(state.aggregate->get_held_bytes());
  });
}

void read_aggregate(sqlite3_context* context) {
  guard_call(context, [&](const Binding& binding) {
    set_function_result(context, get_state(context, binding).aggregate->compute_result());
  });
}

void finish_aggregate(sqlite3_context* context) {
  guard_call(context, [&](const Binding& binding) {
    const std::unique_ptr<AggregateState> state(&get_state(context, binding));
    set_function_result(context, state->aggregate->compute_result());
  });
}

int compare_texts(void* collation, int left_size, const void* left, int right_size, const void* right) {
  return static_cast<const Collation*>(collation)->compare(
      {static_cast<const char*>(left), static_cast<size_t>(left_size)},
      {static_cast<const char*>(right), static_cast<size_t>(right_size)});
}

template <auto kFind>
const char* find_for_declared_types(const char* child_type, const char* parent_type) noexcept {
  return kFind(parse_declared_type(child_type), parse_declared_type(parent_type));
}

// Without a comparator, it compares bytes.
int compare_in_locale(void* comparator, int left_size, const void* left, int right_size, const void* right) {
  const std::string_view left_text(static_cast<const char*>(left), left_size);
  const std::string_view right_text(static_cast<const char*>(right), right_size);
  return comparator != nullptr
             ? static_cast<const LocaleComparator*>(comparator)->compare_texts(left_text, right_text)
             : left_text.compare(right_text);
}

// SQLite calls it for a collation that the connection lacks.
void add_missing_collation(void* exception, sqlite3* handle, int /*encoding*/, const char* name) {
  try {
    add_locale_collation(handle, name);
  } catch (...) {
    keep_current_exception(*static_cast<std::exception_ptr*>(exception));
  }
}

}  // namespace

void add_locale_collation(sqlite3* handle, const char* name) {
  const LocaleCode code = parse_locale_code(name, kLocaleOrderPrefix);
  if (code == 0 && parse_locale_code(name, kLocaleMarkerPrefix) == 0) return;
  auto comparator = code != 0 ? std::make_unique<LocaleComparator>(code) : nullptr;
  if (sqlite3_create_collation_v2(handle, name, SQLITE_UTF8, comparator.get(), compare_in_locale,
                                  [](void* owned) { delete static_cast<LocaleComparator*>(owned); }) !=
      SQLITE_OK)
    throw std::bad_alloc();
  std::ignore = comparator.release();
}

int bind_dialect(sqlite3* handle, std::exception_ptr* exception) {
  constexpr int kFlags = SQLITE_UTF8 | SQLITE_DETERMINISTIC;
  for (const ScalarFunction& function : get_scalar_functions()) {
    const int code = sqlite3_create_function_v2(
        handle, function.name, function.argument_count, function.uses_time_zone ? SQLITE_UTF8 : kFlags,
        new Binding{exception, function.call}, choose_scalar_callback(function.name), nullptr, nullptr,
        delete_binding);
    if (code != SQLITE_OK) return code;
  }
  for (const AggregateFunction& function : get_aggregate_functions()) {
    const int code = sqlite3_create_window_function(
        handle, function.name.c_str(), function.argument_count, kFlags,
        new Binding{exception, nullptr, function.create_state, function.has_bounded_state},
        step_aggregate<&Aggregate::add_row>, finish_aggregate, read_aggregate,
        step_aggregate<&Aggregate::remove_row>, delete_binding);
    if (code != SQLITE_OK) return code;
  }
  sqlite3_collation_needed(handle, exception, add_missing_collation);
  for (const Collation& collation : get_collations()) {
    const int code = sqlite3_create_collation(handle, collation.name, SQLITE_UTF8,
                                              const_cast<Collation*>(&collation), compare_texts);
    if (code != SQLITE_OK) return code;
  }
  for (const auto& [name, find] :
       {std::pair("find_key_cast", &find_for_declared_types<find_key_cast>),
        std::pair("find_optional_cast", &find_for_declared_types<find_optional_cast>),
        std::pair("find_bound_collation", &find_for_declared_types<find_bound_collation>),
        std::pair("find_cascade_cast", &find_for_declared_types<find_cascade_cast>)}) {
    const int code = sqlite3_set_clientdata(handle, name, reinterpret_cast<void*>(find), nullptr);
    if (code != SQLITE_OK) return code;
  }
  if (const int code = bind_hash_tables(handle); code != SQLITE_OK) return code;
  return bind_row_functions(handle, exception);
}

ScalarCall find_scalar_call(void* user_data, void (*destroy_user_data)(void*)) {
  return destroy_user_data == delete_binding ? static_cast<const Binding*>(user_data)->call : nullptr;
}

void keep_current_exception(std::exception_ptr& kept) noexcept {
  try {
    throw;
  } catch (const SqlException&) {
    if (!kept) kept = std::current_exception();
  } catch (...) {
    kept = std::current_exception();
  }
}

}  // namespace quorate::sql
