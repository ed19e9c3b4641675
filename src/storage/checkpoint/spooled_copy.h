// A receiver that is slower than the checkpoints would never finish a copy. So once checkpoints keep
// overtaking it, this source reads ahead into a file at the disk's speed, up to a last chunk, and serves that
// file.
#pragma once

#include "storage/checkpoint/database_copy.h"

namespace quorate::storage {

// Has the contract of DatabaseCopySource. Not thread-safe.
class SpooledCopySource {
 public:
  // Is called as soon as the copy could end at a checkpoint. If it returns false, the copy goes on.
  using EndCondition = absl::FunctionRef<bool(const CheckpointMetadata&)>;

  // `spool_path` is created when needed, and removed by the destructor.
  SpooledCopySource(PageStore& store, size_t max_chunk_bytes, std::optional<Index> delta_base_index,
                    PageNumber last_skipped_page, std::filesystem::path spool_path);
  ~SpooledCopySource();

  uint64_t get_copy_id() const { return live_.get_copy_id(); }
  const CheckpointMetadata& get_origin() const { return live_.get_origin(); }
  bool can_read_chunk(uint64_t sequence_number) const;
  std::optional<DatabaseChunk> read_chunk(uint64_t sequence_number, EndCondition can_end);
  void add_pages(const PageSet& pages);
  uint64_t get_remaining_bytes() const { return live_.get_remaining_bytes(); }
  // The checkpoint at which the spool ends, once it does.
  std::optional<Index> get_spooled_index() const { return spooled_index_; }

 private:
  bool is_spooled(uint64_t sequence_number) const;
  std::optional<DatabaseChunk> read_live_chunk(uint64_t sequence_number, EndCondition can_end);
  void read_ahead(EndCondition can_end);

  PageStore& store_;
  DatabaseCopySource live_;
  const std::filesystem::path spool_path_;
  std::unique_ptr<File> spool_;
  // The bounds of the spooled chunks, which are the last that `live_` has read.
  std::vector<uint64_t> offsets_{0};
  std::optional<DatabaseChunk> last_chunk_;  // Until it has been returned once.
  std::optional<Index> spooled_index_;
};

}  // namespace quorate::storage
