#include "dialect/catalog/name_qualifier.h"

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/catalog/object_names.h"
#include "dialect/catalog/source_text.h"
#include "dialect/signatures/overloads.h"
#include "dialect/signatures/volatility.h"
#include "dialect/syntax/identifiers.h"
#include "dialect/syntax/parsed_names.h"
#include "dialect/syntax/statement_parsers.h"
#include "dialect/syntax/string_forms.h"
#include "dialect/syntax/table_names.h"

namespace quorate::sql {
namespace {

constexpr size_t kMaxCachedNameCount = 4096;
constexpr const char* kTemporarySchemaAlias = "pg_temp";

// The tokens of TEMPORARY, with GLOBAL or LOCAL. Empty if the statement has none.
TokenRange find_temporary_keyword(const TokenCursor& cursor) {
  const uint32_t begin = cursor.get_token(1).is("OR") ? 3 : 1;
  const uint32_t index = begin + (cursor.get_token(begin).is_any({"GLOBAL", "LOCAL"}) ? 1 : 0);
  const bool is_temporary =
      cursor.get_token(0).is("CREATE") && cursor.get_token(index).is_any({"TEMP", "TEMPORARY"});
  return {begin, is_temporary ? index + 1 : begin};
}

// Adds an edit that removes the ON COMMIT clause. Returns whether that is ON COMMIT DROP.
bool remove_commit_action(const TokenCursor& cursor, std::vector<TextEdit>& edits) {
  TokenCursor clauses = cursor;
  for (clauses.set_index(0); !clauses.is_at_end() && !clauses.peek_token().is("AS"); skip_term(clauses)) {
    const uint32_t index = clauses.get_index();
    if (!cursor.get_token(index).is("ON") || !cursor.get_token(index + 1).is("COMMIT")) continue;
    const Token& action = cursor.get_token(index + 2);
    if (!action.is_any({"DROP", "PRESERVE"}))
      cursor.throw_unsupported(index, "ON COMMIT DELETE ROWS", "Use ON COMMIT DROP.");
    edits.push_back({{index, index + (action.is("DROP") ? 3 : 4)}, ""});
    return action.is("DROP");
  }
  return false;
}

// False for a statement that stores its calls, or only names functions.
bool evaluates_calls(TokenCursor cursor) {
  if (!cursor.accept_token("CREATE"))
    return !cursor.peek_token().is_any({"ALTER", "DROP", "COMMENT", "GRANT", "REVOKE"});
  skip_terms_until(cursor, {"TABLE", "VIEW", "FUNCTION", "TRIGGER", "AS"});
  if (!cursor.accept_token("TABLE")) return false;
  skip_terms_until(cursor, {"AS"});
  return cursor.peek_token().is("AS");
}

// The statements of DO run without the path. Throws 0A000 if a name or a string in its body needs a schema.
void check_do_body(const TokenCursor& cursor, absl::FunctionRef<bool(const std::string&)> needs_schema) {
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    if (cursor.get_token(index).kind != TokenKind::kString) continue;
    const std::string text = unquote_token(cursor.get_token(index));
    const TokenCursor body(text);
    for (uint32_t body_index = 0; body_index < body.get_token_count(); ++body_index) {
      const Token& token = body.get_token(body_index);
      if ((token.is_identifier() || token.kind == TokenKind::kString) &&
          !body.get_token(body_index - 1).is(".") && needs_schema(fold_identifier(token)))
        cursor.throw_unsupported(
            index, fmt::format("in DO, the name {} of an object outside the schema public", token.text),
            "Qualify the name, or run the statement outside DO.");
    }
  }
}

}  // namespace

bool NameQualifier::has_object(NameRole role, const std::string& stored_name) {
  using enum ObjectKind;
  std::pair key(role, to_lower(stored_name));
  if (const auto found = existence_.find(key); found != existence_.end()) return found->second;
  if (existence_.size() >= kMaxCachedNameCount) existence_.clear();
  const std::optional<CatalogEntry> entry =
      role == NameRole::kRelation
          ? schema_.find_catalog_entry({kTable, kView, kIndex, kKey, kSequence}, stored_name)
      : role == NameRole::kType
          ? schema_.find_catalog_entry({kEnum, kDomain, kTable, kView}, stored_name)
          : schema_.find_catalog_entry({role == NameRole::kFunction ? kFunction : kSchema}, stored_name);
  return existence_[std::move(key)] = entry.has_value();
}

