#include "base/semantics.h"

#include <fmt/format.h>

#include <algorithm>

namespace quorate {

std::string describe_differences(const Semantics& actual, const Semantics& expected) {
  if (actual.version == 0 && expected.version != 0) return "the semantics of an earlier release";
  if (actual.version != expected.version)
    return fmt::format("semantics version {} instead of {}", actual.version, expected.version);
  std::vector<std::string> differences;
  for (const auto& [name, expected_version] : expected.libraries) {
    const auto library = std::ranges::find(actual.libraries, name, &LibraryVersion::name);
    const std::string version = library == actual.libraries.end() ? "" : library->version;
    if (version != expected_version)
      differences.push_back(fmt::format("{} {:?} instead of {:?}", name, version, expected_version));
  }
  return fmt::to_string(fmt::join(differences, ", "));
}

}  // namespace quorate
