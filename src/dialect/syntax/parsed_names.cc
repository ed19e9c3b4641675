// The grammar around the queries and expressions of a statement, as far as it has names of objects. It skips
// the options that have none, which the statement's own parser checks.
#include "dialect/syntax/parsed_names.h"

#include "dialect/catalog/source_text.h"
#include "dialect/catalog/sql_function.h"
#include "dialect/syntax/parser.h"
#include "dialect/syntax/statement_parsers.h"

namespace quorate::sql {
namespace {

using enum NameRole;

class NameParser {
 public:
  explicit NameParser(TokenCursor cursor)
      : cursor_(std::move(cursor)), rewriter_(cursor_), parser_(cursor_, rewriter_) {
    cursor_.set_index(0);
    cursor_.set_type_lookup([](const std::string&, bool) { return DeclaredType{Type::kText}; });
    parser_.record_names(names_);
    parser_.allow_keyword_names();
  }

  ParsedNames parse_text(TextSyntax syntax) {
    switch (syntax) {
      case TextSyntax::kStatement:
        parse_statement();
        break;
      case TextSyntax::kExpressions:
        while (!cursor_.is_at_end()) {
          parser_.parse_expression();
          if (!cursor_.is_at_end()) cursor_.expect_token(",");
        }
        break;
      case TextSyntax::kIndexBody:
        parse_index_body();
        break;
      case TextSyntax::kTableElement:
        parse_table_element();
        break;
      case TextSyntax::kFunctionDefinition:
        parse_function_definition();
    }
    std::map<uint32_t, ObjectPosition> positions;
    for (const ObjectPosition& position : names_.objects) positions.try_emplace(position.index, position);
    names_.objects.clear();
    for (const auto& [index, position] : positions) names_.objects.push_back(position);
    return std::move(names_);
  }

 private:
  // As in SQLite, a string may name a relation.
  bool is_at_name(uint32_t distance = 0) const {
    return cursor_.peek_token(distance).is_identifier() ||
           cursor_.peek_token(distance).kind == TokenKind::kString;
  }

  // Consumes a keyword that could also be the name that it precedes.
  bool accept_prefix(std::initializer_list<std::string_view> keywords) {
    return is_at_name(1) && cursor_.accept_any(keywords);
  }

  // `part_count` is 2 for table.column.
  void read_name(NameRole role, uint32_t part_count = 1) {
    const uint32_t begin = cursor_.get_index();
    if (!is_at_name()) return;
    do {
      cursor_.read_token();
    } while (cursor_.accept_token("."));
    names_.objects.push_back({begin, role, cursor_.get_index() - begin > 2 * part_count});
  }

  void read_names(NameRole role) {
    do {
      accept_prefix({"ONLY"});
      read_name(role);
      if (cursor_.peek_token().is("(")) cursor_.skip_parentheses();
      cursor_.accept_token("*");
    } while (cursor_.accept_token(","));
  }

  bool skip_past(std::string_view keyword) {
    skip_terms_until(cursor_, {keyword});
    return cursor_.accept_token(keyword);
  }

  void parse_statement() {
    const Token& verb = cursor_.peek_token();
    if (verb.is_any(
            {"SELECT", "VALUES", "TABLE", "(", "WITH", "INSERT", "REPLACE", "UPDATE", "DELETE", "MERGE"}) ||
        cursor_.accept_sequence({"COPY", "("})) {
      parser_.parse_data_statement();
    } else if (cursor_.accept_token("EXPLAIN")) {
      cursor_.accept_sequence({"QUERY", "PLAN"});
      if (cursor_.peek_token().is("TRUNCATE")) return parse_statement();
      parser_.parse_data_statement();
    } else if (cursor_.accept_any({"DECLARE", "PREPARE"})) {
      if (skip_past(verb.is("DECLARE") ? "FOR" : "AS")) parser_.parse_data_statement();
    } else if (cursor_.accept_any({"CALL", "EXECUTE"})) {
      skip_terms_until(cursor_, {"(", "WITH"});
      if (cursor_.peek_token().is("(")) parser_.parse_argument_list();
    } else if (cursor_.accept_token("CREATE")) {
      parse_creation();
    } else if (cursor_.accept_token("ALTER")) {
      parse_alteration();
    } else if (cursor_.accept_any({"DROP", "REFRESH"}) || cursor_.accept_sequence({"COMMENT", "ON"})) {
      read_objects();
    } else if (cursor_.accept_any({"GRANT", "REVOKE"})) {
      if (!skip_past("ON")) return;
      const bool has_kind = is_at_name(1) && !cursor_.peek_token(1).is_any({"TO", "FROM"});
      has_kind ? read_objects() : read_names(kRelation);
    } else if (cursor_.accept_any({"TRUNCATE", "LOCK", "COPY", "ANALYZE", "VACUUM", "REINDEX"})) {
      if (cursor_.peek_token().is("(")) cursor_.skip_parentheses();
      if (verb.is("REINDEX") && cursor_.peek_token().is_any({"SCHEMA", "DATABASE", "SYSTEM"})) return;
      if (verb.is("REINDEX")) accept_prefix({"INDEX"});
      while (accept_prefix({"TABLE", "CONCURRENTLY", "FULL", "FREEZE", "VERBOSE", "ANALYZE"})) {
      }
      if (!cursor_.peek_token().is("WITH")) read_names(kRelation);
    }
  }

