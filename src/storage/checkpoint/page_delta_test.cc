#include "storage/checkpoint/page_delta.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "storage/checkpoint/database_copy.h"
#include "storage/checkpoint/page_exchange.h"
#include "testing/page_test_support.h"
#include "testing/simulated_file_system.h"

namespace quorate::storage::test {
namespace {

constexpr size_t kChunkBytes = 8 * kPageBytes;
const std::filesystem::path kDeltaDirectory = "/delta";

// Has the same pages as any other at the same index, and checkpoints at its own times.
class TestReplica {
 public:
  explicit TestReplica(uint64_t disk_seed, WriteBackMode write_back_mode = WriteBackMode::kImmediate)
      : disk(disk_seed), write_back_mode_(write_back_mode) {
    open_store();
  }

  void open_store() {
    PageStoreOptions options{kDirectory, 16 * kMiB, nullptr, Duration::zero()};
    options.write_back_mode = write_back_mode_;
    store.emplace(disk, options);
  }

  // Each entry rewrites a few pages. Some also allocate and free.
  void execute_through(uint64_t last_index) {
    while (index_ < last_index) {
      std::mt19937_64 random(++index_);
      PageChanges changes;
      for (int count = 0; count < 3 && !model.empty(); ++count) {
        const auto page = std::next(model.begin(), static_cast<ptrdiff_t>(random() % model.size()));
        if (std::ranges::count(changes.written, page->first, &PageWrite::number) != 0) continue;
        if (random() % 4 != 0) {
          changes.written.push_back(make_page_write(page->first, page->second = random()));
        } else {
          changes.freed.push_back(page->first);
          model.erase(page);
        }
      }
      for (uint64_t count = index_ == 1 ? 1500 : random() % 3; count > 0; --count) {
        PageNumber number = index_ == 1 ? model.size() + 2 : 2 + random() % 1700;
        while (model.contains(number) || std::ranges::count(changes.freed, number) != 0) ++number;
        changes.written.push_back(make_page_write(number, model[number] = random()));
        changes.allocated.push_back(number);
      }
      changes.reserved = changes.allocated;
      changes.borrowed_count = changes.reserved.size();
      commit_changes(*store, std::move(changes));
    }
  }

  void write_checkpoint(uint64_t index) {
    execute_through(index);
    store->begin_checkpoint({.position = {Index{index}, Term{1}},
                             .layout_id = kInitialLayoutId,
                             .membership_marks = {{Index{1}, 7}}});
    store->write_checkpoint(skip_pacing);
  }

  void write_checkpoints_through(uint64_t last_index, std::mt19937_64& random) {
    while (index_ < last_index) write_checkpoint(std::min(last_index, index_ + 1 + random() % 8));
  }

  SimulatedFileSystem disk;
  std::optional<PageStore> store;
  PageModel model;

 private:
  const WriteBackMode write_back_mode_;
  uint64_t index_ = 0;
};

// Also compares the freelist's trunks.
void expect_same_files(DatabaseFile& expected, DatabaseFile& actual) {
  const auto checkpoint = expected.get_checkpoint();
  ASSERT_EQ(actual.get_checkpoint()->metadata.position, checkpoint->metadata.position);
  ASSERT_EQ(actual.get_checkpoint()->make_manifest().free_pages, checkpoint->make_manifest().free_pages);
  const auto hash_pages = [&](DatabaseFile& file) {
    std::map<PageNumber, uint64_t> hashes;
    file.visit_stored_pages(checkpoint->layout, {1, kMaxPageCount},
                            [&](PageNumber number, const PageBytes* page) {
                              hashes[number] = page != nullptr ? hash_page(number, *page) : 0;
                            });
    return hashes;
  };
  EXPECT_EQ(hash_pages(actual), hash_pages(expected));
}

TEST(PageDeltaTest, GivesTheSourcePagesDespitePowerLossDuringTheTransferAndTheInstallation) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    TestReplica source(seed);
    TestReplica receiver(seed + 1000);
    const uint64_t base_index = 1 + random() % 60;
    uint64_t source_index = base_index + 10 + random() % 60;
    receiver.write_checkpoints_through(base_index, random);
    source.write_checkpoints_through(source_index, random);
    const PageDeltaBase base{receiver.store->get_checkpoint_metadata()};
    receiver.write_checkpoints_through(base_index + random() % 10, random);  // It may run on.
    receiver.store.reset();

