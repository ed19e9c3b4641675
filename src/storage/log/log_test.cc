#include "storage/log/log.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <random>

#include "base/codec.h"
#include "base/error.h"
#include "base/temporary_directory.h"
#include "base/thread.h"
#include "testing/simulated_file_system.h"

namespace quorate::storage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kUnlimitedBytes = std::numeric_limits<size_t>::max();
constexpr LogOptions kSmallSegments{32 * kKiB, 64 * kKiB};
const std::filesystem::path kDirectory = "/log";

// The payload is a function of the position, so that a reader can check it alone.
Batch make_batch(Term term, Index first_index, size_t payload_bytes, uint64_t command_count = 1) {
  std::minstd_rand random(term.value * 1'000'003 + first_index.value);
  std::string payload(payload_bytes, '\0');
  for (char& byte : payload) byte = static_cast<char>(random());
  return {BatchKind::kCommands, term,
          first_index,          first_index + (command_count - 1),
          first_index - 1,      std::make_shared<const std::string>(std::move(payload))};
}

void append_one(Log& log, uint64_t term, size_t payload_bytes, uint64_t command_count = 1) {
  log.append(std::array{make_batch({term}, log.get_end().index + 1, payload_bytes, command_count)});
}

std::vector<Batch> read_all(const Log& log) {
  return log.read_batches(log.get_start().index + 1, kUnlimitedBytes);
}

// The expected contents of a log.
struct Model {
  LogPosition start;
  std::vector<Batch> batches;

  LogPosition get_end() const {
    return batches.empty() ? start : LogPosition{batches.back().last_index, batches.back().term};
  }

  void remove_through(Index index) {
    for (; !batches.empty() && batches.front().last_index <= index; batches.erase(batches.begin())) {
      start = {batches.front().last_index, batches.front().term};
    }
  }

  // Trimming is up to the log, so the start of `log` may be later.
  bool matches(const Log& log) const {
    Model trimmed = *this;
    trimmed.remove_through(log.get_start().index);
    std::vector<LogPosition> term_starts;
    for (const Batch& batch : trimmed.batches) {
      if (term_starts.empty() || term_starts.back().term != batch.term) {
        term_starts.push_back({batch.first_index, batch.term});
      }
    }
    return log.get_start() == trimmed.start && log.get_end() == get_end() &&
           log.get_term_starts() == term_starts && encode(read_all(log)) == encode(trimmed.batches);
  }
};

class LogTest : public testing::Test {
 protected:
  void SetUp() override { spdlog::set_level(spdlog::level::err); }

  Log open_log() { return {file_system_, kDirectory, kSmallSegments}; }
  static std::filesystem::path get_segment_path(SegmentId id) {
    return kDirectory / fmt::format("{:010}.log", id);
  }

  // Each batch takes one block, and each segment holds a header and 7 batches.
  void write_batches(size_t batch_count) {
    Log log = open_log();
    for (size_t index = 0; index < batch_count; ++index) append_one(log, 1, 3000);
  }

  SimulatedFileSystem file_system_{1};
};

TEST_F(LogTest, StartsEmpty) {
  const Log log = open_log();
  EXPECT_TRUE(Model{}.matches(log));
  EXPECT_FALSE(log.has_lost_batches());
}

TEST_F(LogTest, ReadsOnlyFromBatchBoundariesAndWithinTheByteLimit) {
  Log log = open_log();
  for (int count = 0; count < 20; ++count) append_one(log, 1, 1000, 10);
  EXPECT_EQ(log.read_batches({51}, 0).size(), 1);
  EXPECT_EQ(log.read_batches({51}, 5500).size(), 5);
  EXPECT_EQ(log.read_batches({51}, kUnlimitedBytes).size(), 15);
  for (const uint64_t index : {0, 52, 60, 201}) EXPECT_THAT(log.read_batches({index}, kMiB), IsEmpty());
}

