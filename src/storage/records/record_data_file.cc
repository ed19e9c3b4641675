#include "storage/records/record_data_file.h"

#include <fmt/format.h>
#include <rocksdb/compression_type.h>

#include <bit>
#include <boost/crc.hpp>
#include <boost/endian/arithmetic.hpp>

#include "base/error.h"
#include "base/file.h"
#include "storage/records/record_database.h"
#include "storage/records/record_store.h"

namespace quorate::storage {
namespace {

using boost::endian::little_uint32_t;
using boost::endian::little_uint64_t;
using Crc32c = boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true>;

constexpr uint32_t kBlobMagicNumber = 2395959;
constexpr size_t kBlobChunkBytes = 256 * kKiB;

// It has no checksum, but the store's options determine every field.
struct BlobFileHeader {
  little_uint32_t magic_number = kBlobMagicNumber;
  little_uint32_t version = 1;
  little_uint32_t column_family_id = 0;
  uint8_t has_ttl = 0;
  uint8_t compression = rocksdb::kLZ4Compression;
  little_uint64_t min_expiration = 0;
  little_uint64_t max_expiration = 0;

  bool operator==(const BlobFileHeader&) const = default;
};

// The key and the value follow it.
struct BlobRecordHeader {
  little_uint64_t key_bytes;
  little_uint64_t value_bytes;
  little_uint64_t expiration;
  little_uint32_t checksum;
  little_uint32_t contents_checksum;
};

struct BlobFileFooter {
  little_uint32_t magic_number;
  little_uint64_t record_count;
  little_uint64_t min_expiration;
  little_uint64_t max_expiration;
  little_uint32_t checksum;
};

uint32_t mask_checksum(const Crc32c& crc) {
  return std::rotr<uint32_t>(crc.checksum(), 15) + 0xA282EAD8U;
}

// `checksum` covers the fields before it.
template <typename Fields>
bool has_valid_checksum(const Fields& fields) {
  Crc32c crc;
  crc.process_block(&fields, &fields.checksum);
  return mask_checksum(crc) == fields.checksum;
}

// RocksDB has no public function for this. Its db/blob/blob_log_format.h defines the layout: a header, the
// records and a footer.
class BlobFileVerifier {
 public:
  explicit BlobFileVerifier(const std::filesystem::path& path)
      : path_(path), file_(get_posix_file_system().open_file(path, Caching::kBuffered)) {}

  void verify_file() {
    const auto header = read_fields<BlobFileHeader>();
    uint64_t record_count = 0;
    for (const uint64_t size = file_->get_size(); offset_ + sizeof(BlobFileFooter) < size; ++record_count) {
      const uint32_t family_id = verify_record() == kRequestRecordKind ? 1 : 0;
      check_part(header == BlobFileHeader{.column_family_id = family_id}, "file header");
    }
    const auto footer = read_fields<BlobFileFooter>();
    check_part(has_valid_checksum(footer) && footer.record_count == record_count, "footer");
  }

 private:
  // Returns the record's kind, which is the first byte of its key.
  char verify_record() {
    const auto header = read_fields<BlobRecordHeader>();
    check_part(has_valid_checksum(header), "record header");
    const auto kind = read_fields<char>();
    Crc32c crc;
    crc.process_bytes(&kind, 1);
    std::string chunk;
    for (uint64_t unread_bytes = header.key_bytes + header.value_bytes - 1; unread_bytes != 0;
         unread_bytes -= chunk.size()) {
      chunk.resize(std::min(unread_bytes, kBlobChunkBytes));
      read_bytes(chunk);
      crc.process_bytes(chunk.data(), chunk.size());
    }
    check_part(mask_checksum(crc) == header.contents_checksum, "record");
    return kind;
  }

  template <typename Fields>
  Fields read_fields() {
    Fields fields{};
    read_bytes({reinterpret_cast<char*>(&fields), sizeof(fields)});
    return fields;
  }

  void read_bytes(std::span<char> buffer) {
    check_part(file_->read_at(offset_, buffer) == buffer.size(), "length");
    offset_ += buffer.size();
  }

  void check_part(bool is_valid, std::string_view part_name) const {
    if (is_valid) return;
    throw CorruptionError(fmt::format("blob file {} has an invalid {}, found at offset {}", path_.string(),
                                      part_name, offset_));
  }

  const std::filesystem::path path_;
  const std::unique_ptr<File> file_;
  uint64_t offset_ = 0;
};

}  // namespace

bool is_record_data_file(const std::filesystem::path& path) {
  return path.extension() == ".sst" || path.extension() == ".blob" || parse_file_name(path);
}

void verify_record_data_file(const std::filesystem::path& path) {
  if (const std::optional<FileName> name = parse_file_name(path)) {
    ImmutableFile({get_posix_file_system(), path.parent_path()}, *name).verify_pages();
  } else if (path.extension() == ".blob") {
    BlobFileVerifier(path).verify_file();
  } else {
    verify_record_table(path);
  }
}

}  // namespace quorate::storage
