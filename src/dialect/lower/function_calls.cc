#include "dialect/lower/function_calls.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include <map>

#include "base/sqlstate.h"
#include "dialect/catalog/enums.h"
#include "dialect/catalog/name_qualifier.h"
#include "dialect/catalog/object_names.h"
#include "dialect/catalog/source_text.h"
#include "dialect/catalog/sql_function.h"
#include "dialect/functions/text.h"
#include "dialect/resolve/coercer.h"
#include "dialect/resolve/scope.h"
#include "dialect/signatures/casts.h"
#include "dialect/signatures/overloads.h"
#include "dialect/signatures/volatility.h"
#include "dialect/syntax/lowered_aliases.h"
#include "dialect/syntax/lowering.h"
#include "dialect/syntax/parsed_names.h"
#include "dialect/syntax/parser.h"
#include "dialect/syntax/statement_parsers.h"
#include "dialect/syntax/table_names.h"
#include "dialect/translator.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

// Each level checks the levels below it again.
constexpr int kMaxCallDepth = 6;
thread_local int call_depth = 0;

// One call of a function. The arguments are text of the caller's statement.
class Inliner {
 public:
  Inliner(const CatalogEntry& entry, Schema& schema, const TextWithPath& caller)
      : schema_(schema),
        name_(split_stored_name(schema, entry.name).name),
        function_(parse_sql_function(entry)),
        query_(NameQualifier(schema).qualify_body(function_, caller)),
        body_(query_),
        names_(parse_names(body_, TextSyntax::kStatement)) {
    const std::string result_name =
        function_.result_sql.empty() || parse_written_type(function_.result_sql).type != Type::kUnknown
            ? ""
            : read_stored_name(function_.result_sql);
    if (const Table* table = result_name.empty() ? nullptr : schema.find_table(result_name)) {
      returns_table_row_ = true;
      for (const TableColumn& column : table->columns)
        function_.result_columns.push_back({column.name, format_written_type(schema, column.type)});
    }
  }

  const SqlFunction& get_function() const { return function_; }

  bool is_scalar() const { return !returns_table_row_ && function_.result_columns.size() < 2; }

  // Appends the defaults, and converts all. Returns false if the number of `arguments` does not suit.
  bool bind_arguments(std::vector<std::string> arguments) {
    if (arguments.size() > function_.parameters.size()) return false;
    for (size_t index = 0; index < function_.parameters.size(); ++index) {
      const FunctionParameter& parameter = function_.parameters[index];
      if (index >= arguments.size() && parameter.default_sql.empty()) return false;
      arguments_.push_back(format_cast(index < arguments.size() ? arguments[index] : parameter.default_sql,
                                       parameter.type_sql));
    }
    return true;
  }

  // A parenthesized query with the function's result columns. `column_name` names a sole one without a name.
  std::string format_rows(const std::string& column_name) const {
    std::vector<FunctionParameter> columns = function_.result_columns;
    if (columns.empty()) columns.push_back({column_name, function_.result_sql});
    std::vector<std::string> names;
    std::vector<std::string> items;
    for (const FunctionParameter& column : columns) {
      names.push_back(fmt::format("c{}", names.size()));
      items.push_back(format_cast("quorate_result." + names.back(), column.type_sql, returns_table_row_) +
                      " AS " + quote_identifier(column.name));
    }
    std::vector<std::string> parameters;
    parameters.reserve(arguments_.size());
    for (size_t index = 0; index < arguments_.size(); ++index)
      parameters.push_back(arguments_[index] + " AS " + get_parameter_name(index));
    // As in PostgreSQL, a column of the query hides a parameter of the same name.
    const std::string alias = quote_identifier(std::string(kArgumentsAliasPrefix) + name_);
    const std::string source =
        parameters.empty() ? ""
                           : fmt::format("(SELECT {}) AS {}, LATERAL ", fmt::join(parameters, ", "), alias);
    const auto get_reference = [&](size_t index) { return alias + "." + get_parameter_name(index); };
    if (parameters.empty() || function_.returns_set || columns.size() > 1) {
      return fmt::format("(SELECT {} FROM {}({}) AS quorate_result ({}) WHERE {}{})", fmt::join(items, ", "),
                         source, format_body(0, get_reference, false), fmt::join(names, ", "),
                         format_condition(get_reference), function_.returns_set ? "" : " LIMIT 1");
    }
    return fmt::format(
        "(SELECT (SELECT {} FROM ({}) AS quorate_result (c0) LIMIT 1) AS {} FROM (SELECT {}) AS {} WHERE {})",
        items.front(), format_body(0, get_reference, false), quote_identifier(columns.front().name),
        fmt::join(parameters, ", "), alias, format_condition(get_reference));
  }

