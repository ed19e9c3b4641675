#include "dialect/test_support.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  quorate::sql::fuzz_dialect({reinterpret_cast<const char*>(data), size});
  return 0;
}