    DatabaseCopySource copy(*source.store, kChunkBytes, Index{base_index});
    copy.add_pages(source.store->get_file().find_pages_written_after(Index{base_index}).value());
    EXPECT_LE(copy.get_remaining_bytes(), (1 + 5 * (source_index - base_index)) * kPageBytes);
    for (bool is_complete = false; !is_complete;) {
      receiver.disk.fail_after(random() % 200);
      try {
        DatabaseCopyTarget target(receiver.disk, kDeltaDirectory, copy.get_copy_id(), base);
        while (!target.is_complete()) {
          if (random() % 40 == 0) source.write_checkpoint(source_index += 5);
          target.write_chunk(copy.read_chunk(target.get_next_sequence_number()).value());
        }
        is_complete = true;
      } catch (const StorageError&) {
        receiver.disk.lose_power();
        EXPECT_NO_THROW(DatabaseFile(receiver.disk, kDirectory));
      }
      receiver.disk.lose_power();
    }
    for (uint64_t attempt_count = 0, success_count = 0; success_count < 2; ++attempt_count) {
      receiver.disk.fail_after(random() % (10 + 4 * attempt_count));
      try {
        // The free space decides that, so it may change between the attempts.
        apply_page_delta(receiver.disk, kDeltaDirectory, kDirectory, random() % 3 == 0 ? 0 : kGiB);
        ++success_count;
      } catch (const CorruptionError& error) {
        FAIL() << error.what();
      } catch (const StorageError&) {
        receiver.disk.stop_failing();
      }
      receiver.disk.lose_power();
    }
    receiver.open_store();
    expect_same_files(source.store->get_file(), receiver.store->get_file());

    // The receiver's summaries now serve others.
    PageSet unreported_pages =
        source.store->get_file().find_pages_written_after(Index{base_index / 2}).value();
    unreported_pages.erase(
        receiver.store->get_file().find_pages_written_after(Index{base_index / 2}).value());
    unreported_pages.erase(source.store->get_file().get_checkpoint()->layout.free_pages);
    EXPECT_TRUE(unreported_pages.is_empty());
  }
}

TEST(PageDeltaTest, IsSmallAndCurrentIfTheSourceCheckpointPrecedesTheBase) {
  for (const uint64_t source_index : {0, 1, 100}) {
    TestReplica source(1);
    TestReplica receiver(2);
    if (source_index > 0) source.write_checkpoint(source_index);
    receiver.write_checkpoint(200);
    const PageDeltaBase base{receiver.store->get_checkpoint_metadata()};
    receiver.store.reset();
    DatabaseCopySource copy(*source.store, kChunkBytes, Index{200});
    copy.add_pages(PageSet({{1, 100}}));  // As if they were damaged.
    DatabaseCopyTarget target(receiver.disk, kDeltaDirectory, copy.get_copy_id(), base);
    while (copy.get_remaining_bytes() > 0)
      target.write_chunk(copy.read_chunk(target.get_next_sequence_number()).value());
    source.write_checkpoint(202);
    EXPECT_LE(copy.get_remaining_bytes(), 110 * kPageBytes);
    while (!target.is_complete())
      target.write_chunk(copy.read_chunk(target.get_next_sequence_number()).value());

    apply_page_delta(receiver.disk, kDeltaDirectory, kDirectory, kGiB);
    receiver.open_store();
    expect_same_files(source.store->get_file(), receiver.store->get_file());
  }
}

