#pragma once

#include <filesystem>

#include "base/descriptor.h"
#include "storage/pages/page.h"

namespace quorate::storage {

// While it exists, its thread takes page buffers from a limited amount of memory, and then from a mapping of
// a temporary file. So a transaction may change more pages than fit in memory. The rules of ScopedBufferPool
// apply. An allocation throws StorageError if the file cannot grow.
class PageSpillFile {
 public:
  explicit PageSpillFile(std::filesystem::path directory);

  // Counts an access of buffers. After many, removes the file's pages from the resident set, with their
  // contents kept.
  void count_access(size_t byte_count);

 private:
  struct Unmapper {
    void operator()(char* mapping) const;
  };

  void* allocate_slab();
  void add_mapping();

  const std::filesystem::path directory_;
  Descriptor file_;
  std::vector<std::unique_ptr<char, Unmapper>> mappings_;  // All but the first are of the file.
  void* next_slab_ = nullptr;
  size_t unused_bytes_ = 0;  // From `next_slab_` to the end of the last mapping.
  size_t accessed_bytes_ = 0;
  ScopedBufferPool pool_;
};

}  // namespace quorate::storage