  // An expression without a subquery suits an index or a check, and may have an aggregate as an argument.
  bool is_expression() const {
    if (!body_.get_token(0).is("SELECT") || function_.returns_set || !is_plain_expression()) return false;
    const std::vector<size_t> use_counts = count_uses();
    for (size_t index = 0; index < arguments_.size(); ++index) {
      if (use_counts[index] != 1 && is_volatile(arguments_[index])) return false;
    }
    return true;
  }

  bool has_volatile_argument() const {
    return std::ranges::any_of(arguments_,
                               [&](const std::string& argument) { return is_volatile(argument); });
  }

  // With `repeats`, the query runs again for each row of the caller, even if its arguments are constant.
  std::string format_value(bool repeats) const {
    const auto format_repeated = [&](const std::string& value) {
      return repeats ? fmt::format(R"("?repeat"({}))", value) : value;
    };
    if (function_.returns_set)
      return fmt::format(R"("?named"(unnest({}), {}))", format_repeated("ARRAY" + format_rows(name_)),
                         quote_literal(name_));
    if (!is_expression())
      return repeats ? fmt::format(R"("?named"({}, {}))", format_repeated(format_rows(name_)),
                                   quote_literal(name_))
                     : format_rows(name_);
    const auto get_argument = [&](size_t index) { return arguments_[index]; };
    const std::string value = format_cast(format_body(1, get_argument, true), function_.result_sql);
    // An aggregate groups the caller's query even if the function does not read it.
    std::string condition = function_.is_strict ? format_condition(get_argument) : "";
    const std::vector<size_t> use_counts = count_uses();
    for (size_t index = 0; index < arguments_.size(); ++index) {
      if (use_counts[index] == 0 && has_token(arguments_[index], is_aggregate_call))
        condition +=
            fmt::format("{}({} IS NULL OR true)", condition.empty() ? "" : " AND ", arguments_[index]);
    }
    return fmt::format(R"("?named"({}, {}))",
                       condition.empty() ? value : fmt::format("CASE WHEN {} THEN {} END", condition, value),
                       quote_literal(name_));
  }

 private:
  static bool is_aggregate_call(const Token& name, const Token& next) {
    return next.is("(") && name.is_identifier() &&
           has_signature_trait(to_lower(unquote_token(name)), kAggregate);
  }

  // By parameter, in a function that is an expression.
  std::vector<size_t> count_uses() const {
    std::vector<size_t> use_counts(arguments_.size(), function_.is_strict ? 1 : 0);
    format_body(
        1,
        [&](size_t index) {
          ++use_counts[index];
          return std::string();
        },
        true);
    return use_counts;
  }

  bool is_volatile(std::string_view text) const {
    return find_volatility(text, schema_) != Volatility::kNone;
  }

  static std::string read_stored_name(std::string_view text) {
    TokenCursor cursor(text);
    return read_object_name(cursor);
  }

  // A function ignores the modifiers of its types, except in a table's row. A cast to a length would cut a
  // text.
  static std::string format_cast(std::string_view value, const std::string& type_sql,
                                 bool is_in_table_row = false) {
    const Type type = parse_written_type(type_sql).type;
    if (type_sql.empty()) return std::string(value);
    return fmt::format("CAST({} AS {})", value,
                       type == Type::kUnknown || (is_in_table_row && !is_text_type(type) &&
                                                  !is_text_type(get_element_type(type)))
                           ? type_sql
                       : type == Type::kChar ? "bpchar"
                                             : format_type_name({type}));
  }

