#include "sql/schema/sequence_definition.h"

#include "base/sqlstate.h"
#include "dialect/catalog/domains.h"
#include "dialect/catalog/source_text.h"
#include "dialect/functions/text.h"
#include "dialect/types/conversion.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/dependents.h"
#include "sql/schema/object_drop.h"
#include "sql/schema/stored_definition.h"
#include "sql/schema/table_columns.h"
#include "sql/sequence_functions.h"

namespace quorate::sql {
namespace {

using enum ObjectKind;

int64_t read_integer(TokenCursor& cursor) {
  const bool is_negative = !cursor.accept_token("+") && cursor.accept_token("-");
  int64_t integer = 0;
  if (!parse_number(fmt::format("{}{}", is_negative ? "-" : "", cursor.peek_token().text), integer))
    cursor.throw_syntax_error();
  cursor.read_token();
  return integer;
}

void check_in_range(int64_t value, const SequenceOptions& options) {
  if (options.is_in_range(value)) return;
  throw SqlException(sqlstate::kNumericValueOutOfRange,
                     fmt::format("a sequence from {} to {} cannot start at {}", options.get_minimum(),
                                 options.get_maximum(), value));
}

void check_options(const SequenceOptions& options) {
  if (options.increment == 0) throw SqlException(sqlstate::kDataException, "INCREMENT must not be zero");
  const int64_t limit = get_max_integer(options.type);
  if (options.get_minimum() >= options.get_maximum() || options.get_minimum() < -limit - 1 ||
      options.get_maximum() > limit) {
    throw SqlException(
        sqlstate::kDataException,
        fmt::format("MINVALUE ({}) must be less than MAXVALUE ({}), and both must fit the type {}",
                    options.get_minimum(), options.get_maximum(), format_type_name({options.type})));
  }
  check_in_range(options.start, options);
}

void set_offset(TransactionContext& context, const CatalogEntry& sequence, int64_t offset) {
  context.sequences.replayed.erase(sequence.source);
  const std::string counter = context.schema.make_sequence_name();
  context.sequences.restart_counters.push_back(counter);
  write_sequence_states(context, {{sequence.source, {counter, offset}}});
}

// `cursor` is behind OWNED BY.
void read_owner(TransactionContext& context, CatalogEntry& sequence, TokenCursor& cursor) {
  if (sequence.has_property(property::kIdentity))
    cursor.throw_unsupported(cursor.get_index(), "changing the owner of an identity sequence");
  context.schema.get_store().remove_entry(sequence);
  sequence.parent_oid = sequence.number = 0;
  if (cursor.accept_token("NONE")) return;
  const QualifiedName name =
      cursor.peek_token(3).is(".") ? read_qualified_name(cursor) : QualifiedName{.name = cursor.read_name()};
  cursor.expect_token(".");
  const CatalogEntry table = get_relation_entry(context, name.get_stored_name(), {kTable});
  if (!equals_ignoring_case(name.schema, split_stored_name(context.schema, sequence.name).schema))
    throw SqlException(sqlstate::kObjectNotInPrerequisiteState,
                       "sequence must be in same schema as table it is linked to");
  sequence.parent_oid = table.oid;
  sequence.number = get_column_entry(context, table, cursor.read_name()).number;
}

// Reads an option that shapes the series of values. Returns false if none is next.
bool read_series_option(TokenCursor& cursor, SequenceOptions& options) {
  const uint32_t index = cursor.get_index();
  const bool is_negated = cursor.accept_token("NO");
  const auto read_bound = [&] { return is_negated ? std::nullopt : std::optional(read_integer(cursor)); };
  if (cursor.accept_token("MINVALUE")) {
    options.declared_minimum = read_bound();
  } else if (cursor.accept_token("MAXVALUE")) {
    options.declared_maximum = read_bound();
  } else if (cursor.accept_token("CYCLE")) {
    options.is_cyclic = !is_negated;
  } else if (is_negated) {
    cursor.throw_syntax_error();
  } else if (cursor.accept_token("INCREMENT")) {
    cursor.accept_token("BY");
    options.increment = read_integer(cursor);
  } else if (cursor.accept_token("CACHE")) {
    read_integer(cursor);  // The nodes choose the size of their blocks.
  }
  return cursor.get_index() != index;
}

auto get_series(const SequenceOptions& options) {
  return std::tuple(options.increment, options.declared_minimum, options.declared_maximum, options.is_cyclic);
}

bool draws_from(std::string_view sql, const CatalogEntry& sequence) {
  return sql.find(quote_literal(sequence.source)) != std::string_view::npos ||
         std::ranges::count(list_drawn_sequences(sql), to_lower(sequence.name)) != 0;
}

std::string replace_sequence_name(std::string_view sql, const CatalogEntry& sequence,
                                  const QualifiedName& new_name) {
  const TokenCursor cursor(sql);
  std::vector<TextEdit> edits;
  for (uint32_t index = 2; index < cursor.get_token_count(); ++index) {
    if (cursor.get_token(index).kind == TokenKind::kString &&
        cursor.get_token(index - 2).is_any({"nextval", "setval"}) &&
        draws_from(fmt::format("nextval({})", cursor.get_token(index).text), sequence))
      edits.push_back({{index, index + 1}, quote_literal(new_name.format_text())});
  }
  return apply_text_edits(cursor, edits);
}

}  // namespace

void create_sequence(TransactionContext& context, TokenCursor& cursor) {
  cursor.accept_sequence({"CREATE", "SEQUENCE"});
  const bool if_not_exists = cursor.accept_sequence({"IF", "NOT", "EXISTS"});
  const QualifiedName name = read_qualified_name(cursor);
  if (if_not_exists && find_relation_entry(context, name.get_stored_name()))
    return cursor.set_index(cursor.get_token_count());
  check_relation_name_free(context, name);
  CatalogEntry sequence{
      .kind = kSequence, .name = name.get_stored_name(), .source = context.schema.make_sequence_name()};
  set_sequence_options(sequence, {});
  apply_sequence_options(context, context.schema.get_store().add_entry(std::move(sequence)), cursor,
                         /*is_new=*/true);
}

void apply_sequence_options(TransactionContext& context, CatalogEntry sequence, TokenCursor& cursor,
                            bool is_new) {
  const SequenceOptions old_options = get_sequence_options(sequence);
  SequenceOptions options = old_options;
  bool restarts = false;
  bool has_start = false;
  std::optional<int64_t> restart_value;
  const uint32_t begin = cursor.get_index();
  while (true) {
    if (cursor.accept_token("AS")) {
      options.type = cursor.read_type().type;
      if (!is_integer_type(options.type) || options.type == Type::kOid)
        throw SqlException(sqlstate::kDatatypeMismatch, "sequence type must be smallint, integer, or bigint");
    } else if (cursor.accept_token("START")) {
      cursor.accept_token("WITH");
      options.start = read_integer(cursor);
      has_start = true;
    } else if (cursor.accept_token("RESTART")) {
      restarts = true;
      if (cursor.accept_token("WITH") || cursor.peek_token().kind == TokenKind::kNumber ||
          cursor.peek_token().is("-"))
        restart_value = read_integer(cursor);
    } else if (cursor.accept_sequence({"OWNED", "BY"})) {
      read_owner(context, sequence, cursor);
    } else if (cursor.accept_sequence({"SEQUENCE", "NAME"})) {
      const QualifiedName name = read_qualified_name(cursor);
      if (!equals_ignoring_case(name.get_stored_name(), sequence.name))
        check_relation_name_free(context, name);
      sequence.name = name.get_stored_name();
    } else if (!read_series_option(cursor, options)) {
      break;
    }
  }
  if (cursor.get_index() == begin && !is_new) cursor.throw_syntax_error();
  if (is_new && !has_start)
    options.start = options.increment > 0 ? options.get_minimum() : options.get_maximum();
  check_options(options);
  const bool has_new_series = get_series(options) != get_series(old_options);
  restarts |= is_new && (has_new_series || options.start != 1);
  const int64_t offset = has_new_series && !restarts ? read_last_offset(context, sequence.source) : 0;
  set_sequence_options(sequence, options);
  context.schema.get_store().update_entry(sequence);
  if (restarts) return restart_sequence(context, sequence, restart_value.value_or(options.start));
  if (!has_new_series) return;
  if (!old_options.is_in_range(offset) || __int128{offset} + old_options.increment == old_options.start)
    return restart_sequence(context, sequence, offset + old_options.increment);
  check_in_range(offset, options);
  set_offset(context, sequence, offset);
}

void configure_identity(TransactionContext& context, const CatalogEntry& column, std::string_view options) {
  std::vector<CatalogEntry> sequences =
      context.schema.get_store().list_children(column.parent_oid, kSequence);
  std::erase_if(sequences, [&](const CatalogEntry& sequence) { return sequence.number != column.number; });
  sequences.back().properties[property::kIdentity];
  TokenCursor cursor(options);
  const bool has_options = cursor.accept_token("(");
  remove_error_position([&] {
    apply_sequence_options(context, std::move(sequences.back()), cursor, /*is_new=*/true);
    if (has_options) cursor.expect_token(")");
  });
}

std::optional<CatalogEntry> find_identity_sequence(TransactionContext& context, const CatalogEntry& column) {
  for (CatalogEntry& sequence : context.schema.get_store().list_children(column.parent_oid, kSequence)) {
    if (sequence.number == column.number && sequence.has_property(property::kIdentity))
      return std::move(sequence);
  }
  return std::nullopt;
}

void restart_sequence(TransactionContext& context, const CatalogEntry& sequence, int64_t value) {
  const SequenceOptions options = get_sequence_options(sequence);
  check_in_range(value, options);
  set_offset(context, sequence, get_restart_offset(value, options));
}

void rename_sequence_references(TransactionContext& context, const CatalogEntry& sequence,
                                const QualifiedName& new_name) {
  for (const SchemaObject& object : context.schema.list_objects()) {
    if (const std::string sql = replace_sequence_name(object.sql, sequence, new_name); sql != object.sql)
      store_definition(context, object, sql);
  }
  for (CatalogEntry& entry : context.schema.get_store().list_entries()) {
    const std::string source = replace_sequence_name(entry.source, sequence, new_name);
    if (std::exchange(entry.source, source) != source) context.schema.get_store().update_entry(entry);
    if (entry.kind != kDomain || !entry.has_property(property::kDomainDefault)) continue;
    std::string& value = entry.properties[property::kDomainDefault];
    value = replace_sequence_name(value, sequence, new_name);
    context.schema.get_store().update_entry(entry);
  }
}

void release_sequence(TransactionContext& context, const CatalogEntry& sequence, std::string_view change,
                      bool cascades, const CatalogEntry* dropped_owner) {
  for (const SchemaObject& object : context.schema.list_objects()) {
    const bool may_draw = object.sql.find("nextval") != std::string::npos && object.type != "trigger";
    if (!may_draw || !draws_from(object.sql, sequence)) continue;
    if (object.type == "view") {
      if (!cascades) throw_dependent_error(change, object.type, object.name);
      drop_dependent_object(context, object);
      continue;
    }
    const CatalogEntry table = get_relation_entry(context, object.name, {kTable});
    for (const StoredColumn& column : parse_stored_table(object.sql).columns) {
      if (!draws_from(column.default_sql, sequence)) continue;
      if (dropped_owner != nullptr &&
          (dropped_owner->oid == table.oid ||
           dropped_owner->oid == get_column_entry(context, table, column.name).oid))
        continue;
      if (!cascades) throw_dependent_error(change, object.type, object.name);
      set_column_default(context, table, column.name, "");
    }
  }
}

}  // namespace quorate::sql