TEST_F(LogTest, ReportsTermStartsAfterTrimming) {
  Log log = open_log();
  for (uint64_t index = 0; index < 30; ++index) append_one(log, 1 + index / 10, 3000);
  log.trim_prefix({15}, kGiB);
  EXPECT_EQ(log.get_start(), LogPosition());
  log.trim_prefix({15}, 0);
  EXPECT_EQ(log.get_start(), (LogPosition{{14}, {2}}));
  EXPECT_THAT(log.get_term_starts(), ElementsAre(LogPosition{{15}, {2}}, LogPosition{{21}, {3}}));
}

TEST_F(LogTest, TrimsNoBatchThatIsRetained) {
  Log log = open_log();
  for (int count = 0; count < 30; ++count) append_one(log, 1, 3000);
  log.retain_batches_after({10});
  log.trim_prefix({30}, 0);
  EXPECT_EQ(log.get_start().index.value, 7);
}

TEST_F(LogTest, KeepsDiskUseBoundedWhileTrimming) {
  Log log = open_log();
  for (int count = 0; count < 2000; ++count) {
    append_one(log, 1, 3000);
    log.trim_prefix(log.get_end().index, 256 * kKiB);
    log.prepare_spare_segment();
    ASSERT_LE(file_system_.get_used_bytes(), 640 * kKiB);
  }
}