  // Starts at a word such as TABLE. Other kinds than these have no schema.
  void read_objects() {
    cursor_.accept_token("MATERIALIZED");
    const Token& kind = cursor_.read_token();
    accept_prefix({"CONCURRENTLY"});
    cursor_.accept_sequence({"IF", "EXISTS"});
    if (kind.is_any({"TRIGGER", "CONSTRAINT"})) {
      if (skip_past("ON")) read_name(kRelation);
    } else if (kind.is("COLUMN")) {
      read_name(kRelation, 2);
    } else if (kind.is_any({"TABLE", "VIEW", "SEQUENCE", "INDEX", "TYPE", "DOMAIN", "FUNCTION"})) {
      read_names(kind.is_any({"TYPE", "DOMAIN"}) ? kType : kind.is("FUNCTION") ? kFunction : kRelation);
    }
  }

  void parse_creation() {
    while (cursor_.accept_any(
        {"OR", "REPLACE", "GLOBAL", "LOCAL", "TEMP", "TEMPORARY", "UNLOGGED", "UNIQUE", "MATERIALIZED"})) {
    }
    const Token& kind = cursor_.read_token();
    if (kind.is("TRIGGER")) return parse_trigger();
    if (kind.is("INDEX")) {
      if (!skip_past("ON")) return;
      if (!cursor_.peek_token(1).is("USING")) accept_prefix({"ONLY"});
      read_name(kRelation);
      return parse_index_body();
    }
    if (!kind.is_any({"TABLE", "VIEW", "SEQUENCE", "TYPE", "DOMAIN", "FUNCTION"})) return;
    cursor_.accept_sequence({"IF", "NOT", "EXISTS"});
    if (!is_at_name()) cursor_.throw_syntax_error();
    read_name(kCreated);
    if (kind.is("TABLE") && cursor_.accept_token("(")) {
      while (!cursor_.accept_token(")")) {
        cursor_.accept_token(",");
        parse_table_element();
      }
    }
    if (kind.is_any({"TABLE", "VIEW"}) && skip_past("AS")) parse_statement();
    if (kind.is("SEQUENCE")) parse_sequence_options();
    if (kind.is("FUNCTION")) parse_function_definition();
    if (kind.is("DOMAIN")) {
      cursor_.accept_token("AS");
      read_name(kType);
      parse_domain_options();
    }
  }

  void parse_alteration() {
    cursor_.accept_token("MATERIALIZED");
    const Token& kind = cursor_.read_token();
    cursor_.accept_sequence({"IF", "EXISTS"});
    if (!kind.is_any({"TABLE", "VIEW", "SEQUENCE", "INDEX", "TYPE", "DOMAIN", "FUNCTION"})) return;
    if (!cursor_.peek_token(1).is_any({"ADD", "DROP", "ALTER", "RENAME"})) accept_prefix({"ONLY"});
    if (!is_at_name()) cursor_.throw_syntax_error();
    read_name(kind.is_any({"TYPE", "DOMAIN"}) ? kType : kind.is("FUNCTION") ? kFunction : kRelation);
    if (kind.is("SEQUENCE")) parse_sequence_options();
    if (kind.is("DOMAIN")) parse_domain_options();
    if (!kind.is("TABLE")) return;
    do {
      parse_table_action();
      skip_terms_until(cursor_, {","});
    } while (cursor_.accept_token(","));
  }

  void parse_table_action() {
    if (cursor_.accept_token("ADD")) {
      cursor_.accept_token("COLUMN");
      cursor_.accept_sequence({"IF", "NOT", "EXISTS"});
      const uint32_t distance = cursor_.peek_token().is("CONSTRAINT") ? 2 : 0;
      const bool is_primary = cursor_.peek_token(distance).is("PRIMARY");
      if (!cursor_.peek_token(distance + (is_primary ? 2 : 1)).is("USING")) parse_table_element();
      return;
    }
    if (!cursor_.accept_token("ALTER") || cursor_.peek_token().is("CONSTRAINT")) return;
    cursor_.accept_token("COLUMN");
    const uint32_t name_index = cursor_.get_index();
    cursor_.read_name();
    if (cursor_.accept_token("TYPE") || cursor_.accept_sequence({"SET", "DATA", "TYPE"})) {
      names_.column_types.push_back({name_index, cursor_.get_index()});
      read_name(kType);
      skip_terms_until(cursor_, {",", "USING"});
      if (cursor_.accept_token("USING")) parser_.parse_expression();
    } else if (cursor_.accept_sequence({"SET", "DEFAULT"})) {
      parser_.parse_expression();
    } else if (cursor_.accept_sequence({"ADD", "GENERATED"}) && skip_past("IDENTITY")) {
      parser_.skip_identity_options();
    }
  }

