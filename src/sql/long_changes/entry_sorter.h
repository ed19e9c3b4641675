#pragma once

#include <memory>

#include "base/temporary_file.h"
#include "sql/direct/key_order.h"

namespace quorate::sql {

// The first 16 bytes of an encoding of `record` whose bytes compare as the records do. So a lower prefix
// means a lower record, and equal ones mean nothing. Readable slack must follow `record`, as for any record.
unsigned __int128 make_sort_prefix(direct::Bytes record, const direct::KeyOrder& order);

// Sorts any number of index records, in about `memory_bytes` and in temporary files with checksums. Methods
// throw as those of TemporaryFile do, and direct::Fallback for a malformed
// record. Not thread-safe.
class EntrySorter {
 public:
  // `check_interrupt` is called at least once for each `memory_bytes` of work, and may throw.
  EntrySorter(direct::KeyOrder order, size_t memory_bytes, std::function<void()> check_interrupt);
  ~EntrySorter();

  void add_record(direct::Bytes record);
  // Returns the records in order, and then an empty one. Each stays valid until the next call. No add_record
  // may follow.
  direct::Bytes read_record();

 private:
  struct Entry {
    uint64_t prefix_high = 0;
    uint64_t prefix_low = 0;
    uint32_t offset = 0;  // In `buffer_`.
    uint32_t size = 0;
  };
  struct Run {
    uint64_t begin = 0;
    uint64_t end = 0;
  };
  // Each run of a level is the merge of all runs that the level below had.
  struct Level {
    TemporaryFile file{/*block_bytes=*/16 * kKiB};
    std::vector<Run> runs;
  };
  class RunWriter;
  class Merger;

  void write_buffer();
  Level& get_level(size_t index);

  const direct::KeyOrder order_;
  const size_t memory_bytes_;
  const std::function<void()> check_interrupt_;
  std::vector<uint8_t> buffer_;
  size_t used_bytes_ = 0;  // Of `buffer_`.
  std::vector<Entry> entries_;
  std::vector<std::unique_ptr<Level>> levels_;  // An empty level is null.
  std::unique_ptr<Merger> merger_;
};

}  // namespace quorate::sql
