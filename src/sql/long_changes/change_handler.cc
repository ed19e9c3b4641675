#include "sql/long_changes/change_handler.h"

#include "sql/long_changes/index_build.h"
#include "sql/long_changes/row_validation.h"
#include "sql/long_changes/shadow_table.h"

namespace quorate::sql {

const ChangeHandler& get_change_handler(ChangeKind kind) {
  switch (kind) {
    case ChangeKind::kIndex:
      return get_index_build_handler();
    case ChangeKind::kConstraint:
      return get_row_validation_handler();
    case ChangeKind::kColumn:
      return get_shadow_table_handler();
  }
  throw DecodeError("unknown kind of schema change");
}

}  // namespace quorate::sql
