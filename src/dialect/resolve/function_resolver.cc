// The types of function calls.
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/catalog/catalog.h"
#include "dialect/resolve/resolver.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

using enum Type;

struct Signature {
  Type result;
  std::vector<Type> arguments;  // Suggested to flexible arguments.
  bool is_stored_form = true;
};

const Signature* find_signature(const std::string& name) {
  static const auto kSignatures = [] {
    const std::initializer_list<std::pair<const char*, Signature>> groups = {
        {"count length instr unicode random changes last_insert_rowid row_number rank dense_rank unixepoch "
         "json_array_length json_valid sign enqueue enqueue_unique quorate_subtract_dates quorate_nextval",
         {kInt8}},
        {"ntile", {kInt8, {kInt8}}},
        {"julianday percent_rank cume_dist pi date_part", {kFloat8}},
        {"avg total sqrt exp ln log log10 log2 pow power mod sin cos tan asin acos atan atan2 sinh cosh tanh "
         "asinh acosh atanh degrees radians",
         {kFloat8, {kFloat8, kFloat8}}},
        {"round", {kFloat8, {kFloat8, kInt8}}},
        {"lower upper trim ltrim rtrim replace hex quote typeof printf format group_concat soundex time "
         "datetime strftime json_type quorate_fold_case quorate_concat quorate_concat_ws "
         "quorate_left quorate_right",
         {kText, {}, false}},
        {"substr substring", {kText, {kUnknown, kInt8, kInt8}, false}},
        {"char", {kText, {kInt8}, false}},
        {"job_state", {kText, {kInt8}}},
        {"retry_job delete_job", {kBoolean, {kInt8}}},
        {"json json_array json_object json_quote json_set json_insert json_replace json_remove json_patch "
         "json_group_array json_group_object",
         {kJson, {}, false}},
        {"randomblob zeroblob", {kBytea, {kInt8}}},
        {"like glob quorate_match quorate_match_any_case", {kBoolean}},
        {"gen_random_uuid", {kUuid}},
        {"now", {kTimestampTz}},
        {"date", {kDate, {}, false}},
        {"quorate_add_days quorate_add_to_days", {kDate}},
    };
    absl::flat_hash_map<std::string, Signature> signatures;
    for (const auto& [names, signature] : groups) {
      for (const auto function : absl::StrSplit(names, ' ')) signatures.emplace(function, signature);
    }
    return signatures;
  }();
  const auto entry = kSignatures.find(name);
  return entry != kSignatures.end() ? &entry->second : nullptr;
}

// PostgreSQL's name for a function that SQLite or the executor has under another.
struct Synonym {
  std::string_view name;
  std::string_view replacement;
};

constexpr auto kSynonyms = std::to_array<Synonym>({{"string_agg", "group_concat"},
                                                   {"bool_and", "min"},
                                                   {"bool_or", "max"},
                                                   {"char_length", "length"},
                                                   {"strpos", "instr"},
                                                   {"extract", "date_part"},
                                                   {"transaction_timestamp", "now"}});

// A call without arguments that is replaced by `text`.
struct NiladicFunction {
  std::string_view name;
  std::string_view text;
  Type type;
};

constexpr auto kNiladicFunctions = std::to_array<NiladicFunction>({
    {"current_timestamp", "now()", kTimestampTz},
    {"localtimestamp", "quorate_assign(now(), 1184, 1114, -1, -1)", kTimestamp},
    {"current_date", "date(now())", kDate},
    {"current_time", "time(now())", kText},
    {"current_user", "current_user()", kText},
    {"session_user", "current_user()", kText},
    {"current_schema", "'public'", kText},
    {"version", "'PostgreSQL 15.0 (Quorate)'", kText},
});

std::optional<int32_t> get_small_constant(const Expression& expression) {
  const auto* integer = expression.constant ? std::get_if<int64_t>(&*expression.constant) : nullptr;
  if (integer == nullptr || !std::in_range<int32_t>(*integer)) return std::nullopt;
  return static_cast<int32_t>(*integer);
}

bool is_any_of(std::string_view name, std::initializer_list<std::string_view> names) {
  return std::ranges::find(names, name) != names.end();
}