  std::string get_parameter_name(size_t index) const {
    const std::string& name = function_.parameters[index].name;
    return quote_identifier(name.empty() ? fmt::format("quorate_parameter_{}", index + 1) : name);
  }

  // Whether the query is SELECT and one expression, without an alias, an aggregate or a subquery.
  bool is_plain_expression() const {
    TokenCursor cursor(query_);
    cursor.read_token();
    skip_terms_until(cursor, {",", "AS", "FROM", "WHERE", "UNION", "EXCEPT", "INTERSECT", "GROUP", "HAVING",
                              "ORDER", "LIMIT", "OFFSET", "DISTINCT"});
    return cursor.is_at_end() &&
           !has_token(query_.substr(body_.get_offset(body_.get_token(1))), [](const Token& token,
                                                                              const Token& next) {
             const std::string name = to_lower(token.text);
             return token.is_any({"SELECT", "VALUES", "TABLE", "OVER"}) || is_aggregate_call(token, next) ||
                    (next.is("(") && has_signature_trait(name, kReturnsRows));
           });
  }

  std::string format_condition(absl::FunctionRef<std::string(size_t)> get_parameter) const {
    std::string condition = "true";
    for (size_t index = 0; function_.is_strict && index < arguments_.size(); ++index)
      condition += " AND " + get_parameter(index) + " IS NOT NULL";
    return condition;
  }

  // The query from the token `begin` on, with each $n replaced, and with `replaces_names` each parameter's
  // name.
  std::string format_body(uint32_t begin, absl::FunctionRef<std::string(size_t)> get_parameter,
                          bool replaces_names) const {
    std::vector<SourceEdit> edits;
    // A common table of the caller must not hide a table.
    for (const auto& [index, role, has_schema] : names_.objects) {
      const Token& name = body_.get_token(index);
      if (role == NameRole::kRelation && !has_schema &&
          schema_.find_catalog_entry({ObjectKind::kTable, ObjectKind::kView}, unquote_token(name)))
        edits.push_back({{index, index + 1}, fmt::format("public.{}", name.text)});
    }
    for (uint32_t index = begin; index < body_.get_token_count(); ++index) {
      const Token& token = body_.get_token(index);
      if (token.kind == TokenKind::kParameter)
        edits.push_back({{index, index + 1}, get_parameter(get_parameter_number(body_, index) - 1)});
    }
    std::map<uint32_t, TokenRange> references;  // The parser may read a text twice.
    for (const ReferenceUse& use : names_.columns) {
      if (replaces_names) references.emplace(use.range.begin, use.range);
    }
    for (const auto& [index, range] : references) {
      if (const auto* parameter =
              find_by_name(function_.parameters, unquote_token(body_.get_token(range.end - 1))))
        edits.push_back({range, get_parameter(parameter - function_.parameters.data())});
    }
    return apply_edits(body_, {begin, body_.get_token_count()}, std::move(edits));
  }

  Schema& schema_;
  const std::string name_;
  SqlFunction function_;
  const std::string query_;
  TokenCursor body_;
  const ParsedNames names_;
  bool returns_table_row_ = false;
  std::vector<std::string> arguments_;
};

bool has_part(const Expression& expression, bool (*predicate)(const Expression&)) {
  const auto matches = [&](const Expression& part) { return has_part(part, predicate); };
  return predicate(expression) || std::ranges::any_of(expression.operands, matches) ||
         std::ranges::any_of(expression.clauses, matches);
}

// Whether `expression` has a window call, or an aggregate without a column. In a subquery, either would read
// the rows of that subquery.
bool needs_own_query(const Expression& expression, const TokenCursor& cursor) {
  const auto is_column = [](const Expression& part) { return part.kind == ExpressionKind::kColumn; };
  return expression.window != nullptr ||
         (expression.kind == ExpressionKind::kFunction &&
          has_signature_trait(to_lower(unquote_token(cursor.get_token(expression.token_index))),
                              kAggregate) &&
          !has_part(expression, is_column)) ||
         std::ranges::any_of(expression.operands,
                             [&](const Expression& operand) { return needs_own_query(operand, cursor); });
}

