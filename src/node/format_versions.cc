#include "node/format_versions.h"

#include <dlfcn.h>
#include <gnu/libc-version.h>
#include <re2/re2.h>
#include <sqlite3.h>
#include <unicode/uchar.h>
#include <xxhash.h>

#include <cmath>

#include "base/codec.h"
#include "dialect/types/time_zone.h"
#include "execution/entry.h"
#include "storage/checkpoint/checkpoint_manifest.h"
#include "storage/records/record_store.h"

namespace quorate::node {
namespace {

constexpr int kMathSampleCount = 1000;

std::string format_hash(std::string_view bytes) {
  return fmt::format("{:08x}", XXH32(bytes.data(), bytes.size(), 0));
}

std::string describe_sqlite() {
  std::string options;
  for (int index = 0; const char* option = sqlite3_compileoption_get(index); ++index) {
    if (!std::string_view(option).starts_with("COMPILER=")) encode_to(options, std::string_view(option));
  }
  return fmt::format("{} of {} with options {}", sqlite3_libversion(), sqlite3_sourceid(),
                     format_hash(options));
}

// The version is not enough: glibc selects its functions by CPU, and distributions patch them.
std::string describe_libm() {
  using Function = double (*)(double);
  std::string results;
  for (int sample = 1; sample <= kMathSampleCount; ++sample) {
    const double fraction = sample / (kMathSampleCount + 1.0);
    for (const Function function : std::initializer_list<Function>{acos, asin, atanh})
      encode_to(results, function(fraction));
    for (const Function function : std::initializer_list<Function>{acosh, asinh, atan, cos, cosh, exp, log,
                                                                   log10, log2, sin, sinh, tan, tanh})
      encode_to(results, function(1 / fraction));
    encode_to(results, pow(sample, fraction));
    encode_to(results, atan2(fraction, 1 - fraction));
  }
  return fmt::format("{} with results {}", gnu_get_libc_version(), format_hash(results));
}

std::string describe_icu() {
  std::array<uint8_t, U_MAX_VERSION_LENGTH> library{};
  std::array<uint8_t, U_MAX_VERSION_LENGTH> unicode{};
  u_getVersion(library.data());
  u_getUnicodeVersion(unicode.data());
  return fmt::format("{}.{} with Unicode {}.{}", library[0], library[1], unicode[0], unicode[1]);
}

// RE2 reports no version, but its shared library's name has one.
std::string describe_re2() {
  Dl_info library{};
  if (dladdr(reinterpret_cast<void*>(&RE2::QuoteMeta), &library) == 0) return "unknown";
  const std::string name = std::filesystem::path(library.dli_fname).filename();
  return name.starts_with("libre2") ? name : "static";
}

}  // namespace

const Semantics& get_current_semantics() {
  static const Semantics semantics{execution::kPayloadVersion,
                                   {{"SQLite", describe_sqlite()},
                                    {"libm", describe_libm()},
                                    {"ICU", describe_icu()},
                                    {"RE2", describe_re2()},
                                    {"time zone data", std::string(sql::get_time_zone_data_version())}}};
  return semantics;
}

transport::FormatVersions get_format_versions() {
  return {.sqlite = describe_sqlite(),
          .log_payload = execution::kPayloadVersion,
          .page_store = storage::kPageStoreFormatVersion,
          .record_store = storage::kRecordStoreFormatVersion,
          .semantics = get_current_semantics()};
}

}  // namespace quorate::node
