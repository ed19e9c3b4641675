#include "pgwire/test_client.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  // Each line is one message: its type, then its body. Mutations would rarely get a length right.
  std::string messages;
  std::string_view input(reinterpret_cast<const char*>(data), size);
  quorate::pgwire::run_untrusted_input(input);
  while (!input.empty()) {
    const std::string_view line = input.substr(0, input.find('\n'));
    if (!line.empty()) messages += quorate::pgwire::make_raw_message(line[0], line.substr(1));
    input.remove_prefix(std::min(line.size() + 1, input.size()));
  }
  quorate::pgwire::run_untrusted_input(messages);
  return 0;
}
