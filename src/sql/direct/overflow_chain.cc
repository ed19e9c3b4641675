#include "sql/direct/overflow_chain.h"

#include <cstring>

namespace quorate::sql::direct {
namespace {

// Calls `visitor` with each overflow page's number and its part of the payload.
void visit_chain(storage::StatementPages& pages, const Payload& payload, auto visitor) {
  if (payload.size > kMaxRecordBytes) fall_back("large value");
  PageNumber number = payload.get_first_overflow_page();
  for (size_t offset = payload.local_bytes.size(); offset < payload.size; offset += kOverflowDataBytes) {
    if (number <= storage::kHeaderPage) fall_back("malformed page");
    const uint8_t* const page = pages.view_page(number).contents;
    visitor(number, Bytes(page + kPageNumberBytes, std::min(kOverflowDataBytes, payload.size - offset)));
    number = boost::endian::load_big_u32(page);
  }
}

}  // namespace

Bytes read_whole_payload(storage::StatementPages& pages, const Payload& payload,
                         std::vector<uint8_t>& buffer) {
  if (!payload.has_overflow()) return payload.local_bytes;
  buffer.assign(payload.local_bytes.begin(), payload.local_bytes.end());
  visit_chain(pages, payload,
              [&](PageNumber, Bytes part) { buffer.insert(buffer.end(), part.begin(), part.end()); });
  buffer.resize(payload.size + kRecordSlackBytes);
  return {buffer.data(), payload.size};
}

PageNumber write_overflow_chain(storage::StatementPages& pages, Bytes bytes) {
  uint8_t first_link[kPageNumberBytes]{};
  for (uint8_t* link = first_link; !bytes.empty();) {
    const auto [number, page] = pages.allocate_page();
    const size_t size = std::min(bytes.size(), kOverflowDataBytes);
    boost::endian::store_big_u32(std::exchange(link, page), number);
    std::memset(page, 0, kPageBytes);
    std::memcpy(page + kPageNumberBytes, bytes.data(), size);
    bytes = bytes.subspan(size);
  }
  return boost::endian::load_big_u32(first_link);
}

void free_overflow_chain(storage::StatementPages& pages, const Payload& payload) {
  if (payload.has_overflow())
    visit_chain(pages, payload, [&](PageNumber number, Bytes) { pages.free_page(number); });
}

}  // namespace quorate::sql::direct
