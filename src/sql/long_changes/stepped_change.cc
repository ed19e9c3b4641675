#include "sql/long_changes/stepped_change.h"

#include <absl/strings/escaping.h>

#include <bit>

#include "dialect/syntax/ascii.h"
#include "sql/hasher.h"

namespace quorate::sql {
namespace {

constexpr const char* kChangeNeeded = "55Q01";

}  // namespace

bool ChangeRequest::follows_table(std::string_view name) const {
  return equals_ignoring_case(table, name) || equals_ignoring_case(referenced_table, name);
}

int64_t ChangeRequest::compute_id() const {
  Hasher hasher;
  hasher.add_values(*this);
  return (std::bit_cast<std::array<int64_t, 2>>(hasher.take_digest())[0] & INT64_MAX) | 1;
}

void set_change_options(Statement& statement, const ChangeOptions& options) {
  std::erase_if(statement.settings,
                [](const SessionSetting& setting) { return setting.name == kChangeOptionsSetting; });
  statement.settings.push_back({kChangeOptionsSetting, absl::BytesToHexString(encode(options))});
}

std::optional<ChangeOptions> find_change_options(std::span<const SessionSetting> settings) {
  // A client can set a custom setting of this name, but the session's own comes last.
  if (settings.empty() || settings.back().name != kChangeOptionsSetting) return std::nullopt;
  return decode<ChangeOptions>(absl::HexStringToBytes(settings.back().value));
}

Error make_change_needed_error(const NeededChange& needed) {
  return {.sqlstate = kChangeNeeded,
          .message = "the statement needs a schema change in steps",
          .routine = absl::BytesToHexString(encode(needed))};
}

std::optional<NeededChange> find_needed_change(const std::optional<Error>& error) {
  if (!error || error->sqlstate != kChangeNeeded || error->routine.empty()) return std::nullopt;
  return decode<NeededChange>(absl::HexStringToBytes(error->routine));
}

}  // namespace quorate::sql
