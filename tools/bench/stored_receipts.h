#pragma once

#include <filesystem>

#include "storage/pages/page.h"
#include "tools/bench/computed/ledger_rows.h"

namespace quorate::bench {

enum class PageDamage {
  kChecksum,
  kRow,  // The page keeps a valid checksum.
};

// Changes receipts of a stored preload in a running node's database file. Not thread-safe.
class ReceiptDamager {
 public:
  ReceiptDamager(std::filesystem::path database_path, uint32_t user_count)
      : database_path_(std::move(database_path)), rows_(user_count) {}

  // Takes a further page that the load neither reads nor writes. Returns the user and the ID of the receipt
  // whose note it has changed. Throws std::runtime_error.
  std::pair<uint32_t, uint64_t> damage_receipt(PageDamage damage);

 private:
  const std::filesystem::path database_path_;
  const LedgerRows rows_;
  storage::PageNumber last_page_ = 1000;  // The preloaded pages follow those of the schema.
};

}  // namespace quorate::bench
