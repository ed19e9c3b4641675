#include "node/upgrade/earlier_payload.h"

#include "base/compression.h"
#include "base/limits.h"
#include "execution/entry.h"

namespace quorate::node {
namespace {

// The types of version 2, which only adds to version 1. Copy any other type here before its encoding changes.
struct Version2Statement {
  std::string text;
  std::vector<sql::Type> parameter_types;
  std::vector<sql::Value> parameters;
  std::string copy_data;
  std::optional<sql::Expectation> expectation;
};

// Of versions 2 and 3, which differ in their statements.
template <typename EarlierStatement>
struct EarlierCommand {
  std::string user;
  std::vector<EarlierStatement> statements;
  bool is_block = false;
  std::string block_request_id;
};

template <typename EarlierStatement>
using EarlierWork =
    std::variant<EarlierCommand<EarlierStatement>, execution::RunJob, execution::ReserveSequence,
                 execution::Reject, execution::Announce, execution::AdvanceRequestHorizon>;

sql::Statement convert_statement(const Version2Statement& statement) {
  return {.text = statement.text,
          .parameter_types = statement.parameter_types,
          .parameters = statement.parameters,
          .copy_data = statement.copy_data,
          .expectation = statement.expectation};
}

sql::Statement convert_statement(const sql::Statement& statement) {
  return statement;
}

template <typename EarlierStatement>
sql::Command convert_command(const EarlierCommand<EarlierStatement>& earlier) {
  sql::Command command{.user = earlier.user,
                       .is_block = earlier.is_block,
                       .block_request_id = earlier.block_request_id,
                       .user_generation = std::nullopt};
  for (const EarlierStatement& statement : earlier.statements) {
    command.statements.push_back(convert_statement(statement));
  }
  return command;
}

template <typename EarlierStatement>
std::string convert_work(std::string_view encoded_work, bool is_announced) {
  using execution::Work;
  return std::visit(
      Overloaded{[](const EarlierCommand<EarlierStatement>& command) {
                   return encode(Work(convert_command(command)));
                 },
                 [&](const execution::Announce& announcement) {
                   if (is_announced) throw DecodeError("an announcement announces another");
                   const std::string work =
                       convert_work<EarlierStatement>(announcement.work, /*is_announced=*/true);
                   return encode(Work(execution::Announce{announcement.id, work}));
                 },
                 [](const execution::RunJob& job) { return encode(Work(execution::RunEarlierJob{job})); },
                 [](const auto& work) { return encode(Work(work)); }},
      decode<EarlierWork<EarlierStatement>>(encoded_work));
}

}  // namespace

Batch convert_earlier_payload(Batch batch) {
  const std::string_view payload = *batch.payload;
  if (batch.kind != BatchKind::kCommands) return batch;
  const bool is_version_3 = payload.starts_with('\3');
  if (!payload.starts_with('\1') && !payload.starts_with('\2') && !is_version_3) return batch;
  const auto convert = is_version_3 ? convert_work<sql::Statement> : convert_work<Version2Statement>;
  const std::string earlier_entries = decompress(payload.substr(1), limits::kMaxPeerMessageBytes);
  std::string entries;
  for (Decoder decoder(earlier_entries); !decoder.is_at_end();) {
    auto entry = decoder.read<execution::Entry>();
    const std::string work = convert(entry.work, /*is_announced=*/false);
    entry.work = work;
    encode_to(entries, entry);
  }
  batch.payload = execution::make_payload(entries);
  return batch;
}

}  // namespace quorate::node
