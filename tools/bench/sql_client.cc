#include "tools/bench/sql_client.h"

#include <thread>

#include "pgwire/protocol/message_writer.h"
#include "tools/bench/login.h"

namespace quorate::bench {
namespace {

constexpr auto kRetryDelay = std::chrono::milliseconds(100);

}  // namespace

SqlResult SqlClient::execute(const std::string& statement, std::string_view copy_data) {
  const TimePoint deadline = Clock::now() + timeout_;
  while (true) {
    try {
      return execute_once(statement, copy_data, deadline);
    } catch (const SqlError& error) {
      const std::string& node = nodes_[node_index_].name;
      const Failure failure = classify_failure(error.get_sqlstate());
      if (failure == Failure::kUnknown || failure == Failure::kUnavailable) {
        connection_.reset();
        node_index_ = (node_index_ + 1) % nodes_.size();
      }
      if (failure == Failure::kPermanent || Clock::now() >= deadline) {
        throw SqlError(error.get_sqlstate(),
                       fmt::format("node {}: {} (statement: {:.80})", node, error.what(), statement));
      }
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

SqlResult SqlClient::execute_once(const std::string& statement, std::string_view copy_data,
                                  TimePoint deadline, const LineHandler& on_line) {
  if (!connection_) connection_ = open_connection(topology_, nodes_[node_index_]);
  std::string& output = connection_->get_output();
  pgwire::MessageWriter(output, 'Q').add_string(statement).finish();
  SqlResult result;
  while (true) {
    const ServerMessage message = connection_->wait_for_message(deadline);
    if (message.type == ReplyType::kReadyForQuery) break;
    if (message.type == ReplyType::kDataRow) result.add_row(message.body);
    if (message.type == ReplyType::kError) result.set_error(message.body);
    if (message.type == ReplyType::kCopyData) on_line(message.body);
    if (message.type == ReplyType::kCopyIn) {
      pgwire::MessageWriter(output, 'd').add_bytes(copy_data).finish();
      pgwire::MessageWriter(output, 'c').finish();
    }
  }
  if (result.is_error()) {
    throw SqlError(result.get_sqlstate(),
                   fmt::format("{} {}", result.get_sqlstate(), result.get_error_message()));
  }
  return result;
}

}  // namespace quorate::bench
