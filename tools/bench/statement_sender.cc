#include "tools/bench/statement_sender.h"

#include "tools/bench/receipt.h"

namespace quorate::bench {
namespace {

constexpr uint32_t kInt8 = 20;
constexpr uint32_t kInt4 = 23;
constexpr uint32_t kText = 25;
constexpr const char* kWriteName = "write";
constexpr std::array<const char*, kBlockStatements.size()> kBlockNames = {"receipt", "account", "enqueue"};
constexpr std::array<const char*, kReadStatements.size()> kReadNames = {"account", "summary", "receipts"};

std::string_view get_text(const fmt::format_int& number) {
  return {number.data(), number.size()};
}

// Valid until the thread's next call.
const Receipt& get_receipt(const LoadState& state, uint64_t receipt_id) {
  thread_local Receipt receipt;
  generate_receipt(state.options.seed, receipt_id, receipt);
  return receipt;
}

// The parameters are the receipt's columns, and `request_id` unless it is empty.
void send_receipt(Pipeline& pipeline, std::string_view statement_name, const Receipt& receipt,
                  uint32_t user_id, uint64_t receipt_id, std::string_view request_id) {
  const fmt::format_int user(user_id);
  const fmt::format_int id(receipt_id);
  const fmt::format_int amount(receipt.amount_cents);
  const std::array<std::string_view, 8> parameters = {get_text(user),   get_text(id),     receipt.spent_on,
                                                      receipt.merchant, receipt.category, get_text(amount),
                                                      receipt.note,     request_id};
  pipeline.send_prepared(statement_name, std::span(parameters).first(request_id.empty() ? 7 : 8));
}

}  // namespace

void send_setup_statements(Pipeline& pipeline, const Schema& schema, Channel channel) {
  // A linearizable read succeeds only on a node that can reach a master.
  pipeline.send_statement("SELECT receipt_count FROM accounts WHERE user_id = 0");
  for (const std::string& statement : schema.session_statements) pipeline.send_statement(statement);
  if (channel == Channel::kLowPriorityWrite) pipeline.send_statement("SET quorate.priority = 'low'");
  if (channel == Channel::kSessionRead) pipeline.send_statement("SET quorate.read_consistency = 'session'");

  const Request request{.channel = channel};
  if (request.is_write() && schema.writes_in_blocks) {
    for (size_t index = 0; index < kBlockStatements.size(); ++index)
      pipeline.prepare_statement(kBlockNames[index], kBlockStatements[index], {});
  } else if (request.is_write()) {
    pipeline.prepare_statement(kWriteName, schema.write_statement,
                               std::array{kInt4, kInt8, kText, kText, kText, kInt4, kText, kText});
  } else if (request.is_read()) {
    for (size_t index = 0; index < kReadStatements.size(); ++index) {
      pipeline.prepare_statement(kReadNames[index], kReadStatements[index], std::array{kInt4});
    }
  }
}

void send_write(Pipeline& pipeline, const LoadState& state, uint32_t user_id, uint64_t receipt_id) {
  send_receipt(pipeline, kWriteName, get_receipt(state, receipt_id), user_id, receipt_id,
               generate_request_id(state.request_id_nonce, receipt_id).data());
}

void send_block_step(Pipeline& pipeline, const LoadState& state, Request& request, uint32_t user_id,
                     uint64_t receipt_id) {
  const fmt::format_int user(user_id);
  switch (request.block_step) {
    case BlockStep::kBegin:
      return pipeline.send_statement("BEGIN");
    case BlockStep::kSetRequestId:
      return pipeline.send_statement(
          fmt::format("SET LOCAL quorate.request_id = '{}'",
                      generate_request_id(state.request_id_nonce, receipt_id).data()));
    case BlockStep::kInsertReceipt: {
      const Receipt& receipt = get_receipt(state, receipt_id);
      request.amount_cents = receipt.amount_cents;
      return send_receipt(pipeline, kBlockNames[0], receipt, user_id, receipt_id, "");
    }
    case BlockStep::kUpdateAccount:
      return pipeline.send_prepared(
          kBlockNames[1], std::array{get_text(user), get_text(fmt::format_int(request.amount_cents))});
    case BlockStep::kEnqueue:
      return pipeline.send_prepared(kBlockNames[2], std::array{get_text(user)});
    case BlockStep::kCommit:
      return pipeline.send_statement("COMMIT");
    case BlockStep::kRollback:
      return pipeline.send_statement("ROLLBACK");
  }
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
