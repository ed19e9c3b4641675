// Runs a master's and a follower's engine against each other, with the test in the role of consensus.
#include "execution/engine.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "base/metrics.h"
#include "base/sqlstate.h"
#include "base/temporary_directory.h"
#include "storage/records/checkpoint_records.h"

namespace quorate::execution {
namespace {

constexpr Duration kTestTimeout = std::chrono::seconds(120);
// A scenario that needs two commands to overlap is repeated if the scheduler has separated them.
constexpr int kMaxRoundCount = 10;
constexpr const char* kRunawayQuery =
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) INSERT INTO notes SELECT max(i), '' "
    "FROM n";

// Copies the balance of account 1 into a note, with a random body that needs new pages.
constexpr const char* kLongCommand =
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 300000) INSERT INTO notes SELECT "
    "(SELECT balance FROM accounts WHERE id = 1), max(i)::text || random() || hex(zeroblob(9000)) FROM n";

// Finishes only on a snapshot in which the balance of account 1 is positive.
constexpr const char* kBalanceDependentQuery =
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i != (SELECT balance FROM accounts "
    "WHERE id = 1)) SELECT max(i) FROM n";

double get_count(const std::string& metric_name, const std::string& help) {
  return metrics::get_counter(metric_name, help).Value();
}

double get_prepared_count() {
  return get_count("quorate_replay_prepared_total",
                   "Long commands and jobs that were executed ahead of their entry");
}

double get_announcement_count() {
  return get_count("quorate_announcements_total", "Announcements of long commands and jobs");
}

std::unique_ptr<Engine> open_engine(const std::filesystem::path& directory,
                                    size_t page_cache_bytes = 64 * kMiB) {
  std::filesystem::create_directories(directory);
  return std::make_unique<Engine>(
      get_posix_file_system(), Engine::Options{directory, page_cache_bytes, 16 * kMiB, [] {}, [](Index) {}});
}

class EngineTest : public testing::Test {
 protected:
  EngineTest() {
    master_->open_master(term_).resume();
    execute("CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER NOT NULL)");
    execute("CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT)");
    execute(
        "WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 4999) "
        "INSERT INTO accounts SELECT i, 0 FROM n");
    execute(
        "CREATE PROCEDURE credit(id INTEGER) AS $$ UPDATE accounts SET balance = balance + 1 WHERE id = :id; "
        "$$");
  }

  uint64_t submit(const std::vector<std::string>& texts, uint64_t connection_id = 1,
                  TimePoint deadline = TimePoint::max()) {
    sql::Command command{.user = "admin"};
    for (const std::string& text : texts) command.statements.push_back({.text = text});
    master_->find_master()->submit({{.id = {master_->get_origin(), ++last_number_},
                                     .connection_id = connection_id,
                                     .deadline = deadline,
                                     .work = make_shared_bytes(encode(Work(command)))}});
    return last_number_;
  }

  // Moves batches from the master to the follower, and commits what the follower has reproduced.
  void run_until(const std::function<bool()>& condition) {
    for (const TimePoint deadline = Clock::now() + kTestTimeout; !condition();) {
      if (Clock::now() > deadline) throw std::runtime_error("timeout");
      master_->poll();
      follower_->poll();
      for (Engine::Event& event : master_->take_events()) forward_batch(std::get<Engine::Sealed>(event));
      for (Engine::Event& event : follower_->take_events()) {
        if (const auto* refusal = std::get_if<Replayer::Refusal>(&event)) {
          refused_index_ = refusal->index;
        } else if (std::holds_alternative<Engine::Prepared>(event)) {
          publish_preparation_status();
        } else if (is_committing_) {
          commit_index_ = std::get<Engine::Replayed>(event).batch.last_index;
        }
      }
      master_->get_replica().set_commit_index(commit_index_);
      follower_->get_replica().set_commit_index(commit_index_);
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
  }

  // From the first call on, the master sequences an announced command only after the follower's report.
  void publish_preparation_status() {
    PreparationStatus status{.has_followers = true, .unreported_readiness = Readiness::kNoQuorum};
    for (const Index index : follower_->list_finished_preparations(term_))
      status.readiness_by_announcement[index] = Readiness::kAllReachableNodes;
    if (Master* master = master_->find_master()) master->set_preparation_status(status);
  }

  void forward_batch(Engine::Sealed& sealed) {
    for (OwnResult& own : sealed.own_results) results_[own.command_number] = std::move(own);
    if (const auto corrupt_entry = std::exchange(corrupt_next_entry_, nullptr)) {
      DecodedPayload payload = decode_payload(sealed.batch);
      corrupt_entry(payload.entries.back());
      std::string encoded_entries;
      for (const Entry& entry : payload.entries) encode_to(encoded_entries, entry);
      sealed.batch.payload = make_payload(payload.layout_id, encoded_entries);
    }
    log_.push_back(sealed.batch);
    follower_->replay(sealed.batch);
  }

  const sql::CommandResult& wait_for_result(uint64_t number) {
    run_until([&] { return results_.contains(number) && results_[number].index <= commit_index_; });
    return results_[number].result;
  }

  // A read that is sent as a command runs on both engines, so it also compares their data.
  int64_t execute(const std::string& text) {
    const sql::CommandResult& result = wait_for_result(submit({text}));
    if (result.error) throw SqlException(*result.error);
    const std::vector<sql::Value>& values = result.statements.at(0).values;
    return values.empty() ? 0 : std::get<int64_t>(values[0]);
  }

  // Keeps a short command in flight on the connection until `condition` holds, and returns their count.
  int64_t repeat_until(const std::string& text, uint64_t connection_id,
                       const std::function<bool()>& condition) {
    int64_t command_count = 0;
    for (; !condition(); ++command_count) EXPECT_FALSE(wait_for_result(submit({text}, connection_id)).error);
    return command_count;
  }

  // Commits `texts` in order on the master alone, and returns their entries, which `payloads_` backs.
  std::vector<Entry> sequence_without_follower(const std::vector<std::string>& texts) {
    for (const std::string& text : texts) submit({text});
    std::vector<Entry> entries;
    for (const TimePoint deadline = Clock::now() + kTestTimeout; entries.size() < texts.size();) {
      if (Clock::now() > deadline) throw std::runtime_error("timeout");
      master_->poll();
      for (Engine::Event& event : master_->take_events()) {
        const Batch& batch = std::get<Engine::Sealed>(event).batch;
        const DecodedPayload& payload = payloads_.emplace_back(decode_payload(batch));
        entries.insert(entries.end(), payload.entries.begin(), payload.entries.end());
        master_->get_replica().set_commit_index(batch.last_index);
      }
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
    return entries;
  }

  // Gives `entries` to the follower as one batch, and returns its last index.
  Index replay_entries(const std::vector<Entry>& entries) {
    std::string encoded_entries;
    for (const Entry& entry : entries) encode_to(encoded_entries, entry);
    const Index previous_index = log_.back().last_index;
    log_.push_back({.term = term_,
                    .first_index = previous_index + 1,
                    .last_index = previous_index + entries.size(),
                    .payload = make_payload(storage::kInitialLayoutId, encoded_entries)});
    follower_->replay(log_.back());
    return log_.back().last_index;
  }

  void wait_for_installation(Index index) {
    is_committing_ = false;
    run_until([&] { return refused_index_ || follower_->get_replica().get_installed_index() == index; });
    EXPECT_FALSE(refused_index_);
  }

  // Restarts `engine` on a checkpoint of all commits. `change_files` runs while it is closed.
  void restart_engine(
      std::unique_ptr<Engine>& engine, const std::filesystem::path& directory,
      const std::function<void()>& change_files = [] {}) {
    Checkpointer& checkpointer = engine->get_replica().get_checkpointer();
    run_until([&] {
      checkpointer.request_checkpoint();
      return checkpointer.get_checkpoint_index() == commit_index_;
    });
    engine.reset();
    change_files();
    engine = open_engine(directory);
    if (&engine == &master_) master_->open_master(term_).resume();
  }

  // Makes the follower the master, and the master its follower.
  void swap_roles() {
    for (Engine* engine : {master_.get(), follower_.get()}) engine->discard_after(commit_index_);
    master_.swap(follower_);
    master_directory_.swap(follower_directory_);
    discard_uncommitted_entries();
  }

  // Returns the hash of each page in use, from a checkpoint of all commits.
  std::vector<uint64_t> hash_pages(std::unique_ptr<Engine>& engine, const std::filesystem::path& directory) {
    std::vector<uint64_t> hashes;
    restart_engine(engine, directory, [&] {
      storage::DatabaseFile file(get_posix_file_system(), directory / kPagesDirectoryName);
      const storage::FileLayout layout = file.get_checkpoint()->layout;
      storage::AlignedPage page{};
      for (storage::PageNumber number = 1; number <= layout.page_count; ++number) {
        if (!layout.has_contents(number)) continue;
        file.read_pages(number, page.bytes);
        hashes.push_back(storage::hash_page(number, page.bytes));
      }
    });
    return hashes;
  }

  // Commits splits, merges and overflow pages on several connections, some of them undone.
  void churn_pages(std::mt19937& random) {
    const auto make_write = [&] {
      const uint64_t id = random() % 3000;
      if (random() % 3 == 0) return fmt::format("DELETE FROM notes WHERE id BETWEEN {0} AND {0} + 40", id);
      return fmt::format(
          "INSERT OR REPLACE INTO notes SELECT id, hex(randomblob({0})) FROM accounts WHERE id BETWEEN {1} "
          "AND "
          "{1} + {2}",
          random() % (random() % 4 == 0 ? 6000 : 200) + 1, id, random() % 50 == 0 ? 300 : random() % 10);
    };
    for (int index = 0; index < 300; ++index) {
      std::vector<std::string> texts = {make_write()};
      if (index % 5 == 0)
        texts.insert(texts.end(), {"SAVEPOINT s", make_write(), make_write(), "ROLLBACK TO s"});
      if (index % 7 == 0) texts.push_back(make_write());
      if (index % 11 == 0) texts.emplace_back("SELECT fail('undone')");
      if (index == 100) texts = {"CREATE INDEX notes_by_body ON notes (substr(body, 1, 300))"};
      if (index == 200) texts = {"DROP INDEX IF EXISTS notes_by_body"};
      submit(texts, random() % 8 + 1);
    }
    run_until([&] { return refused_index_ || results_.size() == last_number_; });
    ASSERT_FALSE(refused_index_);
    execute("SELECT 1");
  }

  void discard_uncommitted_entries() {
    for (Engine* engine : {master_.get(), follower_.get()}) {
      engine->discard_after(commit_index_);
      engine->take_events();
    }
    is_committing_ = true;
    master_->open_master(++term_).resume();
  }

  TemporaryDirectory directory_;
  std::filesystem::path master_directory_ = directory_.get_path() / "first";
  std::filesystem::path follower_directory_ = directory_.get_path() / "second";
  // The pool of changed pages is per process, so the follower's count toward the master's limit.
  std::unique_ptr<Engine> master_ = open_engine(master_directory_, 256 * kMiB);
  std::unique_ptr<Engine> follower_ = open_engine(follower_directory_);
  Term term_{1};
  uint64_t last_number_ = 0;
  std::map<uint64_t, OwnResult> results_;
  std::vector<Batch> log_;
  std::vector<DecodedPayload> payloads_;
  Index commit_index_;
  std::optional<Index> refused_index_;
  bool is_committing_ = true;
  std::function<void(Entry&)> corrupt_next_entry_;
};

TEST_F(EngineTest, ParallelExecutionAndReplayAreSerializable) {
  std::mt19937 random(1);
  std::vector<uint64_t> audits;
  int64_t note_count = 0;
  for (int index = 0; index < 12'000; ++index) {
    const uint64_t connection_id = random() % 64 + 1;
    const auto draw_account = [&] { return random() % (random() % 2 == 0 ? 10 : 5000); };
    if (index % 200 == 0) {
      audits.push_back(submit({"SELECT sum(balance) FROM accounts"}, connection_id));
    } else if (index == 6001) {
      submit({"CREATE INDEX notes_by_body ON notes (body)"}, connection_id);
    } else if (index % 4 == 0) {
      submit({fmt::format("INSERT INTO notes (body) VALUES (hex(randomblob({})))", random() % 3000 + 1)},
             connection_id);
      ++note_count;
    } else {
      submit({fmt::format("UPDATE accounts SET balance = balance - 7 WHERE id = {}", draw_account()),
              fmt::format("UPDATE accounts SET balance = balance + 7 WHERE id = {}", draw_account())},
             connection_id);
    }
  }
  run_until([&] { return results_.size() == last_number_; });
  for (const auto& [number, own] : results_) ASSERT_FALSE(own.result.error) << own.result.error->message;
  for (const uint64_t number : audits) {
    EXPECT_EQ(wait_for_result(number).statements.at(0).values.at(0), sql::Value(int64_t{0}));
  }
  EXPECT_EQ(execute("SELECT count(*) FROM notes INDEXED BY notes_by_body WHERE body > ''"), note_count);
  EXPECT_FALSE(refused_index_);
}

TEST_F(EngineTest, DeferringMasterStartsNoCommand) {
  Master& master = *master_->find_master();
  master.pause();
  master.set_deferring_tasks(true);
  master.resume();
  const uint64_t number = submit({"CALL credit(1)"});
  int poll_count = 0;
  run_until([&] { return ++poll_count == 500; });
  EXPECT_FALSE(results_.contains(number));
  master.set_deferring_tasks(false);
  EXPECT_FALSE(wait_for_result(number).error);
}

TEST_F(EngineTest, ConcurrentDuplicatesTakeEffectOnce) {
  for (uint64_t index = 0; index < 4000; ++index) {
    submit({fmt::format("CALL credit({0}) WITH (request_id = 'r{0}')", index / 8 * 10)}, index % 8 + 1);
  }
  run_until([&] { return results_.size() == last_number_; });
  EXPECT_EQ(execute("SELECT sum(balance) FROM accounts"), 500);
}

TEST_F(EngineTest, EveryJobRunsOnceAcrossAChangeOfMaster) {
  execute("SELECT count(enqueue('credit', id)) FROM accounts");
  is_committing_ = false;
  run_until([&] { return follower_->get_replica().get_installed_index() > commit_index_; });
  discard_uncommitted_entries();
  execute("SELECT 1");
  run_until([&] {
    return follower_->get_replica().get_applied_index() == commit_index_ &&
           follower_->get_replica().get_records().get_pending_job_count() == 0;
  });
  EXPECT_EQ(execute("SELECT count(*) FROM accounts WHERE balance = 1"), 5000);
}

TEST_F(EngineTest, DiscardForgetsRowsAndRequestIds) {
  const std::string command = "CALL credit(1) WITH (request_id = 'r')";
  is_committing_ = false;
  submit({command});
  run_until([&] { return follower_->get_replica().get_installed_index() > commit_index_; });
  discard_uncommitted_entries();
  EXPECT_EQ(execute("SELECT sum(balance) FROM accounts"), 0);
  execute(command);
  EXPECT_EQ(execute("SELECT sum(balance) FROM accounts"), 1);
}

TEST_F(EngineTest, FollowerRefusesAnotherDigestAndResumesAfterDiscard) {
  corrupt_next_entry_ = [](Entry& entry) { ++entry.digest.front(); };
  submit({"CALL credit(1)"});
  run_until([&] { return refused_index_.has_value(); });
  EXPECT_EQ(*refused_index_, commit_index_ + 1);
  EXPECT_EQ(follower_->get_replica().get_installed_index(), commit_index_);
  discard_uncommitted_entries();
  EXPECT_EQ(execute("SELECT sum(balance) FROM accounts"), 0);
}

TEST_F(EngineTest, PagesStayIdenticalAcrossChangesOfMaster) {
  std::mt19937 random(3);
  for (int round_index = 0; round_index < 4; ++round_index) {
    ASSERT_NO_FATAL_FAILURE(churn_pages(random));
    is_committing_ = false;
    submit({"DELETE FROM notes", "INSERT INTO notes VALUES (1, hex(zeroblob(50000)))"});
    run_until([&] { return results_.size() == last_number_; });
    swap_roles();
  }
  execute("SELECT 1");
  EXPECT_EQ(follower_->get_replica().get_layout_id(), storage::kInitialLayoutId);
  EXPECT_EQ(hash_pages(master_, master_directory_), hash_pages(follower_, follower_directory_));
}

TEST_F(EngineTest, NodesOfDifferentLayoutsFollowEachOther) {
  restart_engine(follower_, follower_directory_, [&] {
    const std::filesystem::path path = follower_directory_ / kPagesDirectoryName;
    storage::CheckpointManifest manifest = *storage::read_manifest(get_posix_file_system(), path);
    manifest.metadata.layout_id = storage::generate_layout_id();
    storage::write_manifest(get_posix_file_system(), path, manifest);
  });
  std::mt19937 random(4);
  for (int round_index = 0; round_index < 2; ++round_index) {
    const storage::LayoutId earlier_id = follower_->get_replica().get_layout_id();
    ASSERT_NO_FATAL_FAILURE(churn_pages(random));
    EXPECT_NE(follower_->get_replica().get_layout_id(), earlier_id);
    EXPECT_NE(follower_->get_replica().get_layout_id(), master_->get_replica().get_layout_id());
    swap_roles();
  }
  corrupt_next_entry_ = [](Entry& entry) { ++entry.digest.front(); };
  submit({"CALL credit(1)"});
  run_until([&] { return refused_index_.has_value(); });
}

TEST_F(EngineTest, FollowerRefusesEqualRowsOnOtherPages) {
  std::string numbers;
  corrupt_next_entry_ = [&](Entry& entry) {
    std::vector<storage::PageNumber> pages = decode_page_numbers(entry.reserved_pages);
    pages.at(0) += 1000;
    entry.reserved_pages = numbers = encode_page_numbers(pages);
  };
  submit({"INSERT INTO notes VALUES (1, hex(zeroblob(10000)))"});
  run_until([&] { return refused_index_.has_value(); });
  EXPECT_EQ(follower_->get_replica().get_installed_index(), commit_index_);
}

// The entry's digest matches, because its master has written the same bytes to the same pages.
TEST_F(EngineTest, FollowerRefusesTheAllocationOfAPageInUse) {
  restart_engine(master_, master_directory_, [&] {
    const std::filesystem::path path = master_directory_ / kPagesDirectoryName;
    storage::CheckpointManifest manifest = *storage::read_manifest(get_posix_file_system(), path);
    storage::PageSet free_pages = storage::PageSet::deserialize(manifest.free_pages);
    ASSERT_TRUE(free_pages.insert(storage::PageNumber{6}));  // A leaf of `accounts`.
    manifest.free_pages = free_pages.serialize();
    storage::write_manifest(get_posix_file_system(), path, manifest);
  });
  submit({"INSERT INTO notes VALUES (1, hex(zeroblob(100000)))"});
  run_until([&] { return refused_index_.has_value(); });
  EXPECT_EQ(follower_->get_replica().get_installed_index(), commit_index_);
}

TEST_F(EngineTest, RunawayCommandDelaysNoOtherAndCanBeCancelled) {
  const uint64_t runaway_number = submit({kRunawayQuery}, 2);
  execute("CALL credit(1)");
  EXPECT_FALSE(results_.contains(runaway_number));
  master_->find_master()->cancel(master_->get_origin(), 2);
  EXPECT_EQ(wait_for_result(runaway_number).error->sqlstate, sqlstate::kQueryCanceled);
}

TEST_F(EngineTest, FollowerExecutesALongCommandAheadAlthoughItsRowIsBusy) {
  publish_preparation_status();
  const double prepared_count = get_prepared_count();
  int64_t credit_count = 0;
  for (int round = 0; round < kMaxRoundCount && get_prepared_count() == prepared_count; ++round) {
    const uint64_t number = submit({kLongCommand}, 2);
    credit_count += repeat_until("CALL credit(1)", 1, [&] { return results_.contains(number); });
    EXPECT_FALSE(wait_for_result(number).error);
    // Only the credit that its reservation stopped can follow it.
    EXPECT_GE(execute("DELETE FROM notes RETURNING id"), credit_count - 1);
  }
  EXPECT_EQ(get_prepared_count(), prepared_count + 1);
  EXPECT_FALSE(refused_index_);
}

TEST_F(EngineTest, AnnouncedCommandLeavesNoTraceAfterAChangeOfMaster) {
  publish_preparation_status();
  const double announcement_count = get_announcement_count();
  const auto is_announced = [&] { return get_announcement_count() > announcement_count; };
  for (int round = 0; round < kMaxRoundCount && !is_announced(); ++round) {
    execute("DELETE FROM notes");
    const uint64_t number = submit({kLongCommand}, 2);
    repeat_until("CALL credit(4000)", 1, [&] { return is_announced() || results_.contains(number); });
  }
  ASSERT_TRUE(is_announced());
  is_committing_ = false;
  discard_uncommitted_entries();
  const int64_t note_count = execute("SELECT count(*) FROM notes");
  execute("CALL credit(1)");
  execute(kLongCommand);
  EXPECT_EQ(execute("SELECT count(*) FROM notes"), note_count + 1);
  EXPECT_FALSE(refused_index_);
}

TEST_F(EngineTest, FollowerAbandonsAnEndlessPreparationOnAStaleSnapshot) {
  const std::vector<Entry> entries = sequence_without_follower({"CALL credit(1)", kBalanceDependentQuery});
  const std::string announcement = encode(Work(Announce{entries[1].id, entries[1].work}));
  wait_for_installation(replay_entries({{kAnnouncementId, announcement, entries[1].inputs}}));
  const auto& queued_count =
      metrics::get_gauge("quorate_queued_preparations", "Announced commands that wait for a thread");
  run_until([&] {
    follower_->poll();
    return queued_count.Value() == 0;
  });
  EXPECT_TRUE(follower_->list_finished_preparations(term_).empty());
  wait_for_installation(replay_entries(entries));
}

TEST_F(EngineTest, RepeatedAnnouncementIsReportedUnderItsFirstIndex) {
  const std::vector<Entry> entries = sequence_without_follower({"CALL credit(1)"});
  const Index lost_index{2};
  const std::string announcement = encode(Work(Announce{entries[0].id, entries[0].work, lost_index}));
  const double prepared_count = get_prepared_count();
  for (int copy_count = 0; copy_count < 2; ++copy_count) {
    wait_for_installation(replay_entries({{kAnnouncementId, announcement, entries[0].inputs}}));
    run_until([&] { return !follower_->list_finished_preparations(term_).empty(); });
    EXPECT_EQ(follower_->list_finished_preparations(term_), std::vector{lost_index});
  }
  EXPECT_TRUE(follower_->list_finished_preparations(Term{term_.value + 1}).empty());
  wait_for_installation(replay_entries(entries));
  EXPECT_EQ(get_prepared_count(), prepared_count + 1);
  run_until([&] { return follower_->list_finished_preparations(term_).empty(); });
}

TEST_F(EngineTest, EntryWithADistantDependencyDoesNotRunOnAStaleSnapshot) {
  std::vector<std::string> texts = {kLongCommand, "CALL credit(1)"};
  texts.insert(texts.end(), kMaxDependencyDistance, "SELECT 1");
  texts.emplace_back(kBalanceDependentQuery);
  const std::vector<Entry> entries = sequence_without_follower(texts);
  EXPECT_EQ(entries.back().dependency_distance, 0);
  wait_for_installation(replay_entries(entries));
}

TEST_F(EngineTest, LongAndShortCommandsSurvivePausesAndDiscards) {
  constexpr const char* kLongTransfer =
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 30000) UPDATE accounts SET "
      "balance = "
      "balance + (SELECT count(*) FROM n) * sign(id - {0}) WHERE id IN ({0} - 1, {0} + 1)";
  std::mt19937 random(2);
  const auto draw_account = [&] { return random() % 5 * 1000 + 1; };
  const double announcement_count = get_announcement_count();
  for (int round_index = 0; round_index < 12; ++round_index) {
    const size_t result_count = results_.size();
    for (int index = 0; index < 200; ++index) {
      if (index % 25 == 0) submit({fmt::format(kLongTransfer, draw_account())}, 100 + index);
      submit({fmt::format("UPDATE accounts SET balance = balance - 7 WHERE id = {}", draw_account()),
              fmt::format("UPDATE accounts SET balance = balance + 7 WHERE id = {}", draw_account())},
             index % 4 + 1);
    }
    const size_t pause_count = random() % 208;
    run_until([&] { return results_.size() >= result_count + pause_count; });
    master_->find_master()->pause();
    master_->find_master()->resume();
    const size_t discard_count = round_index % 2 == 0 ? 208 : random() % 208;
    run_until([&] { return results_.size() >= result_count + discard_count; });
    discard_uncommitted_entries();
    EXPECT_EQ(execute("SELECT sum(balance) FROM accounts"), 0);
  }
  for (const auto& [number, own] : results_) ASSERT_FALSE(own.result.error) << own.result.error->message;
  EXPECT_GT(get_announcement_count(), announcement_count);
  EXPECT_FALSE(refused_index_);
}

// A paused master's tasks are all ready at once, so one worker takes them together.
TEST_F(EngineTest, ShortCommandsLeaveTheGroupOfARunawayOne) {
  Master& master = *master_->find_master();
  for (const uint64_t runaway_connection_id : {1, 4}) {
    master.pause();
    std::map<uint64_t, uint64_t> numbers;  // By connection.
    for (uint64_t id = 1; id <= 8; ++id)
      numbers[id] = submit({id == runaway_connection_id ? kRunawayQuery : "CALL credit(1)"}, id);
    master.resume();
    const uint64_t runaway_number = numbers.extract(runaway_connection_id).mapped();
    for (const auto& [id, number] : numbers) EXPECT_FALSE(wait_for_result(number).error);
    EXPECT_FALSE(results_.contains(runaway_number));
    master.cancel(master_->get_origin(), runaway_connection_id);
    EXPECT_EQ(wait_for_result(runaway_number).error->sqlstate, sqlstate::kQueryCanceled);
  }
  EXPECT_EQ(execute("SELECT sum(balance) FROM accounts"), 14);
}

// The plans of the workers still predict the old table's pages, which then belong to other trees.
TEST_F(EngineTest, GroupsOfPreparedStatementsLoseNoUpdateAcrossSchemaChanges) {
  std::mt19937 random(3);
  for (int round_index = 0; round_index < 3; ++round_index) {
    constexpr int kCommandCount = 6000;
    std::vector<Task> tasks;
    for (uint64_t index = 0; index < kCommandCount; ++index) {
      const sql::Statement statement{"CALL credit($1)", {}, {fmt::to_string(random() % 5000)}};
      tasks.push_back({.id = {master_->get_origin(), ++last_number_},
                       .connection_id = index % 100,
                       .work = make_shared_bytes(encode(Work(sql::Command{"admin", {statement}})))});
    }
    const size_t result_count = results_.size() + kCommandCount;
    master_->find_master()->submit(std::move(tasks));
    run_until([&] { return results_.size() == result_count; });
    EXPECT_EQ(execute("SELECT sum(balance) FROM accounts"), kCommandCount);
    execute("DROP TABLE accounts");
    execute("INSERT INTO notes (body) VALUES (hex(zeroblob(90000)))");
    execute("CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER NOT NULL) WITHOUT ROWID");
    execute(
        "WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 4999) "
        "INSERT INTO accounts SELECT i, 0 FROM n");
  }
  EXPECT_FALSE(refused_index_);
}

TEST_F(EngineTest, CommandPastItsDeadlineDoesNotRun) {
  EXPECT_EQ(wait_for_result(submit({"CALL credit(1)"}, 1, Clock::now())).error->sqlstate,
            sqlstate::kQueryCanceled);
  EXPECT_EQ(execute("SELECT sum(balance) FROM accounts"), 0);
}

TEST_F(EngineTest, FirstEntryAfterARestartDependsOnTheCheckpoint) {
  restart_engine(master_, master_directory_);
  EXPECT_EQ(sequence_without_follower({"CALL credit(1)"}).at(0).dependency_distance, 1);
}

TEST_F(EngineTest, EntryThatNeverEndsOnAnOlderStateIsExecutedAgain) {
  // The first is slow, so that the second starts ahead of it.
  std::vector<Entry> entries = sequence_without_follower(
      {"UPDATE accounts SET balance = (WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT "
       "3000) SELECT count(*) FROM n) WHERE id IN (1, 2)",
       kBalanceDependentQuery});
  entries.back().dependency_distance = 0;
  wait_for_installation(replay_entries(entries));
}

TEST_F(EngineTest, FullDatabaseRefusesGrowthUntilRowsAreDeleted) {
  execute("INSERT INTO notes VALUES (1, hex(zeroblob(2000000)))");
  const auto fill_database = [](const std::filesystem::path& directory) {
    const std::filesystem::path path = directory / kPagesDirectoryName;
    storage::CheckpointManifest manifest = *storage::read_manifest(get_posix_file_system(), path);
    manifest.page_count = storage::kMaxPageCount - storage::kMaxOverlayPageCount + 1;
    manifest.free_pages.clear();
    storage::write_manifest(get_posix_file_system(), path, manifest);
    std::filesystem::resize_file(path / storage::kDatabaseFileName,
                                 storage::get_page_offset(manifest.page_count + 1));
  };
  for (const auto& [engine, directory] :
       {std::pair(&master_, master_directory_), std::pair(&follower_, follower_directory_)})
    restart_engine(*engine, directory, [&] { fill_database(directory); });

  const std::string insert = "INSERT INTO notes VALUES (2, hex(zeroblob(10000)))";
  const std::optional<Error> error = wait_for_result(submit({insert})).error;
  ASSERT_TRUE(error);
  EXPECT_EQ(error->sqlstate, sqlstate::kProgramLimitExceeded);
  execute("CALL credit(1)");
  execute("DELETE FROM notes");
  run_until([&] { return !wait_for_result(submit({insert})).error; });
  EXPECT_EQ(execute("SELECT count(*) FROM notes"), 1);
  EXPECT_FALSE(refused_index_);
}

TEST_F(EngineTest, ReplayFromACheckpointSkipsRecordsThatSurvived) {
  Checkpointer& checkpointer = follower_->get_replica().get_checkpointer();
  checkpointer.request_checkpoint();
  run_until([&] { return checkpointer.get_checkpoint_index() > Index{}; });
  execute("SELECT count(enqueue_unique('credit', id)) FROM accounts WHERE id < 10");
  master_->find_master()->pause();
  run_until([&] {
    return follower_->get_replica().get_applied_index() == master_->get_replica().get_installed_index();
  });
  const int64_t pending_job_count = follower_->get_replica().get_records().get_pending_job_count();
  follower_->get_replica().get_record_store().flush();
  const Index exported_index = checkpointer.get_checkpoint_index();

  follower_.reset();
  // As in a snapshot, which has no export to revert to.
  std::filesystem::remove_all(
      storage::get_checkpoint_records_path(follower_directory_ / kRecordsDirectoryName, exported_index));
  follower_ = open_engine(follower_directory_);
  const Index checkpoint_index = follower_->get_replica().get_installed_index();
  EXPECT_LT(checkpoint_index, follower_->get_replica().get_first_consistent_index());
  for (const Batch& batch : log_) {
    if (batch.first_index > checkpoint_index) follower_->replay(batch);
  }
  run_until([&] { return follower_->get_replica().get_applied_index() == log_.back().last_index; });
  EXPECT_EQ(follower_->get_replica().get_records().get_pending_job_count(), pending_job_count);
}

}  // namespace
}  // namespace quorate::execution