std::string NameQualifier::choose_schema(const Path& path, NameRole role, const std::string& name) {
  if ((role == NameRole::kType && parse_written_type(name).type != Type::kUnknown) ||
      (role == NameRole::kFunction && !find_signatures(to_lower(name)).empty()))
    return "";
  const bool has_temporary_object =
      !path.temporary_schema.empty() && has_object(role, path.temporary_schema + "." + name);
  if (has_temporary_object && std::ranges::count(path.schemas, kTemporarySchemaAlias) == 0)
    return path.temporary_schema;
  for (const std::string& schema : path.schemas) {
    if (has_temporary_object && schema == kTemporarySchemaAlias) return path.temporary_schema;
    if (has_object(role, QualifiedName{schema, name}.get_stored_name()))
      return schema == kPublicSchema ? "" : schema;
  }
  // An object of `public` is not on the path, so the name must lead nowhere.
  return !has_object(role, name) ? "" : path.schemas.empty() ? kTemporarySchemaAlias : path.schemas.front();
}

std::string NameQualifier::qualify_relation_text(const Path& path, const Token& literal) {
  const std::string text = unquote_token(literal);
  if (contains_character(text, '.') || std::ranges::all_of(text, absl::ascii_isdigit)) return "";
  const std::string schema = choose_schema(path, NameRole::kRelation, parse_relation_name(text));
  return schema.empty() ? "" : quote_literal(format_identifier(schema) + "." + text);
}

NameQualifier::Path NameQualifier::parse_path(const TextWithPath& statement) {
  Path path{std::string(statement.temporary_schema), parse_search_path(statement.path, "")};
  std::erase_if(path.schemas, [&](const std::string& name) {
    return name != kPublicSchema && name != kTemporarySchemaAlias && !has_object(NameRole::kCreated, name);
  });
  return path;
}

std::string NameQualifier::qualify_body(const SqlFunction& function, const TextWithPath& caller) {
  const std::string_view path = function.search_path ? *function.search_path : caller.path;
  if (path.empty()) return function.query;
  const TextWithPath body{function.query, caller.temporary_schema, path};
  if (function.has_string_body) return qualify_names(body);
  // Its own names are bound, but the bodies of the functions that it calls follow the path.
  const TokenCursor cursor(function.query);
  std::vector<TextEdit> edits;
  for (const auto& [index, role, has_schema] : list_object_positions(cursor)) {
    const Token& token = cursor.get_token(index);
    if (role == NameRole::kFunction && !has_schema && has_object(role, fold_identifier(token)))
      edits.push_back({{index, index + 1}, fmt::format("{}.{}", kPublicSchema, token.text)});
  }
  const std::string bound_text = apply_text_edits(cursor, std::exchange(edits, {}));
  const TokenCursor bound_cursor(bound_text);
  mark_function_calls(body, bound_cursor, list_object_positions(bound_cursor), edits);
  std::string text = apply_text_edits(bound_cursor, edits);
  check_stored_calls(body, text);
  return text;
}

