// PostgreSQL's index methods. No answer depends on the method, so all are accepted.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace quorate::sql {

struct IndexMethod {
  std::string_view name;
  int64_t oid;
  // A B-tree serves the searches of the method. Otherwise the index is empty, and its searches scan the
  // table.
  bool has_entries;
};

inline constexpr auto kIndexMethods = std::to_array<IndexMethod>({{"btree", 403, true},
                                                                  {"hash", 405, true},
                                                                  {"brin", 3580, true},
                                                                  {"gin", 2742, false},
                                                                  {"gist", 783, false}});

}  // namespace quorate::sql
