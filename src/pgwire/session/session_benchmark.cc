// Prints the CPU time that a session takes for the messages that drivers send, without sockets or SQL.
// Usage: session_benchmark [SHAPE [COUNT]]
#include <ctime>

#include "pgwire/test_client.h"

namespace quorate::pgwire {
namespace {

constexpr size_t kPipelineDepth = 8;
constexpr std::string_view kCall = "CALL add_receipt($1, $2, $3, $4, $5, $6, $7) WITH (request_id = $8)";
constexpr std::string_view kSelect = "SELECT total_cents FROM accounts WHERE user_id = $1";

struct Shape {
  std::string name;
  std::string messages;
  bool is_refused = false;
};

std::vector<Shape> make_shapes() {
  const std::vector<std::string> receipt = {
      "4815162", "1000000023", "2027-01-10",          "Corner Bakery Cafe",
      "meals",   "1250",       std::string(200, 'n'), "0f8fad5b-d9cb-469f-a165-70867728950e"};
  const std::string write = make_bind("", "write", receipt);
  const std::string read = make_bind("", "read", {"4815162"}) + make_execute() + kSync;
  const std::string describe = make_describe('P', "");
  return {{"write", write + make_execute() + kSync},
          {"described-write", write + describe + make_execute() + kSync},
          {"unnamed-write",
           make_parse("", kCall) + make_bind("", "", receipt) + describe + make_execute() + kSync},
          {"refused-write", write + make_execute() + kSync, true},
          {"read", read},
          {"session-read", make_statement("SET quorate.min_commit_index = 1") + read}};
}

double measure_cpu_us(const Shape& shape, size_t command_count) {
  TestClient client;
  client.send(make_parse("write", kCall) + make_parse("read", kSelect) + kSync);
  client.database.refuses_writes = shape.is_refused;
  std::string input;
  for (size_t count = 0; count < kPipelineDepth; ++count) input += shape.messages;
  const std::clock_t start = std::clock();
  for (size_t count = 0; count < command_count; count += kPipelineDepth) {
    client.session->receive_input(input);
    client.advance();
    for (TestDatabase::Write& write : client.database.writes)
      write.on_outcome({{{{.tag = "CALL"}}}, ++client.database.commit_index});
    client.advance();
    client.session->consume_output(client.session->get_output().size());
    client.database.writes.clear();
    client.database.snapshots.clear();
    client.database.local_statements.clear();
  }
  return 1e6 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC /
         static_cast<double>(command_count);
}

}  // namespace
}  // namespace quorate::pgwire

int main(int argument_count, char** arguments) {
  const size_t command_count = argument_count > 2 ? std::strtoul(arguments[2], nullptr, 10) : 400'000;
  for (const quorate::pgwire::Shape& shape : quorate::pgwire::make_shapes()) {
    if (argument_count > 1 && shape.name != arguments[1]) continue;
    fmt::print("{:<16} {:.2f} us\n", shape.name, quorate::pgwire::measure_cpu_us(shape, command_count));
  }
}