const NameQualifier::DependentFunctions& NameQualifier::get_dependent_functions(
    const TextWithPath& statement) {
  const std::string key = append_search_path("", statement.temporary_schema, statement.path);
  if (const auto found = dependent_functions_.find(key); found != dependent_functions_.end())
    return found->second;
  if (dependent_functions_.size() >= kMaxCachedNameCount) dependent_functions_.clear();
  DependentFunctions dependent;
  std::vector<std::pair<std::string, SqlFunction>> functions;
  for (const CatalogEntry& entry : schema_.list_catalog_entries(0, ObjectKind::kFunction))
    functions.emplace_back(to_lower(entry.name), parse_sql_function(entry));
  std::set<std::string> called_names;
  const auto add_function = [&](const std::string& stored_name, bool is_redirected) {
    const std::string name = split_stored_name(schema_, stored_name).name;
    called_names.insert(name);
    const bool is_new = dependent.stored_names.insert(stored_name).second;
    return (is_redirected && dependent.redirected_names.insert(name).second) || is_new;
  };
  for (const auto& [stored_name, function] : functions) {
    if (!function.has_string_body) continue;
    const Path path = parse_path(
        {"", statement.temporary_schema, function.search_path ? *function.search_path : statement.path});
    const Path usual_path = parse_path({"", "", function.search_path.value_or("public")});
    const TokenCursor body(function.query);
    for (const auto& [index, role, has_schema] : list_object_positions(body)) {
      const bool is_text = role == NameRole::kRelationText;
      const NameRole name_role = is_text ? NameRole::kRelation : role;
      const std::string name =
          is_text ? unquote_token(body.get_token(index)) : fold_identifier(body.get_token(index));
      const std::string schema = has_schema ? "" : choose_schema(path, name_role, name);
      if (!has_schema && schema != choose_schema(usual_path, name_role, name))
        add_function(stored_name, has_object(name_role, fmt::format("{}.{}", schema, name)));
    }
  }
  for (bool has_added = !called_names.empty(); std::exchange(has_added, false);) {
    for (const auto& [stored_name, function] : functions) {
      if (calls_any(function.query, called_names))
        has_added |= add_function(stored_name, calls_any(function.query, dependent.redirected_names));
    }
  }
  return dependent_functions_[key] = std::move(dependent);
}

void NameQualifier::mark_function_calls(const TextWithPath& statement, const TokenCursor& cursor,
                                        std::span<const ObjectPosition> positions,
                                        std::vector<TextEdit>& edits) {
  const std::set<std::string>& names = get_dependent_functions(statement).stored_names;
  for (const ObjectPosition& position : positions) {
    if (names.empty() || position.role != NameRole::kFunction) continue;
    const uint32_t begin = position.index;
    const uint32_t index = position.has_schema ? begin + 2 : begin;
    const Token& token = cursor.get_token(index);
    QualifiedName name{
        begin != index ? fold_identifier(cursor.get_token(begin))
                       : choose_schema(parse_path(statement), NameRole::kFunction, fold_identifier(token)),
        fold_identifier(token)};
    if (name.schema.empty()) name.schema = kPublicSchema;
    if (!names.contains(to_lower(name.get_stored_name()))) continue;
    std::erase_if(edits, [&](const TextEdit& edit) { return edit.range.begin == begin; });
    edits.push_back({{begin, index + 1},
                     fmt::format("{}.{}",
                                 quote_identifier(append_search_path(name.schema, statement.temporary_schema,
                                                                     statement.path)),
                                 token.text)});
  }
}

// A view, a default, a check or a trigger holds the body of a function with the names of the default path.
void NameQualifier::check_stored_calls(const TextWithPath& statement, const std::string& qualified_text) {
  const std::set<std::string>& names = get_dependent_functions(statement).redirected_names;
  if (names.empty()) return;
  TokenCursor cursor(qualified_text);
  const bool may_write = cursor.peek_token().is_any({"INSERT", "UPDATE", "DELETE", "MERGE", "WITH", "COPY"});
  std::vector<const Table*> tables;
  for (const ObjectPosition& position : list_object_positions(cursor)) {
    cursor.set_index(position.index);
    const Table* table =
        position.role == NameRole::kRelation ? schema_.find_table(read_object_name(cursor)) : nullptr;
    if (table == nullptr) continue;
    tables.push_back(table);
    std::ranges::copy(list_read_tables(table->view_sql, schema_), std::back_inserter(tables));
  }
  for (const Table* table : tables) {
    const auto relation = schema_.find_catalog_entry({ObjectKind::kTable, ObjectKind::kView}, table->name);
    if (!relation) continue;
    std::vector<CatalogEntry> entries =
        may_write ? schema_.list_catalog_entries(relation->oid, std::nullopt) : std::vector<CatalogEntry>();
    entries.push_back(*relation);
    if (std::ranges::none_of(entries,
                             [&](const CatalogEntry& entry) { return calls_any(entry.source, names); }))
      continue;
    throw SqlException(Error{
        .sqlstate = sqlstate::kFeatureNotSupported,
        .message = fmt::format("using \"{}\" is not supported here: it calls a function whose body names "
                               "another object under this search_path or beside these temporary tables",
                               table->name),
        .hint = "Qualify the names in the function's body, or define the function with SET search_path."});
  }
}

