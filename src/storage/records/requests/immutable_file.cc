#include "storage/records/requests/immutable_file.h"

#include <re2/re2.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <boost/endian/conversion.hpp>
#include <random>

#include "base/error.h"

namespace quorate::storage {
namespace {

constexpr const char* kUnfinishedExtension = ".unfinished";
// A flush of the log waits for the disk's earlier writes.
constexpr size_t kMaxUnflushedBytes = 4 * kMiB;

uint64_t compute_checksum(uint64_t file_id, uint64_t page_index, const char* page) {
  return boost::endian::native_to_little(XXH3_64bits_withSeed(page, kFilePayloadBytes, file_id + page_index));
}

// A file that remains is deleted by the next start.
void try_remove_file(FileSystem& file_system, const std::filesystem::path& path) {
  try {
    file_system.remove_file(path);
  } catch (const StorageError& error) {
    spdlog::warn("{}", error.what());
  }
}

}  // namespace

std::string FileName::format_name() const {
  return fmt::format("{:016x}-{}.{}", id, page_count, kind == FileKind::kRecords ? "ids" : "idx");
}

std::optional<FileName> parse_file_name(const std::filesystem::path& path) {
  static const RE2 kPattern(R"(([0-9a-f]{16})-([0-9]+)\.(ids|idx))");
  FileName name;
  std::string extension;
  if (!RE2::FullMatch(path.filename().string(), kPattern, RE2::Hex(&name.id), &name.page_count, &extension))
    return std::nullopt;
  name.kind = extension == "ids" ? FileKind::kRecords : FileKind::kIndex;
  return name;
}

bool is_unfinished_file(const std::filesystem::path& path) {
  return path.extension() == kUnfinishedExtension;
}

uint64_t generate_file_id() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

void seal_file_page(uint64_t file_id, uint64_t page_index, char* page) {
  const uint64_t checksum = compute_checksum(file_id, page_index, page);
  std::memcpy(page + kFilePayloadBytes, &checksum, sizeof checksum);
}

ImmutableFile::ImmutableFile(FileLocation location, FileName name)
    : file_system_(location.file_system),
      name_(name),
      path_(std::move(location.directory /= name.format_name())) {}

ImmutableFile::~ImmutableFile() {
  if (is_obsolete_) try_remove_file(file_system_, path_);
}

void ImmutableFile::verify_pages(const ReadPacer& pace) const {
  FileReader reader(*this, FileReader::kSequentialPageCount, pace);
  for (uint64_t page_index = 0; page_index < name_.page_count; ++page_index) reader.read_page(page_index);
}

void ImmutableFile::link_into(const std::filesystem::path& directory) const {
  check_existence();
  std::error_code error;
  std::filesystem::create_hard_link(path_, directory / path_.filename(), error);
  if (error) {
    throw StorageError(
        fmt::format("cannot link {} into {}: {}", path_.string(), directory.string(), error.message()));
  }
}

void ImmutableFile::check_existence() const {
  if (!file_system_.has_file(path_)) throw CorruptionError(fmt::format("{} is missing", path_.string()));
}

std::unique_ptr<File> ImmutableFile::open_file() const {
  check_existence();
  return file_system_.open_file(path_, Caching::kDirect);
}

FileReader::FileReader(const ImmutableFile& file, size_t buffer_page_count, ReadPacer pace)
    : source_(file),
      file_(file.open_file()),
      pace_(std::move(pace)),
      buffer_(std::min<uint64_t>(buffer_page_count, file.get_name().page_count) * kFilePageBytes) {}

FilePayload FileReader::read_page(uint64_t page_index) {
  const FileName& name = source_.get_name();
  if (page_index - first_page_index_ >= page_count_) {
    page_count_ = 0;
    first_page_index_ = page_index;
    if (pace_) pace_(buffer_.size());
    if (page_index < name.page_count)
      page_count_ = file_->read_at(page_index * kFilePageBytes, buffer_) / kFilePageBytes;
    if (page_count_ == 0)
      throw CorruptionError(fmt::format("{} ends before page {}", source_.get_path().string(), page_index));
  }
  const char* page = buffer_.data() + (page_index - first_page_index_) * kFilePageBytes;
  const uint64_t checksum = compute_checksum(name.id, page_index, page);
  if (std::memcmp(page + kFilePayloadBytes, &checksum, sizeof checksum) != 0) {
    throw CorruptionError(
        fmt::format("page {} of {} fails its checksum", page_index, source_.get_path().string()));
  }
  return FilePayload(page, kFilePayloadBytes);
}

void FileReader::read_bytes(uint64_t offset, std::span<char> output) {
  while (!output.empty()) {
    const auto bytes = read_page(offset / kFilePayloadBytes).subspan(offset % kFilePayloadBytes);
    const size_t byte_count = std::min(bytes.size(), output.size());
    std::memcpy(output.data(), bytes.data(), byte_count);
    output = output.subspan(byte_count);
    offset += byte_count;
  }
}

void FileWriter::Region::append_bytes(std::span<const char> bytes) {
  while (!bytes.empty()) {
    char* const page = buffer_.data() + buffered_page_count_ * kFilePageBytes;
    const size_t byte_count = std::min(bytes.size(), kFilePayloadBytes - used_bytes_);
    std::memcpy(page + used_bytes_, bytes.data(), byte_count);
    bytes = bytes.subspan(byte_count);
    used_bytes_ += byte_count;
    if (used_bytes_ == kFilePayloadBytes) end_page();
  }
}

void FileWriter::Region::end_page() {
  if (used_bytes_ == 0) return;
  char* const page = buffer_.data() + buffered_page_count_++ * kFilePageBytes;
  std::memset(page + used_bytes_, 0, kFilePayloadBytes - used_bytes_);
  seal_file_page(writer_.name_.id, page_index_++, page);
  used_bytes_ = 0;
  if (buffered_page_count_ * kFilePageBytes == buffer_.size()) write_pages();
}

void FileWriter::Region::write_pages() {
  const size_t byte_count = buffered_page_count_ * kFilePageBytes;
  if (writer_.pace_) writer_.pace_(byte_count);
  writer_.file_->write_at((page_index_ - buffered_page_count_) * kFilePageBytes,
                          buffer_.get_span(0, byte_count));
  writer_.name_.page_count += std::exchange(buffered_page_count_, 0);
  writer_.unflushed_bytes_ += byte_count;
  if (writer_.unflushed_bytes_ < kMaxUnflushedBytes) return;
  writer_.file_->flush();
  writer_.unflushed_bytes_ = 0;
}

FileWriter::FileWriter(FileLocation location, FileKind kind, WritePacer pace)
    : location_(std::move(location)),
      name_{kind, generate_file_id()},
      pace_(std::move(pace)),
      unfinished_path_(location_.directory / fmt::format("{:016x}{}", name_.id, kUnfinishedExtension)),
      file_(location_.file_system.open_file(unfinished_path_, Caching::kDirect)) {}

FileWriter::~FileWriter() {
  if (!is_finished_) try_remove_file(location_.file_system, unfinished_path_);
}

std::shared_ptr<ImmutableFile> FileWriter::finish_file() {
  file_->flush();
  auto file = std::make_shared<ImmutableFile>(location_, name_);
  file->set_obsolete(true);
  location_.file_system.rename_file(unfinished_path_, file->get_path());
  is_finished_ = true;
  return file;
}

}  // namespace quorate::storage
