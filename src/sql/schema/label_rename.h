// ALTER TYPE ... RENAME VALUE. Rows and translations hold a label's text, so each that has it is written.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// `label` is an entry of the enum `type`. Throws 2BP01 if a check, an index or a generated column has it.
// Call it inside Connection::run_as_ddl.
void rename_label(TransactionContext& context, const CatalogEntry& type, CatalogEntry label,
                  const std::string& new_label);

}  // namespace quorate::sql
