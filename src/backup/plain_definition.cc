#include "backup/plain_definition.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <map>
#include <optional>

#include "dialect/catalog/sequences.h"
#include "dialect/catalog/source_text.h"
#include "dialect/catalog/stored_columns.h"
#include "dialect/catalog/stored_table.h"
#include "dialect/functions/aggregates.h"
#include "dialect/functions/functions.h"
#include "dialect/syntax/rewriter.h"
#include "dialect/syntax/token_cursor.h"
#include "dialect/types/conversion.h"
#include "sqlite/authorizer.h"

namespace quorate::backup {
namespace {

using sql::Token;
using sql::TokenCursor;
using sql::TokenRange;

bool is_node_function(const Token& name) {
  if (sql::is_builtin_function_allowed(sql::to_lower(name.text))) return false;
  const auto has_name = [&](const auto& function) { return name.is(function.name); };
  return name.text.starts_with("quorate_") || std::ranges::any_of(sql::get_scalar_functions(), has_name) ||
         std::ranges::any_of(sql::get_aggregate_functions(), has_name) ||
         name.is_any({"now", "gen_random_uuid", "current_user", "fail", "enqueue", "enqueue_unique",
                      "job_state", "retry_job", "delete_job", "nextval", "setval", "currval", "lastval"});
}

// SQLite's substr counts a start below 1 from the end, and takes a negative length. `index` is that of the
// "(".
bool has_positive_bounds(const TokenCursor& cursor, uint32_t index) {
  bool is_first_argument = true;
  for (int depth = 1; depth > 0 && ++index < cursor.get_token_count();) {
    const Token& token = cursor.get_token(index);
    depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
    int32_t bound = 0;
    if (depth == 1 && token.is(",")) {
      is_first_argument = false;
    } else if (depth > 0 && !is_first_argument && !(sql::parse_number(token.text, bound) && bound > 0)) {
      return false;
    }
  }
  return true;
}

// Whether the token at `index` calls a function that a node replaces with one that has other results.
bool is_redefined_call(const TokenCursor& cursor, uint32_t index) {
  const Token& name = cursor.get_token(index);
  if (name.is("LIKE")) return true;
  if (!cursor.get_token(index + 1).is("(")) return false;
  return name.is_any({"lower", "upper"}) ||
         (name.is_any({"substr", "substring"}) && !has_positive_bounds(cursor, index + 1));
}

// Whether the ORDER at `index` is among the arguments of a call, rather than in a query or a window.
bool is_order_of_aggregate(const TokenCursor& cursor, uint32_t index) {
  for (int depth = 1; index-- > 1;) {
    depth += cursor.get_token(index).is(")") ? 1 : cursor.get_token(index).is("(") ? -1 : 0;
    if (depth == 0) {
      return !cursor.get_token(index - 1).is_any({"OVER", "AS"}) &&
             !cursor.get_token(index + 1).is_any({"SELECT", "WITH", "VALUES"});
    }
  }
  return false;
}

// Unknown syntax in one definition would make the whole file unreadable for SQLite 3.40, which Debian 12 has.
bool needs_recent_sqlite(const TokenCursor& cursor, uint32_t index) {
  const Token& token = cursor.get_token(index);
  const Token& next = cursor.get_token(index + 1);
  if (token.is("ORDER") && next.is("BY")) return is_order_of_aggregate(cursor, index);
  if (token.text.find('_') != std::string_view::npos &&
      (absl::ascii_isdigit(token.text[0]) || token.text[0] == '.'))
    return true;  // A number with separators.
  return next.is("(") &&
         (sql::to_lower(token.text).starts_with("jsonb") ||
          token.is_any({"concat", "concat_ws", "if", "json_error_position", "json_pretty", "octet_length",
                        "string_agg", "timediff", "unhex", "unistr", "unistr_quote"}));
}

bool is_plain_range(const TokenCursor& cursor, TokenRange range, bool accepts_redefined_calls = false) {
  for (uint32_t index = range.begin; index < range.end; ++index) {
    const Token& token = cursor.get_token(index);
    if (token.is(sql::kJobView) || (cursor.get_token(index + 1).is("(") && is_node_function(token)))
      return false;
    if (needs_recent_sqlite(cursor, index)) return false;
    if (!accepts_redefined_calls && is_redefined_call(cursor, index)) return false;
    if (token.is("COLLATE") && cursor.get_token(index + 1).text.starts_with("quorate_")) return false;
  }
  return true;
}

// Returns a format string that takes the first two arguments, or nothing.
std::optional<std::string_view> find_unchecked_form(std::string_view function_name) {
  static const std::map<std::string_view, std::string_view> kForms = {
      {"quorate_int2", "({})"},
      {"quorate_int4", "({})"},
      {"quorate_int8", "({})"},
      {"quorate_single", "({})"},
      {"quorate_fail_null", "NULL"},
      {"quorate_limit", "coalesce({}, -1)"},
      {"quorate_offset", "coalesce({}, 0)"},
      {"quorate_integer_divide", "(({}) / ({}))"},
      {"quorate_integer_modulo", "(({}) % ({}))"},
      {"quorate_untyped_number", "(({}) + 0)"},
      {"quorate_float", "CAST({} AS REAL)"},
      {"quorate_float_bound", "({})"},
      {"quorate_float_integers", "json_array({})"},
      {"quorate_float_add", "(({}) + ({}))"},
      {"quorate_float_subtract", "(({}) - ({}))"},
      {"quorate_float_multiply", "(({}) * ({}))"},
      {"quorate_float_divide", "(({}) / ({}))"},
      {"quorate_float_power", "power({}, {})"},
      {"quorate_float_sqrt", "sqrt({})"},
      {"quorate_float_exp", "exp({})"},
      {"quorate_float_ln", "ln({})"},
      {"quorate_float_log10", "log10({})"},
      {"quorate_float_sum", "sum({})"},
      {"quorate_float_sum_window", "sum({})"},
      {"quorate_float_avg", "avg({})"},
      {"quorate_float_avg_window", "avg({})"}};
  const auto form = kForms.find(function_name);
  return form == kForms.end() ? std::nullopt : std::optional(form->second);
}

// Returns the text of `range`, which has balanced parentheses, with its calls in their unchecked forms.
std::string render_unchecked(TokenCursor& cursor, TokenRange range, bool keeps_float_calls) {
  std::string text;
  std::string_view rest = cursor.get_text(range);
  for (uint32_t index = range.begin; index < range.end; ++index) {
    const Token& name = cursor.get_token(index);
    const std::optional<std::string_view> form = find_unchecked_form(name.text);
    if (!form || !cursor.get_token(index + 1).is("(")) continue;
    if (keeps_float_calls && name.text.starts_with("quorate_float")) continue;
    if (cursor.get_token(index + 2).is_any({"'Infinity'", "'-Infinity'", "'NaN'"}) &&
        name.is("quorate_float"))
      continue;  // SQLite casts these to 0.
    std::vector<std::string> arguments;
    for (++index; !cursor.get_token(index).is(")") && index < range.end;) {
      cursor.set_index(index + 1);
      while (!cursor.is_at_end() && !cursor.peek_token().is_any({",", ")"})) {
        if (cursor.peek_token().is("(")) {
          cursor.skip_parentheses();
        } else {
          cursor.read_token();
        }
      }
      const TokenRange argument = cursor.get_range_from(index + 1);
      arguments.push_back(render_unchecked(cursor, argument, keeps_float_calls));
      index = argument.end;
    }
    arguments.resize(2);
    text.append(rest.begin(), name.text.begin());
    text += fmt::format(fmt::runtime(*form), arguments[0], arguments[1]);
    rest = {cursor.get_token(index).text.end(), rest.end()};
  }
  return text.append(rest);
}

// Only a node's SQLite passes NaN through these functions, and through the product that negates a float. So
// they get names of Quorate's. See patches/sqlite/text-nan-in-arithmetic.patch.
std::string rename_float_operations(std::string_view text) {
  const TokenCursor cursor(text);
  std::vector<sql::TextEdit> edits;
  for (uint32_t index = 2; index < cursor.get_token_count(); ++index) {
    const Token& token = cursor.get_token(index);
    if (token.text == "1.0" && cursor.get_token(index - 1).is("-") && cursor.get_token(index - 2).is("*")) {
      edits.push_back({{index, index + 1}, "quorate_float(1.0)"});
    } else if (cursor.get_token(index + 1).is("(") &&
               token.is_any(
                   {"abs", "atan", "atan2", "ceil", "ceiling", "degrees", "floor", "radians", "trunc"})) {
      edits.push_back({{index, index + 1}, fmt::format("quorate_float_{}", token.text)});
    }
  }
  return sql::apply_text_edits(cursor, edits);
}

bool is_at_own_collation(const TokenCursor& cursor, uint32_t index) {
  return cursor.get_token(index).is("COLLATE") && cursor.get_token(index + 1).text.starts_with("quorate_");
}

// Consumes a clause that holds an expression or one of Quorate's collations, if one is next.
bool accept_expression_clause(TokenCursor& cursor) {
  const uint32_t begin = cursor.get_index();
  if (is_at_own_collation(cursor, begin)) {
    cursor.set_index(begin + 2);
    return true;
  }
  if (cursor.accept_token("CONSTRAINT")) cursor.read_token();
  cursor.accept_sequence({"GENERATED", "ALWAYS"});
  if (!cursor.accept_any({"CHECK", "DEFAULT", "AS"}) || !cursor.peek_token().is("(")) {
    cursor.set_index(begin);
    return false;
  }
  cursor.skip_parentheses();
  cursor.accept_any({"STORED", "VIRTUAL"});
  return true;
}

}  // namespace

std::string remove_error_checks(std::string_view text, bool keeps_float_calls) {
  TokenCursor cursor(text);
  const std::string unchecked = render_unchecked(cursor, {0, cursor.get_token_count()}, keeps_float_calls);
  return keeps_float_calls ? rename_float_operations(unchecked) : unchecked;
}

bool is_plain_sql(std::string_view text) {
  const TokenCursor cursor(text);
  return is_plain_range(cursor, {0, cursor.get_token_count()});
}

bool can_run_in_sqlite(std::string_view text) {
  const TokenCursor cursor(text);
  return is_plain_range(cursor, {0, cursor.get_token_count()}, /*accepts_redefined_calls=*/true);
}

std::string make_plain_table_definition(std::string_view text, bool keeps_checks) {
  TokenCursor cursor(text);
  const auto get_end_offset = [&](uint32_t index) {
    return cursor.get_offset(cursor.get_token(index)) + cursor.get_token(index).text.size();
  };
  std::string definition;
  size_t copied_bytes = 0;
  while (!cursor.is_at_end()) {
    const uint32_t begin = cursor.get_index();
    if (!accept_expression_clause(cursor)) {
      cursor.read_token();
      continue;
    }
    const bool is_check =
        cursor.get_token(begin + (cursor.get_token(begin).is("CONSTRAINT") ? 2 : 0)).is("CHECK");
    if ((keeps_checks || !is_check) && is_plain_range(cursor, cursor.get_range_from(begin))) continue;
    definition += text.substr(copied_bytes, get_end_offset(begin - 1) - copied_bytes);
    copied_bytes = get_end_offset(cursor.get_index() - 1);
    // A table constraint goes with its comma.
    if (definition.ends_with(',') && cursor.peek_token().is_any({",", ")"})) definition.pop_back();
  }
  return definition.append(text.substr(copied_bytes));
}

std::string remove_key_collations(std::string_view index_text) {
  const TokenCursor cursor(index_text);
  sql::Rewriter rewriter(cursor);
  int depth = 0;
  for (uint32_t index = 0; index < cursor.get_token_count() && !cursor.get_token(index).is("WHERE");
       ++index) {
    const Token& token = cursor.get_token(index);
    depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
    if (depth == 1 && token.is_any({"(", ","}) && is_at_own_collation(cursor, index + 2))
      rewriter.erase_range({index + 2, index + 4});
  }
  return rewriter.render_range({0, cursor.get_token_count()});
}

std::string remove_key_options(std::string_view text) {
  const TokenCursor cursor(text);
  std::vector<sql::TextEdit> edits;
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    if (cursor.get_token(index).is("NULLS") && cursor.get_token(index + 1).is_any({"FIRST", "LAST"}))
      edits.push_back({{index, index + 2}, ""});
  }
  return sql::apply_text_edits(cursor, edits);
}