TEST(PageDeltaTest, JoinsALongJournalWithoutItsWriteBackUnlessItIsTooLarge) {
  for (const uint64_t max_journal_bytes : {uint64_t{kGiB}, uint64_t{kMiB}}) {
    TestReplica source(1);
    TestReplica receiver(2, WriteBackMode::kDeferred);
    for (const uint64_t index : {1, 1500}) receiver.write_checkpoint(index);
    const size_t initial_page_count = receiver.store->get_journaled_file().get_journal_page_count();
    ASSERT_GT(initial_page_count, 1024);
    const PageDeltaBase base{receiver.store->get_checkpoint_metadata()};
    receiver.store.reset();
    source.write_checkpoint(2500);
    DatabaseCopySource copy(*source.store, kChunkBytes, Index{1500});
    copy.add_pages(source.store->get_file().find_pages_written_after(Index{1500}).value());
    DatabaseCopyTarget target(receiver.disk, kDeltaDirectory, copy.get_copy_id(), base);
    while (!target.is_complete()) {
      if (target.get_next_sequence_number() == 100) source.write_checkpoint(3000);
      target.write_chunk(copy.read_chunk(target.get_next_sequence_number()).value());
    }

    apply_page_delta(receiver.disk, kDeltaDirectory, kDirectory, max_journal_bytes);
    receiver.open_store();
    const size_t page_count = receiver.store->get_journaled_file().get_journal_page_count();
    EXPECT_TRUE(max_journal_bytes == kGiB ? page_count > initial_page_count : page_count == 0) << page_count;
    expect_same_files(source.store->get_file(), receiver.store->get_file());
    receiver.store.reset();
    DatabaseFile settled_file(receiver.disk, kDirectory);
    expect_same_files(source.store->get_file(), settled_file);
  }
}

TEST(PageDeltaTest, DamagedOrUnfittingDeltaChangesNothing) {
  std::mt19937_64 random(1);
  TestReplica source(1);
  source.write_checkpoints_through(30, random);
  for (const uint64_t receiver_index : {5, 20, 40}) {
    TestReplica receiver(2);
    receiver.write_checkpoint(receiver_index);
    PageDeltaBase base{receiver.store->get_checkpoint_metadata()};
    base.checkpoint.position.index = Index{20};
    receiver.store.reset();
    DatabaseCopySource copy(*source.store, kChunkBytes, Index{20});
    copy.add_pages(source.store->get_file().find_pages_written_after(Index{20}).value());
    DatabaseCopyTarget target(receiver.disk, kDeltaDirectory, copy.get_copy_id(), base);
    while (!target.is_complete())
      target.write_chunk(copy.read_chunk(target.get_next_sequence_number()).value());
    if (receiver_index == 20)
      receiver.disk.corrupt_byte(kDeltaDirectory / kDeltaPagesFileName, 5 * kPageBytes);

    for (const uint64_t max_journal_bytes : {uint64_t{0}, uint64_t{kGiB}}) {
      EXPECT_THROW(apply_page_delta(receiver.disk, kDeltaDirectory, kDirectory, max_journal_bytes),
                   CorruptionError);
    }
    receiver.open_store();
    EXPECT_EQ(read_model(*receiver.store, receiver.store->open_committed_snapshot(), receiver.model),
              receiver.model);
  }
}

