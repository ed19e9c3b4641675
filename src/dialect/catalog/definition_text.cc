#include "dialect/catalog/definition_text.h"

#include <fmt/ranges.h>

#include "dialect/catalog/enums.h"
#include "dialect/catalog/source_names.h"
#include "dialect/catalog/source_text.h"
#include "dialect/resolve/scope.h"
#include "dialect/syntax/identifiers.h"
#include "dialect/syntax/statement_parsers.h"
#include "dialect/types/conversion.h"
#include "dialect/types/decimal.h"
#include "dialect/types/wire_format.h"

namespace quorate::sql {
namespace {

constexpr std::string_view kEqualNullsClause = " NULLS NOT DISTINCT";

// A number is written without quotes only if it would be read as its own type.
std::string format_constant(Schema& schema, const std::string& text, Type type) {
  if (type == Type::kBoolean) return text == "t" ? "true" : "false";
  const bool is_bare = !text.starts_with('-') &&
                       (type == Type::kInt4 || (type == Type::kNumeric && contains_character(text, '.')));
  return is_bare ? text : fmt::format("{}::{}", quote_literal(text), format_written_type(schema, {type}));
}

std::string format_typed_literal(Schema& schema, const Token& literal, Type type) {
  Value value = unquote_token(literal);
  if (type == Type::kUnknown) return quote_literal(std::get<std::string>(value));
  // The text of a TIMESTAMPTZ may have been read in another zone.
  if (type != Type::kNumeric && type != Type::kTimestampTz && !is_text_type(type) && !is_enum_type(type)) {
    try {
      convert_value(value, type);
      convert_result_value(value, {type});
      std::string text;
      append_text_value(text, value, type);
      value = std::move(text);
    } catch (const SqlException&) {
      value = unquote_token(literal);  // An imported default need not be valid input.
    }
  }
  return format_constant(schema, std::get<std::string>(value), type);
}

// From the names of types, functions and sequences. qualify_default restores it.
std::string remove_public_schema(std::string_view expression) {
  const TokenCursor cursor(expression);
  std::vector<TextEdit> edits;
  const ParsedNames names = find_names(cursor, TextSyntax::kExpressions).value_or(ParsedNames());
  for (const auto& [index, role, has_schema] : names.objects) {
    const Token& token = cursor.get_token(index);
    // A built-in type would hide the unqualified name.
    if (has_schema && token.is("public") &&
        (role != NameRole::kType ||
         parse_written_type(cursor.get_token(index + 2).text).type == Type::kUnknown))
      edits.push_back({{index, index + 2}, ""});
    if (role == NameRole::kRelationText && token.text.starts_with("'public."))
      edits.push_back({{index, index + 1}, "'" + std::string(split_once(token.text, '.').second)});
  }
  return apply_text_edits(cursor, edits);
}

std::string format_number_literal(Schema& schema, const std::string& text) {
  int64_t integer = 0;
  if (!parse_number(text, integer)) {
    // As in PostgreSQL, without an exponent.
    const std::optional<Decimal> number = Decimal::parse_text(text);
    return format_constant(schema, number ? number->format_text(number->get_scale()) : text, Type::kNumeric);
  }
  return format_constant(schema, text, std::in_range<int32_t>(integer) ? Type::kInt4 : Type::kInt8);
}

std::string format_index_key(const IndexKey& key) {
  std::string text = key.column.empty() ? enclose_expression(key.expression) : format_identifier(key.column);
  if (text.starts_with('(')) text = "(" + text + ")";
  for (const std::string& option : {key.collation_sql, key.operator_class}) {
    if (!option.empty()) text += " " + option;
  }
  if (key.is_descending) text += " DESC";
  if (key.has_nulls_first != key.is_descending) text += key.has_nulls_first ? " NULLS FIRST" : " NULLS LAST";
  return text;
}

std::string format_foreign_key(const CatalogConstraint& constraint, bool qualifies_public) {
  const StoredConstraint& key = constraint.definition;
  const QualifiedName parent = constraint.referenced_table != nullptr
                                   ? constraint.referenced_table->name
                                   : QualifiedName{.name = key.referenced_table};
  std::string text =
      fmt::format("FOREIGN KEY ({}) REFERENCES {}({})", format_identifiers(key.columns),
                  parent.format_text(qualifies_public), format_identifiers(key.referenced_columns));
  if (key.is_match_full) text += " MATCH FULL";
  if (key.update_action != "NO ACTION") text += " ON UPDATE " + key.update_action;
  if (key.delete_action != "NO ACTION") text += " ON DELETE " + key.delete_action;
  return text + key.format_timing();
}

// PostgreSQL's normal form of a check "column IN ('a', 'b')" on a text, from which ORMs read an enumeration.
std::optional<std::string> format_list_test(const CatalogConstraint& check, bool is_pretty) {
  const std::string condition = normalize_expression(check.entry.source);
  TokenCursor cursor(condition);
  if (!cursor.peek_token().is_identifier()) return std::nullopt;
  const CatalogColumn* column = find_by_name(check.table->columns, cursor.read_name());
  if (column == nullptr || (column->type.type != Type::kText && column->type.type != Type::kVarchar) ||
      !cursor.accept_sequence({"IN", "("}))
    return std::nullopt;
  std::vector<std::string> items;
  do {
    if (cursor.peek_token().kind != TokenKind::kString) return std::nullopt;
    items.push_back(quote_literal(cursor.read_string()) + "::" + format_type_name({column->type.type}));
  } while (cursor.accept_token(","));
  if (items.size() < 2 || !cursor.accept_token(")") || !cursor.is_at_end()) return std::nullopt;
  const auto enclose_text = [&](const std::string& text) { return is_pretty ? text : "(" + text + ")"; };
  const auto convert_text = [&](const std::string& text, std::string_view cast) {
    return column->type.type == Type::kText ? text : enclose_text(text).append(cast);
  };
  return enclose_text(
      fmt::format("{} = ANY ({})", convert_text(format_identifier(column->name), "::text"),
                  convert_text(fmt::format("ARRAY[{}]", fmt::join(items, ", ")), "::text[]")));
}

}  // namespace

std::string enclose_expression(const std::string& expression) {
  TokenCursor cursor(expression);
  const bool is_case = cursor.peek_token().is("CASE");
  if (!cursor.is_at_end()) skip_term(cursor);
  if (cursor.peek_token().is("(") && cursor.get_token(0).is_identifier() && !is_case &&
      !cursor.get_token(0).is("NOT"))
    skip_term(cursor);
  return cursor.is_at_end() ? expression : "(" + expression + ")";
}

std::string format_default(Schema& schema, std::string_view source, const DeclaredType& type) {
  std::string text = normalize_expression(remove_public_schema(source));
  TokenCursor cursor(text);
  const Token first = cursor.peek_token();
  const uint32_t token_count = cursor.get_token_count();
  if (token_count == 0 || (first.is("NULL") && (token_count == 1 || cursor.peek_token(1).is("::"))))
    return "";
  if (first.kind == TokenKind::kString && token_count == 1)
    return format_typed_literal(schema, first, type.type);
  if (first.kind == TokenKind::kString && cursor.peek_token(1).is("::")) {
    cursor.set_index(2);
    skip_terms_until(cursor, {"+", "-", "*", "/", "||", "::", "AT"});
    if (cursor.is_at_end()) return text;
  }
  if (cursor.get_token(token_count - 1).kind == TokenKind::kNumber &&
      token_count == (first.is("-") ? 2 : 1)) {
    if (type.type == Type::kBoolean) return text == "0" ? "false" : "true";  // As it is stored.
    return format_number_literal(
        schema, fmt::format("{}{}", token_count == 2 ? "-" : "", cursor.get_token(token_count - 1).text));
  }
  if (token_count == 1 && first.kind == TokenKind::kWord)
    return first.is_any({"TRUE", "FALSE"}) ? to_lower(text) : to_upper(text);
  if (token_count == 3 && first.kind == TokenKind::kWord && cursor.get_token(1).is("("))
    return to_lower(text);
  if (token_count == 4 && first.is_any({"nextval", "currval"}) &&
      cursor.get_token(2).kind == TokenKind::kString)
    return fmt::format("{}({}::regclass)", to_lower(first.text), cursor.get_token(2).text);
  return enclose_expression(text);
}

std::string format_sequence_default(const QualifiedName& sequence, bool qualifies_public) {
  return fmt::format("nextval({}::regclass)", quote_literal(sequence.format_text(qualifies_public)));
}

std::string qualify_default(const Catalog& catalog, const std::string& text, TextSyntax syntax) {
  const TokenCursor cursor(text);
  std::vector<TextEdit> edits;
  const std::vector<CatalogEntry> functions = catalog.list_entries(ObjectKind::kFunction);
  std::vector<CatalogEntry> types = catalog.list_entries(ObjectKind::kEnum);
  std::ranges::transform(catalog.get_domains(), std::back_inserter(types), &CatalogDomain::entry);
  const ParsedNames names = find_names(cursor, syntax).value_or(ParsedNames());
  for (const ObjectPosition& position : names.objects) {
    if (position.has_schema) continue;
    const std::string name = get_stored_name(cursor, position);
    const Token& token = cursor.get_token(position.index);
    if (const CatalogRelation* sequence =
            position.role == NameRole::kRelationText ? catalog.find_relation(name) : nullptr)
      edits.push_back({get_name_range(position), quote_literal(sequence->name.format_text(true))});
    if (position.role == NameRole::kFunction
            ? find_by_name(functions, name) != nullptr ||
                  token.is_any(
                      {"uuid_generate_v4", "uuid_nil", "digest", "hmac", "gen_random_bytes", "similarity"})
            : position.role == NameRole::kType && find_by_name(types, name) != nullptr &&
                  parse_written_type(name).type == Type::kUnknown)
      edits.push_back({get_name_range(position), fmt::format("public.{}", token.text)});
  }
  return apply_text_edits(cursor, edits);
}

std::string format_constraint(const CatalogConstraint& constraint, bool is_pretty, bool qualifies_public) {
  const StoredConstraint& definition = constraint.definition;
  const std::string_view validity = constraint.entry.has_property(property::kNotValid) ? " NOT VALID" : "";
  if (definition.kind == ConstraintKind::kForeignKey)
    return format_foreign_key(constraint, qualifies_public).append(validity);
  if (definition.is_key()) {
    return fmt::format("{}{} ({}){}", definition.kind == ConstraintKind::kUnique ? "UNIQUE" : "PRIMARY KEY",
                       definition.has_equal_nulls ? kEqualNullsClause : "",
                       format_identifiers(definition.columns), definition.format_timing());
  }
  if (const std::optional<std::string> test = format_list_test(constraint, is_pretty))
    return fmt::format("CHECK ({}){}", *test, validity);
  return format_check(constraint.entry, constraint.entry.source, is_pretty);
}

std::string format_check(const CatalogEntry& entry, std::string_view condition, bool is_pretty) {
  const std::string text = normalize_expression(condition);
  return fmt::format("CHECK ({}){}", is_pretty ? text : enclose_expression(text),
                     entry.has_property(property::kNotValid) ? " NOT VALID" : "");
}

std::string format_index(const CatalogRelation& index, bool qualifies_public, bool is_dump) {
  const IndexDefinition& definition = index.index;
  std::vector<std::string> keys;
  for (IndexKey key : definition.keys) {
    // The classes of an extension are not in pg_catalog.
    if (key.operator_class.ends_with("_trgm_ops") && is_dump) key.operator_class.insert(0, "public.");
    keys.push_back(format_index_key(key));
  }
  std::string text =
      fmt::format("CREATE {}INDEX {} ON {} USING {} ({})", index.is_unique ? "UNIQUE " : "",
                  format_identifier(index.name.name), index.table->name.format_text(qualifies_public),
                  definition.method, fmt::join(keys, ", "));
  if (!definition.included_columns.empty())
    text += fmt::format(" INCLUDE ({})", format_identifiers(definition.included_columns));
  if (definition.has_equal_nulls) text += kEqualNullsClause;
  if (!definition.predicate.empty()) text += " WHERE " + enclose_expression(definition.predicate);
  return text;
}

std::string format_index_column(const CatalogRelation& index, size_t position) {
  if (position >= index.columns.size()) return "";
  const std::vector<IndexKey>& keys = index.index.keys;
  if (position < keys.size() && keys[position].column.empty())
    return enclose_expression(keys[position].expression);
  return format_identifier(index.columns[position].name);
}

std::string format_query(const CatalogContext& context, const std::string& query) {
  const TokenCursor cursor(query);
  const ParsedNames names = find_names(cursor, TextSyntax::kStatement).value_or(ParsedNames());
  std::vector<TextEdit> edits;
  for (const ObjectPosition& position : names.objects) {
    const CatalogRelation* relation = position.role == NameRole::kRelation
                                          ? context.catalog.find_relation(get_stored_name(cursor, position))
                                          : nullptr;
    if (relation == nullptr) continue;
    const std::string name = to_lower(relation->name.name);
    const bool is_visible = context.find_visible_relation(name) == relation;
    if (is_visible && position.has_schema && std::ranges::count(names.common_table_names, name) == 0)
      edits.push_back({{position.index, position.index + 2}, ""});
    if (!is_visible && !position.has_schema)
      edits.push_back({get_name_range(position), relation->name.format_text(true)});
  }
  const std::string text = apply_text_edits(cursor, edits);
  return context.qualifies_public() ? qualify_default(context.catalog, text, TextSyntax::kStatement) : text;
}

std::string format_view_query(const CatalogContext& context, const CatalogRelation& view) {
  std::string text = format_query(context, view.query);
  if (view.has_column_list) {
    std::vector<std::string> names;
    std::ranges::transform(view.columns, std::back_inserter(names), &CatalogColumn::name);
    text = fmt::format("SELECT * FROM ({}) AS {} ({})", text, format_identifier(view.name.name),
                       format_identifiers(names));
  }
  return " " + text + ";";
}

}  // namespace quorate::sql
