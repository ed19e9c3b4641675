#include "node/upgrade/tree_repair.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <sqlite3.h>

#include <boost/dynamic_bitset.hpp>
#include <boost/endian/conversion.hpp>

#include "base/check.h"
#include "base/error.h"
#include "execution/replica.h"
#include "storage/pages/page_links.h"

namespace quorate::node {
namespace {

using storage::AlignedPage;
using storage::DatabaseFile;
using storage::kHeaderPage;
using storage::PageLinks;
using storage::PageNumber;
using storage::PageReference;
using storage::PageSpan;

// The root pages of one table or index.
struct RootPair {
  PageNumber target = 0;
  PageNumber donor = 0;  // 0 if it is unknown.
};

// Each takes about 40 bytes of memory.
constexpr size_t kMaxCopiedPageCount = size_t{1} << 20;

// Returns nullopt if the page is damaged.
std::optional<PageLinks> read_links(DatabaseFile& file, PageReference reference) {
  try {
    AlignedPage page{};
    file.read_pages(reference.number, page.bytes);
    return storage::parse_page_links(page.bytes, reference);
  } catch (const CorruptionError&) {
    return std::nullopt;
  }
}

class PageRepair {
 public:
  PageRepair(DatabaseFile& target, DatabaseFile& donor) : target_(target), donor_(donor) {}

  void repair_tree(RootPair roots) {
    std::vector<PathStep> path;
    const auto visit_page = [&](PageReference reference) {
      if (reference.number >= reached_pages_.size() || reached_pages_.test_set(reference.number))
        throw CorruptionError(
            fmt::format("page {} is out of range, or has two references", reference.number));
      if (std::optional<PageLinks> links = read_links(target_, reference)) {
        path.push_back({reference, std::move(links->references)});
      } else if (const auto source = find_counterpart(roots.donor, path);
                 !source || !plan_copy(*source, reference.number)) {
        ++damaged_page_count_;
      }
    };
    for (visit_page({roots.target}); !path.empty();) {
      if (PathStep& step = path.back(); step.visited_count < step.children.size()) {
        visit_page(step.children[step.visited_count++]);
      } else {
        path.pop_back();
      }
    }
  }

  size_t write_checkpoint() {
    std::vector<PageNumber> written;
    written.reserve(sources_.size());
    for (const auto& [number, source] : sources_) written.push_back(number);
    const storage::CheckpointPlan plan = plan_checkpoint(checkpoint_->layout, written, list_freed_pages());
    target_.commit_checkpoint(
        checkpoint_->metadata, plan,
        [this](PageNumber number, PageSpan output) { format_page(number, output); }, storage::skip_pacing);
    target_.apply_journal(storage::skip_pacing);
    return damaged_page_count_;
  }

 private:
  struct PathStep {
    PageReference page;
    std::vector<PageReference> children;
    size_t visited_count = 0;  // The path continues through the last of these.
  };

  std::optional<PageReference> find_counterpart(PageNumber donor_root, const std::vector<PathStep>& path) {
    if (donor_root == 0) return std::nullopt;
    PageReference counterpart{donor_root};
    for (const PathStep& step : path) {
      const std::optional<PageLinks> own = read_links(target_, step.page);
      const std::optional<PageLinks> other = read_links(donor_, counterpart);
      if (!own || !other || own->contents != other->contents || own->offsets.size() != other->offsets.size())
        return std::nullopt;
      counterpart = other->references[step.visited_count - 1];
    }
    return counterpart;
  }

  // `source` replaces page `number`, and its descendants extend the file. Returns false if one is damaged.
  bool plan_copy(PageReference source, PageNumber number) {
    std::vector<PageReference> pages{source};
    for (size_t index = 0; index < pages.size(); ++index) {
      const std::optional<PageLinks> links = read_links(donor_, pages[index]);
      if (!links || sources_.size() + pages.size() > kMaxCopiedPageCount) return false;
      pages.insert(pages.end(), links->references.begin(), links->references.end());
    }
    if (last_number_ + pages.size() >= storage::kMaxPageCount) return false;
    for (const PageReference& page : pages) {
      if (page.number != source.number)
        number = ++last_number_ == storage::kLockBytePage ? ++last_number_ : last_number_;
      sources_[number] = page;
      numbers_by_source_[page.number] = number;
    }
    return true;
  }