// SQLite's mod computes in floating point, and its round ignores a negative scale.
bool needs_exact_function(const Expression& call, std::string_view name) {
  if (call.operands.size() != 2) return false;
  if (name == "round") return get_small_constant(call.operands[1]).value_or(0) < 0;
  return name == "mod" && std::ranges::all_of(call.operands, is_integer_type, &Expression::get_type);
}

}  // namespace

void Resolver::type_function(Expression& call) {
  std::string name = to_lower(unquote_token(cursor_.get_token(call.token_index)));
  if (const Synonym* synonym = find_by_name(kSynonyms, name)) {
    name = synonym->replacement;
    rewriter_.replace_token(call.token_index, name);
  }
  if (call.operands.empty()) {
    if (const NiladicFunction* function = find_by_name(kNiladicFunctions, name)) {
      rewriter_.replace_range(call.range, std::string(function->text));
      call.type = {{function->type}, true};
      return;
    }
  } else if (type_numeric_function(call, name) || type_generic_function(call, name) ||
             type_text_function(call, name) || type_special_function(call, name)) {
    return;
  }
  apply_signature(call, name);
}

void Resolver::apply_signature(Expression& call, const std::string& name) {
  const Signature* signature = find_signature(name);
  if (signature == nullptr) return;
  call.type = {{signature->result}, signature->is_stored_form};
  for (size_t index = 0; index < std::min(call.operands.size(), signature->arguments.size()); ++index) {
    if (!call.operands[index].constant)
      coercer_.suggest_type(call.operands[index], signature->arguments[index]);
  }
}

bool Resolver::type_numeric_function(Expression& call, const std::string& name) {
  Expression& argument = call.operands.front();
  if (needs_exact_function(call, name)) coercer_.cast_to(argument, {kNumeric}, false);
  if (argument.get_type() != kNumeric) return false;
  int32_t scale = argument.type.declared.scale;
  if (name == "group_concat") coercer_.assign_to(argument, {kText});
  if (is_any_of(name, {"ceil", "ceiling", "floor", "trunc"})) {
    call.type = {{kNumeric, -1, 0}};
    return true;
  }
  if (name == "round" && call.operands.size() == 1) {
    rewriter_.replace_token(argument.range.end, ", 0)");
    scale = 0;
  } else if (name == "round") {
    coercer_.suggest_type(call.operands[1], kInt8);
    scale = std::clamp(get_small_constant(call.operands[1]).value_or(0), 0, 100);
  } else if (!is_any_of(name, {"sum", "avg", "mod"})) {
    return false;
  }
  rewriter_.replace_token(call.token_index, name == "mod" ? "quorate_modulo" : "quorate_" + name);
  coercer_.widen_numeric(argument);
  coercer_.narrow_numeric(call, scale, name == "avg" || (name != "round" && argument.type.is_quotient));
  return true;
}

// The functions whose type is that of their arguments.
bool Resolver::type_generic_function(Expression& call, const std::string& name) {
  std::vector<Expression>& arguments = call.operands;
  const ValueType first = arguments.front().type;
  const bool is_integral = is_integer_type(first.declared.type) || first.declared.type == kBoolean;
  // SQLite would compute with the digits at the start of the text, such as a date's year.
  if (is_formatted_type(first.declared.type) &&
      is_any_of(name, {"sum", "total", "avg", "abs", "round", "ceil", "ceiling", "floor", "trunc"})) {
    cursor_.throw_error(
        call.token_index, sqlstate::kUndefinedFunction,
        fmt::format("function {}({}) does not exist", name, format_type_name(first.declared)));
  }
  if (is_any_of(name, {"coalesce", "ifnull", "min", "max", "greatest", "least"})) {
    coercer_.type_alternatives(call);
  } else if (name == "iif" && arguments.size() == 3) {
    if (!arguments[0].constant) coercer_.suggest_type(arguments[0], kBoolean);
    arguments.erase(arguments.begin());
    coercer_.type_alternatives(call);
  } else if (name == "nullif") {
    coercer_.unify_operands(get_pointers(arguments));
    call.type = arguments.front().type;
  } else if (is_any_of(name, {"lag", "lead", "nth_value", "first_value", "last_value"})) {
    if (arguments.size() > 1) coercer_.suggest_type(arguments[1], kInt8);
    call.type =
        arguments.size() == 3 ? coercer_.unify_values(std::array{&arguments[0], &arguments[2]}) : first;
  } else if (is_any_of(name, {"likely", "unlikely", "likelihood"})) {
    call.type = first;
  } else if (is_any_of(name, {"sum", "abs", "ceil", "ceiling", "floor", "trunc"})) {
    call.type = is_number_type(first.declared.type) ? first : ValueType{{kFloat8}};
    if (is_integral) call.type = {{kInt8}, first.is_stored_form && !first.may_overflow};
  } else {
    return false;
  }
  return true;
}

