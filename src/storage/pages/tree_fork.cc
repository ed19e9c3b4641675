#include "storage/pages/tree_fork.h"

#include <boost/endian/conversion.hpp>

#include "storage/pages/page_links.h"

namespace quorate::storage {

// Gives each shared page that the transaction has written a new number, and so its ancestors too. Every
// ancestor has been read, so the search follows only the pages that the transaction has touched.
class TreeFork::Relocation {
 public:
  Relocation(PageTransaction& transaction, ForkPages& pages) : transaction_(transaction), pages_(pages) {}

  bool move_shared_pages(std::span<const ForkedTree> trees, PageNumber exempt_root) {
    std::vector<PageNumber> written;
    for (const PageWrite& write : transaction_.overlay_.get_pages()) written.push_back(write.number);
    for (const PageNumber number : written) {
      if (is_shared(number)) unmoved_pages_.insert(number);
    }
    for (const ForkedTree& tree : trees) unmoved_pages_.erase(tree.root);
    if (unmoved_pages_.contains(exempt_root) &&
        count_child_pages(*transaction_.overlay_.find_page(exempt_root)->contents) == 0)
      unmoved_pages_.erase(exempt_root);
    if (unmoved_pages_.empty()) return true;

    touched_pages_.insert(transaction_.read_set_.begin(), transaction_.read_set_.end());
    touched_pages_.insert(written.begin(), written.end());
    // Leaves are expensive to parse, and only an update in place writes a shared overflow page.
    for (const bool follows_overflow : {false, true}) {
      for (const ForkedTree& tree : trees) {
        if (!unmoved_pages_.empty() && touched_pages_.contains(tree.root))
          update_links({tree.root}, follows_overflow, /*depth=*/0);
      }
    }
    return unmoved_pages_.empty();
  }

  // Moves the written page `number` to `new_number`, or to a new page if that is 0. Returns its number.
  PageNumber move_page(PageNumber number, PageNumber new_number = 0) {
    PageBuffer contents = std::move(transaction_.overlay_.find_page(number)->contents);
    transaction_.overlay_.erase_page(number);
    if (new_number == 0) {
      new_number = transaction_.pop_free_page();
      transaction_.allocated_pages_.insert(new_number);
    }
    transaction_.add_to_overlay(new_number).contents = std::move(contents);
    return new_number;
  }

 private:
  static constexpr int kMaxDepth = 20;  // As in SQLite.

  bool is_shared(PageNumber number) {
    return !transaction_.allocated_pages_.contains(number) && !pages_.is_owned(number);
  }

  // Returns the number that the page has afterwards.
  PageNumber move_if_shared(PageNumber number) {
    if (transaction_.overlay_.find_page(number) == nullptr || !is_shared(number)) return number;
    unmoved_pages_.erase(number);
    pages_.add_replaced(number);
    const PageNumber new_number = move_page(number);
    touched_pages_.insert(new_number);
    return new_number;
  }

  void write_link(PageNumber number, size_t offset, PageNumber target) {
    PageBytes page;
    transaction_.read_page(number, page);
    boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(&page[offset]), target);
    transaction_.write_page(number, page);
  }

  // A chain may have thousands of pages, so this does not recurse.
  PageNumber move_overflow_chain(PageNumber first) {
    std::vector<PageNumber> chain;
    PageBytes page;
    for (PageNumber number = first; touched_pages_.contains(number) && chain.size() < touched_pages_.size();
         number = boost::endian::load_big_u32(reinterpret_cast<unsigned char*>(page.data()))) {
      transaction_.read_page(chain.emplace_back(number), page);
    }
    for (size_t index = chain.size() - 1; index > 0; --index) {
      if (const PageNumber moved = move_if_shared(chain[index]); moved != chain[index])
        write_link(chain[index - 1], 0, moved);
    }
    return move_if_shared(first);
  }

  // Moves what lies below the b-tree page.
  void update_links(PageReference reference, bool follows_overflow, int depth) {
    PageBytes page;
    transaction_.read_page(reference.number, page);
    if (depth == kMaxDepth || (!follows_overflow && count_child_pages(page) == 0)) return;
    const PageLinks links = parse_page_links(page, reference);
    bool has_changed = false;
    for (size_t index = 0; index < links.references.size(); ++index) {
      const PageReference link = links.references[index];
      if (!touched_pages_.contains(link.number) || (link.is_overflow && !follows_overflow)) continue;
      if (!link.is_overflow) update_links(link, follows_overflow, depth + 1);
      const PageNumber moved =
          link.is_overflow ? move_overflow_chain(link.number) : move_if_shared(link.number);
      if (moved == link.number) continue;
      boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(&page[links.offsets[index]]), moved);
      has_changed = true;
    }
    if (has_changed) transaction_.write_page(reference.number, page);
  }

  PageTransaction& transaction_;
  ForkPages& pages_;
  absl::flat_hash_set<PageNumber> touched_pages_;
  absl::flat_hash_set<PageNumber> unmoved_pages_;  // Those that were written and shared at the start.
};

void TreeFork::enter_fork(PageTransaction& transaction, const ForkedTree& tree) {
  if (tree.fork_root == 0 && !tree.starts_empty) return;
  PageBytes page;
  transaction.read_page(tree.fork_root != 0 ? tree.fork_root : tree.root, page);
  if (tree.fork_root == 0) clear_root_page(page);
  transaction.write_page(tree.root, page);
}

void TreeFork::leave_fork(PageTransaction& transaction, const ForkedTree& tree) {
  transaction.overlay_.erase_page(tree.root);
}

bool TreeFork::store_forks(PageTransaction& transaction, std::span<ForkedTree> trees, PageNumber exempt_root,
                           ForkPages& pages) {
  transaction.has_unwritten_changes_ = true;
  Relocation relocation(transaction, pages);
  if (!relocation.move_shared_pages(trees, exempt_root)) return false;
  for (ForkedTree& tree : trees) {
    if (transaction.overlay_.find_page(tree.root) != nullptr)
      tree.fork_root = relocation.move_page(tree.root, tree.fork_root);
  }
  std::erase_if(transaction.freed_pages_, [&](PageNumber number) {
    const bool is_shared = !pages.is_owned(number);
    is_shared ? pages.add_replaced(number) : pages.set_owned(number, false);
    return is_shared;
  });
  // The order of a hash set differs between processes.
  std::vector<PageNumber> allocated(transaction.allocated_pages_.begin(), transaction.allocated_pages_.end());
  std::ranges::sort(allocated);
  for (const PageNumber number : allocated) pages.set_owned(number, true);
  return true;
}

}  // namespace quorate::storage
