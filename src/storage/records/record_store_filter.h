#pragma once

#include <rocksdb/compaction_filter.h>

#include <functional>
#include <mutex>

namespace quorate::storage {

// Makes compactions drop the records whose keys satisfy a predicate. Thread-safe.
class RecordFilterFactory final : public rocksdb::CompactionFilterFactory {
 public:
  using Predicate = std::function<bool(std::string_view key)>;

  // Applies to compactions that start later.
  void set_predicate(Predicate should_remove) {
    const std::lock_guard lock(mutex_);
    should_remove_ = std::move(should_remove);
  }

  const char* Name() const override { return "QuorateRecordFilterFactory"; }

  std::unique_ptr<rocksdb::CompactionFilter> CreateCompactionFilter(
      const rocksdb::CompactionFilter::Context& /*context*/) override {
    const std::lock_guard lock(mutex_);
    return should_remove_ ? std::make_unique<RecordFilter>(should_remove_) : nullptr;
  }

 private:
  class RecordFilter final : public rocksdb::CompactionFilter {
   public:
    explicit RecordFilter(Predicate should_remove) : should_remove_(std::move(should_remove)) {}

    const char* Name() const override { return "QuorateRecordFilter"; }

    bool Filter(int /*level*/, const rocksdb::Slice& key, const rocksdb::Slice& /*value*/,
                std::string* /*new_value*/, bool* /*is_value_changed*/) const override {
      return should_remove_(key.ToStringView());
    }

   private:
    const Predicate should_remove_;
  };

  std::mutex mutex_;
  Predicate should_remove_;
};

}  // namespace quorate::storage
