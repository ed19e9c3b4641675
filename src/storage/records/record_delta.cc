#include "storage/records/record_delta.h"

#include "base/error.h"
#include "storage/records/record_database.h"
#include "storage/records/record_store.h"

namespace quorate::storage {
namespace {

namespace fs = std::filesystem;

constexpr const char* kBaseIndexFileName = "delta_base";
constexpr size_t kMaxGenerationBytes = 32 * kMiB;  // Before compression.

// Adds request records to the files of a closed store, and keeps its manifest.
class RequestAppender {
 public:
  RequestAppender(fs::path directory, RequestManifest manifest)
      : directory_(std::move(directory)), manifest_(std::move(manifest)) {}

  void add_write(const RequestWrite& write) {
    encode_to(encoded_writes_, write);
    if (encoded_writes_.size() >= kMaxGenerationBytes) write_generation();
  }

  const RequestManifest& finish_manifest() {
    write_generation();
    return manifest_;
  }

 private:
  // A store holds the filter of each generation that it writes, so each gets a new one.
  void write_generation() {
    RequestStore store({.location = {get_posix_file_system(), directory_}, .manifest = manifest_});
    store.add_writes([&](WriteVisitor add_write) {
      for (Decoder decoder(encoded_writes_); !decoder.is_at_end();) add_write(decoder.read<RequestWrite>());
    });
    store.save_manifest([&](const RequestManifest& manifest) { manifest_ = manifest; });
    encoded_writes_.clear();
  }

  const fs::path directory_;
  RequestManifest manifest_;
  std::string encoded_writes_;
};

}  // namespace

void trim_record_export(const fs::path& directory, Index base_index) {
  FileSystem& file_system = get_posix_file_system();
  const RequestManifest manifest = read_closed_store(directory).manifest;
  if (manifest.legacy_cursor) return;
  for (const GenerationEntry& generation : manifest.generations) {
    file_system.remove_file(directory / generation.index_name.format_name());
    for (const RecordFileEntry& file : generation.files) {
      if (file.last_index <= base_index) file_system.remove_file(directory / file.name.format_name());
    }
  }
  write_checked_file(file_system, directory / kBaseIndexFileName, kRecordStoreFormatVersion,
                     encode(base_index));
}

bool is_record_delta(const fs::path& directory) {
  return get_posix_file_system().has_file(directory / kBaseIndexFileName);
}

void merge_record_delta(const fs::path& delta_directory, const fs::path& base_directory,
                        const fs::path& output_directory) {
  FileSystem& file_system = get_posix_file_system();
  const ClosedStore delta = read_closed_store(delta_directory);
  const ClosedStore base = read_closed_store(base_directory);
  const auto min_index = decode<Index>(
      read_checked_file(file_system, delta_directory / kBaseIndexFileName, kRecordStoreFormatVersion)
          .value());
  if (base.index < min_index || base.index > delta.index || base.manifest.legacy_cursor) {
    throw CorruptionError(
        fmt::format("the records from index {} to {} in {} do not fit those at index {} in {}", min_index,
                    delta.index, delta_directory.string(), base.index, base_directory.string()));
  }

  file_system.create_directory(output_directory);
  for (const std::string& name : file_system.list_directory(delta_directory)) {
    if (name != kBaseIndexFileName && !parse_file_name(name))
      fs::create_hard_link(delta_directory / name, output_directory / name);
  }
  for (const FileName& name : base.manifest.list_files())
    ImmutableFile({file_system, base_directory}, name).link_into(output_directory);

  RequestAppender appender(output_directory, base.manifest);
  for (const GenerationEntry& generation : delta.manifest.generations) {
    for (const RecordFileEntry& file : generation.files) {
      if (file.last_index <= base.index) continue;
      visit_all_blocks(ImmutableFile({file_system, delta_directory}, file.name),
                       [&](const RequestWrite& write) {
                         if (write.index > base.index) appender.add_write(write);
                       });
    }
  }
  replace_request_manifest(output_directory, appender.finish_manifest());
  file_system.flush_directory(output_directory);
}

}  // namespace quorate::storage
