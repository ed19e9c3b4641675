#include "sql/long_changes/change_handler.h"

#include "base/sqlstate.h"
#include "sql/long_changes/index_build.h"

namespace quorate::sql {

const ChangeHandler& get_change_handler(ChangeKind kind) {
  switch (kind) {
    case ChangeKind::kIndex:
      return get_index_build_handler();
    default:
      throw SqlException(sqlstate::kFeatureNotSupported, "this kind of schema change cannot run in steps");
  }
}

}  // namespace quorate::sql