std::string remove_dropped_columns(const std::string& text) {
  if (text.find(sql::kDroppedColumnPrefix) == std::string::npos) return text;
  sql::StoredTable table = sql::parse_stored_table(text);
  sql::name_constraints(table, table.name);
  return table.remove_dropped_columns() ? sql::format_stored_table(table) : text;
}

std::string restore_plain_types(std::string_view text) {
  TokenCursor cursor(text);
  std::vector<sql::TextEdit> edits;
  while (!cursor.accept_token("(")) cursor.read_token();
  do {
    const uint32_t begin = cursor.get_index() + 1;
    const sql::TokenRange element = sql::skip_terms_until(cursor, {","});
    const sql::StoredTable table = sql::parse_table_element(cursor.get_text(element));
    if (table.columns.empty()) continue;
    const std::string& type_sql = table.columns.front().type_sql;
    if (const std::optional<sql::Type> key_type = sql::find_rowid_type(type_sql);
        key_type && sql::find_column_sequence("", "", table.columns.front().default_sql)) {
      // The edit takes the next token too, since the type's comment lies between them.
      edits.push_back({{begin, begin + 2},
                       fmt::format("{} {}", key_type == sql::Type::kInt4 ? "INT4" : "BIGINT",
                                   cursor.get_token(begin + 1).text)});
      continue;
    }
    const sql::Type type = sql::parse_declared_type(type_sql).type;
    if (!type_sql.starts_with("quorate_") && sql::get_element_type(type) == sql::Type::kUnknown) continue;
    edits.push_back({{begin, begin + TokenCursor(type_sql).get_token_count()},
                     sql::is_float_type(type) ? "REAL" : "TEXT"});
  } while (cursor.accept_token(","));
  return sql::apply_text_edits(cursor, edits);
}

}  // namespace quorate::backup
