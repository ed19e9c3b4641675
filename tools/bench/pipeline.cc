#include "tools/bench/pipeline.h"

#include <charconv>

#include "pgwire/protocol/message_reader.h"
#include "pgwire/protocol/message_writer.h"

namespace quorate::bench {

using pgwire::MessageWriter;

void Pipeline::prepare_statement(std::string_view name, std::string_view statement,
                                 std::span<const uint32_t> parameter_type_ids) {
  MessageWriter parse(connection_.get_output(), 'P');
  parse.add_string(name).add_string(statement).add_int16(parameter_type_ids.size());
  for (const uint32_t type_id : parameter_type_ids) parse.add_int32(type_id);
  parse.finish();
}

// It uses the unnamed portal, and text format for parameters and results.
void Pipeline::send_prepared(std::string_view name, std::span<const std::string_view> parameters) {
  MessageWriter bind(connection_.get_output(), 'B');
  bind.add_string("").add_string(name).add_int16(0).add_int16(parameters.size());
  for (const std::string_view parameter : parameters) bind.add_int32(parameter.size()).add_bytes(parameter);
  bind.add_int16(0).finish();
  MessageWriter(connection_.get_output(), 'E').add_string("").add_int32(0).finish();
}

void Pipeline::send_statement(std::string_view statement) {
  prepare_statement("", statement, {});
  send_prepared("", {});
}

void Pipeline::end_request(const Request& request) {
  in_flight_.push_back(request);
  MessageWriter(connection_.get_output(), 'S').finish();
}

bool Pipeline::flush_output() {
  try {
    return connection_.flush_output();
  } catch (const SqlError&) {
    is_broken_ = true;
    return true;
  }
}

void Pipeline::receive_replies(absl::FunctionRef<void(const Request&, const SqlResult&)> on_reply) {
  try {
    connection_.receive_input();
    while (const std::optional<ServerMessage> message = connection_.take_message()) {
      if (message->type == ReplyType::kDataRow) reply_.add_row(message->body);
      if (message->type == ReplyType::kError) reply_.set_error(message->body);
      if (message->type == ReplyType::kParameterStatus) read_parameter_status(message->body);
      if (message->type != ReplyType::kReadyForQuery) continue;
      if (in_flight_.empty()) throw SqlError("", "a reply has no request");
      is_in_block_ = message->body != "I";
      const Request request = in_flight_.front();
      in_flight_.pop_front();
      on_reply(request, reply_);
      reply_.clear();
    }
  } catch (const SqlError&) {
    is_broken_ = true;
  } catch (const SqlException&) {
    is_broken_ = true;
  }
}

void Pipeline::read_parameter_status(std::string_view body) {
  pgwire::MessageReader reader(body);
  if (reader.read_string() != "quorate.commit_index") return;
  const std::string_view value = reader.read_string();
  std::from_chars(value.begin(), value.end(), commit_index_);
}

}  // namespace quorate::bench
