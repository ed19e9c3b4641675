#include "base/check.h"
#include "base/codec.h"
#include "consensus/message.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using quorate::consensus::decode_message;
  using quorate::consensus::encode_message;
  quorate::EncodedMessage canonical;
  try {
    canonical = encode_message(decode_message({reinterpret_cast<const char*>(data), size}));
  } catch (const quorate::DecodeError&) {
    return 0;
  }
  QUORATE_CHECK(encode_message(decode_message(canonical.bytes, canonical.attachments)).bytes ==
                canonical.bytes);
  return 0;
}