  // The descendants of the replaced pages. Also the pages that are free already, which renews their trunks.
  storage::PageSet list_freed_pages() const {
    storage::PageSet pages = checkpoint_->layout.free_pages;
    for (PageNumber number = 1; number < reached_pages_.size() && damaged_page_count_ == 0; ++number) {
      if (!reached_pages_[number] && number != storage::kLockBytePage) pages.insert(number);
    }
    return pages;
  }

  void format_page(PageNumber number, PageSpan output) {
    AlignedPage page{};
    if (const auto source = sources_.find(number); source == sources_.end()) {
      target_.read_pages(number, page.bytes);
    } else {
      donor_.read_pages(source->second.number, page.bytes);
      const PageLinks links = storage::parse_page_links(page.bytes, source->second);
      for (size_t index = 0; index < links.offsets.size(); ++index) {
        boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(&page.bytes[links.offsets[index]]),
                                     numbers_by_source_.at(links.references[index].number));
      }
    }
    std::ranges::copy(page.bytes, output.begin());
  }

  DatabaseFile& target_;
  DatabaseFile& donor_;
  const std::shared_ptr<const DatabaseFile::Checkpoint> checkpoint_ = target_.get_checkpoint();
  PageNumber last_number_ = checkpoint_->layout.page_count;
  boost::dynamic_bitset<> reached_pages_{size_t{last_number_} + 1};
  absl::btree_map<PageNumber, PageReference> sources_;  // The donor's page for each page to write.
  absl::flat_hash_map<PageNumber, PageNumber> numbers_by_source_;
  size_t damaged_page_count_ = 0;
};

// Returns the root page of each table and index by name, or nullopt if the schema is damaged.
std::optional<std::map<std::string, storage::PageNumber>> read_roots(
    const std::filesystem::path& pages_directory) {
  std::map<std::string, storage::PageNumber> roots;
  const auto add_row = [](void* context, int /*column_count*/, char** values, char** /*names*/) {
    (*static_cast<decltype(roots)*>(context))[values[0]] = std::stoul(values[1]);
    return 0;
  };
  sqlite3* handle = nullptr;
  int code = sqlite3_open_v2((pages_directory / storage::kDatabaseFileName).c_str(), &handle,
                             SQLITE_OPEN_READONLY, "unix-none");
  if (code == SQLITE_OK) {
    code = sqlite3_exec(handle, "SELECT name, rootpage FROM sqlite_schema WHERE rootpage > 0", add_row,
                        &roots, nullptr);
  }
  sqlite3_close(handle);
  return code == SQLITE_OK ? std::optional(std::move(roots)) : std::nullopt;
}

}  // namespace

bool replace_damaged_pages(const std::filesystem::path& directory,
                           const std::filesystem::path& donor_directory) {
  const std::filesystem::path target_path = directory / execution::kPagesDirectoryName;
  const std::filesystem::path donor_path = donor_directory / execution::kPagesDirectoryName;
  DatabaseFile target(get_posix_file_system(), target_path);
  const auto target_roots = read_roots(target_path);
  auto donor_roots = read_roots(donor_path);
  if (!target_roots || !donor_roots) return false;
  DatabaseFile donor(get_posix_file_system(), donor_path);
  QUORATE_CHECK(target.get_checkpoint()->metadata.position == donor.get_checkpoint()->metadata.position);
  PageRepair repair(target, donor);
  repair.repair_tree({kHeaderPage});  // The schema's rows hold page numbers, so the donor's are of no use.
  for (const auto& [name, root] : *target_roots) repair.repair_tree({root, (*donor_roots)[name]});
  return repair.write_checkpoint() == 0;
}

}  // namespace quorate::node