  void parse_table_element() {
    if (cursor_.accept_token("LIKE")) {
      read_name(kRelation);
    } else {
      TableDefinition table;
      parser_.parse_table_element(table);
    }
    skip_terms_until(cursor_, {","});
  }

  void parse_sequence_options() {
    while (!cursor_.is_at_end()) {
      if (!cursor_.accept_sequence({"OWNED", "BY"})) {
        cursor_.read_token();
      } else if (cursor_.peek_token(1).is(".")) {
        read_name(kRelation, 2);
      }
    }
  }

  void parse_domain_options() {
    for (skip_terms_until(cursor_, {"DEFAULT", "CHECK"}); cursor_.accept_any({"DEFAULT", "CHECK"});
         skip_terms_until(cursor_, {"DEFAULT", "CHECK"})) {
      if (cursor_.get_token(cursor_.get_index() - 1).is("CHECK")) {
        parser_.parse_argument_list();
      } else if (!cursor_.is_at_end()) {
        parser_.parse_expression();
      }
    }
  }

  void parse_index_body() {
    if (cursor_.accept_token("USING")) cursor_.read_name();
    cursor_.expect_token("(");
    do {
      parser_.parse_expression();
      // An operator class and an order.
      while (cursor_.peek_token().kind == TokenKind::kWord || cursor_.peek_token().is(".") ||
             cursor_.peek_token().text.ends_with("_ops\""))
        cursor_.read_token();
    } while (cursor_.accept_token(","));
    cursor_.expect_token(")");
    if (cursor_.accept_token("INCLUDE")) parser_.parse_argument_list();
    if (!skip_past("WHERE")) return;
    parser_.parse_expression();
    if (!cursor_.peek_token().is_any({";", "WITH"})) cursor_.expect_end();
  }

  void parse_trigger() {
    cursor_.accept_sequence({"IF", "NOT", "EXISTS"});
    cursor_.read_name();
    skip_terms_until(cursor_, {"ON", "UPDATE"});
    if (cursor_.accept_sequence({"UPDATE", "OF"})) {
      do {
        cursor_.read_name();
        names_.target_columns.push_back({cursor_.get_range_from(cursor_.get_index() - 1)});
      } while (cursor_.accept_token(","));
    }
    if (!skip_past("ON")) return;
    read_name(kRelation);
    skip_terms_until(cursor_, {"WHEN", "BEGIN"});
    if (cursor_.accept_token("WHEN")) parser_.parse_expression();
    if (!cursor_.accept_token("BEGIN")) return;
    do {
      parser_.parse_data_statement();
    } while (cursor_.accept_token(";") && !cursor_.peek_token().is("END"));
  }

  void parse_function_definition() {
    TokenCursor definition = cursor_;
    if (const std::optional<uint32_t> options = find_final_options_clause(cursor_)) {
      definition.truncate_tokens(*options);
    } else if (const uint32_t last = cursor_.get_token_count() - 1; cursor_.get_token(last).is(";")) {
      definition.truncate_tokens(last);
    }
    const SqlFunction function = parse_sql_function(definition);
    const auto read_type = [&](uint32_t index) {
      cursor_.set_index(index);
      read_name(kType);
    };
    for (const auto* list : {&function.parameters, &function.result_columns}) {
      for (const FunctionParameter& parameter : *list) {
        read_type(parameter.type_index);
        if (parameter.default_sql.empty()) continue;
        cursor_.set_index(parameter.default_index);
        parser_.parse_expression();
      }
    }
    if (!function.result_sql.empty()) read_type(function.result_index);
    if (function.has_string_body) return;
    cursor_.set_index(function.body_index);
    if (cursor_.get_token(function.body_index - 1).is("RETURN")) {
      parser_.parse_expression();
    } else {
      parser_.parse_data_statement();
    }
  }

  TokenCursor cursor_;
  Rewriter rewriter_;
  Parser parser_;
  ParsedNames names_;
};

}  // namespace

ParsedNames parse_names(const TokenCursor& cursor, TextSyntax syntax) {
  return NameParser(cursor).parse_text(syntax);
}

std::vector<ObjectPosition> list_object_positions(const TokenCursor& cursor) {
  return parse_names(cursor, TextSyntax::kStatement).objects;
}

}  // namespace quorate::sql
