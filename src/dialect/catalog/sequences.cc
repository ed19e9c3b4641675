#include "dialect/catalog/sequences.h"

#include <fmt/format.h>

#include "dialect/catalog/object_names.h"
#include "dialect/catalog/source_text.h"
#include "dialect/syntax/table_names.h"

namespace quorate::sql {
namespace {

constexpr std::string_view kDrawFunction = "quorate_nextval";

}  // namespace

int64_t SequenceOptions::get_minimum() const {
  return declared_minimum.value_or(increment > 0 ? 1 : -get_max_integer(type) - 1);
}

int64_t SequenceOptions::get_maximum() const {
  return declared_maximum.value_or(increment > 0 ? get_max_integer(type) : -1);
}

std::optional<int64_t> SequenceOptions::advance_value(int64_t offset, int64_t step_count) const {
  const __int128 value = offset + __int128{step_count} * increment;
  if (is_in_range(value)) return static_cast<int64_t>(value);
  if (!is_cyclic) return std::nullopt;
  const __int128 first = increment > 0 ? get_minimum() : get_maximum();
  const __int128 last = increment > 0 ? get_maximum() : get_minimum();
  const __int128 later_step_count = step_count - (last - offset) / increment - 1;
  return static_cast<int64_t>(first + later_step_count % ((last - first) / increment + 1) * increment);
}

SequenceOptions get_sequence_options(const CatalogEntry& sequence) {
  const auto find_integer = [&](const char* key) {
    int64_t integer = 0;
    return parse_number(sequence.get_property(key), integer) ? std::optional(integer) : std::nullopt;
  };
  return {parse_written_type(sequence.get_property(property::kSequenceType)).type,
          find_integer(property::kSequenceStart).value_or(1),
          find_integer(property::kSequenceIncrement).value_or(1),
          find_integer(property::kSequenceMinimum),
          find_integer(property::kSequenceMaximum),
          sequence.has_property(property::kSequenceCycle)};
}

void set_sequence_options(CatalogEntry& sequence, const SequenceOptions& options) {
  const auto set_integer = [&](const char* key, std::optional<int64_t> integer) {
    sequence.properties.erase(key);
    if (integer) sequence.properties[key] = std::to_string(*integer);
  };
  sequence.properties[property::kSequenceType] = format_type_name({options.type});
  set_integer(property::kSequenceStart, options.start);
  set_integer(property::kSequenceIncrement,
              options.increment != 1 ? std::optional(options.increment) : std::nullopt);
  set_integer(property::kSequenceMinimum, options.declared_minimum);
  set_integer(property::kSequenceMaximum, options.declared_maximum);
  set_integer(property::kSequenceCycle, options.is_cyclic ? std::optional(1) : std::nullopt);
}

int64_t get_max_integer(Type type) {
  return type == Type::kInt2 ? INT16_MAX : type == Type::kInt4 ? INT32_MAX : INT64_MAX;
}

std::optional<ColumnSequence> find_column_sequence(std::string_view table, std::string_view column,
                                                   std::string_view default_sql) {
  Tokenizer tokenizer(default_sql);
  Token token = tokenizer.read_token();
  while (token.kind != TokenKind::kEnd && !token.is(kDrawFunction)) token = tokenizer.read_token();
  std::vector<std::string> arguments;
  for (; token.kind != TokenKind::kEnd && !token.is(")"); token = tokenizer.read_token()) {
    if (token.kind == TokenKind::kString) arguments.push_back(unquote_token(token));
  }
  if (arguments.empty()) return std::nullopt;
  return ColumnSequence{
      arguments[0], arguments.size() > 1 ? arguments[1] : to_lower(fmt::format("{}_{}_seq", table, column)),
      arguments.size() > 2};
}

std::optional<ColumnSequence> find_sequence(Schema& schema, const std::string& name) {
  const std::optional<CatalogEntry> entry = schema.find_catalog_entry({ObjectKind::kSequence}, name);
  if (!entry) return std::nullopt;
  return ColumnSequence{entry->source, entry->name, false, get_sequence_options(*entry)};
}

std::vector<std::string> list_drawn_sequences(std::string_view sql) {
  std::vector<std::string> names;
  for (TokenCursor cursor(sql); !cursor.is_at_end(); cursor.read_token()) {
    if (!cursor.accept_sequence({"nextval", "("}) || cursor.peek_token().kind != TokenKind::kString ||
        !cursor.peek_token(1).is_any({")", "::"}))
      continue;
    try {
      names.push_back(parse_relation_name(unquote_token(cursor.peek_token())));
    } catch (const SqlException&) {
      continue;  // A view's argument is not checked when it is created.
    }
  }
  return names;
}

bool has_autoincrement_key(Schema& schema, std::string_view table) {
  return std::ranges::any_of(schema.list_objects(), [&](const SchemaObject& object) {
    return object.type == "table" && equals_ignoring_case(object.name, table) &&
           has_token(object.sql, [](const Token& token, const Token&) { return token.is("AUTOINCREMENT"); });
  });
}

ColumnSequence make_column_sequence(Schema& schema, const std::string& table, const std::string& column) {
  return {schema.make_sequence_name(), generate_relation_name(schema, table, {&column, 1}, "seq")};
}

std::string format_sequence_call(const ColumnSequence& sequence, Type type) {
  const std::string call = fmt::format("{}({}, {}{})", kDrawFunction, quote_literal(sequence.counter),
                                       quote_literal(sequence.name), sequence.is_always ? ", 'always'" : "");
  if (type == Type::kInt8) return "(" + call + ")";
  return fmt::format("(quorate_int{}({}))", get_type_size(type), call);
}

}  // namespace quorate::sql
