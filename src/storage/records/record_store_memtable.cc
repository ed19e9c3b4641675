#include "storage/records/record_store_memtable.h"

#include <rocksdb/slice_transform.h>

namespace quorate::storage {
namespace {

using rocksdb::MemTableRep;

// Two of RocksDB's own representations over the same entries. Its hash table alone would build a skip
// list to iterate, and its vector alone would sort for every lookup.
class HashedMemtable final : public MemTableRep {
 public:
  HashedMemtable(rocksdb::Allocator* allocator, MemTableRep* hash_table, MemTableRep* entries)
      : MemTableRep(allocator), hash_table_(hash_table), entries_(entries) {}

  rocksdb::KeyHandle Allocate(size_t size, char** entry) override {
    const rocksdb::KeyHandle handle = hash_table_->Allocate(size, entry);
    allocated_entry_ = *entry;
    return handle;
  }

  // The single writer inserts each entry before it allocates the next.
  void Insert(rocksdb::KeyHandle handle) override {
    hash_table_->Insert(handle);
    entries_->Insert(allocated_entry_);
  }

  bool Contains(const char* key) const override { return hash_table_->Contains(key); }
  void Get(const rocksdb::LookupKey& key, void* argument, bool (*callback)(void*, const char*)) override {
    hash_table_->Get(key, argument, callback);
  }

  Iterator* GetIterator(rocksdb::Arena* arena) override { return entries_->GetIterator(arena); }
  void MarkReadOnly() override { entries_->MarkReadOnly(); }
  // The hash table is in the allocator's count.
  size_t ApproximateMemoryUsage() override { return entries_->ApproximateMemoryUsage(); }

 private:
  const std::unique_ptr<MemTableRep> hash_table_;
  const std::unique_ptr<MemTableRep> entries_;
  char* allocated_entry_ = nullptr;
};

class HashedMemtableFactory final : public rocksdb::MemTableRepFactory {
 public:
  explicit HashedMemtableFactory(size_t bucket_count)
      : hash_table_factory_(rocksdb::NewHashLinkListRepFactory(bucket_count)) {}

  const char* Name() const override { return "QuorateHashedMemtable"; }

  using MemTableRepFactory::CreateMemTableRep;
  MemTableRep* CreateMemTableRep(const MemTableRep::KeyComparator& comparator, rocksdb::Allocator* allocator,
                                 const rocksdb::SliceTransform* /*prefix_extractor*/,
                                 rocksdb::Logger* logger) override {
    return new HashedMemtable(
        allocator, hash_table_factory_->CreateMemTableRep(comparator, allocator, whole_key_.get(), logger),
        vector_factory_.CreateMemTableRep(comparator, allocator, nullptr, logger));
  }

 private:
  const std::unique_ptr<const rocksdb::SliceTransform> whole_key_{rocksdb::NewNoopTransform()};
  const std::unique_ptr<MemTableRepFactory> hash_table_factory_;
  rocksdb::VectorRepFactory vector_factory_;
};

}  // namespace

std::shared_ptr<rocksdb::MemTableRepFactory> make_hashed_memtable_factory(size_t memtable_bytes) {
  constexpr size_t kTypicalEntryBytes = 128;
  return std::make_shared<HashedMemtableFactory>(1 + memtable_bytes / kTypicalEntryBytes);
}

}  // namespace quorate::storage
