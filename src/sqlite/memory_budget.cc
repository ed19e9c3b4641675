#include "sqlite/memory_budget.h"

#include <fmt/format.h>

#include "base/limits.h"
#include "base/memory/memory_shares.h"

namespace quorate::sql {
namespace {

constinit thread_local MemoryBudget* thread_budget = nullptr;
constinit thread_local bool is_thread_preemptible = false;
constinit thread_local bool has_thread_precedence = false;
constinit std::atomic<bool> has_any_precedence = false;
sqlite3_mem_methods base_allocator;

}  // namespace

SqlException make_out_of_memory_error() {
  return {"53200", "this node is out of memory"};
}

MemoryBudget::Preemptible::Preemptible() {
  is_thread_preemptible = true;
}

MemoryBudget::Preemptible::~Preemptible() {
  is_thread_preemptible = false;
}

MemoryBudget::Precedence::Precedence() {
  has_any_precedence = has_thread_precedence = true;
}

MemoryBudget::Precedence::~Precedence() {
  has_any_precedence = has_thread_precedence = false;
}

bool MemoryBudget::is_preempted() {
  return thread_budget != nullptr && thread_budget->uses_pool_ && is_thread_preemptible &&
         !has_thread_precedence && has_any_precedence;
}

int64_t MemoryBudget::get_used_bytes() {
  return thread_budget == nullptr ? 0 : thread_budget->used_bytes_;
}

bool MemoryBudget::has_spare_memory() {
  if (thread_budget == nullptr) return true;
  const MemoryShares& shares = get_memory_shares();
  return std::cmp_less(thread_budget->used_bytes_,
                       std::min(thread_budget->max_bytes_, shares.max_working_bytes) / 2) &&
         get_working_memory_pool().get_used_bytes() < shares.working_bytes / 2 && !is_memory_exhausted();
}

MemoryBudget::MemoryBudget(size_t max_bytes)
    : max_bytes_(max_bytes), lease_(get_working_memory_pool(), max_bytes) {
  thread_budget = this;
}

MemoryBudget::~MemoryBudget() {
  thread_budget = nullptr;
}

void MemoryBudget::throw_if_exceeded() const {
  if (failure_ == Failure::kNone) return;
  if (failure_ == Failure::kPoolLimit) throw make_pool_exhausted_error();
  if (failure_ == Failure::kOutOfMemory) throw make_out_of_memory_error();
  Error error{
      sqlstate::kProgramLimitExceeded,
      fmt::format("the statement exceeds the limit of {} MiB of working memory, which includes its result",
                  max_bytes_ / kMiB)};
  if (max_bytes_ < limits::kMaxWorkingMemoryBytes) error.hint = "A larger memory_limit raises the limit.";
  throw SqlException(std::move(error));
}

void MemoryBudget::transfer_lease(StatementResult& result) {
  const size_t byte_count = result_bytes_ + finished_result_bytes_;
  if (byte_count <= MemoryLease::kFreeBytes) return;
  lease_.shrink(byte_count);
  result.lease.value = std::make_shared<MemoryLease>(std::move(lease_));
}

bool MemoryBudget::add_bytes(int64_t byte_count) {
  MemoryBudget* budget = thread_budget;
  if (budget == nullptr) return true;
  const int64_t used_bytes = budget->used_bytes_ + byte_count;
  if (byte_count > 0 && used_bytes > 0) {
    const bool is_past_own_limit = static_cast<size_t>(used_bytes) > budget->max_bytes_;
    budget->uses_pool_ |= static_cast<size_t>(used_bytes) > MemoryLease::kFreeBytes;
    if (is_past_own_limit || is_preempted() || !budget->lease_.try_grow(used_bytes)) {
      budget->failure_ = is_past_own_limit ? Failure::kOwnLimit : Failure::kPoolLimit;
      return false;
    }
  }
  budget->used_bytes_ = used_bytes;
  return true;
}

void* MemoryBudget::check_allocation(void* memory, int requested_bytes) {
  if (thread_budget == nullptr) return memory;
  if (memory == nullptr) {
    thread_budget->failure_ = Failure::kOutOfMemory;
  } else {
    thread_budget->used_bytes_ += base_allocator.xSize(memory) - requested_bytes;
  }
  return memory;
}

void MemoryBudget::set_result_bytes(size_t byte_count) {
  if (thread_budget == nullptr) return;
  const auto result_bytes = static_cast<int64_t>(byte_count);
  if (!add_bytes(result_bytes - thread_budget->result_bytes_)) throw std::bad_alloc();
  thread_budget->result_bytes_ = result_bytes;
}

void MemoryBudget::add_finished_result_bytes(size_t byte_count) {
  charge_bytes(byte_count);
  if (thread_budget != nullptr) thread_budget->finished_result_bytes_ += byte_count;
}

void MemoryBudget::charge_bytes(size_t byte_count) {
  if (!add_bytes(static_cast<int64_t>(byte_count))) throw std::bad_alloc();
}

void MemoryBudget::reserve_bytes(size_t byte_count) {
  charge_bytes(byte_count);
  credit_bytes(byte_count);
}

sqlite3_mem_methods MemoryBudget::wrap_allocator(const sqlite3_mem_methods& allocator) {
  base_allocator = allocator;
  sqlite3_mem_methods wrapped = allocator;
  wrapped.xMalloc = [](int size) {
    return add_bytes(size) ? check_allocation(base_allocator.xMalloc(size), size) : nullptr;
  };
  wrapped.xRealloc = [](void* memory, int size) {
    return add_bytes(size - base_allocator.xSize(memory))
               ? check_allocation(base_allocator.xRealloc(memory, size), size)
               : nullptr;
  };
  wrapped.xFree = [](void* memory) {
    add_bytes(-base_allocator.xSize(memory));
    base_allocator.xFree(memory);
  };
  return wrapped;
}

}  // namespace quorate::sql
