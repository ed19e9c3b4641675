#include "node/upgrade/confirmed_definitions.h"

#include "node/upgrade/earlier_payload.h"
#include "sql/earlier_digests.h"
#include "sql/schema/legacy_source.h"

namespace quorate::node {
namespace {

bool can_translate_again(const execution::Entry& entry) {
  const auto work = decode<execution::Work>(entry.work);
  const auto* command = std::get_if<sql::Command>(&work);
  return command != nullptr && sql::has_only_definitions(*command) &&
         std::ranges::none_of(command->statements, sql::may_have_legacy_meaning, &sql::Statement::text);
}

}  // namespace

std::set<Index> find_confirmed_definitions(const BatchReader& read_batches, Index first_index,
                                           Index last_index) {
  std::map<Index, Term> definition_terms;
  std::set<Index> confirmed_indexes;
  visit_batches(read_batches, first_index, last_index, [&](const Batch& batch) {
    if (batch.kind != BatchKind::kCommands) return;
    const execution::DecodedPayload payload = execution::decode_payload(convert_earlier_payload(batch));
    for (size_t offset = 0; offset < payload.entries.size(); ++offset) {
      const execution::Entry& entry = payload.entries[offset];
      const Index index = batch.first_index + offset;
      // A later master attributes the writes that it has discarded to the last command that it kept.
      const auto dependency = definition_terms.find(index - entry.dependency_distance);
      if (dependency != definition_terms.end() && dependency->second == batch.term)
        confirmed_indexes.insert(dependency->first);
      if (can_translate_again(entry)) definition_terms.emplace(index, batch.term);
    }
  });
  return confirmed_indexes;
}

}  // namespace quorate::node
