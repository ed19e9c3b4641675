#include "dialect/catalog/typed_literals.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "dialect/catalog/domains.h"
#include "dialect/catalog/enums.h"
#include "dialect/catalog/object_names.h"
#include "dialect/catalog/source_text.h"
#include "dialect/catalog/sql_function.h"
#include "dialect/lower/function_calls.h"
#include "dialect/resolve/scope.h"
#include "dialect/translator.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

// Lowerings move and copy tokens, but keep their text. So a literal is followed through a translation by a
// dollar quote whose tag ends in the index of its token.
constexpr std::string_view kTagPrefix = "$quorate_literal_";

thread_local std::map<uint32_t, DeclaredType>* reported_types = nullptr;

void translate_text(Schema& schema, const std::string& text) {
  translate_statement(text, parse_statement(text), schema, {});
}

std::string format_cast(std::string_view expression, std::string_view type_sql) {
  return type_sql.empty() ? fmt::format("({}\n)", expression)
                          : fmt::format("CAST(({}\n) AS {})", expression, type_sql);
}

// Returns the text that a client in UTC would get, or nothing if `text` is no valid input.
std::optional<Value> format_time_constant(const std::string& text, Type type, TimeZone zone) {
  Value value = text;
  try {
    cast_value(value, Type::kText, {type}, zone);
    cast_value(value, type, {Type::kText});
  } catch (const SqlException&) {
    return std::nullopt;
  }
  return value;
}

bool depends_on_zone(const std::string& text, Type type) {
  const std::optional<Value> value = format_time_constant(text, type, get_session_time_zone());
  return value && (value != format_time_constant(text, type, TimeZone()) ||
                   value != format_time_constant(text, type, TimeZone::make_fixed(3600)));
}

}  // namespace

void translate_source(Schema& schema, const CatalogEntry& parent, const CatalogEntry& entry) {
  using enum ObjectKind;
  if (entry.kind == kTrigger) return translate_text(schema, entry.source);
  if (entry.kind == kView) return translate_text(schema, "CREATE VIEW quorate_source AS " + entry.source);
  if (entry.kind == kFunction) {
    for (const FunctionParameter& parameter : parse_sql_function(entry).parameters) {
      if (!parameter.default_sql.empty())
        translate_text(schema, "SELECT " + format_cast(parameter.default_sql, parameter.type_sql));
    }
    return void(check_function_query(entry, schema));
  }
  if (parent.kind == kDomain) {
    const std::string type = format_written_type(schema, get_base_type(schema, parent));
    return translate_text(
        schema, entry.kind == kColumn
                    ? "SELECT " + format_cast(entry.source, type)
                    : fmt::format("SELECT 1 FROM (SELECT {} AS quorate_value) AS quorate_row WHERE ({}\n)",
                                  parent.source, format_domain_condition(entry, "quorate_value")));
  }
  const std::string table = split_stored_name(schema, parent.name).format_text();
  if (entry.kind == kIndex)
    return translate_text(schema, fmt::format("CREATE INDEX quorate_source ON {} {}", table, entry.source));
  const DeclaredType type = entry.kind == kColumn
                                ? find_by_name(schema.find_table(parent.name)->columns, entry.name)->type
                                : DeclaredType{Type::kBoolean};
  translate_text(schema, fmt::format("SELECT {} FROM {}",
                                     format_cast(entry.source, format_written_type(schema, type)), table));
}

bool is_definition_error(const Error& error) {
  const std::string_view code = error.sqlstate;
  return code.starts_with("42") || code.starts_with("22") || code.starts_with("0A") ||
         code.starts_with("3F") || code.starts_with("54") || code.starts_with("55");
}

std::vector<TypedLiteral> list_typed_literals(Schema& schema, const CatalogEntry& parent,
                                              const CatalogEntry& entry,
                                              absl::FunctionRef<bool(const std::string&)> is_candidate) {
  const TokenCursor cursor(entry.source);
  std::vector<TextEdit> edits;
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    if (cursor.get_token(index).kind != TokenKind::kString) continue;
    const std::string text = unquote_token(cursor.get_token(index));
    if (is_candidate(text) && text.find(kTagPrefix) == std::string::npos)
      edits.push_back({{index, index + 1}, fmt::format(" {0}{1}${2}{0}{1}$ ", kTagPrefix, index, text)});
  }
  if (edits.empty()) return {};
  CatalogEntry tagged = entry;
  tagged.source = apply_text_edits(cursor, edits);
  std::map<uint32_t, DeclaredType> types;
  const absl::Cleanup stop_reports = [outer = std::exchange(reported_types, &types)] {
    reported_types = outer;
  };
  try {
    translate_source(schema, parent, tagged);
  } catch (const SqlException& exception) {
    if (!is_definition_error(exception.get_error())) throw;
  }
  std::vector<TypedLiteral> literals;
  for (const TextEdit& edit : edits) {
    if (const auto found = types.find(edit.range.begin); found != types.end())
      literals.push_back({found->first, found->second});
  }
  return literals;
}

std::string pin_time_constants(Schema& schema, const CatalogEntry& parent, const CatalogEntry& entry) {
  const auto is_candidate = [](const std::string& text) {
    return std::ranges::count_if(text, absl::ascii_isdigit) >= 2 &&
           depends_on_zone(
               text, strip_whitespace(text).starts_with('{') ? Type::kTimestampTzArray : Type::kTimestampTz);
  };
  const TokenCursor cursor(entry.source);
  std::vector<TextEdit> edits;
  for (const auto& [index, type] : list_typed_literals(schema, parent, entry, is_candidate)) {
    if (type.type != Type::kTimestampTz && type.type != Type::kTimestampTzArray) continue;
    if (const std::optional<Value> text =
            format_time_constant(unquote_token(cursor.get_token(index)), type.type, get_session_time_zone()))
      edits.push_back({{index, index + 1}, quote_literal(std::get<std::string>(*text))});
  }
  return apply_text_edits(cursor, edits);
}

std::string cast_literals(Schema& schema, const CatalogEntry& parent, const CatalogEntry& entry, Type type) {
  const TokenCursor cursor(entry.source);
  std::vector<TextEdit> edits;
  for (const TypedLiteral& literal :
       list_typed_literals(schema, parent, entry, [](const std::string&) { return true; })) {
    const uint32_t index = literal.token_index;
    const Token& previous = cursor.get_token(index - 1);
    const bool has_type =
        cursor.get_token(index + 1).is_any({"::", "AS"}) || previous.is_any({"ZONE", "PRECISION", ")"}) ||
        (previous.is_identifier() && parse_written_type(previous.text).type != Type::kUnknown);
    if (literal.type.type == type && !has_type)
      edits.push_back(
          {{index, index + 1},
           fmt::format("{}::{}", cursor.get_token(index).text, format_written_type(schema, {type}))});
  }
  return apply_text_edits(cursor, edits);
}

void report_literal_type(const Token& literal, const DeclaredType& type) {
  std::string_view tag = literal.text;
  uint32_t index = 0;
  if (reported_types != nullptr && !is_text_type(type.type) && consume_prefix(tag, kTagPrefix) &&
      parse_number(split_once(tag, '$').first, index))
    reported_types->try_emplace(index, type);
}

}  // namespace quorate::sql
