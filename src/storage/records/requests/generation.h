#pragma once

#include "storage/records/requests/record_blocks.h"
#include "storage/records/requests/request_index.h"
#include "storage/records/requests/request_manifest.h"

namespace quorate::storage {

KeyHash hash_key(std::string_view key, uint64_t hash_seed);

// Request records on disk, with their index and its filter. A copy shares the files and the filter. The const
// methods are thread-safe, and throw CorruptionError.
struct Generation {
  // Reads nothing. The filter passes every hash.
  static Generation open_files(const FileLocation& location, GenerationEntry entry);

  uint64_t get_id() const { return entry.index_name.id; }
  IndexLayout get_layout() const { return IndexLayout(entry.capacity); }
  bool may_contain_hash(KeyHash hash) const;
  // Visits at least the writes whose keys have `hash`. Reads from disk.
  void visit_candidates(KeyHash hash, WriteVisitor visitor) const;
  // Returns the position in `files` of the one that has `address`.
  std::optional<size_t> find_file(uint64_t address) const;
  void set_obsolete(bool is_obsolete) const;

  GenerationEntry entry;
  std::shared_ptr<ImmutableFile> index;
  std::vector<std::shared_ptr<ImmutableFile>> files;  // Those of `entry`.
  std::shared_ptr<RequestFilter> filter;              // Null until its loading starts.
  // Until `filter` is loaded: earlier filters that together cover the keys. They are released as it grows.
  std::vector<std::shared_ptr<RequestFilter>> interim_filters;
};

// Writes a generation from writes whose keys are all expiring, or all not. Not thread-safe.
class GenerationWriter {
 public:
  GenerationWriter(const FileLocation& location, uint64_t hash_seed, WritePacer pace);

  void add_write(const RequestWrite& write, std::optional<int64_t> time_ms);
  // Returns the bytes of address space that the records take. Requires a write.
  uint64_t finish_records();
  // The result's files are obsolete, and it has no filter.
  Generation finish_index(uint64_t address);

 private:
  const FileLocation location_;
  const uint64_t hash_seed_;
  const WritePacer pace_;
  BlockWriter blocks_;
  std::shared_ptr<ImmutableFile> file_;
  std::vector<IndexEntry> entries_;  // With offsets in place of addresses.
  Index last_index_;
  std::vector<WeightedTime> times_;
};

// `inputs` are consecutive in one series. Writes one index without the entries of expired files, and
// concatenates small record files. The result's new files are obsolete, and it has no filter.
Generation merge_generations(const FileLocation& location, std::span<const Generation> inputs,
                             const WritePacer& pace);

}  // namespace quorate::storage
