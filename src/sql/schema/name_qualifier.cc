#include "sql/schema/name_qualifier.h"

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/catalog/object_names.h"
#include "dialect/catalog/source_text.h"
#include "dialect/signatures/overloads.h"
#include "dialect/syntax/identifiers.h"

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
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    if (!cursor.get_token(index).is("ON") || !cursor.get_token(index + 1).is("COMMIT")) continue;
    const Token& action = cursor.get_token(index + 2);
    if (!action.is_any({"DROP", "PRESERVE"}))
      cursor.throw_unsupported(index, "ON COMMIT DELETE ROWS", "Use ON COMMIT DROP.");
    edits.push_back({{index, index + (action.is("DROP") ? 3 : 4)}, ""});
    return action.is("DROP");
  }
  return false;
}

// The executor would look a computed name up in `public`.
void check_sequence_arguments(const TokenCursor& cursor) {
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    const Token& argument = cursor.get_token(index + 2);
    const bool is_literal =
        argument.kind == TokenKind::kString && cursor.get_token(index + 3).is_any({")", ",", "::"});
    if (cursor.get_token(index).is_any({"nextval", "setval", "pg_get_serial_sequence"}) &&
        cursor.get_token(index + 1).is("(") && !is_literal &&
        !argument.is_any({"pg_get_serial_sequence", "pg_catalog"}))
      cursor.throw_unsupported(index, "a computed name of a sequence under this search_path",
                               "Write the name as a string.");
  }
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
  if (existence_.size() >= kMaxCachedNameCount) clear();
  const std::optional<CatalogEntry> entry =
      role == NameRole::kRelation
          ? schema_.find_catalog_entry({kTable, kView, kIndex, kKey, kSequence}, stored_name)
          : schema_.find_catalog_entry({role == NameRole::kType       ? kEnum
                                        : role == NameRole::kFunction ? kFunction
                                                                      : kSchema},
                                       stored_name);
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

std::string NameQualifier::qualify_names(const TextWithPath& statement) {
  Path path{std::string(statement.temporary_schema), parse_search_path(statement.path, "")};
  std::erase_if(path.schemas, [&](const std::string& name) {
    return name != kPublicSchema && name != kTemporarySchemaAlias && !has_object(NameRole::kCreated, name);
  });
  const TokenCursor cursor(statement.text);
  const bool starts_with_public = !path.schemas.empty() && path.schemas.front() == kPublicSchema;
  if (!starts_with_public) check_sequence_arguments(cursor);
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
  for (const auto& [index, role, has_schema] : list_object_positions(cursor)) {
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
    if (!starts_with_public && cursor.get_token(index - 1).is("FUNCTION"))
      cursor.throw_unsupported(index, "CREATE FUNCTION under this search_path",
                               "Qualify its name, and the names in its body.");
    if (is_temporary || !starts_with_public)
      add_schema(index, is_temporary ? path.temporary_schema : path.schemas.front());
  }
  const bool drops_on_commit = is_temporary && remove_commit_action(cursor, edits);
  std::ranges::sort(edits, {}, [](const TextEdit& edit) { return edit.range.begin; });
  return apply_text_edits(cursor, edits).append(drops_on_commit ? kDropOnCommitComment : "");
}

}  // namespace quorate::sql
