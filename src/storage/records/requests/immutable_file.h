// The files of a RequestStore. Each is a sequence of checksummed pages, and never changes once it is written.
// Its name has its ID and length, so it can be verified alone. All I/O is direct.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <functional>

#include "base/memory/aligned_buffer.h"
#include "base/types.h"

namespace quorate::storage {

constexpr size_t kFilePageBytes = kDirectIoAlignment;
constexpr size_t kFilePayloadBytes = kFilePageBytes - sizeof(uint64_t);  // The checksum follows it.

using FilePayload = std::span<const char, kFilePayloadBytes>;

enum class FileKind : uint8_t { kRecords, kIndex };

// Can be encoded with base/codec.h.
struct FileName {
  FileKind kind = FileKind::kRecords;
  uint64_t id = 0;  // Random, so that no crash or revert reuses a name.
  uint64_t page_count = 0;

  std::string format_name() const;
};

// Returns nullopt unless `path` names a finished file.
std::optional<FileName> parse_file_name(const std::filesystem::path& path);
// Whether `path` names a file that was never finished.
bool is_unfinished_file(const std::filesystem::path& path);
uint64_t generate_file_id();

// Writes the checksum of the kFilePageBytes at `page`.
void seal_file_page(uint64_t file_id, uint64_t page_index, char* page);

struct FileLocation {
  FileSystem& file_system;
  std::filesystem::path directory;
};

// Called with the byte count of each write. It may sleep, or throw to stop the writer.
using WritePacer = std::function<void(size_t)>;
using ReadPacer = WritePacer;  // The same for reads. May be null.

// Thread-safe. Reads throw CorruptionError if the file is missing, short or damaged.
class ImmutableFile {
 public:
  ImmutableFile(FileLocation location, FileName name);
  ImmutableFile(const ImmutableFile&) = delete;
  // Deletes the file if it is obsolete.
  ~ImmutableFile();

  const FileName& get_name() const { return name_; }
  const std::filesystem::path& get_path() const { return path_; }
  void set_obsolete(bool is_obsolete) { is_obsolete_ = is_obsolete; }
  void check_existence() const;
  void verify_pages(const ReadPacer& pace = nullptr) const;
  // Creates a hard link with the same name in `directory`.
  void link_into(const std::filesystem::path& directory) const;

 private:
  friend class FileReader;

  std::unique_ptr<File> open_file() const;

  FileSystem& file_system_;
  const FileName name_;
  const std::filesystem::path path_;
  std::atomic<bool> is_obsolete_ = false;
};

// Holds a descriptor of a file, which must outlive it. Not thread-safe.
class FileReader {
 public:
  static constexpr size_t kSequentialPageCount = 64;

  // Each read from disk takes up to `buffer_page_count` pages.
  FileReader(const ImmutableFile& file, size_t buffer_page_count, ReadPacer pace = nullptr);

  // The result is valid until the next call.
  FilePayload read_page(uint64_t page_index);
  // `offset` counts only payload bytes.
  void read_bytes(uint64_t offset, std::span<char> output);

 private:
  const ImmutableFile& source_;
  const std::unique_ptr<File> file_;
  const ReadPacer pace_;
  AlignedBuffer buffer_;
  uint64_t first_page_index_ = 0;  // Of those in `buffer_`.
  size_t page_count_ = 0;
};

// Writes a new file, in one or more regions of consecutive pages. Not thread-safe.
class FileWriter {
 public:
  class Region {
   public:
    Region(FileWriter& writer, uint64_t first_page_index) : writer_(writer), page_index_(first_page_index) {}

    // In payload bytes from the start of the file.
    uint64_t get_offset() const { return page_index_ * kFilePayloadBytes + used_bytes_; }
    void append_bytes(std::span<const char> bytes);
    // Pads a partly used page with zeros.
    void end_page();
    // Writes the pages that have ended.
    void write_pages();

   private:
    FileWriter& writer_;
    AlignedBuffer buffer_{FileReader::kSequentialPageCount * kFilePageBytes};
    uint64_t page_index_;
    size_t buffered_page_count_ = 0;
    size_t used_bytes_ = 0;  // Of the page after the buffered ones.
  };

  FileWriter(FileLocation location, FileKind kind, WritePacer pace);
  FileWriter(const FileWriter&) = delete;
  // Deletes an unfinished file.
  ~FileWriter();

  // Makes the contents durable, but not the name: flush the directory. The regions must have written every
  // page. The result is obsolete until the caller has listed it in a manifest.
  std::shared_ptr<ImmutableFile> finish_file();

 private:
  const FileLocation location_;
  FileName name_;
  const WritePacer pace_;
  const std::filesystem::path unfinished_path_;
  const std::unique_ptr<File> file_;
  size_t unflushed_bytes_ = 0;
  bool is_finished_ = false;
};

}  // namespace quorate::storage
