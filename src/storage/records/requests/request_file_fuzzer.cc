// Takes the input as the payload of a record file and of an index, with valid checksums. Reads must end or
// throw CorruptionError.
#include "base/error.h"
#include "storage/records/requests/record_blocks.h"
#include "storage/records/requests/request_index.h"
#include "testing/simulated_file_system.h"

namespace quorate::storage {
namespace {

void read_payload(std::span<const char> payload) {
  SimulatedFileSystem file_system(1);
  file_system.create_directory("/records");
  FileWriter writer({file_system, "/records"}, FileKind::kRecords, nullptr);
  FileWriter::Region region(writer, 0);
  region.append_bytes(payload);
  region.end_page();
  region.write_pages();
  const std::shared_ptr<ImmutableFile> file = writer.finish_file();
  const auto run_reader = [](const auto& reader) {
    try {
      reader();
    } catch (const CorruptionError&) {  // NOLINT(bugprone-empty-catch)
    }
  };
  run_reader([&] { visit_all_blocks(*file, [](const RequestWrite&) {}); });
  run_reader([&] {
    for (IndexCursor cursor(*file, 0, 1); cursor.read_entry();) continue;
  });
}

}  // namespace
}  // namespace quorate::storage

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  quorate::storage::read_payload({reinterpret_cast<const char*>(data), size});
  return 0;
}
