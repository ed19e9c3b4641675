#include "tools/bench/computed/generated_preload.h"

#include <sqlite3.h>

#include "execution/replica.h"
#include "storage/records/checkpoint_records.h"
#include "tools/bench/computed/computed_file.h"
#include "tools/bench/computed/computed_requests.h"
#include "tools/bench/computed/ledger_pages.h"
#include "tools/bench/parallel.h"
#include "tools/bench/request_id_preload.h"

namespace quorate::bench {
namespace {

namespace fs = std::filesystem;
using storage::AlignedPage;
using storage::PageNumber;

// An hour of the burst needs less. Each slot takes 4 bytes of the node's memory.
constexpr uint64_t kMaxOverflowBytes = 64 * kGiB;

// Reads the root from sqlite_schema.
PageNumber find_root_page(const fs::path& database_path, const std::string& name) {
  sqlite3* opened = nullptr;
  sqlite3_open_v2(fmt::format("file:{}?immutable=1", database_path.string()).c_str(), &opened,
                  SQLITE_OPEN_READONLY | SQLITE_OPEN_URI, nullptr);
  const std::unique_ptr<sqlite3, decltype(&sqlite3_close)> database(opened, sqlite3_close);
  PageNumber root = 0;
  const auto store_root = [](void* output, int /*column_count*/, char** values, char** /*names*/) {
    *static_cast<PageNumber*>(output) = std::strtoul(values[0], nullptr, 10);
    return 0;
  };
  // The pragma lets SQLite read definitions that call the server's functions.
  const std::string query =
      fmt::format("PRAGMA writable_schema = ON; SELECT rootpage FROM sqlite_schema WHERE name = '{}'", name);
  if (sqlite3_exec(opened, query.c_str(), store_root, &root, nullptr) != SQLITE_OK)
    throw std::runtime_error(
        fmt::format("cannot read {}: {}", database_path.string(), sqlite3_errmsg(opened)));
  if (root == 0) throw std::runtime_error(fmt::format("{} has no {}", database_path.string(), name));
  return root;
}

void write_root(File& file, const LedgerPages& pages, LedgerTree tree, PageNumber root,
                uint32_t checkpoint_number) {
  constexpr char kLeafFlag = 0x08;
  AlignedPage page{};
  file.read_at(storage::get_page_offset(root), page.bytes);
  const char stored_type = page.bytes[0];
  const bool is_empty = page.bytes[3] == 0 && page.bytes[4] == 0;
  pages.generate_root(tree, page.bytes);
  if (!is_empty || stored_type != (page.bytes[0] | kLeafFlag)) {
    throw std::runtime_error(fmt::format("{} is not empty, or has another key than in the scenario burst",
                                         kLedgerTreeNames[static_cast<size_t>(tree)]));
  }
  storage::seal_page(page.bytes, {root, checkpoint_number});
  file.write_at(storage::get_page_offset(root), page.bytes);
}

void write_header(File& file, const storage::CheckpointManifest& manifest) {
  AlignedPage page{};
  file.read_at(0, page.bytes);
  const auto free_page_count =
      static_cast<uint32_t>(storage::PageSet::deserialize(manifest.free_pages).get_page_count());
  storage::set_header_fields(page.bytes, {manifest.checkpoint_number, manifest.page_count,
                                          storage::get_first_trunk(page.bytes), free_page_count});
  storage::seal_page(page.bytes, {storage::kHeaderPage, manifest.checkpoint_number});
  file.write_at(0, page.bytes);
}

void store_all_pages(File& file, const LedgerPages& pages) {
  constexpr PageNumber kChunkPageCount = 256;
  constexpr size_t kThreadCount = 4;
  const uint64_t size = storage::get_page_offset(pages.get_end_page());
  while (file.get_size() < size) file.resize(std::min(file.get_size() + kGiB, size));
  std::atomic<PageNumber> next_number = pages.get_first_page();
  run_in_parallel(kThreadCount, [&](size_t) {
    std::vector<AlignedPage> chunk;
    for (PageNumber first = 0; (first = next_number.fetch_add(kChunkPageCount)) < pages.get_end_page();) {
      chunk.resize(std::min(kChunkPageCount, pages.get_end_page() - first));
      for (PageNumber index = 0; index < chunk.size(); ++index)
        pages.generate_page(first + index, chunk[index].bytes);
      file.write_at(storage::get_page_offset(first), storage::get_bytes(chunk));
    }
  });
  file.flush();
}

}  // namespace

void generate_preload(const fs::path& state_directory, const GeneratedPreload& preload) {
  FileSystem& file_system = get_posix_file_system();
  const fs::path pages_directory = state_directory / execution::kPagesDirectoryName;
  const fs::path database_path = pages_directory / storage::kDatabaseFileName;
  std::optional<storage::CheckpointManifest> manifest = storage::read_manifest(file_system, pages_directory);
  if (!manifest || !manifest->journal.empty())
    throw std::runtime_error(
        fmt::format("{} is not from a node that has stopped cleanly", state_directory.string()));
  const LedgerPages pages(preload.user_count, manifest->page_count + 1);
  manifest->page_count = pages.get_end_page() - 1;
  const uint64_t needed_bytes =
      preload.slot_bytes != 0 ? preload.slot_bytes : storage::get_page_offset(pages.get_end_page());
  if (const uint64_t free_bytes = fs::space(pages_directory).available; free_bytes < needed_bytes) {
    throw std::runtime_error(fmt::format("the preload needs {} MiB in {}, but {} MiB are free",
                                         needed_bytes / kMiB, pages_directory.string(), free_bytes / kMiB));
  }

  ComputedDatabase database{preload.user_count, pages.get_first_page()};
  if (!preload.overflow_path.empty()) {
    database.overflow_path = fs::absolute(preload.overflow_path);
    if (fs::exists(database.overflow_path))
      throw std::runtime_error(fmt::format("--slot-overflow-file {} exists", database.overflow_path));
    file_system.open_file(database.overflow_path, Caching::kBuffered);
    database.overflow_slot_count =
        std::min<uint64_t>(fs::space(database.overflow_path).available, kMaxOverflowBytes) /
        storage::kPageBytes;
  }

  std::array<PageNumber, kLedgerTreeNames.size()> roots{};
  for (size_t tree = 0; tree < roots.size(); ++tree)
    roots[tree] = find_root_page(database_path, kLedgerTreeNames[tree]);
  const std::unique_ptr<File> file = file_system.open_file(database_path, Caching::kDirect);
  for (size_t tree = 0; tree < roots.size(); ++tree)
    write_root(*file, pages, static_cast<LedgerTree>(tree), roots[tree], manifest->checkpoint_number);
  write_header(*file, *manifest);

  const fs::path records_directory = state_directory / execution::kRecordsDirectoryName;
  storage::revert_records(records_directory, manifest->metadata.position.index);
  if (preload.slot_bytes == 0) {
    store_all_pages(*file, pages);
    store_request_ids(records_directory, preload.request_id_count);
  } else {
    create_computed_file(database_path,
                         {database, std::max<uint64_t>(preload.slot_bytes, kMiB) / storage::kPageBytes});
    add_computed_requests(records_directory, preload.request_id_count);
  }
  storage::write_manifest(file_system, pages_directory, *manifest);
}

}  // namespace quorate::bench
