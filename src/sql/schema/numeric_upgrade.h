// Gives the NUMERIC columns of release 279b3df, and of an import by 2843095, the exact form of new ones. The
// functions take a migration's context, and throw SqlException.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// The columns of `table` that have no precision, and hold integers and doubles.
std::vector<std::string> list_inexact_columns(TransactionContext& context, const std::string& table);

// Names a definition whose translation relies on the stored form of `column`, if there is one. With
// `has_sources`, the caller translates views, triggers and checks again, so those do not count.
std::optional<std::string> find_form_dependent(TransactionContext& context, const std::string& table,
                                               const std::string& column, bool has_sources);

// Converts the declarations, defaults and values of `columns`, and returns a warning that says so. Throws if
// a value would change.
std::string convert_to_exact_columns(TransactionContext& context, const std::string& table,
                                     std::span<const std::string> columns);

// Gives the values of an exact column their declared scale, which that import omitted. Returns a warning for
// each column that changes. A second call changes nothing.
std::vector<std::string> restore_declared_scales(TransactionContext& context, const std::string& table);

}  // namespace quorate::sql