// A cast would accept more than a call does.
bool accepts_arguments(const SqlFunction& function, std::span<const Expression> arguments) {
  for (size_t index = 0; index < arguments.size(); ++index) {
    const Expression& argument = arguments[index];
    const Type type = parse_written_type(function.parameters[index].type_sql).type;
    if (type != Type::kUnknown && !argument.is_flexible && argument.type.is_strict() &&
        !has_cast(get_signature_type(argument.type.declared), type, CastContext::kImplicit))
      return false;
  }
  return true;
}

// In PostgreSQL, a VOLATILE function sees the rows that its caller's statement has changed so far.
void check_changing_tables(const Expression& call, std::span<const Table* const> read_tables,
                           std::span<const std::string> changing_tables, const TokenCursor& cursor) {
  for (const Table* table : read_tables) {
    if (std::ranges::any_of(changing_tables,
                            [&](const std::string& name) { return equals_ignoring_case(name, table->name); }))
      cursor.throw_unsupported(call.token_index,
                               fmt::format("a VOLATILE function that reads {} while the statement changes it",
                                           quote_for_message(table->name)),
                               "Declare the function STABLE, so that it sees the table as it was, or write "
                               "one row by its primary key.");
  }
}

[[noreturn]] void lower_table_call(const Expression& call, const Inliner& inliner, const std::string& name,
                                   const TokenCursor& cursor) {
  const Token& next = cursor.get_token(call.range.end);
  const Token& previous = cursor.get_token(call.range.begin - 1);
  if (next.is("WITH") || (previous.is("(") && cursor.get_token(call.range.begin - 3).is("ROWS")))
    cursor.throw_unsupported(call.token_index, "a user's function with ORDINALITY or ROWS FROM");
  const bool has_alias = next.is("AS") || (next.is_identifier() && !is_reserved_word(next) &&
                                           !next.is_any({"NATURAL", "LEFT", "RIGHT", "FULL", "INNER", "CROSS",
                                                         "WINDOW", "OFFSET", "FETCH", "FOR"}));
  std::string rows = inliner.format_rows(
      has_alias ? fold_identifier(cursor.get_token(call.range.end + (next.is("AS") ? 1 : 0))) : name);
  // A function without SETOF always gives one row.
  if (!inliner.get_function().returns_set)
    rows = fmt::format(
        "(SELECT quorate_row.* FROM (SELECT 1) AS quorate_one LEFT JOIN LATERAL {} AS quorate_row ON true)",
        rows);
  if (inliner.is_scalar()) rows = fmt::format("(SELECT * FROM {} AS {})", rows, kScalarRowsAlias);
  restart_translation(cursor,
                      {{call.range, fmt::format("{}{}{}", previous.is("LATERAL") ? "" : "LATERAL ", rows,
                                                has_alias ? "" : " AS " + quote_identifier(name))}});
}

// What a call names. `qualifier` is its schema, with the path that NameQualifier::mark_function_calls adds.
struct Callee {
  Callee(const Expression& call, const TokenCursor& cursor)
      : has_schema(cursor.get_token(call.token_index - 1).is(".") && call.range.begin < call.token_index),
        qualifier(has_schema ? fold_identifier(cursor.get_token(call.token_index - 2))
                             : std::string(kPublicSchema)),
        name{std::string(split_search_path(qualifier).text),
             fold_identifier(cursor.get_token(call.token_index))} {}

  std::optional<CatalogEntry> find_entry(Schema& schema) const {
    return schema.find_catalog_entry({ObjectKind::kFunction}, name.get_stored_name());
  }

  bool has_schema;
  std::string qualifier;
  QualifiedName name;
};

}  // namespace

bool has_set_returning_call(const Expression& expression, Schema& schema, const TokenCursor& cursor) {
  if (expression.kind == ExpressionKind::kFunction) {
    const Callee callee(expression, cursor);
    if (has_signature_trait(to_lower(callee.name.name), kReturnsRows)) return true;
    if (const auto entry = callee.find_entry(schema); entry && parse_sql_function(*entry).returns_set)
      return true;
  }
  return std::ranges::any_of(expression.operands, [&](const Expression& operand) {
    return has_set_returning_call(operand, schema, cursor);
  });
}