bool Resolver::type_text_function(Expression& call, const std::string& name) {
  const bool is_slice = name == "left" || name == "right";
  if (!is_slice && name != "concat" && name != "concat_ws") return false;
  rewriter_.replace_token(call.token_index, "quorate_" + name);
  for (Expression& argument : call.operands) {
    if (is_slice && &argument != &call.operands.front()) {
      coercer_.suggest_type(argument, kInt8);
      continue;
    }
    const bool is_boolean = argument.get_type() == kBoolean;
    coercer_.cast_to(argument, {kText}, true);
    // PostgreSQL concatenates the output form, 't' or 'f'.
    if (is_boolean) rewriter_.wrap_range(argument.range, "substr(", ", 1, 1)");
  }
  call.type = {{kText}};
  return true;
}

bool Resolver::type_special_function(Expression& call, const std::string& name) {
  std::vector<Expression>& arguments = call.operands;
  if (is_any_of(name, {"quorate_assign", "quorate_cast"}) && arguments.size() == 5) {
    // Recovers the type from the stored text of a view.
    const Type type = get_type_from_oid(get_small_constant(arguments[2]).value_or(0));
    call.type = {{type, get_small_constant(arguments[3]).value_or(-1),
                  std::clamp(get_small_constant(arguments[4]).value_or(-1), -1, 100)}};
    call.type.is_quotient = name == "quorate_cast" && type == kNumeric && call.type.declared.length < 0;
  } else if (name == "date_trunc" || name == "quorate_add_interval") {
    const Type source = (name == "date_trunc" ? arguments.back() : arguments.front()).get_type();
    const bool has_zone = source == kTimestampTz || (name == "date_trunc" && source != kTimestamp);
    call.type = {{has_zone ? kTimestampTz : kTimestamp}, true};
  } else if (name == "substring" && arguments.size() == 2 && arguments[1].kind == ExpressionKind::kLiteral &&
             arguments[1].get_type() == kText) {
    cursor_.throw_unsupported(call.token_index, "substring with a regular expression");
  } else if (is_any_of(name, {"substr", "substring"}) && arguments.front().get_type() == kBytea) {
    apply_signature(call, name);
    call.type = {{kBytea}};
  } else if (name == "pg_table_is_visible" || name == "pg_get_userbyid") {
    const bool is_owner = name == "pg_get_userbyid";
    rewriter_.replace_range({call.token_index, call.token_index + 2},
                            "coalesce(" + (is_owner ? quote_literal(kCatalogOwner) : "1") + ",");
    call.type = {{is_owner ? kText : kBoolean}, true};
  } else {
    if (name == "enqueue" || name == "enqueue_unique") type_enqueue(call);
    return false;
  }
  return true;
}

// The executor converts the arguments; this only gives parameters and literals their types.
void Resolver::type_enqueue(Expression& call) {
  const std::optional<Value>& constant = call.operands.front().constant;
  const auto* name = constant ? std::get_if<std::string>(&*constant) : nullptr;
  const ProcedureDetails* procedure = name != nullptr ? context_.schema.find_procedure(*name) : nullptr;
  if (procedure == nullptr || procedure->parameters.size() + 1 != call.operands.size()) return;
  for (size_t index = 1; index < call.operands.size(); ++index) {
    coercer_.suggest_type(call.operands[index], procedure->parameters[index - 1].type.type);
  }
}

}  // namespace quorate::sql
