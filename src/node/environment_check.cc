#include "node/environment_check.h"

#include <fmt/format.h>

#include "base/cluster_config.h"
#include "base/descriptor_shares.h"
#include "base/file_system_features.h"

namespace quorate::node {
namespace {

namespace fs = std::filesystem;

std::string describe_errno() {
  return std::generic_category().message(errno);
}

// As SQLite chooses it, except that SQLite silently skips a variable that names an unusable directory.
std::string find_temporary_directory() {
  for (const char* variable : {"SQLITE_TMPDIR", "TMPDIR"}) {
    if (const char* value = secure_getenv(variable); value != nullptr && *value != '\0') return value;
  }
  return access("/var/tmp", W_OK) == 0 ? "/var/tmp" : "/tmp";
}

void check_temporary_directory() {
  const std::string directory = find_temporary_directory();
  std::string path = directory + "/quorate-XXXXXX";
  if (const int descriptor = mkstemp(path.data()); descriptor >= 0) {
    close(descriptor);
    unlink(path.c_str());
  } else if (errno != ENOSPC && errno != EDQUOT) {  // Space can be freed while the node runs.
    throw ConfigError(
        fmt::format("cannot create a temporary file in {}: {}; set TMPDIR to a writable directory", directory,
                    describe_errno()));
  }
}

void check_access(const fs::path& path) {
  if (access(path.c_str(), R_OK | W_OK) != 0) {
    throw ConfigError(fmt::format("cannot read and write {}: {}", path.string(), describe_errno()));
  }
}

}  // namespace

void check_directory_access(const fs::path& data_directory) {
  check_access(data_directory);
  for (const auto& entry : fs::directory_iterator(data_directory)) {
    if (entry.path().filename() != "lost+found") check_access(entry);
  }
}

void check_environment(const fs::path& data_directory) {
  if (const size_t limit = get_descriptor_shares().limit; limit < DescriptorShares::kMinLimit) {
    throw ConfigError(
        fmt::format("the limit on open files is {}, but a node needs {}; raise `ulimit -Hn` or LimitNOFILE",
                    limit, DescriptorShares::kMinLimit));
  }
  if (const std::error_code error = probe_asynchronous_io()) {
    throw ConfigError(fmt::format(
        "cannot set up asynchronous I/O: io_setup: {}; raise the sysctl fs.aio-max-nr", error.message()));
  }
  for (const char* name : {"log", "state"}) {
    check_access(data_directory / name);
    for (const auto& entry : fs::recursive_directory_iterator(data_directory / name)) check_access(entry);
  }
  for (const fs::path& directory : {data_directory, data_directory / "log", data_directory / "state"}) {
    if (!is_in_memory(directory) || secure_getenv(kAllowMemoryDataVariable) != nullptr) continue;
    throw ConfigError(
        fmt::format("the file system of {} is tmpfs or ramfs, which loses all data when the host restarts; "
                    "use ext4 or XFS, "
                    "or set {}=1 for a test",
                    directory.string(), kAllowMemoryDataVariable));
  }
  if (!supports_direct_io(data_directory)) {
    throw ConfigError(
        fmt::format("the file system of data directory {} does not support O_DIRECT; use ext4 or XFS",
                    data_directory.string()));
  }
  check_temporary_directory();
}

}  // namespace quorate::node
