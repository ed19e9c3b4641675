#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace quorate {

struct LibraryVersion {
  std::string name;
  std::string version;

  bool operator==(const LibraryVersion&) const = default;
};

// All that the result of a command depends on, apart from the data and its log entry.
struct Semantics {
  // The log payload's version, which also numbers the meaning of SQL. 0 in files that record no semantics.
  uint32_t version = 0;
  std::vector<LibraryVersion> libraries;

  bool operator==(const Semantics&) const = default;
};

// Names each part of `expected` that differs in `actual`, with both values. Empty if there is none.
std::string describe_differences(const Semantics& actual, const Semantics& expected);

}  // namespace quorate
