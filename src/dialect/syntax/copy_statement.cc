// Parses COPY, with its options in parentheses or in the older syntax without them.

#include <fmt/format.h>

#include <set>

#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/syntax/statement_parsers.h"

namespace quorate::sql {
namespace {

// The options whose defaults depend on others.
struct ExplicitOptions {
  std::optional<char> delimiter;
  std::optional<char> quote;
  std::optional<char> escape;
  std::optional<std::string> null_text;
  std::set<std::string> names;  // Of all options that have been read.
};

std::string read_option_value(TokenCursor& cursor) {
  cursor.accept_any({"AS", "="});
  return cursor.read_name();
}

char read_character_option(TokenCursor& cursor) {
  const std::string value = read_option_value(cursor);
  if (value.size() != 1 || value == "\n" || value == "\r") {
    cursor.throw_error(
        cursor.get_index() - 1, sqlstate::kFeatureNotSupported,
        "a COPY delimiter, quote or escape must be a single one-byte character, not a line break");
  }
  return value.front();
}

CopyHeader read_header_option(TokenCursor& cursor) {
  cursor.accept_token("=");
  if (cursor.accept_any({"MATCH", "'match'"})) return CopyHeader::kMatch;
  if (cursor.accept_any({"FALSE", "OFF", "0", "'false'", "'off'"})) return CopyHeader::kAbsent;
  cursor.accept_any({"TRUE", "ON", "1", "'true'", "'on'"});
  return CopyHeader::kPresent;
}

// The older syntax has no parentheses around the names.
CopyColumnSet read_column_set(TokenCursor& cursor) {
  if (cursor.accept_token("*")) return {.has_all = true};
  if (cursor.peek_token().is("(")) return {.names = cursor.read_name_list()};
  CopyColumnSet set;
  do {
    set.names.push_back(cursor.read_name());
  } while (cursor.accept_token(","));
  return set;
}

void read_option(TokenCursor& cursor, CopyOptions& options, ExplicitOptions& explicit_options) {
  const uint32_t index = cursor.get_index();
  std::string name = cursor.read_folded_name();
  if (name == "force")
    name += cursor.accept_sequence({"NOT", "NULL"}) ? "_not_null" : "_" + cursor.read_folded_name();
  const bool is_format = name == "format" || name == "csv" || name == "binary";
  if (!explicit_options.names.insert(is_format ? "format" : name).second)
    cursor.throw_error(index, sqlstate::kSyntaxError, "conflicting or redundant options");
  if (is_format) {
    const std::string format = name == "format" ? to_lower(read_option_value(cursor)) : name;
    if (format != "csv" && format != "text" && format != "binary") {
      cursor.throw_unsupported(index, "COPY format " + quote_for_message(format), "Use text, csv or binary.");
    }
    options.is_csv = format == "csv";
    options.is_binary.value = format == "binary";
  } else if (name == "header") {
    options.header = read_header_option(cursor);
  } else if (name == "delimiter") {
    explicit_options.delimiter = read_character_option(cursor);
  } else if (name == "quote") {
    explicit_options.quote = read_character_option(cursor);
  } else if (name == "escape") {
    explicit_options.escape = read_character_option(cursor);
  } else if (name == "null") {
    explicit_options.null_text = read_option_value(cursor);
  } else if (name == "encoding") {
    const std::string encoding = to_lower(read_option_value(cursor));
    if (encoding != "utf8" && encoding != "utf-8")
      cursor.throw_unsupported(index, "an encoding other than UTF8");
  } else if (name == "force_quote" || name == "force_null" || name == "force_not_null") {
    (name == "force_quote"  ? options.forced_quotes
     : name == "force_null" ? options.forced_nulls
                            : options.forced_values) = read_column_set(cursor);
  } else if (name == "freeze") {
    cursor.accept_any({"TRUE", "FALSE", "ON", "OFF"});
  } else {
    cursor.throw_unsupported(index, "COPY option " + quote_for_message(name));
  }
}

void apply_explicit_options(CopyOptions& options, const ExplicitOptions& explicit_options) {
  if (options.is_binary.value && (explicit_options.delimiter || explicit_options.null_text))
    throw SqlException(sqlstate::kSyntaxError, "cannot specify DELIMITER or NULL in BINARY mode");
  if (options.is_binary.value && options.header != CopyHeader::kAbsent)
    throw SqlException(sqlstate::kFeatureNotSupported, "cannot specify HEADER in BINARY mode");
  if (!options.is_csv && (explicit_options.quote || explicit_options.escape)) {
    throw SqlException(sqlstate::kFeatureNotSupported,
                       "COPY quote and escape are available only in CSV mode");
  }
  options.delimiter = explicit_options.delimiter.value_or(options.is_csv ? ',' : '\t');
  options.quote = explicit_options.quote.value_or('"');
  options.escape = explicit_options.escape.value_or(options.quote);
  options.null_text = explicit_options.null_text.value_or(options.is_csv ? "" : "\\N");
  const bool is_ambiguous = options.is_csv ? options.delimiter == options.quote
                                           : absl::ascii_isalnum(options.delimiter) ||
                                                 options.delimiter == '\\' || options.delimiter == '.';
  if (is_ambiguous || contains_character(options.null_text, options.delimiter)) {
    throw SqlException(
        sqlstate::kFeatureNotSupported,
        fmt::format("COPY delimiter \"{}\" conflicts with the quote, an escape or the null text",
                    options.delimiter));
  }
}

CopyOptions read_options(TokenCursor& cursor, ParsedStatement& statement) {
  CopyOptions options;
  ExplicitOptions explicit_options;
  while (!cursor.is_at_end()) {
    if (cursor.accept_token("WITH")) continue;
    const bool is_list = cursor.accept_token("(");
    do {
      if (!read_command_option(cursor, statement)) read_option(cursor, options, explicit_options);
    } while (is_list && cursor.accept_token(","));
    if (is_list) cursor.expect_token(")");
  }
  apply_explicit_options(options, explicit_options);
  for (const std::string& name : explicit_options.names) {
    const bool is_for_input = name != "force_quote";
    if (name.starts_with("force_") &&
        (!options.is_csv || is_for_input != (statement.kind == StatementKind::kCopyFrom)))
      throw SqlException(sqlstate::kFeatureNotSupported,
                         fmt::format("COPY {} is available only in CSV mode, with COPY {}", to_upper(name),
                                     is_for_input ? "FROM" : "TO"));
  }
  return options;
}

std::string read_query(TokenCursor& cursor, ParsedStatement& copy_statement) {
  const uint32_t begin = cursor.get_index() + 1;
  cursor.skip_parentheses();
  const std::string_view query = cursor.get_text({begin, cursor.get_index() - 1});
  TokenCursor query_cursor(query);
  ParsedStatement statement;
  if (!classify_data_statement(query_cursor, statement) || statement.kind != StatementKind::kRead) {
    cursor.throw_unsupported(begin, "COPY of a statement other than a read");
  }
  copy_statement.locking = statement.locking;
  copy_statement.reads_activity = statement.reads_activity;
  return std::string(query);
}

std::string make_table_query(const CopyDetails& copy) {
  return fmt::format("SELECT {} FROM {}", copy.columns.empty() ? "*" : quote_identifiers(copy.columns),
                     quote_identifier(copy.table));
}

}  // namespace

bool parse_copy_statement(TokenCursor& cursor, ParsedStatement& statement) {
  if (!cursor.accept_token("COPY")) return false;
  cursor.keep_name_case();  // Stored request records have fingerprints of the names as they are written.
  CopyDetails copy;
  if (cursor.peek_token().is("(")) {
    copy.query = read_query(cursor, statement);
  } else {
    copy.table = read_object_name(cursor);
    if (cursor.peek_token().is("(")) copy.columns = cursor.read_name_list();
  }
  const bool is_input = copy.query.empty() && cursor.accept_token("FROM");
  if (!is_input) cursor.expect_token("TO");
  if (!cursor.accept_token(is_input ? "STDIN" : "STDOUT")) {
    cursor.throw_unsupported(cursor.get_index(), "COPY with a file or a program",
                             "Use FROM STDIN or TO STDOUT, as psql's \\copy does.");
  }
  if (!is_input && copy.query.empty()) copy.query = make_table_query(copy);
  statement.kind = is_input ? StatementKind::kCopyFrom : StatementKind::kCopyTo;
  copy.options = read_options(cursor, statement);
  statement.verb = "COPY";
  statement.details = std::move(copy);
  return true;
}

}  // namespace quorate::sql
