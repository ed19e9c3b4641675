#include "storage/pages/tree_walk.h"

#include "base/error.h"

namespace quorate::storage {
namespace {

constexpr size_t kMaxDepth = 20;  // As in SQLite. Only a cycle is deeper.

std::vector<PageReference> read_links(PageTransaction& transaction, PageReference reference) {
  PageBytes page;
  transaction.read_page(reference.number, page);
  try {
    return parse_page_links(page, reference).references;
  } catch (const CorruptionError&) {
    return {};
  }
}

}  // namespace

std::vector<PageNumber> TreeWalk::take_pages(PageTransaction& transaction, size_t max_count) {
  std::vector<PageNumber> numbers;
  std::vector<std::vector<PageReference>> links;  // Of the first pages of `path`.
  while (!path.empty() && numbers.size() < max_count) {
    while (links.size() < path.size()) links.push_back(read_links(transaction, path[links.size()].page));
    Level& level = path.back();
    const std::vector<PageReference>& children = links.back();
    if (!level.page.is_overflow && level.link_index < children.size() && path.size() <= kMaxDepth) {
      path.push_back({children[level.link_index++]});
      continue;
    }
    numbers.push_back(level.page.number);
    if (level.page.is_overflow && !children.empty()) {
      level.page = children.front();
    } else {
      path.pop_back();
    }
    links.pop_back();
  }
  return numbers;
}

}  // namespace quorate::storage
