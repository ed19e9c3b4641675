#pragma once

#include "storage/checkpoint/checkpoint_manifest.h"

namespace quorate::storage {

// Keeps a large set of free pages out of the manifest, which is replaced every few seconds. The manifest then
// names an immutable *base* file, and has only the pages that differ from it. Methods throw StorageError. Not
// thread-safe.
class FreePageBase {
 public:
  FreePageBase(FileSystem& file_system, std::filesystem::path directory)
      : file_system_(file_system), directory_(std::move(directory)) {}

  // Sets the two fields of `manifest` that stand for `free_pages`. May write a new base durably.
  void store_free_pages(const PageSet& free_pages, CheckpointManifest& manifest);
  // Requires that the last such manifest is durable.
  void remove_earlier_files() const;

  // Gives a `manifest` from `directory` all of its free pages, and no base.
  static void resolve_free_pages(FileSystem& file_system, const std::filesystem::path& directory,
                                 CheckpointManifest& manifest);

 private:
  FileSystem& file_system_;
  const std::filesystem::path directory_;
  uint64_t id_ = 0;  // 0 while `pages_` is empty.
  PageSet pages_;
};

}  // namespace quorate::storage
