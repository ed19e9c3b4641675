#include "tools/bench/statement_sender.h"

#include "tools/bench/receipt.h"

namespace quorate::bench {
namespace {

constexpr uint32_t kInt8 = 20;
constexpr uint32_t kText = 25;
constexpr const char* kWriteName = "write";
constexpr std::array<const char*, kReadStatements.size()> kReadNames = {"account", "summary", "receipts"};

std::string_view get_text(const fmt::format_int& number) {
  return {number.data(), number.size()};
}

}  // namespace

void send_setup_statements(Pipeline& pipeline, const Schema& schema, Channel channel) {
  // A linearizable read succeeds only on a node that can reach a master.
  pipeline.send_statement("SELECT receipt_count FROM accounts WHERE user_id = 0");
  for (const std::string& statement : schema.session_statements) pipeline.send_statement(statement);
  if (channel == Channel::kLowPriorityWrite) pipeline.send_statement("SET quorate.priority = 'low'");
  if (channel == Channel::kSessionRead) pipeline.send_statement("SET quorate.read_consistency = 'session'");

  const Request request{.channel = channel};
  if (request.is_write()) {
    pipeline.prepare_statement(kWriteName, schema.write_statement,
                               std::array{kInt8, kInt8, kText, kText, kText, kInt8, kText, kText});
  } else if (request.is_read()) {
    for (size_t index = 0; index < kReadStatements.size(); ++index) {
      pipeline.prepare_statement(kReadNames[index], kReadStatements[index], std::array{kInt8});
    }
  }
}

void send_write(Pipeline& pipeline, const LoadState& state, uint32_t user_id, uint64_t receipt_id) {
  thread_local Receipt receipt;
  generate_receipt(state.options.seed, receipt_id, receipt);
  pipeline.send_prepared(
      kWriteName,
      std::array<std::string_view, 8>{
          get_text(fmt::format_int(user_id)), get_text(fmt::format_int(receipt_id)), receipt.spent_on,
          receipt.merchant, receipt.category, get_text(fmt::format_int(receipt.amount_cents)), receipt.note,
          generate_request_id(state.request_id_nonce, receipt_id).data()});
}

void send_read(Pipeline& pipeline, const Request& request) {
  if (request.channel == Channel::kSessionRead) {
    pipeline.send_statement(
        fmt::format("SET quorate.min_commit_index = {}", request.expectation.commit_index));
  }
  pipeline.send_prepared(kReadNames[static_cast<size_t>(request.query)],
                         std::array{get_text(fmt::format_int(request.expectation.user_id))});
}

}  // namespace quorate::bench
