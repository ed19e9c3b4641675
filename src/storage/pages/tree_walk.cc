#include "storage/pages/tree_walk.h"

#include <algorithm>

#include "base/error.h"
#include "storage/loading/page_loader.h"

namespace quorate::storage {
namespace {

constexpr size_t kMaxDepth = 20;  // As in SQLite. Only a cycle is deeper.
// Only the page before it names an overflow page, so they cannot be loaded ahead.
constexpr size_t kOverflowPageWeight = 8;

std::vector<PageReference> read_links(PageTransaction& transaction, PageReference reference,
                                      std::span<const PageNumber> unreadable_pages) {
  if (std::ranges::binary_search(unreadable_pages, reference.number)) return {};
  PageBytes page;
  transaction.read_page(reference.number, page);
  try {
    return parse_page_links(page, reference).references;
  } catch (const CorruptionError&) {
    return {};
  }
}

}  // namespace

std::vector<PageNumber> TreeWalk::take_pages(PageTransaction& transaction, size_t max_count,
                                             std::span<const PageNumber> unreadable_pages) {
  std::vector<PageNumber> numbers;
  std::vector<std::vector<PageReference>> links;  // Of the first pages of `path`.
  for (size_t weight = 0; !path.empty() && weight < max_count;) {
    while (links.size() < path.size())
      links.push_back(read_links(transaction, path[links.size()].page, unreadable_pages));
    Level& level = path.back();
    const std::vector<PageReference>& children = links.back();
    if (!level.page.is_overflow && level.link_index < children.size() && path.size() <= kMaxDepth) {
      path.push_back({children[level.link_index++]});
      continue;
    }
    numbers.push_back(level.page.number);
    weight += level.page.is_overflow ? kOverflowPageWeight : 1;
    if (level.page.is_overflow && !children.empty()) {
      level.page = children.front();
    } else {
      path.pop_back();
    }
    links.pop_back();
  }
  return numbers;
}

void TreeWalk::load_next_pages(const PageTransaction& transaction, size_t page_count) const {
  PageStore& store = transaction.store_;
  std::vector<PageNumber> missing_pages;
  {
    const PageCache::ReadGuard guard(store.get_reclaimer());
    std::vector<PageNumber> stack;  // The next page is the last.
    const auto push_children = [&](PageNumber number, size_t first_link_index) {
      const PageBytes* page = nullptr;
      store.find_newest_pages({&number, 1}, {&page, 1});
      if (page == nullptr) return missing_pages.push_back(number);
      for (size_t index = count_child_pages(*page); index > first_link_index; --index)
        stack.push_back(get_child_page(*page, index - 1));
    };
    for (const Level& level : path) {
      if (!level.page.is_overflow) push_children(level.page.number, level.link_index);
    }
    for (; !stack.empty() && page_count > 0; --page_count) {
      const PageNumber number = stack.back();
      stack.pop_back();
      push_children(number, 0);
    }
  }
  store.get_loader().replace_unawaited_load(missing_pages);
}

}  // namespace quorate::storage
