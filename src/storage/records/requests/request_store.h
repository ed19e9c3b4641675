// The stored records of request IDs: billions of keys, whose lookups mostly miss. Each flush writes one
// *generation*, in the order of the writes, with an index by hash. Background threads merge the indexes, drop
// the files that have expired, and keep as much of each generation's filter in memory as fits. See
// journal/request-generations.md.
#pragma once

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>

#include "storage/pages/sharded_mutex.h"
#include "storage/records/requests/generation.h"

namespace quorate::storage {

// The request records of a record store of format version 1, which are in RocksDB. Thread-safe.
class LegacyRequests {
 public:
  virtual ~LegacyRequests() = default;
  virtual std::optional<std::string> read_record(std::string_view key) const = 0;
  // Visits the records from `begin` on, in key order, until `visitor` returns false.
  virtual void visit_records(std::string_view begin,
                             absl::FunctionRef<bool(const RequestWrite&)> visitor) const = 0;
  virtual uint64_t get_stored_bytes() const = 0;
  // Deletes the records when the object is destroyed.
  virtual void drop_records() = 0;
};

// Thread-safe. Methods throw StorageError.
class RequestStore {
 public:
  struct Options {
    FileLocation location;
    size_t filter_bytes = 0;
    RequestManifest manifest;
    std::shared_ptr<LegacyRequests> legacy;  // Or null.
    // Called on a background thread. It must call save_manifest, and must not overlap add_writes.
    std::function<void()> request_save;
    // Called on the reading thread with true before a lookup reads from disk, and with false after it.
    std::function<void(bool)> on_disk_read;
  };

  // Deletes the files that the manifest does not list. Lookups are right at once, and read from disk until
  // the filters are loaded.
  explicit RequestStore(Options options);
  ~RequestStore();

  // Starts the background threads, which may call `request_save` from now on.
  void start_maintenance();
  void stop_maintenance();

  // Returns the value of the last write to `key` at or below `max_index`.
  std::optional<std::string> read_record(std::string_view key, Index max_index) const;
  // Starts loading into the CPU's cache the filters that read_record will test.
  void prefetch_record(std::string_view key) const;
  // Visits every write of a value up to `max_index`, in no particular order.
  void visit_writes(Index max_index, WriteVisitor visitor, const ReadPacer& pace = nullptr) const;

  // Stores what `list_writes` passes to its argument. Lookups see it at once, and a restart after the next
  // save_manifest.
  void add_writes(absl::FunctionRef<void(WriteVisitor)> list_writes);
  // Calls `write_durably` with the manifest. Afterwards deletes the files that it no longer lists. One thread
  // at a time.
  void save_manifest(absl::FunctionRef<void(const RequestManifest&)> write_durably);
  // The files of the last saved manifest. They exist while the result does.
  std::vector<std::shared_ptr<ImmutableFile>> list_saved_files() const;

  // Whether expire_records would remove a file.
  bool has_expired_files(int64_t horizon_ms) const;
  // Lets the records whose time is before `horizon_ms` go.
  void expire_records(int64_t horizon_ms);
  // While the result exists, only the records go that earlier calls of expire_records have let go.
  std::shared_ptr<void> hold_expiry();
  uint64_t get_stored_bytes() const;
  // Blocks until no background work remains.
  void wait_for_maintenance();

 private:
  // Immutable once it is published.
  struct Version {
    std::vector<Generation> generations;  // As in RequestManifest.
    std::shared_ptr<LegacyRequests> legacy;
    std::string legacy_cursor;
  };
  using Lock = std::unique_lock<std::mutex>;
  class Batch;

  std::shared_ptr<const Version> get_version() const;
  // Requires `version_mutex_`.
  void prefetch_filters(KeyHash hash, bool is_expiring) const;
  // Publishes a changed copy of the version. Requires `mutex_`.
  void change_version(absl::FunctionRef<void(Version&)> change);
  void add_batch(Batch& batch, absl::FunctionRef<void(Version&)> change);

  // In request_maintenance.cc. Each run_ method returns false if it has found nothing to do, and then has not
  // released `lock`.
  void wake_maintenance();  // Requires `mutex_`.
  void run_maintenance();
  bool run_filter_load(Lock& lock);
  bool run_expiry(Lock& lock);
  bool run_merge(Lock& lock);
  bool run_migration(Lock& lock);
  void run_unlocked(Lock& lock, std::span<const uint64_t> claimed_ids, absl::FunctionRef<void()> work);
  void replace_by_merge(Lock& lock, std::vector<Generation> inputs);
  WritePacer make_pacer();
  void check_running() const;

  const FileLocation location_;
  const size_t filter_bytes_;
  const std::function<void()> request_save_;
  const std::function<void(bool)> on_disk_read_;
  const uint64_t hash_seed_;

  mutable ShardedMutex version_mutex_;  // Locked after `mutex_`. Either allows reading `version_`.
  std::shared_ptr<const Version> version_;

  std::mutex append_mutex_;  // Locked before `mutex_`. Keeps the generations in the order of their addresses.

  mutable std::mutex mutex_;  // Guards the rest.
  std::condition_variable work_changed_;
  std::shared_ptr<const Version> saved_version_;
  std::array<uint64_t, 2> next_addresses_{};  // Changes under `append_mutex_` too.
  int64_t horizon_ms_ = 0;
  std::multiset<int64_t> held_horizons_ms_;  // `horizon_ms_` at each hold_expiry whose result exists.
  // Of the generations that a thread is rewriting, or that are damaged. The legacy records have the ID 0.
  std::set<uint64_t> claimed_ids_;
  std::set<uint64_t> loading_ids_;  // Of those whose filters a thread is loading.
  uint64_t work_round_ = 0;         // Grows whenever there may be new work.
  size_t idle_thread_count_ = 0;    // Of those that have found none in this round.
  std::atomic<bool> is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace quorate::storage
