#include "sql/schema/catalog_view.h"

#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/catalog/catalog_functions.h"
#include "dialect/catalog/object_references.h"
#include "dialect/functions/arguments.h"
#include "dialect/functions/text.h"
#include "dialect/types/record.h"
#include "sql/schema/relation_size.h"
#include "sql/virtual_table.h"

namespace quorate::sql {
namespace {

CatalogContext make_catalog_context(TransactionContext& context) {
  return {context.schema.get_catalog(), context.settings, context.user, context.role,
          [&context](const CatalogRelation& relation) { return measure_relation(context, relation); }};
}

std::string format_declaration() {
  std::vector<std::string> columns;
  while (columns.size() < kMaxSystemColumnCount) columns.push_back(fmt::format("c{}", columns.size()));
  return fmt::format("CREATE TABLE x ({}, system_table HIDDEN)", fmt::join(columns, ", "));
}

// Reads a system table, by one equality if there is any. The index number is that column's, or kNoFilter.
class SystemRowCursor {
 public:
  static inline const std::string kDeclarationText = format_declaration();
  static inline const char* const kDeclaration = kDeclarationText.c_str();

  explicit SystemRowCursor(TransactionContext& context) : context_(context) {}

  static void choose_index(sqlite3_index_info& info) {
    int table_constraint = -1;
    int filter_constraint = -1;
    for (int index = 0; index < info.nConstraint; ++index) {
      const auto& constraint = info.aConstraint[index];
      if (!constraint.usable || constraint.op != SQLITE_INDEX_CONSTRAINT_EQ || constraint.iColumn < 0)
        continue;
      if (constraint.iColumn == kMaxSystemColumnCount) {
        table_constraint = index;
      } else if (sqlite3_stricmp(sqlite3_vtab_collation(&info, index), "BINARY") == 0 &&
                 (filter_constraint < 0 ||
                  constraint.iColumn < info.aConstraint[filter_constraint].iColumn)) {
        filter_constraint = index;
      }
    }
    if (table_constraint >= 0) info.aConstraintUsage[table_constraint] = {1, 1};
    if (table_constraint >= 0 && filter_constraint >= 0)
      info.aConstraintUsage[filter_constraint].argvIndex = 2;
    info.idxNum = filter_constraint < 0 ? kNoFilter : info.aConstraint[filter_constraint].iColumn;
    // The first columns of each table are its OID, its name and its parent.
    info.estimatedRows = info.idxNum == kNoFilter ? 1000 : info.idxNum <= 1 ? 2 : 10 + 2 * info.idxNum;
    info.estimatedCost = table_constraint < 0 ? 1e30 : static_cast<double>(info.estimatedRows);
  }

  // SQLite checks the equality again.
  void start_scan(int filter_column, std::span<Value> arguments) {
    table_index_ = arguments.empty() || arguments[0] == Value()
                       ? SIZE_MAX
                       : static_cast<size_t>(get_integer_argument(arguments[0]));
    if (table_index_ >= get_system_tables().size())
      throw SqlException(sqlstate::kUndefinedTable, "there is no such system table");
    rows_ =
        context_.schema.get_system_rows(make_catalog_context(context_), get_system_tables()[table_index_]);
    row_indexes_ =
        filter_column == kNoFilter ? rows_->list_all() : rows_->find_equal(filter_column, arguments[1]);
  }

  void advance_row() { row_indexes_ = row_indexes_.subspan(1); }
  bool is_at_end() const { return row_indexes_.empty(); }
  int64_t get_rowid() const { return row_indexes_.front(); }
  Value get_column(int column) const {
    return column == kMaxSystemColumnCount ? Value(static_cast<int64_t>(table_index_))
                                           : rows_->get_value(row_indexes_.front(), column);
  }

 private:
  static constexpr int kNoFilter = -1;

  TransactionContext& context_;
  size_t table_index_ = 0;
  std::shared_ptr<IndexedRows> rows_;
  std::span<const uint32_t> row_indexes_;
};

// Takes a text and the name of an enum from format_enum_name. Returns the text if it is a label.
Value check_enum_label(TransactionContext& context, std::span<Value> arguments) {
  if (arguments[0] == Value()) return {};
  check_label(context.schema, parse_declared_type(get_text(arguments[1])).type,
              get_text_argument(arguments[0]));
  return std::move(arguments[0]);
}

Value order_enum_label(TransactionContext& context, std::span<Value> arguments) {
  if (arguments[0] == Value()) return {};
  const Type type = parse_declared_type(get_text(arguments[1])).type;
  const std::string& label = get_text_argument(arguments[0]);
  check_label(context.schema, type, label);
  return format_ordered_label(context.schema.find_enum(type)->positions.at(label), label);
}

}  // namespace

void register_catalog_access(TransactionContext& context) {
  VirtualTable<SystemRowCursor>::register_module(context, kSystemRowsModule);
  context.connection.register_function(kCatalogCallFunction, -1, 0, [&context](std::span<Value> arguments) {
    return call_catalog_function(make_catalog_context(context), arguments);
  });
  context.connection.register_function(kLabelCheckFunction, 2, 0, [&context](std::span<Value> arguments) {
    return check_enum_label(context, arguments);
  });
  context.connection.register_function(kOrderedLabelFunction, 2, 0, [&context](std::span<Value> arguments) {
    return order_enum_label(context, arguments);
  });
}

void convert_object_name_result(TransactionContext& context, Value& value, Type type) {
  if (const auto* oid = std::get_if<int64_t>(&value))
    value = format_object_name(make_catalog_context(context), type, *oid);
}

}  // namespace quorate::sql
