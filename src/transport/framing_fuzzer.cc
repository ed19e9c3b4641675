#include "base/codec.h"
#include "transport/framing.h"
#include "transport/hello.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::string_view stream(reinterpret_cast<const char*>(data), size);
  quorate::transport::ReceiveBuffer buffer;
  try {
    while (!stream.empty()) {
      std::string_view part = stream.substr(0, 1 + stream.size() / 2);
      stream.remove_prefix(part.size());
      while (const auto message = buffer.read_message(part))
        quorate::transport::parse_hello(*message, {}, "c", {.name = "n"});
    }
  } catch (const quorate::DecodeError&) {
    return 0;
  }
  return 0;
}
