// Writes the journal back into the database file, on a thread of its own. It takes a fixed share of the time,
// so it slows down by itself while reads keep the disk busy. The share rises as the journal nears its limit.
// See journal/deferred-write-back.md.
#pragma once

#include <thread>

#include "base/wakeup.h"
#include "storage/checkpoint/journaled_file.h"

namespace quorate::storage {

// The share of the time in which to write, when the journal has `fill_fraction` of its limit.
double get_write_back_share(double fill_fraction);

// Thread-safe.
class WriteBack {
 public:
  // The journal's limit is `max_journal_bytes`, or less if its disk lacks the space.
  WriteBack(JournaledFile& file, uint64_t max_journal_bytes);
  ~WriteBack() { wakeup_.close(); }

  // Call before each checkpoint. Writes back on the calling thread while the journal is past its limit.
  void make_room(const PaceFunction& pace);
  // Call after each checkpoint.
  void notify() { wakeup_.notify(); }
  // Takes all of the time from now on, for a node that is about to stop.
  void hurry();

 private:
  void update_limit();
  double get_fill_fraction() const;
  bool should_yield(TimePoint now) const;
  Duration run_step();

  JournaledFile& file_;
  const uint64_t max_journal_bytes_;
  std::atomic<uint64_t> limit_bytes_ = max_journal_bytes_;
  std::atomic<bool> is_hurried_ = false;
  Wakeup wakeup_;
  std::jthread thread_;
};

}  // namespace quorate::storage
