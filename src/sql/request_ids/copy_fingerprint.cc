#include "sql/request_ids/copy_fingerprint.h"

#include "sql/long_changes/steps.h"

namespace quorate::sql {

Fingerprint compute_copy_fingerprint(const CopyDetails& copy, std::string_view data) {
  Hasher hasher;
  hasher.add_long_text(encode(copy), data);
  return take_fingerprint(hasher);
}

std::optional<Fingerprint> find_other_copy_fingerprint(const CopyDetails& copy, const Statement& statement) {
  if (!statement.step.empty()) {
    const Step step = decode<Step>(statement.step);
    const auto* repetition = std::get_if<RepeatCopy>(&step);
    return repetition != nullptr ? repetition->command_fingerprint : std::nullopt;
  }
  Hasher hasher;
  for (size_t offset = 0; offset < statement.copy_data.size(); offset += kCopyDigestPieceBytes)
    hasher.add_values(std::string_view(statement.copy_data).substr(offset, kCopyDigestPieceBytes));
  return compute_copy_fingerprint(copy, encode(hasher.get_digest()));
}

}  // namespace quorate::sql
