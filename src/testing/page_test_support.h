// Shared by the tests of the page store and of the VFS.
#pragma once

#include <cstring>
#include <map>
#include <random>

#include "base/check.h"
#include "storage/pages/page_store.h"

namespace quorate::storage::test {

inline const std::filesystem::path kDirectory = "/pages";

// The value in each page in use, other than page 1.
using PageModel = std::map<PageNumber, uint64_t>;

inline PageWrite make_page_write(PageNumber number, uint64_t value) {
  PageBuffer page = allocate_page_buffer();
  for (size_t offset = 0; offset < kPageBytes; offset += sizeof value) {
    std::memcpy(&(*page)[offset], &value, sizeof value);
  }
  return {number, std::move(page)};
}

// Reads the value that make_page_write stored, and checks that the page is not torn.
inline uint64_t read_value(PageStore& store, const Snapshot& snapshot, PageNumber number) {
  PageBytes page;
  store.read_page(snapshot, number, page);
  uint64_t value = 0;
  std::memcpy(&value, page.data(), sizeof value);
  QUORATE_CHECK(std::memcmp(page.data(), &page[sizeof value], kPageBytes - kTrailerBytes - sizeof value) ==
                0);
  return value;
}

// Reads the pages that `expected` names.
inline PageModel read_model(PageStore& store, const Snapshot& snapshot, const PageModel& expected) {
  PageModel actual;
  for (const auto& [number, value] : expected) actual[number] = read_value(store, snapshot, number);
  return actual;
}

inline void commit_changes(PageStore& store, PageChanges changes) {
  const Index index = store.open_installed_snapshot().get_index() + 1;
  store.install(index, std::move(changes));
  store.commit(index);
  store.collect_garbage();
}

inline void begin_checkpoint(PageStore& store) {
  store.begin_checkpoint({{store.open_committed_snapshot().get_index(), Term{7}}, "voters"});
}

inline void run_checkpoint(PageStore& store) {
  begin_checkpoint(store);
  store.write_checkpoint(skip_pacing);
}

// Changes that allocate `count` pages.
inline PageChanges allocate_pages(PageStore& store, PageModel& model, size_t count, uint64_t first_value) {
  PageChanges changes;
  for (uint64_t value = first_value; value < first_value + count; ++value) {
    const PageNumber number = store.get_allocator().allocate_page();
    QUORATE_CHECK(model.emplace(number, value).second);
    changes.reserved.push_back(number);
    changes.allocated.push_back(number);
    changes.written.push_back(make_page_write(number, value));
  }
  return changes;
}

// Changes that rewrite about a quarter of the pages, free an eighth, and allocate `allocation_count`.
inline PageChanges make_random_changes(PageStore& store, PageModel& model, std::mt19937_64& random,
                                       size_t allocation_count) {
  const PageModel previous = model;
  PageChanges changes = allocate_pages(store, model, allocation_count, random() / 2);
  for (const auto& [number, value] : previous) {
    const uint64_t choice = random() % 8;
    if (choice == 0) {
      model.erase(number);
      changes.freed.push_back(number);
    } else if (choice <= 2) {
      changes.written.push_back(make_page_write(number, model[number] = random()));
    }
  }
  return changes;
}

}  // namespace quorate::storage::test
