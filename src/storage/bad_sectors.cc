#include "storage/bad_sectors.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"
#include "storage/damage_state.h"

namespace quorate::storage {

size_t read_around_bad_sectors(File& file, uint64_t offset, std::span<char> buffer) {
  try {
    return file.read_at(offset, buffer);
  } catch (const CorruptionError& error) {
    count_damage();
    spdlog::error("this node's data is damaged: {}", error.what());
  }
  const uint64_t file_bytes = file.get_size();
  const size_t byte_count = std::min<uint64_t>(buffer.size(), file_bytes - std::min(offset, file_bytes));
  for (size_t begin = 0; begin < byte_count; begin += kDirectIoAlignment) {
    const std::span<char> block = buffer.subspan(begin, std::min(kDirectIoAlignment, buffer.size() - begin));
    try {
      file.read_at(offset + begin, block);
    } catch (const CorruptionError&) {
      std::ranges::fill(block, '\xff');
    }
  }
  return byte_count;
}

}  // namespace quorate::storage
