#pragma once

#include "sql/schema/catalog_store.h"

namespace quorate::sql {

// Records LOGGED or UNLOGGED for `relation` and the sequences that it owns. Only the catalog shows it.
inline void set_unlogged(CatalogStore& store, CatalogEntry& relation, bool is_unlogged) {
  relation.properties.erase(property::kUnlogged);
  if (is_unlogged) relation.properties[property::kUnlogged];
  store.update_entry(relation);
  for (CatalogEntry& sequence : store.list_children(relation.oid, ObjectKind::kSequence))
    set_unlogged(store, sequence, is_unlogged);
}

}  // namespace quorate::sql