TEST(PartialCopyTest, IsContinuedAfterRestartsOfTheSourceAndPowerLossOfTheTarget) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    TestReplica source(seed);
    SimulatedFileSystem disk(seed + 1000);
    uint64_t index = 1 + random() % 100;
    source.write_checkpoints_through(index, random);
    size_t chunk_count = 0;
    size_t attempt_count = 0;
    for (bool is_complete = false; !is_complete; ++attempt_count) {
      source.write_checkpoint(index += 1 + random() % 3);
      source.open_store();
      const auto partial = DatabaseCopyTarget::read_partial_copy(disk, kDirectory, 7);
      EXPECT_FALSE(DatabaseCopyTarget::read_partial_copy(disk, kDirectory, 8));
      DatabaseCopySource copy(*source.store, kChunkBytes, std::nullopt, partial ? partial->last_page : 0);
      if (partial) copy.add_pages(find_outdated_pages(source.store->get_file(), *partial).value());
      disk.fail_after(random() % 400);
      try {
        if (partial) DatabaseCopyTarget::continue_partial_copy(disk, kDirectory, copy.get_copy_id());
        DatabaseCopyTarget target(disk, kDirectory, copy.get_copy_id());
        target.set_origin(7, copy.get_origin());
        for (; !target.is_complete(); ++chunk_count) {
          if (random() % 60 == 0) source.write_checkpoint(index += 3);
          target.write_chunk(copy.read_chunk(target.get_next_sequence_number()).value());
        }
        is_complete = true;
      } catch (const StorageError&) {
        disk.stop_failing();
      }
      disk.lose_power();
    }
    DatabaseFile file(disk, kDirectory);
    expect_same_files(source.store->get_file(), file);
    // The file has about 200 chunks.
    EXPECT_LT(chunk_count, 220 + 35 * attempt_count);
  }
}

TEST(PartialCopyTest, IsNotContinuedByAnEarlierOrRolledBackStore) {
  TestReplica source(1);
  source.write_checkpoint(10);
  const auto checkpoint = source.store->get_file().get_checkpoint();
  const PartialCopy partial{1, checkpoint->metadata, 100, checkpoint->number};
  EXPECT_TRUE(find_outdated_pages(source.store->get_file(), partial));
  PartialCopy later_partial = partial;
  later_partial.origin.position.index = Index{11};
  EXPECT_FALSE(find_outdated_pages(source.store->get_file(), later_partial));

  // As if the target had a page of the next checkpoint, which the source then lost.
  source.open_store();
  source.write_checkpoint(20);
  later_partial.max_checkpoint_number = checkpoint->number + 1;
  EXPECT_TRUE(find_outdated_pages(source.store->get_file(), partial));
  EXPECT_FALSE(find_outdated_pages(source.store->get_file(), later_partial));
}

TEST(PageExchangeTest, GivesExactlyThePagesThatAreEqualInBothCheckpoints) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    TestReplica owner(1);
    TestReplica donor(2);
    owner.write_checkpoints_through(1 + random() % 300, random);
    donor.write_checkpoints_through(1 + random() % 300, random);
    DatabaseFile& file = owner.store->get_file();
    const auto checkpoint = file.get_checkpoint();
    std::vector<PageNumber> numbers;
    PageSet all_pages;
    PageSet expected_damaged_pages;
    for (const auto& [number, value] : owner.model) {
      numbers.push_back(number);
      all_pages.insert(number);
      owner.disk.corrupt_byte(kDirectory / kDatabaseFileName, get_page_offset(number));
      if (!donor.model.contains(number) || donor.model.at(number) != value)
        expected_damaged_pages.insert(number);
    }

    const DonatedPages donation = donate_pages(donor.store->get_file(), checkpoint->metadata, numbers);
    if (donation.checkpoint.position.index < checkpoint->metadata.position.index)
      numbers = find_unchanged_pages(file, donation.checkpoint, numbers);
    std::vector<AlignedPage> pages;
    for (size_t offset = 0; offset < donation.pages.size(); offset += kPageBytes) {
      const ConstPageSpan page(&donation.pages[offset], kPageBytes);
      if (std::ranges::binary_search(numbers, verify_page(page)->number))
        copy_page(page, pages.emplace_back().bytes);
    }
    file.restore_pages(*checkpoint, pages);

    EXPECT_EQ(find_damaged_pages(file, all_pages).list_pages(), expected_damaged_pages.list_pages());
    owner.open_store();
    std::erase_if(owner.model, [&](const auto& page) { return expected_damaged_pages.contains(page.first); });
    EXPECT_EQ(read_model(*owner.store, owner.store->open_committed_snapshot(), owner.model), owner.model);
  }
}

