// Drives a Session over a TestDatabase, for tests and fuzzers.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/check.h"
#include "pgwire/protocol/message_reader.h"
#include "pgwire/protocol/message_writer.h"
#include "pgwire/session/session.h"
#include "pgwire/test_database.h"

namespace quorate::pgwire {

inline std::string make_message(char type, absl::FunctionRef<void(MessageWriter&)> add_fields) {
  std::string bytes;
  MessageWriter message(bytes, type);
  add_fields(message);
  message.finish();
  return bytes;
}

inline std::string make_raw_message(char type, std::string_view body = "") {
  return make_message(type, [&](MessageWriter& message) { message.add_bytes(body); });
}

inline std::string make_query(std::string_view text) {
  return make_message('Q', [&](MessageWriter& message) { message.add_string(text); });
}

inline std::string make_parse(std::string_view name, std::string_view text) {
  return make_message(
      'P', [&](MessageWriter& message) { message.add_string(name).add_string(text).add_int16(0); });
}

inline std::string make_bind(std::string_view portal, std::string_view statement,
                             const std::vector<std::string>& parameters = {}) {
  return make_message('B', [&](MessageWriter& message) {
    message.add_string(portal).add_string(statement).add_int16(0).add_int16(parameters.size());
    for (const std::string& parameter : parameters) message.add_int32(parameter.size()).add_bytes(parameter);
    message.add_int16(0);
  });
}

inline std::string make_describe(char target, std::string_view name) {
  return make_message('D', [&](MessageWriter& message) { message.add_byte(target).add_string(name); });
}

inline std::string make_execute(std::string_view portal = "", int32_t max_row_count = 0) {
  return make_message('E',
                      [&](MessageWriter& message) { message.add_string(portal).add_int32(max_row_count); });
}

// Parse, Bind and Execute of the unnamed statement.
inline std::string make_statement(std::string_view text, const std::vector<std::string>& parameters = {}) {
  return make_parse("", text) + make_bind("", "", parameters) + make_execute();
}

inline const std::string kSync = make_raw_message('S');
inline const std::string kFlush = make_raw_message('H');

class TestClient {
 public:
  explicit TestClient(std::optional<CheckedAccount> account = std::nullopt, size_t memory_budget_bytes = kGiB)
      : budget_(memory_budget_bytes),
        resources_{database, "ledger", get_credentials(), budget_,
                   std::make_shared<CallbackMailbox>([this] { has_tasks_ = true; })},
        session(std::in_place, resources_,
                ClientIdentity{1,
                               {1, 2},
                               "admin",
                               Settings("admin", {}),
                               std::move(account).value_or(CheckedAccount{.schema_version = 1})},
                [] {}) {
    read_replies();
  }

  // Lets the session run without reading its output.
  void advance() {
    do {
      has_tasks_ = false;
      resources_.mailbox->run_tasks();
      if (session) session->make_progress();
    } while (has_tasks_);
  }

  // Returns one word a message, such as "C(INSERT) E(23505) Z(I)". ParameterStatus goes to `parameters`.
  std::string read_replies() {
    std::string summary;
    for (advance(); !session->get_output().empty(); advance()) {
      MessageReader reader(session->get_output());
      const char type = reader.read_byte();
      const size_t size = reader.read_uint32() - sizeof(uint32_t);
      const std::string word = summarize_message(type, MessageReader(reader.read_bytes(size)));
      summary += (summary.empty() || word.empty() ? "" : " ") + word;
      session->consume_output(kMessageHeaderBytes + size);
    }
    return summary;
  }

  std::string send(std::string_view bytes) {
    session->receive_input(bytes);
    return read_replies();
  }

  std::string query(std::string_view text) { return send(make_query(text)); }

  TestDatabase database;
  std::map<std::string, std::string> parameters;
  std::map<char, std::string> last_error;

 private:
  static std::shared_ptr<const Credentials> get_credentials() {
    static const auto kCredentials = std::make_shared<const Credentials>(ClusterConfig{.secret = "secret"});
    return kCredentials;
  }

  std::string summarize_message(char type, MessageReader body) {
    if (type == 'S') {
      const std::string name(body.read_string());
      parameters[name] = body.read_string();
      return "";
    }
    if (type == 'E' || type == 'N') {
      last_error.clear();
      for (char code = body.read_byte(); code != 0; code = body.read_byte())
        last_error[code] = body.read_string();
      return fmt::format("{}({})", type, last_error['C']);
    }
    if (type == 'C') return fmt::format("C({})", body.read_string());
    if (type == 'Z') return fmt::format("Z({})", body.read_byte());
    if (type != 'D') return {type};
    body.read_uint16();
    const int32_t size = body.read_int32();
    return fmt::format("D({})", size < 0 ? "NULL" : body.read_bytes(size));
  }

  ClientMemoryBudget budget_;
  SessionResources resources_;
  bool has_tasks_ = false;

 public:
  std::optional<Session> session;
};

// Sends untrusted `input` in pieces, and finishes or refuses each write. The output must be well framed.
inline void run_untrusted_input(std::string_view input) {
  constexpr size_t kPieceBytes = 61;
  TestClient client;
  client.database.row_count = 3;
  size_t finished_count = 0;
  for (size_t offset = 0; offset < input.size(); offset += kPieceBytes) {
    client.send(input.substr(offset, kPieceBytes));
    for (; finished_count < client.database.writes.size(); client.read_replies()) {
      if (finished_count % 3 == 2) {
        client.database.fail_write(finished_count++, sqlstate::kSerializationFailure);
      } else {
        client.database.finish_write(finished_count++);
      }
    }
    QUORATE_CHECK(client.last_error['C'] != sqlstate::kInternalError);
  }
}

}  // namespace quorate::pgwire
