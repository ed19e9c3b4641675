#include "backup/in_place_comparison.h"

#include <fmt/ranges.h>

#include "backup/progress.h"
#include "node/verification/byte_pacer.h"
#include "node/verification/state_comparison.h"

namespace quorate::backup {
namespace {

namespace protocol = node::snapshot_protocol;

constexpr storage::PageNumber kPagesPerStep = 8192;

class InPlaceComparison {
 public:
  InPlaceComparison(ClusterClient& cluster, const ClusterConfig& config, const std::vector<Source>& sources,
                    const std::set<std::string>& names, size_t max_bytes_per_second, Verification& result)
      : cluster_(cluster), max_bytes_per_second_(max_bytes_per_second), result_(result) {
    for (const std::string& name : names) {
      const auto source = std::ranges::find(sources, name, &Source::name);
      if (source == sources.end()) {
        result_.problems.push_back(describe_omission(name, "it does not answer at its peer_address"));
        continue;
      }
      names_.emplace(make_node_id(config.get_node(name)), name);
      page_count_ =
          std::max<storage::PageNumber>(page_count_, source->state.database_bytes / storage::kPageBytes);
    }
  }

  void compare_records() {
    report_step("comparing the records of {} nodes in place", names_.size());
    const node::StateHashes hashes = collect_hashes(std::nullopt);
    for (const auto& [id, reply] : hashes) {
      ContentDigest& digest = result_.digests[names_.at(id)];
      for (const auto& [part, part_digest] : reply.record_digests) digest.emplace(part, part_digest);
    }
    std::ranges::move(list_differences(result_.digests), std::back_inserter(result_.problems));
    plan_repairs(node::find_dissents(hashes, std::nullopt));
  }

  // Goes on past the ends of the files, while a node has newer pages in memory.
  void compare_pages() {
    std::map<NodeId, storage::PageSet> differing_pages;
    node::BytePacer pacer;
    uint64_t compared_page_count = 0;
    node::StateHashes hashes;
    for (storage::PageNumber begin = 1, known_page_count = 1; begin <= page_count_ || known_page_count > 0;
         begin += kPagesPerStep) {
      const storage::PageRange range{begin, begin + kPagesPerStep};
      hashes = collect_hashes(range);
      if (hashes.empty()) return;
      const std::map<NodeId, node::Dissent> dissents = node::find_dissents(hashes, range);
      for (const auto& [id, dissent] : dissents) differing_pages[id].insert(dissent.pages);
      plan_repairs(dissents);
      known_page_count =
          kPagesPerStep - std::ranges::count(hashes.begin()->second.page_hashes, storage::kUnknownPageHash);
      compared_page_count += known_page_count;
      progress_.report_progress("compared {} of {} MiB", storage::get_page_offset(range.end) / kMiB,
                                uint64_t{page_count_} * storage::kPageBytes / kMiB);
      std::this_thread::sleep_for(
          pacer.add_bytes(known_page_count * storage::kPageBytes, max_bytes_per_second_));
    }
    for (const auto& [id, pages] : differing_pages) {
      result_.problems.push_back(fmt::format("node {} differs in {} pages, from page {} on", names_.at(id),
                                             pages.get_page_count(), *pages.find_at_or_after(0)));
    }
    for (auto& [name, digest] : result_.digests) digest["pages"].item_count = compared_page_count;
    check_layouts(hashes);
    check_damage(hashes);
  }

  // A repair restarts its node, so it comes last.
  void request_repairs() {
    for (const auto& [name, part] : repairs_) cluster_.try_call(name, protocol::StartVerification{part});
  }

 private:
  // Leaves out the nodes that fail, now and later.
  node::StateHashes collect_hashes(const protocol::StatePart& part) {
    std::vector<NodeId> ids;
    for (const auto& [id, name] : names_) {
      if (!failed_ids_.contains(id)) ids.push_back(id);
    }
    node::StateHashes hashes = sampler_.collect_hashes(ids, part, max_bytes_per_second_);
    std::erase_if(hashes, [this](const auto& entry) {
      if (entry.second.error.empty()) return false;
      result_.problems.push_back(describe_omission(names_.at(entry.first), entry.second.error));
      return failed_ids_.insert(entry.first).second;
    });
    return hashes;
  }

  void plan_repairs(const std::map<NodeId, node::Dissent>& dissents) {
    for (const auto& [id, dissent] : dissents) {
      const std::vector<storage::PageNumber> numbers = dissent.pages.list_pages();
      repairs_.emplace_back(names_.at(id), numbers.empty()
                                               ? protocol::StatePart()
                                               : storage::PageRange{numbers.front(), numbers.back() + 1});
    }
  }

  void check_layouts(const node::StateHashes& hashes) {
    std::map<storage::LayoutId, std::vector<std::string>> names_by_layout;
    for (const auto& [id, reply] : hashes) names_by_layout[reply.layout_id].push_back(names_.at(id));
    for (auto& [layout_id, names] : names_by_layout) {
      std::ranges::sort(names);
      if (names_by_layout.size() > 1) {
        result_.problems.push_back(
            fmt::format("{} cannot be compared in place with the other nodes, whose page layout differs; "
                        "give --scratch-dir",
                        fmt::join(names, ", ")));
      }
      result_.layouts.push_back(std::move(names));
    }
  }

  // A damaged page has no hash.
  void check_damage(const node::StateHashes& hashes) {
    for (const auto& [id, reply] : hashes) {
      if (cluster_.try_call(names_.at(id), protocol::QueryDamage{}) == protocol::QueryDamage::Reply::kDamaged)
        result_.problems.push_back(
            fmt::format("node {} has damaged data that it has not repaired", names_.at(id)));
    }
  }

  ClusterClient& cluster_;
  const size_t max_bytes_per_second_;
  Verification& result_;
  std::map<NodeId, std::string> names_;
  std::set<NodeId> failed_ids_;
  std::vector<std::pair<std::string, protocol::StatePart>> repairs_;
  storage::PageNumber page_count_ = 0;
  ProgressReporter progress_;
  node::StateSampler sampler_{[this](NodeId id, node::SnapshotClient::Options options) {
                                return cluster_.make_snapshot_client(names_.at(id), std::move(options));
                              },
                              [](Duration duration) {
                                throw_if_interrupted();
                                std::this_thread::sleep_for(duration);
                              }};
};

}  // namespace

void compare_in_place(ClusterClient& cluster, const ClusterConfig& config, const std::vector<Source>& sources,
                      const std::set<std::string>& names, size_t max_bytes_per_second, Verification& result) {
  InPlaceComparison comparison(cluster, config, sources, names, max_bytes_per_second, result);
  comparison.compare_records();
  comparison.compare_pages();
  comparison.request_repairs();
}

}  // namespace quorate::backup
