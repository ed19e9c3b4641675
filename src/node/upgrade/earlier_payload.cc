#include "node/upgrade/earlier_payload.h"

#include <algorithm>

#include "base/compression.h"
#include "base/limits.h"
#include "execution/entry.h"

namespace quorate::node {
namespace {

// The types of version 4. Copy any other type here before its encoding changes.
struct EarlierExpectation {
  std::optional<int64_t> time_us;
  std::optional<sql::RandomSeed> random_seed;
  std::vector<sql::SequenceValue> sequence_values;
  sql::Digest result_digest{};
};

struct EarlierStatement {
  std::string text;
  std::vector<sql::Type> parameter_types;
  std::vector<sql::Value> parameters;
  std::string copy_data;
  std::optional<EarlierExpectation> expectation;
  std::string time_zone;
};

struct EarlierCommand {
  std::string user;
  std::vector<EarlierStatement> statements;
  bool is_block = false;
  std::string block_request_id;
  std::optional<int64_t> user_generation;
  uint32_t block_request_index = 0;
};

struct EarlierAnnounce {
  execution::CommandId id;
  std::string_view work;
};

using EarlierWork = std::variant<EarlierCommand, execution::RunJob, execution::ReserveSequence,
                                 execution::Reject, EarlierAnnounce, execution::AdvanceRequestHorizon>;

struct EarlierEntry {
  execution::CommandId id;
  std::string_view work;
  std::string_view inputs;
  uint32_t dependency_distance = 0;
  execution::ShortDigest digest{};
};

sql::Statement convert_statement(const EarlierStatement& earlier) {
  sql::Statement statement{.text = earlier.text,
                           .parameter_types = earlier.parameter_types,
                           .parameters = earlier.parameters,
                           .copy_data = earlier.copy_data,
                           .time_zone = earlier.time_zone};
  if (const auto& expectation = earlier.expectation) {
    statement.expectation = {.time_us = expectation->time_us,
                             .random_seed = expectation->random_seed,
                             .sequence_values = expectation->sequence_values,
                             .result_digest = expectation->result_digest};
  }
  return statement;
}

sql::Command convert_command(const EarlierCommand& earlier) {
  sql::Command command{.user = earlier.user,
                       .is_block = earlier.is_block,
                       .block_request_id = earlier.block_request_id,
                       .user_generation = earlier.user_generation,
                       .block_request_index = earlier.block_request_index};
  std::ranges::transform(earlier.statements, std::back_inserter(command.statements), convert_statement);
  return command;
}

std::string convert_work(std::string_view encoded_work, bool is_announced) {
  using execution::Work;
  return std::visit(
      Overloaded{[](const EarlierCommand& command) { return encode(Work(convert_command(command))); },
                 [&](const EarlierAnnounce& announcement) {
                   if (is_announced) throw DecodeError("an announcement announces another");
                   const std::string work = convert_work(announcement.work, /*is_announced=*/true);
                   return encode(Work(execution::Announce{announcement.id, work}));
                 },
                 [](const auto& work) { return encode(Work(work)); }},
      decode<EarlierWork>(encoded_work));
}

// Its entries have the current encoding. Their reserved pages do not apply, since the state has been
// migrated.
SharedBytes convert_payload_5(Batch batch) {
  std::string payload = *batch.payload;
  payload.front() = execution::kPayloadVersion;
  batch.payload = make_shared_bytes(std::move(payload));
  const std::string_view entries = execution::decode_payload_header(batch).compressed_entries;
  return execution::make_payload(storage::kUnknownLayoutId,
                                 decompress(entries, limits::kMaxPeerMessageBytes));
}

}  // namespace

Batch convert_earlier_payload(Batch batch) {
  const std::string_view payload = *batch.payload;
  if (batch.kind != BatchKind::kCommands) return batch;
  if (payload.starts_with('\5')) {
    batch.payload = convert_payload_5(batch);
    return batch;
  }
  if (!payload.starts_with('\4')) return batch;
  const std::string earlier_entries = decompress(payload.substr(1), limits::kMaxPeerMessageBytes);
  std::string entries;
  for (Decoder decoder(earlier_entries); !decoder.is_at_end();) {
    const auto earlier = decoder.read<EarlierEntry>();
    const std::string work = convert_work(earlier.work, /*is_announced=*/false);
    encode_to(entries, execution::Entry{.id = earlier.id,
                                        .work = work,
                                        .inputs = earlier.inputs,
                                        .dependency_distance = earlier.dependency_distance,
                                        .digest = earlier.digest});
  }
  batch.payload = execution::make_payload(storage::kUnknownLayoutId, entries);
  return batch;
}

}  // namespace quorate::node
