// The SQLite module of a read-only, eponymous virtual table.
#pragma once

#include "base/check.h"
#include "sql/transaction_context.h"
#include "sqlite/sqlite_value.h"

namespace quorate::sql {

// `Cursor` is constructible from the TransactionContext, and has these members, which may throw:
//
//   static constexpr const char* kDeclaration;     a CREATE TABLE statement
//   static void choose_index(sqlite3_index_info&)  sets idxNum and the arguments; never throws
//   void start_scan(int index_number, std::span<Value> arguments)
//   void advance_row()
//   bool is_at_end() const                         never throws
//   Value get_column(int column) const
//   int64_t get_rowid() const
template <typename Cursor>
class VirtualTable : public sqlite3_vtab {
 public:
  static void register_module(TransactionContext& context, const char* name) {
    static constexpr sqlite3_module kModule = {
        .xConnect = connect_table,
        .xBestIndex =
            [](sqlite3_vtab*, sqlite3_index_info* info) {
              Cursor::choose_index(*info);
              return SQLITE_OK;
            },
        .xDisconnect = delete_object<VirtualTable>,
        .xOpen =
            [](sqlite3_vtab* table, sqlite3_vtab_cursor** scan) {
              *scan = new (std::nothrow) Scan{{}, Cursor(static_cast<VirtualTable*>(table)->context_)};
              return *scan == nullptr ? SQLITE_NOMEM : SQLITE_OK;
            },
        .xClose = delete_object<Scan>,
        .xFilter =
            [](sqlite3_vtab_cursor* scan, int index_number, const char*, int count,
               sqlite3_value** arguments) {
              return call_cursor(scan, [&](Cursor& cursor) {
                auto values = copy_arguments(count, arguments);
                cursor.start_scan(index_number, {values.data(), values.size()});
              });
            },
        .xNext =
            [](sqlite3_vtab_cursor* scan) { return call_cursor(scan, std::mem_fn(&Cursor::advance_row)); },
        .xEof =
            [](sqlite3_vtab_cursor* scan) { return static_cast<Scan*>(scan)->cursor.is_at_end() ? 1 : 0; },
        .xColumn =
            [](sqlite3_vtab_cursor* scan, sqlite3_context* result, int column) {
              return call_cursor(
                  scan, [&](Cursor& cursor) { set_function_result(result, cursor.get_column(column)); });
            },
        .xRowid =
            [](sqlite3_vtab_cursor* scan, sqlite3_int64* rowid) {
              return call_cursor(scan, [&](Cursor& cursor) { *rowid = cursor.get_rowid(); });
            },
    };
    QUORATE_CHECK(sqlite3_create_module(context.connection.get_handle(), name, &kModule, &context) ==
                  SQLITE_OK);
  }

 private:
  struct Scan : sqlite3_vtab_cursor {
    Cursor cursor;
  };

  explicit VirtualTable(TransactionContext& context) : sqlite3_vtab{}, context_(context) {}

  static int connect_table(sqlite3* handle, void* context, int /*argument_count*/,
                           const char* const* /*arguments*/, sqlite3_vtab** table, char** /*error*/) {
    if (const int code = sqlite3_declare_vtab(handle, Cursor::kDeclaration); code != SQLITE_OK) return code;
    *table = new (std::nothrow) VirtualTable(*static_cast<TransactionContext*>(context));
    return *table == nullptr ? SQLITE_NOMEM : SQLITE_OK;
  }

  template <typename Derived, typename Base>
  static int delete_object(Base* object) {
    delete static_cast<Derived*>(object);
    return SQLITE_OK;
  }

  template <typename Body>
  static int call_cursor(sqlite3_vtab_cursor* scan, Body body) {
    Connection& connection = static_cast<VirtualTable*>(scan->pVtab)->context_.connection;
    return connection.guard_callback([&] { body(static_cast<Scan*>(scan)->cursor); }) ? SQLITE_OK
                                                                                      : SQLITE_ERROR;
  }

  TransactionContext& context_;
};

}  // namespace quorate::sql
