#include "dialect/translator.h"

#include <fmt/format.h>

#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/catalog/type_catalog.h"
#include "dialect/functions/text.h"
#include "dialect/lower/translate_lowered.h"
#include "dialect/resolve/resolver.h"

namespace quorate::sql {
namespace {

// Sets the parameter types and the accesses.
void complete_translation(Translation& translation, ResolverContext& context) {
  translation.accesses = std::move(context.accesses);
  for (const DeclaredType& parameter : context.parameters)
    translation.parameter_types.push_back(parameter.type);
}

Translation translate_data_statement(std::string_view text, ResolverContext& context) {
  Translation translation;
  Resolver resolver(text, context);
  for (ResolvedColumn& column : resolver.translate_data_statement()) {
    const DeclaredType type{column.type.declared.type, column.type.modifier.length,
                            column.type.modifier.scale};
    translation.columns.push_back({std::move(column.name), type.type, {encode_type_modifier(type)}});
    translation.result_types.push_back(column.type.declared);
  }
  translation.has_index_predicate = context.has_index_predicate;
  translation.steps = std::exchange(context.steps, {});
  resolver.render_text(translation);
  return translation;
}

// Translates a statement that the client did not write, so that a position in it would mislead.
Translation translate_generated_statement(std::string_view text, ResolverContext& context) {
  try {
    Translation translation = translate_lowered(
        text, context, [&](std::string_view lowered) { return translate_data_statement(lowered, context); });
    translation.source_map.clear();
    return translation;
  } catch (const SqlException& exception) {
    Error error = exception.get_error();
    error.position = 0;
    throw SqlException(std::move(error));
  }
}

std::vector<std::string> get_copy_columns(const CopyDetails& copy, Schema& schema) {
  const Table* table = schema.find_table(copy.table);
  if (table == nullptr) {
    throw SqlException(sqlstate::kUndefinedTable,
                       fmt::format("relation {} does not exist", quote_for_message(copy.table)));
  }
  if (!copy.columns.empty()) return copy.columns;
  std::vector<std::string> names;
  for (const TableColumn& column : table->columns) {
    if (!column.is_hidden && !column.is_generated) names.push_back(column.name);
  }
  return names;
}

Translation translate_copy_from(const CopyDetails& copy, Schema& schema) {
  const std::vector<std::string> names = get_copy_columns(copy, schema);
  std::vector<std::string> parameters;
  for (size_t number = 1; number <= names.size(); ++number) parameters.push_back(fmt::format("${}", number));
  ResolverContext context{.schema = schema, .parameters = ParameterTypes(names.size())};
  Translation translation = translate_generated_statement(
      fmt::format("INSERT INTO {} ({}) OVERRIDING SYSTEM VALUE VALUES ({})", quote_identifier(copy.table),
                  quote_identifiers(names), fmt::join(parameters, ", ")),
      context);
  complete_translation(translation, context);
  for (size_t index = 0; index < names.size(); ++index) {
    const Type type = translation.parameter_types[index];
    translation.columns.push_back({names[index], type == Type::kUnknown ? Type::kText : type});
  }
  check_forced_columns(copy.options, translation.columns);
  return translation;
}

// Leaves out generated columns, so that COPY FROM can read the output.
Translation translate_copy_to(const CopyDetails& copy, ResolverContext& context) {
  if (copy.table.empty()) return translate_generated_statement(copy.query, context);
  return translate_generated_statement(
      fmt::format("SELECT {} FROM {}", quote_identifiers(get_copy_columns(copy, context.schema)),
                  quote_identifier(copy.table)),
      context);
}

Translation translate_source(std::string_view text, const ParsedStatement& parsed, ResolverContext& context) {
  if (parsed.kind == StatementKind::kCopyTo) {
    const auto& copy = std::get<CopyDetails>(parsed.details);
    Translation translation = translate_copy_to(copy, context);
    check_forced_columns(copy.options, translation.columns);
    return translation;
  }
  if (parsed.kind != StatementKind::kCall && parsed.kind != StatementKind::kDdl)
    return translate_data_statement(text, context);
  Translation translation;
  Resolver resolver(text, context);
  if (parsed.kind == StatementKind::kDdl) {
    resolver.translate_definition();
    translation.created_name = std::move(context.created_name);
    translation.is_conditional = context.is_conditional;
    translation.added_constraints = std::move(context.added_constraints);
    translation.table_definition = std::move(context.table_definition);
    translation.has_outdated_insert = context.has_outdated_insert;
  } else if (auto arguments = resolver.translate_call(std::get<ProcedureDetails>(parsed.details).name)) {
    translation.call_arguments = std::move(*arguments);
    return translation;
  }
  translation.argument_types = std::move(context.argument_types);
  resolver.render_text(translation);
  return translation;
}

Translation translate_body(std::string_view text, const ParsedStatement& parsed, ResolverContext& context) {
  return translate_lowered(
      text, context, [&](std::string_view lowered) { return translate_source(lowered, parsed, context); });
}

// SQLite lets a recursion change a number's type, so a definition that was written for it is not refused for
// that.
Translation translate_recursions(std::string_view text, const ParsedStatement& parsed,
                                 ResolverContext& context) {
  while (context.typing != Typing::kStrict) {
    const size_t column_count = context.untyped_recursive_columns.size();
    try {
      return translate_body(text, parsed, context);
    } catch (const SqlException&) {
      if (context.untyped_recursive_columns.size() == column_count) throw;
    }
  }
  return translate_body(text, parsed, context);
}

Translation translate_with_parameters(std::string_view body, const ParsedStatement& parsed,
                                      ResolverContext& context) {
  Translation translation = translate_recursions(body, parsed, context);
  for (const std::optional<Operand>* option : {&parsed.request_id, &parsed.priority}) {
    if (!*option || (*option)->parameter_number == 0) continue;
    Type& type = context.parameters[(*option)->parameter_number - 1].type;
    if (type == Type::kUnknown) type = Type::kText;
  }
  translation.parameter_columns = std::move(context.parameter_columns);
  translation.parameter_assignments = std::move(context.parameter_assignments);
  complete_translation(translation, context);
  return translation;
}

}  // namespace

Translation translate_statement(std::string_view text, const ParsedStatement& parsed, Schema& schema,
                                std::span<const Type> declared_types, Typing typing) {
  if (parsed.kind == StatementKind::kCopyFrom)
    return translate_copy_from(std::get<CopyDetails>(parsed.details), schema);
  ResolverContext context{.schema = schema, .typing = typing};
  for (const Type type : declared_types) context.parameters.push_back({type});
  context.parameters.resize(std::max<size_t>(parsed.parameter_count, declared_types.size()));
  std::string buffer;
  const std::string_view body = get_statement_body(text, parsed, buffer, /*keeps_offsets=*/true);
  return translate_with_parameters(body, parsed, context);
}

Translation translate_procedure_statement(std::string_view text, const ProcedureDetails& procedure,
                                          Schema& schema) {
  ResolverContext context{.schema = schema, .procedure = &procedure};
  for (const ProcedureParameter& parameter : procedure.parameters)
    context.parameters.push_back(parameter.type);
  Translation translation = translate_generated_statement(text, context);
  complete_translation(translation, context);
  return translation;
}

uint32_t get_source_position(std::string_view text, const Translation& translation, size_t error_offset) {
  const auto next =
      std::ranges::upper_bound(translation.source_map, error_offset, {}, &SourceMapping::translated_offset);
  if (next == translation.source_map.begin()) return 0;
  const SourceMapping& mapping = *std::prev(next);
  const size_t source_offset = mapping.source_offset + (error_offset - mapping.translated_offset);
  // An offset in inserted text maps to the start of the edited token.
  const bool is_inserted = next != translation.source_map.end() && source_offset >= next->source_offset;
  return get_character_position(text, is_inserted ? mapping.source_offset : source_offset);
}

}  // namespace quorate::sql
