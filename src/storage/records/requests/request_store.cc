#include "storage/records/requests/request_store.h"

#include <shared_mutex>

#include "base/metrics.h"
#include "storage/disk_wait.h"
#include "storage/records/requests/request_batch.h"

namespace quorate::storage {

RequestStore::RequestStore(Options options)
    : location_(std::move(options.location)),
      filter_bytes_(options.filter_bytes),
      request_save_(std::move(options.request_save)),
      on_disk_read_(std::move(options.on_disk_read)),
      hash_seed_(options.manifest.hash_seed) {
  RequestManifest& manifest = options.manifest;
  std::set<std::string> names;
  for (const FileName& name : manifest.list_files()) names.insert(name.format_name());
  const auto& [file_system, directory] = location_;
  for (const std::string& name : file_system.list_directory(directory)) {
    if (is_unfinished_file(name) || (parse_file_name(name) && !names.contains(name)))
      file_system.remove_file(directory / name);
  }

  Version version;
  for (GenerationEntry& entry : manifest.generations)
    version.generations.push_back(Generation::open_files(location_, std::move(entry)));
  if (options.legacy && manifest.legacy_cursor) {
    version.legacy = std::move(options.legacy);
    version.legacy_cursor = *manifest.legacy_cursor;
  } else if (options.legacy) {
    options.legacy->drop_records();
  }
  next_addresses_ = manifest.next_addresses;
  saved_version_ = version_ = std::make_shared<const Version>(std::move(version));
}

RequestStore::~RequestStore() {
  stop_maintenance();
}

std::optional<std::string> RequestStore::read_record(std::string_view key, Index max_index) const {
  static auto& disk_lookup_count = metrics::get_counter(
      "quorate_request_disk_lookups_total", "Lookups of request IDs that a filter has passed on to the disk");
  const KeyHash hash = hash_key(key, hash_seed_);
  const bool is_expiring = parse_request_time_ms(key).has_value();
  const auto may_have_key = [&](const Generation& generation) {
    return generation.entry.is_expiring == is_expiring && generation.may_contain_hash(hash);
  };
  // Most keys are new. They need no reference to the version, whose count all workers would write.
  std::shared_lock lock(version_mutex_);
  prefetch_filters(hash, is_expiring);
  if (!version_->legacy && std::ranges::none_of(version_->generations, may_have_key)) return std::nullopt;
  const std::shared_ptr<const Version> version = version_;
  lock.unlock();
  std::optional<Index> last_index;
  std::optional<std::string> value;
  for (const Generation& generation : version->generations) {
    if (!may_have_key(generation)) continue;
    disk_lookup_count.Increment();
    const DiskWait wait(on_disk_read_);
    generation.visit_candidates(hash, [&](const RequestWrite& write) {
      if (write.key != key || write.index > max_index || write.index < last_index) return;
      last_index = write.index;
      value = write.value;
    });
  }
  if (last_index || !version->legacy || key < version->legacy_cursor) return value;
  return version->legacy->read_record(key);
}

void RequestStore::prefetch_record(std::string_view key) const {
  const std::shared_lock lock(version_mutex_);
  prefetch_filters(hash_key(key, hash_seed_), parse_request_time_ms(key).has_value());
}

void RequestStore::prefetch_filters(KeyHash hash, bool is_expiring) const {
  for (const Generation& generation : version_->generations) {
    if (generation.filter && generation.entry.is_expiring == is_expiring)
      generation.filter->prefetch_hash(hash);
  }
}

void RequestStore::visit_writes(Index max_index, WriteVisitor visitor, const ReadPacer& pace) const {
  const std::shared_ptr<const Version> version = get_version();
  const auto visit_write = [&](const RequestWrite& write) {
    if (write.value && write.index <= max_index) visitor(write);
    return true;
  };
  for (const Generation& generation : version->generations) {
    for (const std::shared_ptr<ImmutableFile>& file : generation.files)
      visit_all_blocks(*file, visit_write, pace);
  }
  if (version->legacy) version->legacy->visit_records(version->legacy_cursor, visit_write);
}

void RequestStore::add_writes(absl::FunctionRef<void(WriteVisitor)> list_writes) {
  Batch batch(*this, nullptr);
  list_writes([&](const RequestWrite& write) { batch.add_write(write); });
  if (batch.get_write_count() != 0) add_batch(batch, [](Version&) {});
}

// A new generation gets its whole filter at once. A background thread shrinks it if it does not fit.
void RequestStore::add_batch(Batch& batch, absl::FunctionRef<void(Version&)> change) {
  std::array<uint64_t, 2> byte_counts{};
  for (size_t series = 0; std::optional<GenerationWriter> & writer : batch.get_writers())
    byte_counts[series++] = writer ? writer->finish_records() : 0;

  const std::lock_guard append_lock(append_mutex_);
  std::vector<Generation> generations;
  for (size_t series = 0; series < byte_counts.size(); ++series) {
    std::optional<GenerationWriter>& writer = batch.get_writers()[series];
    if (!writer) continue;
    Generation& generation = generations.emplace_back(writer->finish_index(next_addresses_[series]));
    const IndexLayout layout = generation.get_layout();
    generation.filter = std::make_shared<RequestFilter>(layout.get_block_count(), FilterBlock::kLaneCount);
    load_filter(*generation.index, layout, *generation.filter, [](double) {});
  }
  location_.file_system.flush_directory(location_.directory);

  const Lock lock(mutex_);
  for (size_t series = 0; series < byte_counts.size(); ++series)
    next_addresses_[series] += byte_counts[series];
  change_version([&](Version& version) {
    version.generations.insert(version.generations.end(), generations.begin(), generations.end());
    change(version);
  });
}

void RequestStore::save_manifest(absl::FunctionRef<void(const RequestManifest&)> write_durably) {
  Lock lock(mutex_);
  const std::shared_ptr<const Version> version = version_;
  const std::shared_ptr<const Version> previous = saved_version_;
  RequestManifest manifest{hash_seed_, next_addresses_};
  lock.unlock();
  for (const Generation& generation : version->generations) manifest.generations.push_back(generation.entry);
  if (version->legacy) manifest.legacy_cursor = version->legacy_cursor;

  // After a failure, either manifest may be on disk.
  for (const Generation& generation : version->generations) generation.set_obsolete(false);
  write_durably(manifest);
  // `version` keeps its own files from being deleted in between.
  for (const Generation& generation : previous->generations) generation.set_obsolete(true);
  for (const Generation& generation : version->generations) generation.set_obsolete(false);
  if (previous->legacy && !version->legacy) previous->legacy->drop_records();

  auto saved = std::make_shared<Version>(*version);
  for (Generation& generation : saved->generations) {
    generation.filter.reset();
    generation.interim_filters.clear();
  }
  lock.lock();
  saved_version_ = std::move(saved);
  lock.unlock();
}

std::vector<std::shared_ptr<ImmutableFile>> RequestStore::list_saved_files() const {
  std::vector<std::shared_ptr<ImmutableFile>> files;
  const Lock lock(mutex_);
  for (const Generation& generation : saved_version_->generations) {
    files.push_back(generation.index);
    files.insert(files.end(), generation.files.begin(), generation.files.end());
  }
  return files;
}

bool RequestStore::has_expired_files(int64_t horizon_ms) const {
  return std::ranges::any_of(get_version()->generations, [&](const Generation& generation) {
    return generation.entry.is_expiring && std::ranges::any_of(generation.entry.files, [&](const auto& file) {
             return file.expiry.due_ms < horizon_ms;
           });
  });
}

void RequestStore::expire_records(int64_t horizon_ms) {
  const Lock lock(mutex_);
  horizon_ms_ = std::max(horizon_ms_, horizon_ms);
  wake_maintenance();
}

std::shared_ptr<void> RequestStore::hold_expiry() {
  const Lock lock(mutex_);
  return {nullptr, [this, held = held_horizons_ms_.insert(horizon_ms_)](void*) {
            const Lock release_lock(mutex_);
            held_horizons_ms_.erase(held);
            wake_maintenance();
          }};
}

uint64_t RequestStore::get_stored_bytes() const {
  uint64_t page_count = 0;
  for (const std::shared_ptr<ImmutableFile>& file : list_saved_files())
    page_count += file->get_name().page_count;
  const std::shared_ptr<LegacyRequests> legacy = get_version()->legacy;
  return page_count * kFilePageBytes + (legacy ? legacy->get_stored_bytes() : 0);
}

std::shared_ptr<const RequestStore::Version> RequestStore::get_version() const {
  const std::shared_lock lock(version_mutex_);
  return version_;
}

void RequestStore::change_version(absl::FunctionRef<void(Version&)> change) {
  auto changed = std::make_shared<Version>(*version_);
  change(*changed);
  std::shared_ptr<const Version> version = std::move(changed);  // Is released after the unlock.
  {
    const std::lock_guard lock(version_mutex_);
    version_.swap(version);
  }
  wake_maintenance();
}

}  // namespace quorate::storage
