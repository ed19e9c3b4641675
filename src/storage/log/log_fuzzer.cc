// Overwrites part of a valid log with the input. Recovery and reads must return only true batches.
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/codec.h"
#include "base/error.h"
#include "storage/log/log.h"
#include "testing/simulated_file_system.h"

namespace quorate::storage {
namespace {

constexpr LogOptions kOptions{32 * kKiB, 32 * kKiB};
constexpr uint64_t kBatchCount = 12;

Batch make_batch(Index index) {
  return {BatchKind::kCommands,
          {1},
          index,
          index,
          {},
          std::make_shared<const std::string>(index.value * 500, 'x')};
}

void check_damaged_log(Decoder input) {
  SimulatedFileSystem file_system(1);
  {
    Log log(file_system, "/log", kOptions);
    for (uint64_t index = 1; index <= kBatchCount; ++index) log.append(std::array{make_batch({index})});
  }
  const std::vector<std::string> names = file_system.list_directory("/log");
  while (!input.is_at_end()) {
    const auto file =
        file_system.open_file("/log/" + names[input.read<uint8_t>() % names.size()], Caching::kBuffered);
    const auto offset = input.read<uint16_t>();
    file->write_at(offset, input.read<std::string_view>());
  }
  const Log log(file_system, "/log", kOptions);
  for (const Batch& batch : log.read_batches(log.get_start().index + 1, kGiB)) {
    QUORATE_CHECK(encode(batch) == encode(make_batch(batch.first_index)));
  }
}

}  // namespace
}  // namespace quorate::storage

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  try {
    quorate::storage::check_damaged_log(quorate::Decoder({reinterpret_cast<const char*>(data), size}));
  } catch (const quorate::DecodeError&) {
    return 0;
  } catch (const quorate::CorruptionError&) {
    return 0;
  }
  return 0;
}