TEST(PageExchangeTest, RestoresNoPageThatALaterCheckpointHasWritten) {
  TestReplica replica(1);
  replica.write_checkpoint(1);
  DatabaseFile& file = replica.store->get_file();
  const auto checkpoint = file.get_checkpoint();
  std::vector<AlignedPage> pages(checkpoint->layout.page_count);
  file.read_pages(kHeaderPage, get_bytes(pages));
  replica.execute_through(50);
  replica.store->begin_checkpoint({.position = {Index{50}, Term{1}}, .layout_id = kInitialLayoutId});
  replica.store->write_checkpoint([&](size_t /*byte_count*/) {
    file.restore_pages(*checkpoint, pages);
    return true;
  });
  file.restore_pages(*checkpoint, pages);
  replica.open_store();
  EXPECT_EQ(read_model(*replica.store, replica.store->open_committed_snapshot(), replica.model),
            replica.model);
}

TEST(ChangeSummaryTest, StaysShortAndNeverMissesAWrite) {
  for (const size_t max_exact_page_count : {SummaryFiles::kMaxExactPageCount, size_t{300}}) {
    SimulatedFileSystem disk(1);
    disk.create_directory(kDirectory);
    const SummaryFiles files(disk, kDirectory, max_exact_page_count);
    std::mt19937_64 random(1);
    std::map<PageNumber, Index> last_writes;
    SummaryList list;
    Index index;
    for (int round = 0; round < 400; ++round) {
      std::map<PageNumber, Index> writes;
      for (uint64_t count = random() % 100; count > 0; --count) writes[1 + random() % 20'000] = ++index;
      ChangeSummary summary{.last_write_index = index};
      for (const auto& [number, write_index] : writes) {
        summary.pages.insert(number);
        summary.write_indexes.push_back(last_writes[number] = write_index);
      }
      files.add_summary(list, summary);
      files.remove_unlisted_files(list);

      const Index base_index{random() % (index.value + 1)};
      PageSet expected_pages;
      for (const auto& [number, write_index] : last_writes) {
        if (write_index > base_index) expected_pages.insert(number);
      }
      const PageSet pages = files.find_pages_written_after(list, base_index).value();
      if (max_exact_page_count == SummaryFiles::kMaxExactPageCount) {
        ASSERT_EQ(pages.get_page_count(), expected_pages.get_page_count());
      }
      expected_pages.erase(pages);
      ASSERT_TRUE(expected_pages.is_empty());
    }
    EXPECT_LT(disk.list_directory(kDirectory).size(), 20);
  }
}

TEST(CheckpointHistoryTest, TellsAnAncestorFromAnotherContinuation) {
  const auto make_checkpoint = [](uint64_t index, std::vector<MembershipMark> marks) {
    return CheckpointMetadata{.position = {Index{index}}, .membership_marks = std::move(marks)};
  };
  const CheckpointMetadata later = make_checkpoint(30, {{Index{1}, 11}, {Index{20}, 12}});
  EXPECT_TRUE(is_ancestor(make_checkpoint(19, {{Index{1}, 11}}), later));
  EXPECT_TRUE(is_ancestor(later, later));
  EXPECT_FALSE(is_ancestor(make_checkpoint(20, {{Index{1}, 11}}), later));
  EXPECT_FALSE(is_ancestor(make_checkpoint(25, {{Index{1}, 11}, {Index{20}, 13}}), later));
  EXPECT_FALSE(is_ancestor(make_checkpoint(31, later.membership_marks), later));
  EXPECT_FALSE(is_ancestor(make_checkpoint(5, {}), later));
}

}  // namespace
}  // namespace quorate::storage::test
