#include "tools/bench/computed/computed_file.h"

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "base/codec.h"
#include "storage/checkpoint/checkpoint_manifest.h"
#include "tools/bench/computed/computed_database.h"
#include "tools/bench/computed/computed_requests.h"
#include "tools/bench/computed/throttled_file.h"
#include "tools/bench/random.h"

namespace quorate::bench {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMagic = "Quorate benchmark: a computed file";

std::optional<FileDescription> read_description(File& file) {
  const AlignedBuffer page(kDirectIoAlignment);
  const std::string_view bytes(page.data(), file.read_at(0, page));
  if (!bytes.starts_with(kMagic)) return std::nullopt;
  return Decoder(bytes.substr(kMagic.size())).read<FileDescription>();
}

// A read of a block that was never written would not reach the disk.
void fill_slots(File& file, uint64_t offset, uint64_t byte_count) {
  const AlignedBuffer buffer(4 * kMiB);
  Random random(0, 0);
  for (char& byte : buffer) byte = static_cast<char>(random.draw_bits());
  for (const uint64_t end = offset + byte_count; offset < end; offset += buffer.size())
    file.write_at(offset, buffer.get_span(0, std::min(buffer.size(), end - offset)));
}

class ComputedFileSystem final : public FileSystem {
 public:
  ComputedFileSystem() { install_disk_limit_handler(); }

  std::unique_ptr<File> open_file(const fs::path& path, Caching caching) override {
    std::unique_ptr<File> file = make_throttled_file(posix_.open_file(path, caching));
    const std::optional<FileDescription> description = find_description(path, *file);
    if (!description) return file;
    if (const auto* database = std::get_if<ComputedDatabase>(&description->contents))
      return open_computed_database(std::move(file), *database, description->slot_count);
    return open_computed_requests(std::move(file), std::get<ComputedRequests>(description->contents),
                                  description->slot_count);
  }

  bool has_file(const fs::path& path) override { return posix_.has_file(path); }
  void rename_file(const fs::path& from, const fs::path& to) override { posix_.rename_file(from, to); }
  void remove_file(const fs::path& path) override { posix_.remove_file(path); }
  void create_directory(const fs::path& path) override { posix_.create_directory(path); }
  std::vector<std::string> list_directory(const fs::path& directory) override {
    return posix_.list_directory(directory);
  }
  void flush_directory(const fs::path& directory) override { posix_.flush_directory(directory); }

 private:
  // The server opens a file of request IDs for each lookup, which must not cost a further read.
  std::optional<FileDescription> find_description(const fs::path& path, File& file) {
    if (path.filename() == storage::kDatabaseFileName) return read_description(file);
    const std::optional<storage::FileName> name = storage::parse_file_name(path);
    if (!name) return std::nullopt;
    const std::lock_guard lock(mutex_);
    if (!descriptions_.contains(name->id)) descriptions_.emplace(name->id, read_description(file));
    return descriptions_[name->id];
  }

  FileSystem& posix_ = get_posix_file_system();
  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, std::optional<FileDescription>> descriptions_;  // By file ID.
};

}  // namespace

void create_computed_file(const fs::path& path, const FileDescription& description) {
  FileSystem& file_system = get_posix_file_system();
  const std::unique_ptr<File> file = file_system.open_file(path, Caching::kDirect);
  uint64_t slot_offset = kDirectIoAlignment;
  if (const auto* database = std::get_if<ComputedDatabase>(&description.contents))
    slot_offset = format_computed_database(*file, *database, description.slot_count);
  fill_slots(*file, slot_offset, description.slot_count * kDirectIoAlignment);
  const AlignedBuffer page(kDirectIoAlignment);
  std::ranges::copy(std::string(kMagic) + encode(description), page.begin());
  file->write_at(0, page);
  file->flush();
  file_system.flush_directory(path.parent_path());
}

FileSystem& get_computed_file_system() {
  static auto* const file_system = new ComputedFileSystem();  // Outlives threads that run at exit.
  return *file_system;
}

}  // namespace quorate::bench
