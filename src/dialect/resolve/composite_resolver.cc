// Resolves the constructors of arrays and records.
#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/catalog/enums.h"
#include "dialect/functions/locale_collations.h"
#include "dialect/resolve/polymorphism.h"
#include "dialect/resolve/resolver.h"
#include "dialect/signatures/overloads.h"
#include "dialect/syntax/statement.h"
#include "dialect/types/conversion.h"
#include "dialect/types/record.h"

namespace quorate::sql {
namespace {

// `names` are those of the `fields`, which have been resolved.
std::string format_record(std::span<Expression* const> fields, std::span<const std::string> names,
                          Coercer& coercer, Rewriter& rewriter) {
  std::vector<std::string> arguments;
  for (size_t index = 0; index < fields.size(); ++index) {
    const int64_t locale_code = get_locale_code(fields[index]->type.collation);
    const Type type = prepare_typed_value(*fields[index], coercer);
    std::string value = rewriter.render_range(fields[index]->range);
    if (is_enum_type(type))
      value = fmt::format("{}({}, '{}')", kOrderedLabelFunction, value, format_enum_name(type));
    arguments.push_back(fmt::format("{}, {}, {}", quote_literal(names[index]),
                                    static_cast<uint32_t>(type) | locale_code << kFieldLocaleShift, value));
  }
  return fmt::format("quorate_record({})", fmt::join(arguments, ", "));
}

}  // namespace

// An enclosing cast has set the type of `array` to its target, which then applies to each element.
void Resolver::resolve_array_value(Expression& array, const Scope& scope) {
  if (array.query != nullptr) {
    const std::vector<Expression*> fields = resolve_subquery_fields(*array.query, scope);
    if (fields.size() != 1)
      cursor_.throw_error(array.range.begin, sqlstate::kSyntaxError, "subquery must return only one column");
    array.type = {.declared = {prepare_array_element(*fields.front(), coercer_, cursor_)},
                  .is_not_null = true};
    rewriter_.replace_token(array.range.begin, "");
    return rewriter_.wrap_range(array.query->range,
                                fmt::format("SELECT coalesce(quorate_array_agg({}), '[]') FROM (",
                                            rewriter_.render_range(fields.front()->range)),
                                ")");
  }
  resolve_expressions(array.operands, scope);
  const std::vector<Expression*> elements = get_pointers(array.operands);
  DeclaredType type = array.type.declared;
  if (elements.empty() && is_vector_type(type.type))
    cursor_.throw_error(array.range.begin, sqlstate::kDatatypeMismatch,
                        "an empty array is not a valid " + format_type_name(type));
  if (const Type element_type = get_element_type(type.type); element_type != Type::kUnknown) {
    for (Expression* element : elements) {
      if (get_element_type(element->get_type()) != Type::kUnknown)
        cursor_.throw_unsupported(element->range.begin, "an array of several dimensions");
      coercer_.cast_to(*element, {element_type, type.length, type.scale});
    }
  } else if (elements.empty()) {
    cursor_.throw_error(array.range.begin, sqlstate::kIndeterminateDatatype,
                        "cannot determine type of empty array", "Cast it, for example ARRAY[]::integer[].");
  } else {
    coercer_.unify_values(elements, "ARRAY");
  }
  std::vector<Value> constants;
  for (Expression* element : elements) {
    const Type array_type = prepare_array_element(*element, coercer_, cursor_);
    // An INTEGER of an earlier release has 64 bits, even beside narrower ones.
    if (get_element_type(array.get_type()) == Type::kUnknown && type.type != Type::kInt8Array)
      type = {array_type};
    if (element->constant) constants.push_back(*element->constant);
  }
  array.type = {.declared = type, .is_not_null = true};
  if (constants.size() == elements.size()) {
    array.constant = format_array(constants, get_element_type(type.type));
    return rewriter_.overwrite_range(array.range, quote_literal(std::get<std::string>(*array.constant)));
  }
  rewriter_.replace_range({array.range.begin, array.range.begin + 2}, "quorate_array(");
  rewriter_.replace_token(array.range.end - 1, ")");
}

// Among the fields of a row, table.* stands for the table's columns.
void Resolver::expand_row_stars(std::span<const Expression> fields, const Scope& scope) {
  for (const Expression& field : fields) {
    const Source* source =
        field.kind == ExpressionKind::kColumn && cursor_.get_token(field.token_index).is("*")
            ? scope.find_source(get_qualifier(field))
            : nullptr;
    if (source != nullptr) {
      const std::string_view qualifier = cursor_.get_text({field.range.begin, field.token_index});
      std::vector<std::string> references;
      for (const ResolvedColumn& column : source->columns) {
        if (!column.is_hidden) references.push_back(std::string(qualifier) + quote_identifier(column.name));
      }
      restart_translation(cursor_, {{field.range, fmt::to_string(fmt::join(references, ", "))}});
    }
  }
}

void Resolver::resolve_row_fields(std::span<Expression> fields, const Scope& scope) {
  expand_row_stars(fields, scope);
  for (Expression& field : fields) resolve_expression(field, scope);
}

// Lowers "(table).column" and the same with a star, and a star after a set-returning call. `call` is one of
// ?field.
void Resolver::lower_field_selection(const Expression& call, const Scope& scope) {
  const Expression& record = skip_parentheses(call.operands.front());
  const std::string field = unquote_token(cursor_.get_token(call.operands.back().token_index));
  if (record.kind == ExpressionKind::kColumn &&
      (get_name(record) == "*" ||
       (get_qualifier(record).empty() && scope.find_column("", get_name(record)).column == nullptr))) {
    const std::string_view table =
        cursor_.get_text({record.range.begin, record.range.end - (get_name(record) == "*" ? 2 : 0)});
    restart_translation(
        cursor_, {{call.range, fmt::format("{}.{}", table, field == "*" ? field : quote_identifier(field))}});
  }
  if (field != "*") return;
  const Signatures signatures =
      record.kind == ExpressionKind::kFunction ? find_signatures(to_lower(get_name(record))) : Signatures();
  const auto is_item = [&](const ResultItem& item) { return item.expression && &*item.expression == &call; };
  if (signatures.empty() || signatures.front()->columns.size() < 2 || scope.block == nullptr ||
      std::ranges::none_of(scope.block->items, is_item))
    cursor_.throw_unsupported(call.range.begin, "selecting all fields of this record");
  std::vector<std::string> items;
  for (const auto& [name, type] : signatures.front()->columns)
    items.push_back(fmt::format("({}).{}", cursor_.get_text(record.range), name));
  restart_translation(cursor_, {{call.range, fmt::to_string(fmt::join(items, ", "))}});
}

void Resolver::resolve_record_value(Expression& row, const Scope& scope) {
  resolve_row_fields(row.operands, scope);
  std::vector<std::string> names;
  while (names.size() < row.operands.size()) {
    names.push_back(fmt::format("f{}", names.size() + 1));
  }
  rewriter_.overwrite_range(row.range, format_record(get_pointers(row.operands), names, coercer_, rewriter_));
  row.type = {.declared = {Type::kRecord}, .is_not_null = true};
}

// Resolves a table's name as a value. Returns false if no visible table has the name.
bool Resolver::resolve_whole_row(Expression& reference, std::string_view table_name, const Scope& scope) {
  const Source* source = scope.find_source(table_name);
  if (source == nullptr) return false;
  const Scope* owner = &scope;
  while (std::ranges::none_of(owner->sources, [&](const Source& other) { return &other == source; }))
    owner = owner->parent;
  if (const ResolvedColumn& column = source->columns.front(); column.is_row_value) {
    refer_to_column(reference, {owner, source, &column});
    rewriter_.overwrite_range(reference.range, format_reference(*source, column));
    return true;
  }
  std::vector<Expression*> fields;
  std::vector<std::string> names;
  for (const ResolvedColumn& column : source->columns) {
    if (column.is_hidden) continue;
    fields.push_back(&make_placeholder({}, format_reference(*source, column)));
    const TokenRange range = std::exchange(fields.back()->range, reference.range);
    refer_to_column(*fields.back(), {owner, source, &column});
    fields.back()->range = range;
    names.push_back(column.name);
  }
  std::string text = format_record(fields, names, coercer_, rewriter_);
  if (source->is_null_extended) {
    if (source->presence_test.empty() || source->is_joined) {
      cursor_.throw_unsupported(
          reference.range.begin,
          "a whole row from the nullable side of an outer join, of a table without a NOT NULL column,",
          "List its columns.");
    }
    text = fmt::format("iif({}, {}, NULL)", source->presence_test, text);
  }
  rewriter_.overwrite_range(reference.range, std::move(text));
  reference.type = {{Type::kRecord}};
  return true;
}

}  // namespace quorate::sql
