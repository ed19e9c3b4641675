#include "execution/prefetch/prefetcher.h"

#include "base/codec.h"
#include "execution/entry.h"
#include "execution/prefetch/key_descents.h"
#include "sql/jobs/job_record.h"

namespace quorate::execution {
namespace {

// The loader's thread serves all commands, so it skips those that would take it long to decode or to plan.
constexpr size_t kMaxWorkBytes = 256 * kKiB;
constexpr size_t kMaxPayloadBytes = 4 * kMiB;
constexpr size_t kMaxStatementCount = 256;

class UpcomingPageSearch final : public storage::PageSearch {
 public:
  UpcomingPageSearch(Batch batch, storage::LayoutId layout_id)
      : batch_(std::move(batch)), layout_id_(layout_id) {}

  bool add_roots(std::vector<storage::SearchStep>& steps) override {
    try {
      const PayloadHeader header = decode_payload_header(batch_);
      if (header.layout_id != layout_id_) return false;
      for (const storage::PageNumber number : decode_page_numbers(header.upcoming_pages))
        steps.push_back({number});
    } catch (const DecodeError&) {  // NOLINT(bugprone-empty-catch): the replay reports it.
    }
    return false;
  }

 private:
  const Batch batch_;
  const storage::LayoutId layout_id_;
};

}  // namespace

struct Prefetcher::LoaderState {
  explicit LoaderState(storage::PageStore& pages) : plans(pages) {}

  SeekPlans plans;
  RecentKeys recent_keys;
};

// Each part of the search is one command or job.
class Prefetcher::WorkSearch final : public storage::PageSearch {
 public:
  WorkSearch(Prefetcher& prefetcher, std::vector<SharedBytes> works,
             std::optional<Batch> batch = std::nullopt, storage::LayoutId layout_id = {})
      : prefetcher_(prefetcher),
        buffers_(std::move(works)),
        batch_(std::move(batch)),
        layout_id_(layout_id) {}

  size_t get_tracked_part_count() const override { return buffers_.size(); }

  void set_context(SeekPlans::ExecutionToken execution, std::unique_ptr<LoaderState>& state) {
    execution_ = std::move(execution);
    state_ = &state;
  }

  bool add_roots(std::vector<storage::SearchStep>& steps) override {
    try {
      if (!descents_) start(steps);
      if (position_ < works_.size()) add_work(works_[position_++], steps);
    } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): the execution reports it.
    }
    return position_ < works_.size();
  }

  void add_children(uint32_t tag, storage::ConstPageSpan page, bool was_cached,
                    std::vector<storage::SearchStep>& steps) override {
    descents_->add_children(tag, page, was_cached, steps);
  }

 private:
  void start(std::vector<storage::SearchStep>& steps) {
    std::unique_ptr<LoaderState>& state = *state_;
    if (!state) state = std::make_unique<LoaderState>(prefetcher_.pages_);
    state->plans.set_schema_version(prefetcher_.pages_.open_committed_snapshot().get_schema_version());
    descents_.emplace(state->recent_keys);
    started_at_ = Clock::now();
    for (const SharedBytes& work : buffers_) works_.emplace_back(*work);
    if (!batch_) return;
    const DecodedPayload payload = decode_payload(*batch_);
    buffers_.push_back(payload.buffer);
    for (const Entry& entry : payload.entries) works_.push_back(entry.work);
    const PayloadHeader header = decode_payload_header(*batch_);
    if (header.layout_id != layout_id_) return;
    for (const storage::PageNumber number : decode_page_numbers(header.unpredicted_pages))
      steps.push_back({number});
  }

  void add_work(std::string_view encoded_work, std::vector<storage::SearchStep>& steps) {
    if (encoded_work.size() > kMaxWorkBytes) return;
    SeekPlans& plans = (*state_)->plans;
    const DecodedWork decoded(encoded_work);
    if (const auto* command = std::get_if<sql::Command>(&decoded.get_work())) {
      const std::span statements(command->statements);
      for (const sql::Statement& statement :
           statements.first(std::min(statements.size(), kMaxStatementCount)))
        descents_->add_roots(plans.find_statement_plan(statement, execution_), statement.parameters,
                             started_at_, steps);
    } else if (const auto* job = std::get_if<RunJob>(&decoded.get_work()); job != nullptr && !job->failure) {
      const std::optional<std::string> record =
          prefetcher_.records_.read_record(sql::make_pending_job_key(job->job_id));
      if (!record) return;
      const sql::JobCall call = sql::decode_job(*record).call;
      descents_->add_roots(plans.find_job_plan(call.procedure, execution_), call.arguments, started_at_,
                           steps);
    }
  }

  Prefetcher& prefetcher_;
  std::vector<SharedBytes> buffers_;  // They back `works_`.
  const std::optional<Batch> batch_;
  const storage::LayoutId layout_id_;  // Of this node's pages.
  SeekPlans::ExecutionToken execution_;
  std::unique_ptr<LoaderState>* state_ = nullptr;
  std::vector<std::string_view> works_;
  size_t position_ = 0;
  TimePoint started_at_;
  std::optional<KeyDescents> descents_;
};

Prefetcher::Prefetcher(storage::PageStore& pages, const storage::RecordReader& records)
    : pages_(pages), records_(records) {}

Prefetcher::~Prefetcher() {
  pages_.get_loader().stop();
}

PrefetchTicket Prefetcher::prefetch_works(std::vector<SharedBytes> works, storage::LoadPriority priority,
                                          std::function<void()> on_progress) {
  return start_search(std::make_unique<WorkSearch>(*this, std::move(works)), priority,
                      std::move(on_progress));
}

PrefetchTicket Prefetcher::prefetch_batch(Batch batch, storage::LayoutId layout_id,
                                          storage::LoadPriority priority, std::function<void()> on_complete) {
  if (batch.kind != BatchKind::kCommands || batch.payload->size() > kMaxPayloadBytes) return nullptr;
  return start_search(
      std::make_unique<WorkSearch>(*this, std::vector<SharedBytes>(), std::move(batch), layout_id), priority,
      std::move(on_complete));
}

PrefetchTicket Prefetcher::prefetch_upcoming_pages(Batch batch, storage::LayoutId layout_id,
                                                   storage::LoadPriority priority) {
  if (batch.kind != BatchKind::kCommands) return nullptr;
  return pages_.get_loader().start_load(std::make_unique<UpcomingPageSearch>(std::move(batch), layout_id),
                                        priority);
}

// The ticket owns the callback, so that expires when the work has been executed.
PrefetchTicket Prefetcher::start_search(std::unique_ptr<WorkSearch> search, storage::LoadPriority priority,
                                        std::function<void()> on_progress) {
  auto callback = std::make_shared<const std::function<void()>>(std::move(on_progress));
  search->set_context(callback, loader_states_[storage::PageLoader::get_thread_index(priority)]);
  return pages_.get_loader().start_load(std::move(search), priority, [callback] { (*callback)(); });
}

}  // namespace quorate::execution
