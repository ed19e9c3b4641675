#include "storage/pages/statement_pages.h"

#include <ranges>

#include "storage/pages/page_prefetch_queue.h"

namespace quorate::storage {
namespace {

uint8_t* get_bytes(const PageBytes& page) {
  return reinterpret_cast<uint8_t*>(const_cast<char*>(page.data()));
}

// A free buffer has left the CPU's caches. Its misses then overlap the work before the next copy.
void prefetch_next_buffer() {
  const PageBuffer buffer = allocate_page_buffer();  // The pool returns the buffer that it got last.
  prefetch_transient_block<kPageBytes>(buffer.get());
}

}  // namespace

StatementPages::~StatementPages() {
  if (is_committed_) return;
  PageOverlay& overlay = transaction_.overlay_;
  overlay.keep_first_pages(earlier_page_count_);
  for (PageWrite& saved : saved_pages_.take_pages()) *overlay.find_page(saved.number) = std::move(saved);
  for (const PageNumber number : std::views::reverse(allocated_pages_)) transaction_.push_free_page(number);
}

StatementPages::View StatementPages::view_page(PageNumber number) {
  if (access_log_ != nullptr) [[unlikely]]
    access_log_->push_back(number);
  PagePrefetchQueue::get_local().prefetch_step();
  if (const PageWrite* write = transaction_.overlay_.find_page(number))
    return {get_bytes(*write->contents), true};
  transaction_.record_read(number);
  if (!guard_) guard_.emplace(transaction_.store_.get_reclaimer());
  const PageVersion* version = transaction_.store_.find_cached_version(transaction_.snapshot_, number);
  if (version == nullptr) [[unlikely]]
    return {get_bytes(load_page(number))};
  guarded_versions_.push_back(version);
  return {get_bytes(*get_annotated_page(version)), false, version->content_id};
}

const PageBytes& StatementPages::load_page(PageNumber number) {
  hold_views();
  PageBytes& page = *loaded_pages_.emplace_back(allocate_page_buffer());
  transaction_.store_.read_page(transaction_.snapshot_, number, page);
  return page;
}

void StatementPages::hold_guarded_versions() {
  held_versions_.reserve(held_versions_.size() + guarded_versions_.size());
  for (const PageVersion* version : guarded_versions_) held_versions_.push_back(share_version(*version));
  guarded_versions_.clear();
  guard_.reset();
}

void StatementPages::release_views() {
  guard_.reset();
  guarded_versions_.clear();
  held_versions_.clear();
  loaded_pages_.clear();
}

uint8_t* StatementPages::edit_page(PageNumber number, const uint8_t* contents) {
  PageOverlay& overlay = transaction_.overlay_;
  if (PageWrite* write = overlay.find_page(number)) {
    if (overlay.get_position(*write) < earlier_page_count_ && saved_pages_.find_page(number) == nullptr) {
      PageWrite& saved = saved_pages_.add_page(number);
      copy_page(*write->contents, *saved.contents);
      saved.content_id = write->content_id;
    }
    write->content_id = generate_content_id();
    return get_bytes(*write->contents);
  }
  PageBytes& page = *transaction_.add_to_overlay(number).contents;
  if (contents != nullptr) copy_page({reinterpret_cast<const char*>(contents), kPageBytes}, page);
  prefetch_next_buffer();
  return get_bytes(page);
}

std::pair<PageNumber, uint8_t*> StatementPages::allocate_page() {
  allocated_pages_.reserve(allocated_pages_.size() + 1);
  const PageNumber number = allocated_pages_.emplace_back(transaction_.pop_free_page());
  return {number, get_bytes(*transaction_.add_to_overlay(number).contents)};
}

void StatementPages::commit_changes() {
  is_committed_ = true;
  for (const PageNumber number : allocated_pages_) transaction_.allocated_pages_.insert(number);
  for (const PageNumber number : freed_pages_) {
    transaction_.overlay_.erase_page(number);
    transaction_.allocated_pages_.erase(number) > 0 ? transaction_.push_free_page(number)
                                                    : transaction_.freed_pages_.push_back(number);
  }
}

void StatementPages::read_earlier_page(PageNumber number, PageSpan output) {
  if (access_log_ != nullptr) access_log_->push_back(number);
  const PageWrite* write = transaction_.overlay_.find_page(number);
  if (const PageWrite* saved = saved_pages_.find_page(number)) {
    copy_page(*saved->contents, output);
  } else if (write != nullptr && transaction_.overlay_.get_position(*write) < earlier_page_count_) {
    copy_page(*write->contents, output);
  } else {
    transaction_.record_read(number);
    transaction_.store_.read_page(transaction_.snapshot_, number, output);
  }
}

}  // namespace quorate::storage
