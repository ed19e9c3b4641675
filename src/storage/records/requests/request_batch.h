#pragma once

#include "storage/records/requests/request_store.h"
#include "storage/records/requests/request_time.h"

namespace quorate::storage {

// Writes on their way into up to two generations, one for each series. Not thread-safe.
class RequestStore::Batch {
 public:
  Batch(const RequestStore& store, WritePacer pace) : store_(store), pace_(std::move(pace)) {}

  void add_write(const RequestWrite& write) {
    const std::optional<int64_t> time_ms = parse_request_time_ms(write.key);
    std::optional<GenerationWriter>& writer = writers_[time_ms ? 1 : 0];
    if (!writer) writer.emplace(store_.location_, store_.hash_seed_, pace_);
    writer->add_write(write, time_ms);
    ++write_count_;
  }

  size_t get_write_count() const { return write_count_; }
  // By GenerationEntry::is_expiring.
  std::array<std::optional<GenerationWriter>, 2>& get_writers() { return writers_; }

 private:
  const RequestStore& store_;
  const WritePacer pace_;
  std::array<std::optional<GenerationWriter>, 2> writers_;
  size_t write_count_ = 0;
};

}  // namespace quorate::storage
