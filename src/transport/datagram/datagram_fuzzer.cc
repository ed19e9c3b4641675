#include "base/check.h"
#include "transport/datagram/datagram_codec.h"

// The input is datagrams, each after a byte with its size. None is authentic, so none may yield bytes.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::string_view input(reinterpret_cast<const char*>(data), size);
  quorate::transport::DatagramDecoder decoder({});
  for (uint64_t next_offset = 0; !input.empty(); ++next_offset) {
    const std::string_view bytes = input.substr(1, static_cast<uint8_t>(input.front()));
    input.remove_prefix(1 + bytes.size());
    if (const auto datagram = quorate::transport::parse_datagram(bytes))
      decoder.add_datagram(*datagram, next_offset);
    QUORATE_CHECK(decoder.take_bytes(next_offset).empty());
  }
  return 0;
}