bool lower_function_call(Expression& call, bool has_set_argument, Schema& schema, const TokenCursor& cursor,
                         std::span<const std::string> changing_tables,
                         std::vector<RelationAccess>& accesses) {
  const Callee callee(call, cursor);
  const QualifiedName& name = callee.name;
  const TextWithPath caller = split_search_path(callee.qualifier);
  if (name.schema == "pg_catalog" || name.schema == "information_schema") return false;
  const std::optional<CatalogEntry> entry = callee.find_entry(schema);
  // A dump qualifies the functions of an extension, which are built in here.
  if (!entry && callee.has_schema && !find_signatures(to_lower(name.name)).empty())
    restart_translation(cursor, {{{call.range.begin, call.token_index}, ""}});
  if (!entry) return false;
  Inliner inliner(*entry, schema, caller);
  std::vector<std::string> arguments;
  arguments.reserve(call.operands.size());
  for (const Expression& argument : call.operands) arguments.emplace_back(cursor.get_text(argument.range));
  if (!inliner.bind_arguments(std::move(arguments)) ||
      !accepts_arguments(inliner.get_function(), call.operands) || call.window != nullptr ||
      call.is_distinct || !call.clauses.empty() || !call.ordering_terms.empty())
    return false;
  if (has_set_argument) {
    call.type = {remove_modifiers(parse_written_type(inliner.get_function().result_sql)), false,
                 Typing::kLoose};
    return true;
  }
  // Otherwise a name that the query lacks could bind to a column of the caller.
  const std::string translation = check_function_query(*entry, schema, caller);
  if (inliner.get_function().volatility == 'v' && !inliner.is_expression())
    check_changing_tables(call, list_read_tables(translation, schema), changing_tables, cursor);
  accesses.push_back({entry->name, kExecute});
  if (call.is_table_function) lower_table_call(call, inliner, name.name, cursor);
  if (inliner.get_function().result_columns.size() > 1)
    cursor.throw_unsupported(call.token_index, "a function of several columns outside FROM");
  if (!inliner.is_expression()) {
    if (needs_own_query(call, cursor))
      cursor.throw_unsupported(
          call.token_index,
          "a window function, or an aggregate without a column, as an argument of this function",
          "Compute the argument in a subquery in FROM.");
    // Such a subquery must run once, whereas the function's query runs for each call.
    if (inliner.has_volatile_argument() &&
        has_part(call, [](const Expression& part) { return part.query != nullptr; }))
      cursor.throw_unsupported(call.token_index,
                               "a volatile call beside a subquery in the arguments of this function",
                               "Compute the argument in a subquery in FROM.");
  }
  restart_translation(
      cursor,
      {{call.range, inliner.format_value(inliner.has_volatile_argument() ||
                                         find_volatility(translation, schema) != Volatility::kNone)}});
}

std::string check_function_query(const CatalogEntry& entry, Schema& schema, const TextWithPath& caller) {
  const absl::Cleanup end_call = [] { --call_depth; };
  if (++call_depth > kMaxCallDepth) {
    throw SqlException(sqlstate::kFeatureNotSupported,
                       fmt::format("recursion, or over {} levels of calls, in function {} is not supported",
                                   kMaxCallDepth, quote_for_message(entry.name)));
  }
  Inliner inliner(entry, schema, caller);
  inliner.bind_arguments(std::vector<std::string>(inliner.get_function().parameters.size(), "NULL"));
  const std::string text = "SELECT * FROM " + inliner.format_rows("result");
  try {
    return translate_statement(text, parse_statement(text), schema, {}).text;
  } catch (const SqlException& exception) {
    Error error = exception.get_error();
    error.position = 0;
    error.detail = fmt::format("In function {}.", entry.name);
    throw SqlException(std::move(error));
  }
}

}  // namespace quorate::sql
