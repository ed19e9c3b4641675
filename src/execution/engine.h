#pragma once

#include <future>

#include "base/mailbox.h"
#include "execution/master/master.h"
#include "execution/master/request_retention.h"
#include "execution/replay/replayer.h"
#include "storage/loading/cache_warmer.h"

namespace quorate::execution {

// A node's execution as its owner sees it: a replica that is fed by the replayer, or by the master while
// this node is one. One thread calls the methods.
class Engine {
 public:
  // A batch that the master has sequenced, for consensus to append.
  struct Sealed : ExecutedBatch {};
  // A batch from replay has been reproduced.
  struct Replayed : ExecutedBatch {};
  // list_finished_preparations has a new element.
  struct Prepared {};
  using Event = std::variant<Sealed, Replayed, Replayer::Refusal, Prepared>;

  // For the copy of a stopped node whose log cannot be reproduced. See Replayer::Handlers::on_difference.
  struct Salvage {
    std::filesystem::path node_state_directory;  // Its crash history names the entries not to execute.
    std::function<void(const std::string&)> on_difference;
  };

  struct Options {
    std::filesystem::path directory;
    size_t page_cache_bytes = 0;
    size_t record_cache_bytes = 0;
    // Called on any thread when take_events has something new.
    std::function<void()> on_event;
    // Called on the apply thread when the applied index has moved.
    std::function<void(Index)> on_applied;
    // Applies while this node is the master. Without it, the request horizon stays where it is.
    std::optional<std::chrono::seconds> request_id_retention;
    std::optional<Salvage> salvage;
    bool warms_cache = false;  // See storage::CacheWarmer.
    storage::WriteBackMode write_back_mode = storage::WriteBackMode::kImmediate;
  };

  Engine(FileSystem& file_system, Options options);
  ~Engine();

  Replica& get_replica() { return replica_; }
  LockedRows& get_locked_rows() { return locked_rows_; }
  OriginId get_origin() const { return origin_; }
  std::vector<Event> take_events();
  // Call about every millisecond.
  void poll();

  void replay(Batch batch) { replayer_.push(std::move(batch)); }
  size_t get_queued_bytes() const { return replayer_.get_queued_bytes(); }
  bool is_refusing() const { return replayer_.is_refusing(); }
  // The announcements of `term` whose work this node has executed, or has given up on, and whose entries have
  // not yet been installed. The master waits for a quorum of such reports.
  std::vector<Index> list_finished_preparations(Term term) const {
    return replayer_.list_finished_preparations(term);
  }
  // Ends any mastership, and drops what lies after `index`. Events from before may still be taken.
  void discard_after(Index index);
  // Ends any mastership, and suspends replay until discard_after. Never waits: repeat it until it returns
  // true. Then discard_after does not wait either.
  bool try_suspend();
  // Like Master::pause, but never waits: repeat it until it returns true, or call try_suspend.
  bool try_pause_master();

  // Returns the master of `term`, and creates it paused if there is none. It may resume once the
  // replayer has installed the whole log.
  Master& open_master(Term term);
  // A later Master fails `command` instead of executing it.
  void mark_irreproducible(CommandId command);
  // Request IDs expire by the earlier of this time and the master's clock.
  void set_quorum_time_ms(int64_t time_ms) { quorum_time_ms_ = time_ms; }
  Master* find_master() { return master_.get(); }

  // The longest that a worker or a checkpoint has now been waiting for the disk. A checkpoint
  // counts only once execution waits for it, since a quorum may need this node. That holds in every role, or
  // a master would resign, be healthy again, and win the next election.
  Duration get_longest_disk_wait();
  // The longest that a worker has now been waiting for one read of a page.
  Duration get_longest_read_wait() const;

 private:
  bool is_master_call_running() const;
  int64_t get_expiry_time_ms() const;
  void push_event(Event event);
  void report_applied(Index index, const std::vector<sql::PendingJobHeader>& pending_jobs);

  const Options options_;
  const OriginId origin_;
  Mailbox<Event> events_;
  std::atomic<int64_t> quorum_time_ms_ = 0;
  LockedRows locked_rows_;
  std::mutex master_mutex_;  // The apply thread uses the next two.
  std::set<CommandId> irreproducible_commands_;
  std::unique_ptr<Master> master_;
  Replica replica_;
  RequestReclaimer reclaimer_{replica_};
  std::optional<storage::CacheWarmer> cache_warmer_;
  const CrashHistory crashes_;
  Replayer replayer_;
  std::future<void> master_call_;  // Pauses or destroys a master, and so waits for its threads.
};

}  // namespace quorate::execution
