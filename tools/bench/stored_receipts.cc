#include "tools/bench/stored_receipts.h"

#include <fmt/format.h>

#include "base/file.h"
#include "sql/direct/btree_page.h"
#include "storage/checkpoint/page_writer.h"

namespace quorate::bench {
namespace {

namespace direct = sql::direct;

constexpr size_t kReceiptColumnCount = 7;
// A user's reads and writes are at the end of their receipts, and a page split changes its neighbors.
constexpr uint32_t kMinPosition = 100;
constexpr uint32_t kMaxPosition = 300;

}  // namespace

std::pair<uint32_t, uint64_t> ReceiptDamager::damage_receipt(PageDamage damage) {
  const std::unique_ptr<File> file = get_posix_file_system().open_file(database_path_, Caching::kDirect);
  storage::AlignedPage page{};
  const auto* bytes = reinterpret_cast<const uint8_t*>(page.bytes.data());
  std::vector<sql::Datum> fields;
  while (file->read_at(storage::get_page_offset(++last_page_), page.bytes) == storage::kPageBytes) {
    const std::optional<storage::PageTrailer> trailer = storage::verify_page(page.bytes);
    if (!trailer || direct::get_page_type(bytes) != direct::PageType::kIndexLeaf) continue;
    const direct::Bytes record = direct::get_payload(bytes, 0).local_bytes;
    direct::unpack_record(record, fields);
    if (fields.size() != kReceiptColumnCount) continue;
    const ComputedUser user = rows_.get_user(static_cast<uint32_t>(fields[0].integer));
    const auto receipt_id = static_cast<uint64_t>(fields[1].integer);
    if (receipt_id < user.get_receipt_id(kMinPosition) || receipt_id > user.get_receipt_id(kMaxPosition))
      continue;
    page.bytes[&record.back() - bytes] = '#';
    if (damage == PageDamage::kRow) storage::seal_page(page.bytes, *trailer);
    file->write_at(storage::get_page_offset(last_page_), page.bytes);
    file->flush();
    return {user.user_id, receipt_id};
  }
  throw std::runtime_error(fmt::format("{} has no preloaded receipt", database_path_.string()));
}

}  // namespace quorate::bench
