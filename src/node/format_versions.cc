#include "node/format_versions.h"

#include <mpfr.h>
#include <sqlite3.h>
#include <unicode/uchar.h>
#include <xxhash.h>

#include "base/codec.h"
#include "dialect/types/time_zone.h"
#include "execution/entry.h"
#include "storage/checkpoint/checkpoint_manifest.h"
#include "storage/records/record_store.h"

// Defined by scripts/patch_sqlite.sh. The source ID would not tell builds with different patches apart.
extern "C" const char quorate_sqlite_digest[];

namespace quorate::node {
namespace {

std::string format_hash(std::string_view bytes) {
  return fmt::format("{:08x}", XXH32(bytes.data(), bytes.size(), 0));
}

std::string describe_sqlite() {
  std::string options;
  for (int index = 0; const char* option = sqlite3_compileoption_get(index); ++index) {
    if (!std::string_view(option).starts_with("COMPILER=")) encode_to(options, std::string_view(option));
  }
  return fmt::format("{} with source hash {} and options {}", sqlite3_libversion(), quorate_sqlite_digest,
                     format_hash(options));
}

std::string describe_icu() {
  std::array<uint8_t, U_MAX_VERSION_LENGTH> library{};
  std::array<uint8_t, U_MAX_VERSION_LENGTH> unicode{};
  u_getVersion(library.data());
  u_getUnicodeVersion(unicode.data());
  return fmt::format("{}.{} with Unicode {}.{}", library[0], library[1], unicode[0], unicode[1]);
}

}  // namespace

const Semantics& get_current_semantics() {
  static const Semantics semantics{execution::kPayloadVersion,
                                   {{"SQLite", describe_sqlite()},
                                    {"MPFR", mpfr_get_version()},
                                    {"ICU", describe_icu()},
                                    {"RE2", QUORATE_RE2_DIGEST},
                                    {"time zone data", std::string(sql::get_time_zone_data_version())}}};
  return semantics;
}

uint64_t get_semantics_hash() {
  static const std::string kSemantics = encode(get_current_semantics());
  return XXH3_64bits(kSemantics.data(), kSemantics.size());
}

transport::FormatVersions get_format_versions() {
  return {.sqlite = describe_sqlite(),
          .log_payload = execution::kPayloadVersion,
          .page_store = storage::kPageStoreFormatVersion,
          .record_store = storage::kRecordStoreFormatVersion,
          .semantics = get_current_semantics()};
}

}  // namespace quorate::node
