#include "storage/records/record_delta.h"

#include "base/error.h"
#include "storage/records/record_database.h"
#include "storage/records/record_store.h"

namespace quorate::storage {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDescriptionFileName = "delta_base";
constexpr size_t kMaxGenerationBytes = 32 * kMiB;  // Before compression.

struct DeltaDescription {
  Index base_index;
  std::vector<FileName> files;  // They have every request record after it, in the order of the writes.
};

// A merge may have joined up to 512 MiB of earlier records to the first of the later ones.
FileName remove_earlier_blocks(const FileLocation& location, const FileName& name, Index base_index) {
  BlockWriter writer(location, [](size_t) {});
  writer.add_blocks_after(ImmutableFile(location, name), base_index);
  const std::shared_ptr<ImmutableFile> output = writer.finish_file();
  output->set_obsolete(false);
  location.file_system.remove_file(location.directory / name.format_name());
  return output->get_name();
}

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
  DeltaDescription description{base_index};
  std::array<bool, 2> has_later_file{};  // By GenerationEntry::is_expiring.
  for (const GenerationEntry& generation : manifest.generations) {
    file_system.remove_file(directory / generation.index_name.format_name());
    for (const RecordFileEntry& file : generation.files) {
      if (file.last_index <= base_index) {
        file_system.remove_file(directory / file.name.format_name());
      } else if (std::exchange(has_later_file[generation.is_expiring ? 1 : 0], true)) {
        description.files.push_back(file.name);
      } else {
        description.files.push_back(remove_earlier_blocks({file_system, directory}, file.name, base_index));
      }
    }
  }
  write_checked_file(file_system, directory / kDescriptionFileName, kRecordStoreFormatVersion,
                     encode(description));
}

bool is_record_delta(const fs::path& directory) {
  return get_posix_file_system().has_file(directory / kDescriptionFileName);
}

void merge_record_delta(const fs::path& delta_directory, const fs::path& base_directory,
                        const fs::path& output_directory) {
  FileSystem& file_system = get_posix_file_system();
  const ClosedStore delta = read_closed_store(delta_directory);
  const ClosedStore base = read_closed_store(base_directory);
  const auto [min_index, file_names] = decode<DeltaDescription>(
      read_checked_file(file_system, delta_directory / kDescriptionFileName, kRecordStoreFormatVersion)
          .value());
  if (base.index < min_index || base.index > delta.index || base.manifest.legacy_cursor) {
    throw CorruptionError(
        fmt::format("the records from index {} to {} in {} do not fit those at index {} in {}", min_index,
                    delta.index, delta_directory.string(), base.index, base_directory.string()));
  }

  file_system.create_directory(output_directory);
  for (const std::string& name : file_system.list_directory(delta_directory)) {
    if (name != kDescriptionFileName && !parse_file_name(name))
      fs::create_hard_link(delta_directory / name, output_directory / name);
  }
  for (const FileName& name : base.manifest.list_files())
    ImmutableFile({file_system, base_directory}, name).link_into(output_directory);

  RequestAppender appender(output_directory, base.manifest);
  for (const FileName& name : file_names) {
    visit_all_blocks(ImmutableFile({file_system, delta_directory}, name), [&](const RequestWrite& write) {
      if (write.index > base.index) appender.add_write(write);
    });
  }
  replace_request_manifest(output_directory, appender.finish_manifest());
  file_system.flush_directory(output_directory);
}

}  // namespace quorate::storage
