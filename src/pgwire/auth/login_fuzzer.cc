#include "base/check.h"
#include "base/error.h"
#include "pgwire/auth/scram.h"
#include "pgwire/protocol/startup_packet.h"

namespace quorate::pgwire {
namespace {

void parse_as_startup_packet(std::string_view input) {
  const StartupPacket packet = parse_startup_packet(input);
  if (const auto* startup = std::get_if<StartupMessage>(&packet)) {
    QUORATE_CHECK(Settings(startup->user, startup->settings).find("session_authorization"));
  }
}

// The first line is the client-first-message, and the rest the client-final-message.
void parse_as_scram_exchange(std::string_view input) {
  static const ScramVerifier kVerifier = derive_verifier("password", "salt");
  const size_t line_end = std::min(input.find('\n'), input.size());
  ScramExchange exchange(parse_verifier(input).value_or(kVerifier), "", "");
  exchange.handle_first_message("SCRAM-SHA-256", input.substr(0, line_end));
  QUORATE_CHECK(!exchange.handle_final_message(input.substr(std::min(line_end + 1, input.size()))));
}

}  // namespace
}  // namespace quorate::pgwire

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  try {
    if (input.starts_with('\0')) {
      quorate::pgwire::parse_as_startup_packet(input);
    } else {
      quorate::pgwire::parse_as_scram_exchange(input);
    }
  } catch (const quorate::SqlException&) {
    return 0;
  }
  return 0;
}
