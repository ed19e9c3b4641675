#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sqlite/environment.h"

namespace quorate::sql {

// The records as one transaction sees them: its own writes over the Environment's answers.
class RecordOverlay {
 public:
  struct Savepoint {
    size_t undo_count = 0;
    size_t written_bytes = 0;
    size_t request_bytes = 0;
    int64_t pending_job_delta = 0;
  };

  struct ScanPage {
    std::vector<storage::Record> records;  // May be empty although the scan goes on.
    std::optional<std::string> next_key;   // Where the scan goes on, if it does.
  };

  // Starts a transaction, or ends it if `environment` is null.
  void reset(Environment* environment);

  std::optional<std::string> read_record(std::string_view key);
  // Returns the first records with `begin` <= key < `end`, in key order. It ignores the keys that were
  // first written after get_written_key_count returned `visible_key_count`.
  ScanPage scan_records(std::string_view begin, std::string_view end, size_t visible_key_count);
  size_t get_written_key_count() const { return writes_.size(); }
  // nullopt deletes the record. Throws 54000 past limits::kMaxRecordWriteBytes or kMaxRequestRecordBytes.
  void write_record(std::string key, std::optional<std::string> value);

  // Extends a value that the transaction has written. No limit counts `suffix`, and no savepoint undoes it.
  void append_to_record(const std::string& key, std::string_view suffix) {
    writes_.at(key).value->append(suffix);
  }

  uint64_t get_read_count() const { return read_count_; }  // Of the Environment's records and ranges.
  bool has_write(std::string_view key) const { return writes_.contains(key); }

  void add_pending_jobs(int64_t count) { pending_job_delta_ += count; }
  int64_t get_pending_job_delta() const { return pending_job_delta_; }

  Savepoint make_savepoint();
  void roll_back_to(const Savepoint& savepoint);
  void discard_writes();

  // Returns one write a key, in key order.
  std::vector<storage::RecordWrite> take_writes();

 private:
  struct Write {
    std::optional<std::string> value;
    size_t key_index = 0;  // In the order of the keys' first writes.
  };
  using WriteMap = std::map<std::string, Write, std::less<>>;

  struct Undo {
    WriteMap::iterator write;
    bool is_first_write = false;
    std::optional<std::string> previous_value;
  };

  Environment* environment_ = nullptr;
  uint64_t read_count_ = 0;
  WriteMap writes_;
  size_t written_bytes_ = 0;  // Overwritten writes count too.
  size_t request_bytes_ = 0;  // The part that is in request records.
  int64_t pending_job_delta_ = 0;
  bool has_savepoint_ = false;
  std::vector<Undo> undo_log_;  // Kept from the first savepoint on.
};

}  // namespace quorate::sql
