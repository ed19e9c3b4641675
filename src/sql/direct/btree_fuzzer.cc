#include "testing/damaged_tree_check.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static quorate::sql::direct::DamagedTreeCheck check;
  check.check_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
