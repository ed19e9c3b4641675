// Digests of a state's records. They do not depend on the files, which differ between nodes.
#pragma once

#include "sql/hasher.h"
#include "storage/records/record_store.h"

namespace quorate::node {

struct PartDigest {
  uint64_t item_count = 0;  // Of rows, records or definitions.
  sql::Digest digest{};

  auto operator<=>(const PartDigest&) const = default;
};

struct NamedDigest {
  std::string part;  // Such as `request IDs`.
  PartDigest digest;

  auto operator<=>(const NamedDigest&) const = default;
};

class PartHasher {
 public:
  template <typename Item>
  void add_item(const Item& item) {
    hasher_.add_values(item);
    ++item_count_;
  }
  PartDigest take_digest() { return {item_count_, hasher_.take_digest()}; }

 private:
  sql::Hasher hasher_;
  uint64_t item_count_ = 0;
};

// Returns a digest for each part that has records at `index`, in constant memory. `snapshot` is `store` at
// that index, and is released early. Skips the request IDs from before `request_horizon_ms`, which each node
// removes at its own time. `pace` gets the byte count of each read, and may sleep or throw. Throws
// StorageError.
std::vector<NamedDigest> compute_record_digests(const storage::RecordStore& store,
                                                std::shared_ptr<const storage::RecordReader> snapshot,
                                                Index index, int64_t request_horizon_ms,
                                                const std::function<void(size_t)>& pace);

}  // namespace quorate::node
