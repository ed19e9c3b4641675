// A record file holds request records in the order of their writes, in compressed blocks. The files of one
// series of generations share an address space of payload bytes. So adjacent files can be concatenated
// without a change to their blocks or to the indexes.
#pragma once

#include "base/codec.h"
#include "storage/records/requests/immutable_file.h"

namespace quorate::storage {

// One write of a record.
struct RequestWrite {
  Index index;
  std::string_view key;
  std::optional<std::string_view> value;  // nullopt deletes the record.
};

using WriteVisitor = absl::FunctionRef<void(const RequestWrite&)>;

// Not thread-safe.
class BlockWriter {
 public:
  BlockWriter(FileLocation location, WritePacer pace);

  // Returns the offset of the write's block.
  uint64_t add_write(const RequestWrite& write);
  // Requires that the writer has had no add_write.
  void add_file(const ImmutableFile& file);
  // Requires the same. Adds the blocks of `file` from the first that has a write after `index`.
  void add_blocks_after(const ImmutableFile& file, Index index);
  // See FileWriter::finish_file.
  std::shared_ptr<ImmutableFile> finish_file();

 private:
  void append_frame(std::string_view frame);

  FileWriter writer_;
  FileWriter::Region region_{writer_, 0};
  std::string block_;
  bool needs_padding_ = false;
  Index last_index_;  // In `block_`.
};

// These throw CorruptionError.
void visit_block(const ImmutableFile& file, uint64_t offset, WriteVisitor visitor);
void visit_all_blocks(const ImmutableFile& file, WriteVisitor visitor, const ReadPacer& pace = nullptr);

}  // namespace quorate::storage