TEST_F(LogTest, AppendsWithOneWriteAndOneFlushAndMarksTheEnd) {
  Log log = open_log();
  append_one(log, 1, 100);
  const uint64_t operation_count = file_system_.get_operation_count();
  append_one(log, 1, 10'000);
  EXPECT_EQ(file_system_.get_operation_count(), operation_count + 3);
}

TEST_F(LogTest, ReportsDamageInTheLastFlushedBatchUntilTheNextAppend) {
  write_batches(3);
  file_system_.corrupt_byte(get_segment_path(1), 3 * kLogBlockBytes + 700);
  EXPECT_TRUE(open_log().has_lost_batches());
  {
    Log log = open_log();
    EXPECT_TRUE(log.has_lost_batches());
    EXPECT_EQ(log.get_end().index.value, 2);
    append_one(log, 2, 100);
  }
  const Log log = open_log();
  EXPECT_FALSE(log.has_lost_batches());
  EXPECT_EQ(read_all(log).size(), 3);
}

TEST_F(LogTest, ReportsALostWriteBeforeLaterBatches) {
  write_batches(4);
  file_system_.open_file(get_segment_path(1), Caching::kDirect)
      ->write_at(2 * kLogBlockBytes, AlignedBuffer(kLogBlockBytes));
  const Log log = open_log();
  EXPECT_TRUE(log.has_lost_batches());
  EXPECT_EQ(log.get_end().index.value, 1);
}

TEST_F(LogTest, ReportsALostLastFrame) {
  write_batches(4);
  file_system_.open_file(get_segment_path(1), Caching::kDirect)
      ->write_at(4 * kLogBlockBytes, AlignedBuffer(kLogBlockBytes));
  const Log log = open_log();
  EXPECT_TRUE(log.has_lost_batches());
  EXPECT_EQ(log.get_end().index.value, 3);
}

TEST_F(LogTest, ReportsALostNewestSegmentAfterAPowerLossUntilTheNextAppend) {
  {
    Log log = open_log();
    for (int count = 0; count < 12; ++count) append_one(log, 1, 3000);
    log.flush_end_mark();
  }
  file_system_.lose_power();
  file_system_.remove_file(get_segment_path(2));
  {
    Log log = open_log();
    EXPECT_TRUE(log.has_lost_batches());
    append_one(log, 2, 100);
  }
  file_system_.lose_power();
  EXPECT_FALSE(open_log().has_lost_batches());
}

TEST_F(LogTest, ReportsAShortenedSegment) {
  {
    Log log = open_log();
    log.prepare_spare_segment();
    for (int count = 0; count < 3; ++count) append_one(log, 1, 100);
  }
  file_system_.open_file(get_segment_path(1), Caching::kDirect)->resize(2 * kLogBlockBytes);
  EXPECT_TRUE(open_log().has_lost_batches());
}

TEST_F(LogTest, KeepsThePrefixBeforeAMissingSegment) {
  write_batches(20);
  file_system_.remove_file(get_segment_path(2));
  const Log log = open_log();
  EXPECT_TRUE(log.has_lost_batches());
  EXPECT_EQ(read_all(log).size(), 7);
}

TEST_F(LogTest, ThrowsOnReadingADamagedOldSegment) {
  write_batches(20);
  file_system_.corrupt_byte(get_segment_path(1), 3 * kLogBlockBytes);
  const Log log = open_log();
  EXPECT_FALSE(log.has_lost_batches());
  EXPECT_THROW(read_all(log), CorruptionError);
  EXPECT_EQ(log.read_batches({4}, kUnlimitedBytes).size(), 17);
}

TEST_F(LogTest, RefusesAnotherFormatVersion) {
  file_system_.create_directory(kDirectory);
  FrameWriter(file_system_.open_file(get_segment_path(1), Caching::kDirect), 1)
      .append_frame(kSegmentHeaderKey, encode(kLogFormatVersion + 1));
  EXPECT_THAT([&] { open_log(); }, testing::ThrowsMessage<StorageError>(testing::HasSubstr("version 2")));
}

TEST_F(LogTest, ResumesAfterAFullDiskIsFreed) {
  write_batches(7);
  file_system_.set_capacity(file_system_.get_used_bytes());
  {
    Log log = open_log();
    EXPECT_THROW(log.prepare_spare_segment(), StorageError);
    EXPECT_THROW(append_one(log, 1, 100), StorageError);
    file_system_.set_capacity(kGiB);
    EXPECT_THROW(append_one(log, 1, 100), StorageError);
  }
  Log log = open_log();
  append_one(log, 1, 100);
  EXPECT_FALSE(log.has_lost_batches());
  EXPECT_EQ(read_all(log).size(), 8);
}

// Applies random operations to a log and tracks the states in which a crash may leave it.
class RandomWorkload {
 public:
  explicit RandomWorkload(uint64_t seed) : random_(seed) {}

  void run_operation(Log& log) {
    const uint64_t choice = random_() % 20;
    Model next = states_.front();
    if (choice < 12) {
      std::vector<Batch> batches;
      for (uint64_t count = 1 + random_() % 3; count > 0; --count) {
        const size_t payload_bytes = random_() % (random_() % 20 == 0 ? 100'000 : 4000);
        batches.push_back(make_batch(term_, next.get_end().index + 1, payload_bytes, 1 + random_() % 5));
        next.batches.push_back(batches.back());
      }
      run_modification(next, [&] { log.append(batches); });
    } else if (choice < 14) {
      const Index bound = pick_index(log);
      std::erase_if(next.batches, [&](const Batch& batch) { return batch.last_index > bound; });
      ++term_;
      run_modification(next, [&] { log.truncate_after(next.get_end().index); });
    } else if (choice == 14 && random_() % 3 == 0) {
      next = {.start = {{random_() % 1000}, ++term_}};
      run_modification(next, [&] { log.reset(next.start); });
    } else if (choice < 17) {
      const Index bound = pick_index(log);
      log.trim_prefix(bound, random_() % (200 * kKiB));
      ASSERT_LE(log.get_start().index, bound);
      max_start_index_ = std::max(max_start_index_, log.get_start().index);
    } else {
      log.prepare_spare_segment();
    }
  }

  // Checks that `log` is in a permitted state, and continues from that.
  void verify(const Log& log) {
    const auto state = std::ranges::find_if(states_, [&](const Model& model) { return model.matches(log); });
    ASSERT_NE(state, states_.end());
    ASSERT_LE(log.get_start().index, std::max(max_start_index_, state->start.index));
    states_ = {Model(*state)};
  }

  const Model& get_model() const { return states_.front(); }

 private:
  void run_modification(const Model& next, absl::FunctionRef<void()> modification) {
    states_.push_back(next);
    modification();
    states_ = {next};
  }

  Index pick_index(const Log& log) {
    return log.get_start().index + random_() % (log.get_end().index - log.get_start().index + 1);
  }

  std::mt19937_64 random_;
  Term term_{1};
  Index max_start_index_;
  std::vector<Model> states_{Model{}};
};

TEST_F(LogTest, SurvivesPowerLossAtAnyPoint) {
  for (uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedFileSystem file_system(seed);
    RandomWorkload workload(seed);
    std::mt19937_64 random(~seed);
    for (int crash_count = 0; crash_count < 12; ++crash_count) {
      Log log(file_system, kDirectory, kSmallSegments);
      ASSERT_FALSE(log.has_lost_batches());
      ASSERT_NO_FATAL_FAILURE(workload.verify(log));
      file_system.fail_after(random() % 100);
      ASSERT_THROW(while (true) workload.run_operation(log), StorageError);
      // A process that is killed leaves its unflushed writes for a later power loss.
      random() % 3 == 0 ? file_system.stop_failing() : file_system.lose_power();
    }
  }
}

TEST_F(LogTest, DetectsEveryCorruptByteThatMatters) {
  size_t detected_count = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedFileSystem file_system(seed);
    RandomWorkload workload(seed);
    std::mt19937_64 random(~seed);
    {
      Log log(file_system, kDirectory, kSmallSegments);
      for (int count = 0; count < 30; ++count) workload.run_operation(log);
    }
    const std::vector<std::string> names = file_system.list_directory(kDirectory);
    const std::filesystem::path path = kDirectory / names[random() % names.size()];
    file_system.corrupt_byte(path, random() % file_system.open_file(path, Caching::kBuffered)->get_size());

    Log log(file_system, kDirectory, kSmallSegments);
    try {
      if (!log.has_lost_batches()) {
        ASSERT_NO_FATAL_FAILURE(workload.verify(log));
        continue;
      }
      for (const Batch& batch : read_all(log)) {
        ASSERT_EQ(*batch.payload, *make_batch(batch.term, batch.first_index, batch.payload->size()).payload);
      }
      append_one(log, 1000, 100);
    } catch (const CorruptionError&) {
      log.reset({{5}, {1000}});
    }
    ++detected_count;
    const Log repaired_log(file_system, kDirectory, kSmallSegments);
    ASSERT_EQ(repaired_log.get_end(), log.get_end());
  }
  EXPECT_GT(detected_count, 30);
}

TEST_F(LogTest, ServesReadersWhileSegmentsAreRecycled) {
  Log log = open_log();
  std::atomic<bool> is_finished = false;
  const std::jthread preparer = start_thread("preparer", [&] {
    for (; !is_finished; std::this_thread::yield()) log.prepare_spare_segment();
  });
  const std::jthread reader = start_thread("reader", [&] {
    while (!is_finished) {
      for (const Batch& batch : read_all(log)) {
        ASSERT_EQ(encode(batch), encode(make_batch(batch.term, batch.first_index, 3000)));
      }
    }
  });
  for (uint64_t count = 1; count <= 3000; ++count) {
    append_one(log, 1 + count / 100, 3000);
    if (count % 100 == 99) log.truncate_after(log.get_end().index - 3);
    log.trim_prefix(log.get_end().index - std::min<uint64_t>(count, 10), 128 * kKiB);
  }
  is_finished = true;
}

TEST_F(LogTest, StoresLargeAppendsOnARealDisk) {
  const TemporaryDirectory directory;
  Model model;
  for (const size_t payload_bytes : {size_t{0}, 3 * kMiB, 9 * kMiB, size_t{100}}) {
    model.batches.push_back(make_batch({1}, model.get_end().index + 1, payload_bytes));
  }
  {
    Log log(get_posix_file_system(), directory.get_path());
    log.prepare_spare_segment();
    log.append(model.batches);
  }
  EXPECT_TRUE(model.matches(Log(get_posix_file_system(), directory.get_path())));
}

}  // namespace
}  // namespace quorate::storage
