#include "storage/checkpoint/database_file.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <random>
#include <thread>

#include "base/check.h"
#include "base/error.h"
#include "base/read_queue.h"

namespace quorate::storage {
namespace {

constexpr auto kTornReadRetryDelay = std::chrono::milliseconds(1);

// Writes to the database file are mostly random. Those to the journal are sequential.
constexpr uint64_t kDatabaseCostFactor = 6;

// The minimum exceeds the checkpoints of 30 hours at the usual interval. The count is random, since the
// original of a copy may have restarted too.
uint32_t draw_skipped_number_count() {
  std::random_device device;
  return std::uniform_int_distribution<uint32_t>(4096, 16384)(device);
}

void read_exactly(File& file, const std::filesystem::path& directory, const char* file_name,
                  PageNumber first_number, std::span<char> output) {
  const uint64_t offset = get_page_offset(first_number);
  if (file.read_at(offset, output) == output.size()) return;
  throw CorruptionError(
      fmt::format("{} ends before offset {}", (directory / file_name).string(), offset + output.size()));
}

}  // namespace

CheckpointManifest DatabaseFile::Checkpoint::make_manifest() const {
  return {
      number,         metadata, layout.page_count, layout.free_pages.serialize(), /*journal_page_count=*/0,
      skipped_numbers};
}

bool DatabaseFile::Checkpoint::has_number_in_history(uint32_t other_number) const {
  const auto range = std::ranges::upper_bound(skipped_numbers, other_number, {}, &CheckpointRange::end);
  return other_number <= number && (range == skipped_numbers.end() || other_number < range->begin);
}

DatabaseFile::DatabaseFile(FileSystem& file_system, std::filesystem::path directory)
    : file_system_(file_system), directory_(std::move(directory)) {
  file_system_.create_directory(directory_);
  database_ = file_system_.open_file(directory_ / kDatabaseFileName, Caching::kDirect);
  journal_ = file_system_.open_file(directory_ / kJournalFileName, Caching::kDirect);
  // Also makes a manifest durable that a killed process renamed but did not flush.
  file_system_.flush_directory(directory_);

  if (std::optional<CheckpointManifest> manifest = read_manifest(file_system_, directory_)) {
    checkpoint_ = std::make_shared<const Checkpoint>(
        Checkpoint{manifest->checkpoint_number, std::move(manifest->metadata),
                   FileLayout{manifest->page_count, PageSet::deserialize(manifest->free_pages)},
                   std::move(manifest->skipped_numbers)});
    journal_page_count_ = manifest->journal_page_count;
    if (journal_page_count_ > 0) pending_ = checkpoint_;
  } else {
    create_database();
  }
  if (pending_) apply_journal(skip_pacing);
  check_database();
}

std::shared_ptr<const DatabaseFile::Checkpoint> DatabaseFile::get_checkpoint() const {
  const std::scoped_lock lock(mutex_);
  return checkpoint_;
}

void DatabaseFile::read_pages(PageNumber first_number, std::span<char> output) {
  while (true) {
    const uint64_t sequence = overwrite_sequence_;
    read_exactly(*database_, directory_, kDatabaseFileName, first_number, output);
    const std::optional<std::string> damage = describe_invalid_page(first_number, output);
    if (!damage) return;
    if (sequence % 2 == 0 && sequence == overwrite_sequence_) throw CorruptionError(*damage);
    std::this_thread::sleep_for(kTornReadRetryDelay);
  }
}

std::unique_ptr<ReadQueue> DatabaseFile::open_read_queue(size_t depth) {
  return database_->open_read_queue(depth);
}

// Describes the first page of `bytes` that is damaged or is not the page that belongs there.
std::optional<std::string> DatabaseFile::describe_invalid_page(PageNumber number,
                                                               std::span<const char> bytes) const {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const Checkpoint> newest = pending_ ? pending_ : checkpoint_;
  lock.unlock();
  for (; !bytes.empty(); bytes = bytes.subspan(kPageBytes), ++number) {
    const std::optional<PageTrailer> trailer = verify_page(bytes.first<kPageBytes>());
    const bool is_intact = trailer && trailer->number == number;
    if (is_intact && newest->has_number_in_history(trailer->checkpoint_number)) continue;
    return fmt::format("page {} of {} {}", number, (directory_ / kDatabaseFileName).string(),
                       is_intact ? fmt::format("is from checkpoint {}, which does not precede checkpoint {}",
                                               trailer->checkpoint_number, newest->number)
                                 : "fails its checksum");
  }
  return std::nullopt;
}

void DatabaseFile::commit_checkpoint(CheckpointMetadata metadata, const CheckpointPlan& plan,
                                     PageSource read_source_page, const PaceFunction& pace) {
  QUORATE_CHECK(pending_ == nullptr);
  const std::shared_ptr<const Checkpoint> previous = get_checkpoint();
  Checkpoint next{previous->number + 1, std::move(metadata), plan.layout, previous->skipped_numbers};
  if (previous->number > 0 && !std::exchange(has_skipped_numbers_, true)) {
    next.skipped_numbers.push_back({next.number, next.number + draw_skipped_number_count()});
    next.number = next.skipped_numbers.back().end;
  }
  {
    const std::scoped_lock lock(mutex_);
    pending_ = std::make_shared<const Checkpoint>(std::move(next));
  }

  total_cost_ = kPageBytes * (kDatabaseCostFactor * (plan.direct_pages.size() + plan.journaled_pages.size()) +
                              plan.journaled_pages.size());
  if (const uint64_t size = get_page_offset(plan.layout.page_count + 1); database_->get_size() < size) {
    database_->resize(size);
    database_->flush();
  }
  write_database_pages(pace, [&](PageWriter& writer) {
    for (const PageNumber number : plan.direct_pages) {
      format_page(number, read_source_page, writer.add_page(number));
    }
  });

  PageWriter journal_writer(*journal_, count_cost(pace, 1));
  for (const PageNumber number : plan.journaled_pages) {
    format_page(number, read_source_page, journal_writer.add_page(++journal_page_count_));
  }
  journal_writer.finish();

  CheckpointManifest manifest = pending_->make_manifest();
  manifest.journal_page_count = journal_page_count_;
  write_manifest(file_system_, directory_, manifest);
}

void DatabaseFile::apply_journal(const PaceFunction& pace) {
  write_database_pages(pace, [this](PageWriter& writer) { copy_journal(writer); });
  // Only now may the next checkpoint overwrite the journal.
  write_manifest(file_system_, directory_, pending_->make_manifest());
  journal_page_count_ = 0;
  total_cost_ = done_cost_ = 0;
  const std::scoped_lock lock(mutex_);
  checkpoint_ = std::exchange(pending_, nullptr);
}

void DatabaseFile::write_database_pages(const PaceFunction& pace,
                                        absl::FunctionRef<void(PageWriter&)> add_pages) {
  ++overwrite_sequence_;
  const absl::Cleanup end_overwrite = [this] { ++overwrite_sequence_; };
  PageWriter writer(*database_, count_cost(pace, kDatabaseCostFactor));
  add_pages(writer);
  writer.finish();
}

PaceFunction DatabaseFile::count_cost(const PaceFunction& pace, uint64_t cost_factor) {
  return [this, &pace, cost_factor](size_t byte_count) {
    const bool is_on_schedule = pace(byte_count);
    done_cost_ += cost_factor * byte_count;
    return is_on_schedule;
  };
}

// The header page comes last, so that a copy which begins with a checkpoint's header has its other pages too.
void DatabaseFile::copy_journal(PageWriter& writer) {
  std::vector<AlignedPage> pages;
  std::optional<AlignedPage> header_page;
  for (PageNumber position = 1; position <= journal_page_count_;) {
    pages.resize(std::min<size_t>(PageWriter::kMaxBatchPageCount, journal_page_count_ + 1 - position));
    read_exactly(*journal_, directory_, kJournalFileName, position, get_bytes(pages));
    for (const AlignedPage& page : pages) {
      const std::optional<PageTrailer> trailer = verify_page(page.bytes);
      if (!trailer || trailer->checkpoint_number != pending_->number) {
        throw CorruptionError(fmt::format("page {} of {} is damaged or is not from checkpoint {}", position,
                                          (directory_ / kJournalFileName).string(), pending_->number));
      }
      if (trailer->number == kHeaderPage) {
        header_page = page;
      } else {
        std::ranges::copy(page.bytes, writer.add_page(trailer->number).begin());
      }
      ++position;
    }
  }
  writer.finish();
  if (header_page) std::ranges::copy(header_page->bytes, writer.add_page(kHeaderPage).begin());
}

// The first checkpoint journals its only page, so a database file with contents implies a manifest.
void DatabaseFile::create_database() {
  AlignedPage page{};
  database_->read_at(0, page.bytes);
  if (database_->get_size() > kPageBytes || verify_page(page.bytes)) {
    throw CorruptionError(fmt::format("{} is missing", (directory_ / kManifestFileName).string()));
  }
  checkpoint_ = std::make_shared<const Checkpoint>();
  commit_checkpoint(
      {.layout_id = kInitialLayoutId}, {.layout = {.page_count = 1}, .journaled_pages = {kHeaderPage}},
      [](PageNumber /*number*/, PageSpan output) { format_header_page(output); }, skip_pacing);
}

void DatabaseFile::check_database() {
  AlignedPage page{};
  read_pages(kHeaderPage, page.bytes);
  const uint32_t checkpoint_number = verify_page(page.bytes)->checkpoint_number;
  const uint64_t page_count = database_->get_size() / kPageBytes;
  if (checkpoint_number == checkpoint_->number && page_count >= checkpoint_->layout.page_count) return;
  throw CorruptionError(fmt::format("{} has checkpoint {} and {} pages; expected checkpoint {} and {} pages",
                                    (directory_ / kDatabaseFileName).string(), checkpoint_number, page_count,
                                    checkpoint_->number, checkpoint_->layout.page_count));
}

void DatabaseFile::format_page(PageNumber number, PageSource read_source_page, PageSpan output) const {
  const FileLayout& layout = pending_->layout;
  if (layout.free_pages.contains(number)) {
    layout.format_trunk(number, output);
  } else {
    read_source_page(number, output);
  }
  if (number == kHeaderPage) {
    set_header_fields(output, {pending_->number, layout.page_count, layout.find_trunk(0),
                               static_cast<uint32_t>(layout.free_pages.get_page_count())});
  }
  seal_page(output, {number, pending_->number});
}

}  // namespace quorate::storage
