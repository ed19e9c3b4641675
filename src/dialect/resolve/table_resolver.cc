// Translates CREATE TABLE and ALTER TABLE.
#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/catalog/enums.h"
#include "dialect/catalog/key_ranks.h"
#include "dialect/catalog/sequences.h"
#include "dialect/catalog/source_text.h"
#include "dialect/catalog/stored_columns.h"
#include "dialect/functions/collations.h"
#include "dialect/functions/locale_collations.h"
#include "dialect/functions/text.h"
#include "dialect/resolve/key_options.h"
#include "dialect/resolve/resolver.h"
#include "dialect/resolve/stored_expression.h"
#include "dialect/resolve/table_checks.h"
#include "dialect/syntax/statement_parsers.h"
#include "dialect/syntax/table_names.h"
#include "dialect/types/conversion.h"
#include "dialect/types/network_address.h"

namespace quorate::sql {
namespace {

// The common table through which the columns of CREATE TABLE AS are converted.
constexpr std::string_view kSourceTableName = "quorate_source";

bool is_in_primary_key(const TableDefinition& table, const ColumnDefinition& column) {
  return std::ranges::any_of(table.constraints, [&](const Constraint& constraint) {
    return constraint.kind == ConstraintKind::kPrimaryKey &&
           std::ranges::any_of(constraint.columns, [&](const std::string& name) {
             return equals_ignoring_case(name, column.name);
           });
  });
}

// DEFAULT NULL equals no default, and SQLite's AUTOINCREMENT overrides any.
bool uses_key_default(const TokenCursor& cursor, const ColumnDefinition& key) {
  if (!key.default_value) return false;
  const auto is_autoincrement = [](const Token& token, const Token&) { return token.is("AUTOINCREMENT"); };
  return !equals_ignoring_case(cursor.get_text(skip_parentheses(*key.default_value).range), "NULL") &&
         !has_token(cursor.get_text({0, cursor.get_token_count()}), is_autoincrement);
}

bool declares_sequence(const TokenCursor& cursor, const ColumnDefinition& column) {
  const std::string first_name =
      column.type_range.is_empty() ? "" : unquote_token(cursor.get_token(column.type_range.begin));
  return !column.identity_range.is_empty() ||
         Token{.text = first_name}.is_any(
             {"SERIAL", "BIGSERIAL", "SMALLSERIAL", "SERIAL2", "SERIAL4", "SERIAL8"});
}

// Whether `column` is an INTEGER or BIGINT key that can be stored as the rowid, which ignores any DEFAULT
// but that of a serial or identity column.
// `cursor` is behind the definition of `table`.
bool is_rowid_alias(const TokenCursor& cursor, const TableDefinition& table, const ColumnDefinition& column) {
  const auto key = std::ranges::find(table.constraints, ConstraintKind::kPrimaryKey, &Constraint::kind);
  const bool is_integer =
      equals_ignoring_case(unquote_token(cursor.get_token(column.type_range.begin)), "INTEGER");
  const bool has_sequence = declares_sequence(cursor, column);
  const bool has_rowid_type = (column.type.type == Type::kInt8 && !column.type.resolves_as_int4) ||
                              (column.type.type == Type::kInt4 && has_sequence);
  if (!(is_integer || has_rowid_type) || !is_integer_type(column.type.type) ||
      cursor.get_token(0).is("ALTER") || key == table.constraints.end() || key->columns.size() != 1 ||
      !equals_ignoring_case(key->columns.front(), column.name) || cursor.peek_token().is("WITHOUT") ||
      uses_key_default(cursor, column) || column.generated_value ||
      (!key->is_table_constraint && cursor.get_token(key->range.end).is("DESC")))
    return false;
  // See RowObserver::check_new_table.
  return (is_integer && !has_sequence) ||
         std::none_of(table.columns.data(), &column,
                      [](const ColumnDefinition& earlier) { return earlier.generated_value.has_value(); });
}

// A name for sqlite_schema under which SQLite's affinity changes no value of `type`.
std::string format_stored_type(const DeclaredType& type) {
  if (is_enum_type(type.type) || is_enum_array_type(type.type)) return format_enum_name(type.type) + " TEXT";
  if (is_network_type(type.type)) return fmt::format("quorate_{} TEXT", format_type_name(type));
  // SQLite takes modifiers only behind the last word. No affinity changes the stored form of an array.
  if (const Type element = get_element_type(type.type); element != Type::kUnknown) {
    std::string name = format_stored_type({element, type.length, type.scale});
    return name.insert(std::min(name.find('('), name.size()), " ARRAY");
  }
  switch (type.type) {
    case Type::kInterval:
      return std::string(kStoredIntervalType);
    case Type::kTimestamp:
    case Type::kTimestampTz:
      return fmt::format("TIMESTAMP{}{}", type.type == Type::kTimestampTz ? "TZ" : "",
                         type.scale < 0 ? "" : fmt::format("({})", type.scale));
    case Type::kInt4:
      return "INT4";
    case Type::kFloat4:
      return std::string(kStoredFloat4Type);
    case Type::kFloat8:
      return std::string(kStoredFloatType);
    case Type::kSingleChar:
      return std::string(kStoredSingleCharType);
    case Type::kTime:
      return type.scale < 0 ? "TIME TEXT" : fmt::format("TIME TEXT({})", type.scale);
    case Type::kChar:
      return type.length < 0 ? "BPCHAR" : fmt::format("CHAR({})", type.length);
    default:
      return to_upper(format_type_name(type));
  }
}

// SQLite takes any words for a type, so a misspelled constraint or a missing comma would become part of one.
void check_type_words(const TokenCursor& cursor, TokenRange type_range) {
  for (uint32_t index = type_range.begin + 1; index < type_range.end; ++index) {
    const Token& word = cursor.get_token(index);
    if (!word.is_identifier() || parse_declared_type(word.text).type != Type::kUnknown ||
        word.is_any({"BIG", "SIGNED", "UNSIGNED", "VARYING", "PRECISION", "LARGE", "OBJECT", "WITH",
                     "WITHOUT", "TIME", "ZONE", "ARRAY"}) ||
        cursor.get_token(type_range.begin).is("INTERVAL") || cursor.get_token(index - 1).is(".")) {
      continue;
    }
    cursor.throw_error(
        index, sqlstate::kSyntaxError,
        fmt::format("{} is neither part of a type nor a constraint", quote_for_message(word.text)),
        "Check its spelling, and the comma before it.");
  }
}

// SQLite accepts MATCH FULL, but enforces MATCH SIMPLE. They differ only for a key of several columns.
void check_match_type(const TokenCursor& cursor, const Constraint& constraint) {
  if (constraint.columns.size() < 2) return;
  for (uint32_t index = constraint.references_range.begin; index < constraint.references_range.end; ++index) {
    if (cursor.get_token(index).is("MATCH") && cursor.get_token(index + 1).is_any({"FULL", "PARTIAL"})) {
      cursor.throw_unsupported(index, "MATCH FULL or PARTIAL on several columns",
                               "Add a CHECK that the columns are all NULL or all not NULL.");
    }
  }
}

// As in PostgreSQL. SQLite would copy the one expression into the other, without a limit on size or depth.
void refuse_generated_inputs(const Expression& expression, const Source& table, const TokenCursor& cursor) {
  if (expression.kind == ExpressionKind::kColumn) {
    const ResolvedColumn* column =
        find_by_name(table.columns, unquote_token(cursor.get_token(expression.token_index)));
    if (column == nullptr || !column->is_generated) return;
    cursor.throw_error(expression.token_index, sqlstate::kInvalidObjectDefinition,
                       fmt::format("cannot use generated column {} in a generation expression",
                                   quote_for_message(column->name)));
  }
  for (const auto* children : {&expression.operands, &expression.clauses}) {
    for (const Expression& child : *children) refuse_generated_inputs(child, table, cursor);
  }
}

// SQLite's ADD COLUMN builds no index. Erases each key of the one column in `table`, and returns them as
// Translation::added_constraints. Leaves one that has an option for SQLite to refuse.
std::string extract_keys(const TokenCursor& cursor, Rewriter& rewriter, const TableDefinition& table) {
  const auto format_name = [&](uint32_t index) {
    const Token& name = cursor.get_token(index);
    return quote_identifier(name.kind == TokenKind::kWord ? to_lower(name.text) : unquote_token(name));
  };
  std::string text;
  for (const Constraint& constraint : table.constraints) {
    const uint32_t begin = constraint.range.begin;
    const bool is_named = cursor.get_token(begin).is("CONSTRAINT");
    const bool is_primary = constraint.kind == ConstraintKind::kPrimaryKey;
    const uint32_t end = begin + (is_named ? 3 : 1) + (is_primary ? 1 : 0);
    if ((constraint.kind != ConstraintKind::kUnique && !is_primary) ||
        cursor.get_token(end).is_any({"ON", "INITIALLY", "ASC", "DESC", "AUTOINCREMENT"}))
      continue;
    rewriter.erase_range({begin, end});
    text += fmt::format(",{} {} ({})", is_named ? " CONSTRAINT " + format_name(begin + 1) : "",
                        is_primary ? "PRIMARY KEY" : "UNIQUE",
                        format_name(table.columns.front().type_range.begin - 1));
  }
  return text;
}

// Gives the foreign keys of a new table, or of an added column, their ranks. An imported one keeps its own.
void add_key_ranks(const TokenCursor& cursor, Rewriter& rewriter, const TableDefinition& table,
                   Schema& schema, Typing typing) {
  for (const Constraint& key : table.constraints) {
    if (key.kind != ConstraintKind::kForeignKey) continue;
    uint32_t name_index = key.references_range.begin + 1;
    if (cursor.get_token(name_index + 1).is(".")) name_index += 2;
    int64_t rank = parse_key_rank(cursor.get_text(), cursor.get_token(name_index));
    if (typing == Typing::kStrict) {
      rank = find_highest_key_rank(schema, key.referenced_table);
      if (rank > 0 || cursor.get_token(0).is("ALTER")) ++rank;
    }
    if (rank > 0) rewriter.wrap_range({name_index, name_index + 1}, "", format_key_rank(rank));
  }
}

// Checks and generated columns are translated before the table exists.
TextCollation get_locale_collation(TokenCursor& cursor, const ColumnDefinition& column) {
  const absl::Cleanup restore_index = [&, index = cursor.get_index()] { cursor.set_index(index); };
  cursor.set_index(column.type_range.end);
  skip_terms_until(cursor, {",", "COLLATE"});
  if (!cursor.accept_token("COLLATE")) return TextCollation::kDefault;
  cursor.accept_sequence({"pg_catalog", "."});
  const LocaleCode code = find_locale_code(cursor.read_name());
  if (code != 0 && !is_text_type(column.type.type))
    cursor.throw_unsupported(cursor.get_index() - 1, "the collation of a locale for this type");
  return code != 0 ? make_collation(code, /*is_explicit=*/false) : TextCollation::kDefault;
}

// A double holds neither more digits nor each value's own scale.
bool needs_exact_form(const DeclaredType& type) {
  return type.type == Type::kNumeric && (type.length > limits::kMaxNumericDigits || type.length < 0);
}

// The type of the column that CREATE TABLE AS makes for a result column.
DeclaredType choose_column_type(const ValueType& result) {
  DeclaredType type = result.declared;
  if (type.type == Type::kName || type.type == Type::kNameArray)
    type = {type.type == Type::kName ? Type::kText : Type::kTextArray};
  // A CHAR needs its length for the padding.
  if (type.type != Type::kChar) {
    type.length = result.modifier.length;
    type.scale = result.modifier.scale;
  }
  type.is_exact = needs_exact_form(type);
  return type;
}

// Whether `cursor` is at the AS of CREATE TABLE AS, or at the column names before it.
bool precedes_table_query(const TokenCursor& cursor) {
  uint32_t index = cursor.get_index();
  if (!cursor.get_token(index).is("(")) return cursor.get_token(index).is("AS");
  do {
    if (!cursor.get_token(++index).is_identifier()) return false;
  } while (cursor.get_token(++index).is(","));
  return cursor.get_token(index).is(")") && cursor.get_token(index + 1).is("AS");
}

}  // namespace

void Resolver::translate_create_table() {
  const TableReference name = parse_new_name();
  if (precedes_table_query(cursor_)) return translate_create_table_as(name.name);
  TableDefinition table = parser_.parse_table_definition();
  const uint32_t elements_end = cursor_.get_index();
  rewriter_.erase_range(skip_storage_parameters(cursor_));
  if (cursor_.peek_token().is_any({"PARTITION", "INHERITS"}))
    cursor_.throw_unsupported(cursor_.get_index(), "partitioning or inheritance");
  translate_key_options(cursor_, rewriter_, table, elements_end);
  translate_columns(table, {name.name});
}

// SQLite would declare the new columns by their affinity alone, so the statement becomes a CREATE TABLE and
// an INSERT.
void Resolver::translate_create_table_as(const std::string& table_name) {
  const uint32_t name_end = cursor_.get_index();
  std::vector<std::string> column_names;
  if (cursor_.accept_token("(")) {
    do {
      column_names.push_back(cursor_.read_name());
    } while (cursor_.accept_token(","));
    cursor_.expect_token(")");
  }
  cursor_.expect_token("AS");
  const uint32_t query_begin = cursor_.get_index();
  Query query = parser_.parse_query();
  const bool has_data = !cursor_.accept_sequence({"WITH", "NO", "DATA"});
  if (has_data) cursor_.accept_sequence({"WITH", "DATA"});
  cursor_.expect_end();
  rewriter_.erase_range({query.range.end, cursor_.get_index()});
  ResolvedColumns columns = resolve_query(query, {}, {});
  if (column_names.size() > columns.size())
    cursor_.throw_error(name_end, sqlstate::kSyntaxError, "too many column names were specified");
  for (size_t index = 0; index < column_names.size(); ++index) columns[index].name = column_names[index];
  constexpr const char* kHint = "Create the table first, and fill it with INSERT ... SELECT.";
  std::vector<std::string> names;
  std::vector<std::string> definitions;
  std::vector<std::string> values;
  for (const ResolvedColumn& column : columns) {
    if (find_by_name(columns, column.name) != &column) {
      cursor_.throw_error(query_begin, sqlstate::kDuplicateColumn,
                          fmt::format("column {} specified more than once", quote_for_message(column.name)));
    }
    if (column.type.modifier == kUndecidedModifier) {
      cursor_.throw_unsupported(
          query_begin,
          "CREATE TABLE AS of a CASE or COALESCE whose precision or length depends on a constant", kHint);
    }
    const DeclaredType type = choose_column_type(column.type);
    if (type.type == Type::kChar && type.length != column.type.modifier.length)
      cursor_.throw_unsupported(query_begin, "CREATE TABLE AS with a computed CHAR(n) value", kHint);
    const std::string& name = names.emplace_back(quote_identifier(column.name));
    definitions.push_back(fmt::format("{} {}", name, format_written_type(context_.schema, type)));
    if (const LocaleCode code = get_locale_code(column.type.collation); code != 0)
      definitions.back() += " COLLATE " + quote_identifier(format_collation_name(code));
    Expression& value = make_placeholder(column.type, name);
    coercer_.assign_to(value, type);
    values.push_back(rewriter_.render_range(value.range));
  }
  context_.table_definition =
      fmt::format("{} ({})", cursor_.get_text({0, name_end}), fmt::join(definitions, ", "));
  rewriter_.overwrite_range({0, query_begin}, fmt::format("INSERT INTO {} ", quote_identifier(table_name)));
  rewriter_.wrap_range(query.range, fmt::format("WITH {}({}) AS (", kSourceTableName, fmt::join(names, ", ")),
                       fmt::format(") SELECT {} FROM {}{}", fmt::join(values, ", "), kSourceTableName,
                                   has_data ? "" : " LIMIT 0"));
}

// The executor splits a client's ALTER TABLE into actions, and generates a statement for each that needs
// SQLite.
void Resolver::translate_alter_table() {
  const TableReference name = parser_.parse_table_name();
  if (cursor_.accept_sequence({"RENAME", "TO"})) return check_name_unreserved(cursor_.read_name());
  if (!cursor_.accept_token("ADD")) return;
  cursor_.accept_token("COLUMN");
  TableDefinition table;
  parser_.parse_table_element(table);
  cursor_.expect_end();
  const Table& existing_table = get_table(name);
  translate_key_options(cursor_, rewriter_, table, cursor_.get_index());
  translate_columns(table, get_source(name));
  if (table.columns.empty()) return;
  if (is_in_primary_key(table, table.columns.front())) {
    if (std::ranges::any_of(existing_table.columns, &TableColumn::is_key)) {
      throw SqlException(
          sqlstate::kInvalidTableDefinition,
          fmt::format("multiple primary keys for table {} are not allowed", quote_for_message(name.name)));
    }
    // Its INTEGER would become the rowid.
    if (existing_table.is_strict)
      cursor_.throw_unsupported(0, "adding a primary key column to a STRICT table");
  }
  context_.added_constraints = extract_keys(cursor_, rewriter_, table);
}

// `source` holds the columns that the table already has.
void Resolver::translate_columns(TableDefinition& table, Source source) {
  if (has_strict_typing()) check_table_syntax(cursor_, rewriter_, table);
  const bool is_strict_table = cursor_.get_token(0).is("ALTER")
                                   ? context_.schema.find_table(source.name)->is_strict
                                   : cursor_.peek_token().is("STRICT") || cursor_.peek_token(3).is("STRICT");
  // A STRICT table is SQLite's, and so are its few type names.
  const bool has_postgres_types = cursor_.get_type_names() == TypeNames::kPostgres && !is_strict_table;
  for (ColumnDefinition& column : table.columns) {
    check_type_words(cursor_, column.type_range);
    if (has_postgres_types) {
      declare_postgres_type(table, column);
    } else {
      avoid_numeric_affinity(column);
    }
    column.type.is_exact |= needs_exact_form(column.type);
    source.columns.push_back({.name = column.name,
                              .type = {.declared = column.type,
                                       .is_stored_form = !column.type.is_exact,
                                       .collation = get_locale_collation(cursor_, column)},
                              .is_generated = column.generated_value.has_value()});
  }
  add_key_ranks(cursor_, rewriter_, table, context_.schema, context_.typing);
  const Scope scope{.sources = {std::move(source)}};
  for (ColumnDefinition& column : table.columns) {
    translate_column_type(
        scope.sources.front().name, column, is_in_primary_key(table, column),
        has_postgres_types && !column.type_range.is_empty() && is_rowid_alias(cursor_, table, column));
    if (column.default_value) translate_default(column);
    if (column.generated_value) {
      resolve_immutable(*column.generated_value, [&] { resolve_expression(*column.generated_value, scope); });
      if (context_.typing == Typing::kStrict)
        refuse_generated_inputs(*column.generated_value, scope.sources.front(), cursor_);
      coercer_.assign_to(*column.generated_value, column.type);
    }
  }
  for (Constraint& constraint : table.constraints) {
    check_match_type(cursor_, constraint);
    if (constraint.condition) make_repeatable(*constraint.condition, cursor_, rewriter_);
    if (constraint.condition) resolve_condition(*constraint.condition, scope, "CHECK");
  }
}

// Sets the type of `column`, and gives it a name that parse_declared_type reads as that type.
void Resolver::declare_postgres_type(const TableDefinition& table, ColumnDefinition& column) {
  const TokenRange range = column.type_range;
  if (range.is_empty()) return;
  check_single_type(cursor_, range);
  const std::string_view name = cursor_.get_text(range);
  const DeclaredType stored_type = column.type;
  const DeclaredType& type = column.type = cursor_.get_written_type(range);
  const Type element_type = get_element_type(type.type);
  if (type.type == Type::kRecord || element_type == Type::kRecord || is_vector_type(type.type) ||
      is_object_name_type(type.type) ||
      ((type.type == Type::kInterval || element_type == Type::kInterval) && contains_character(name, '(')))
    cursor_.throw_unsupported(range.begin, "a column of type " + quote_for_message(name));
  if (is_rowid_alias(cursor_, table, column)) {
    rewriter_.replace_range(range, format_rowid_type(type.type, declares_sequence(cursor_, column)));
  } else if (type.type == Type::kInterval || is_network_type(type.type) || element_type != Type::kUnknown) {
    rewriter_.replace_range(
        range, fmt::format("{} COLLATE {}", format_stored_type(type), find_collation({type})->name));
  } else if (type != stored_type || is_float_type(type.type) || Token{.text = name}.is("NAME") ||
             contains_character(name, '.')) {
    rewriter_.replace_range(range, format_stored_type(type));
  }
}

// SQLite gives NUMERIC affinity to a type name that it does not know, and then stores '0930' as 930.
void Resolver::avoid_numeric_affinity(ColumnDefinition& column) {
  const TokenRange range = column.type_range;
  if (range.is_empty()) return;
  const std::string first_name = unquote_token(cursor_.get_token(range.begin));
  const Token first_word{.text = first_name};
  const bool is_strict_table = cursor_.peek_token().is("STRICT") || cursor_.peek_token(3).is("STRICT");
  // An imported column keeps the affinity under which its values were stored.
  if (first_word.is("ANY") && (is_strict_table || context_.typing != Typing::kStrict)) return;
  if (first_word.is("TIME")) column.type = parse_written_type(cursor_.get_text(range));
  if (column.type.type == Type::kTime) {
    rewriter_.replace_range(range, format_stored_type(column.type));
  } else if (first_word.is_any({"CHAR", "CHARACTER"}) && range.end == range.begin + 1) {
    // A stored CHAR without a length has no limit, as in SQLite.
    if (context_.typing == Typing::kStrict) {
      column.type.length = 1;
      rewriter_.replace_range(range, "CHAR(1)");
    }
  } else if (is_float_type(column.type.type)) {
    if (!is_strict_table) rewriter_.replace_range(range, format_stored_type(column.type));
  } else if (first_word.is("NAME")) {
    rewriter_.replace_range(range, "TEXT");
  } else if (column.type.type == Type::kUnknown || is_enum_type(column.type.type) ||
             is_enum_array_type(column.type.type) || is_network_type(column.type.type) ||
             first_word.is_any({"CITEXT", "INTERVAL", "MONEY"}) ||
             cursor_.get_token(range.end - 1).is_any({"ARRAY", "]"})) {
    cursor_.throw_unsupported(
        range.begin, "a column of type " + quote_for_message(cursor_.get_text(range)),
        "Use a supported type such as TEXT, or no type for a column that takes any value.");
  }
}

void Resolver::translate_column_type(const std::string& table, const ColumnDefinition& column,
                                     bool is_in_primary_key, bool is_rowid) {
  const TokenRange range = column.type_range;
  const std::string first_name = range.is_empty() ? "" : unquote_token(cursor_.get_token(range.begin));
  const Token first_word{.text = first_name};
  const DeclaredType& type = column.type;
  if (type.is_exact) {
    const std::string modifiers = type.length < 0 ? "" : fmt::format("({},{})", type.length, type.scale);
    rewriter_.replace_range(range, fmt::format("NUMERIC TEXT{} COLLATE quorate_numeric", modifiers));
  }
  // NUMERIC affinity would turn a JSON number into a double.
  if (is_json_type(type.type))
    rewriter_.replace_range(range, type.type == Type::kJson ? "JSON TEXT" : "JSONB TEXT");
  // The collation makes keys compare by value. A stored "JSONB TEXT" keeps the order of its indexes.
  if (type.type == Type::kJsonb &&
      (!cursor_.get_token(range.end - 1).is("TEXT") || context_.typing != Typing::kStrict))
    rewriter_.replace_range(range, "JSONB TEXT COLLATE quorate_jsonb");
  if (is_datetime_type(type.type) && type.scale >= 0)
    rewriter_.replace_range(range, format_stored_type(type));
  const bool has_sequence = declares_sequence(cursor_, column);
  std::string constraints = (is_in_primary_key || has_sequence) && !column.is_not_null ? " NOT NULL" : "";
  // An INTEGER PRIMARY KEY is the rowid, which ignores its DEFAULT.
  if (is_in_primary_key && first_word.is("INTEGER") && uses_key_default(cursor_, column) &&
      has_strict_typing() && type.type == Type::kInt8)
    rewriter_.replace_range(range, "INT");
  if (has_sequence) {
    if (!is_integer_type(type.type) || column.default_value) {
      cursor_.throw_error(range.begin - 1, sqlstate::kDatatypeMismatch,
                          "a serial or identity column must have an integer type and no DEFAULT");
    }
    if (type.type == Type::kInt8 && !is_rowid)
      rewriter_.replace_range(
          range, first_word.is_any({"BIGSERIAL", "SERIAL8", "BIGINT", "INT8"}) ? "BIGINT" : "INT");
    rewriter_.erase_range(column.identity_range);
    ColumnSequence sequence = make_column_sequence(context_.schema, table, column.name);
    sequence.is_always =
        !column.identity_range.is_empty() && cursor_.get_token(column.identity_range.begin + 1).is("ALWAYS");
    constraints += " DEFAULT " + format_sequence_call(sequence, type.type);
  }
  rewriter_.wrap_range({range.begin - 1, range.end}, "", std::move(constraints));
}

void Resolver::translate_default(ColumnDefinition& column) {
  Expression& value = *column.default_value;
  if (value.kind == ExpressionKind::kColumn) {
    cursor_.throw_error(value.range.begin, sqlstate::kFeatureNotSupported,
                        "cannot use a column reference in a DEFAULT expression",
                        "Put a string in single quotes.");
  }
  resolve_expression(value, {});
  coercer_.assign_to(value, column.type);
  rewriter_.wrap_range(value.range, " (", ")");
}

}  // namespace quorate::sql