std::string NameQualifier::qualify_names(const TextWithPath& statement) {
  const Path path = parse_path(statement);
  const std::string plain_text = simplify_string_forms(statement.text);
  const TokenCursor cursor(plain_text);
  const ParsedNames names = parse_names(cursor, TextSyntax::kStatement);
  const bool starts_with_public = !path.schemas.empty() && path.schemas.front() == kPublicSchema;
  // The executor would look such a name up in `public`.
  if (!starts_with_public && !names.computed_sequence_indexes.empty())
    cursor.throw_unsupported(names.computed_sequence_indexes.front(),
                             "a computed name of a sequence under this search_path",
                             "Write the name as a string.");
  if (cursor.get_token(0).is("DO")) {
    if (!starts_with_public) cursor.throw_unsupported(0, "DO under this search_path");
    check_do_body(cursor, [&](const std::string& name) {
      return std::ranges::any_of(std::array{NameRole::kRelation, NameRole::kType, NameRole::kFunction},
                                 [&](NameRole role) { return !choose_schema(path, role, name).empty(); });
    });
  }
  std::vector<TextEdit> edits;
  const auto add_schema = [&](uint32_t index, const std::string& schema) {
    edits.push_back(
        {{index, index + 1}, fmt::format("{}.{}", format_identifier(schema), cursor.get_token(index).text)});
  };
  const TokenRange keyword = find_temporary_keyword(cursor);
  bool is_temporary = !keyword.is_empty();
  if (is_temporary) edits.push_back({keyword, ""});
  std::vector<uint32_t> created_indexes;
  for (const auto& [index, role, has_schema] : names.objects) {
    const Token& token = cursor.get_token(index);
    if (has_schema) {
      const bool is_alias = fold_identifier(token) == kTemporarySchemaAlias && !path.temporary_schema.empty();
      if (is_alias) edits.push_back({{index, index + 1}, path.temporary_schema});
      is_temporary |= is_alias && cursor.get_token(keyword.end).is("VIEW");
      if (role == NameRole::kCreated && is_temporary && !is_alias)
        cursor.throw_error(index, sqlstate::kInvalidTableDefinition,
                           "cannot create temporary relation in non-temporary schema");
    } else if (role == NameRole::kCreated ||
               // A new table may refer to itself.
               (!created_indexes.empty() && cursor.get_token(index - 1).is("REFERENCES") &&
                equals_ignoring_case(unquote_token(token),
                                     unquote_token(cursor.get_token(created_indexes.front()))))) {
      created_indexes.push_back(index);
    } else if (role == NameRole::kRelationText) {
      if (std::string text = qualify_relation_text(path, token); !text.empty())
        edits.push_back({{index, index + 1}, std::move(text)});
    } else if (const std::string schema = choose_schema(path, role, fold_identifier(token));
               !schema.empty()) {
      add_schema(index, schema);
      // As in PostgreSQL, a view of a temporary table is temporary.
      is_temporary |= is_temporary_name(schema) && cursor.get_token(keyword.end).is("VIEW");
    }
  }
  for (const uint32_t index : created_indexes) {
    if (is_temporary ? path.temporary_schema.empty() : path.schemas.empty())
      cursor.throw_error(index, sqlstate::kInvalidSchemaName, "no schema has been selected to create in");
    if (!is_temporary && path.schemas.front() == kTemporarySchemaAlias)
      cursor.throw_unsupported(index, "a search_path that starts with pg_temp", "Write CREATE TEMPORARY.");
    if (is_temporary || !starts_with_public)
      add_schema(index, is_temporary ? path.temporary_schema : path.schemas.front());
  }
  const bool drops_on_commit = is_temporary && remove_commit_action(cursor, edits);
  const bool runs_calls = evaluates_calls(cursor);
  if (runs_calls) mark_function_calls(statement, cursor, names.objects, edits);
  std::ranges::sort(edits, {}, [](const TextEdit& edit) { return edit.range.begin; });
  std::string text = apply_text_edits(cursor, edits);
  if (runs_calls) check_stored_calls(statement, text);
  return text.append(drops_on_commit ? kDropOnCommitComment : "");
}

}  // namespace quorate::sql
