#include "tools/bench/system_usage.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <vector>

#include "base/types.h"

namespace quorate::bench {
namespace {

std::string read_line(const std::string& path) {
  std::ifstream file(path);
  std::string line;
  std::getline(file, line);
  return line;
}

std::vector<std::string> split_fields(const std::string& line) {
  return absl::StrSplit(line, ' ', absl::SkipEmpty());
}

double sum_tick_seconds(const std::vector<std::string>& fields, std::initializer_list<size_t> indexes) {
  double ticks = 0;
  for (const size_t index : indexes) ticks += std::stod(fields.at(index));
  return ticks / static_cast<double>(sysconf(_SC_CLK_TCK));
}

// Returns the number after `label` in a file of lines "label number", or 0.
uint64_t read_labelled_number(const std::string& path, std::string_view label) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(label)) return std::stoull(line.substr(label.size()));
  }
  return 0;
}

}  // namespace

std::optional<ProcessUsage> read_process_usage(pid_t process_id) {
  const std::string directory = fmt::format("/proc/{}/", process_id);
  const std::string stat = read_line(directory + "stat");
  if (stat.empty()) return std::nullopt;
  // After the name come the state and ten other fields, then utime, stime, cutime and cstime.
  ProcessUsage usage{
      .cpu_seconds = sum_tick_seconds(split_fields(stat.substr(stat.rfind(')') + 1)), {11, 12, 13, 14}),
      .disk_written_bytes = read_labelled_number(directory + "io", "write_bytes:"),
      .disk_read_bytes = read_labelled_number(directory + "io", "read_bytes:"),
      .resident_bytes = read_labelled_number(directory + "status", "VmRSS:") * kKiB,
      .peak_resident_bytes = read_labelled_number(directory + "status", "VmHWM:") * kKiB};
  for (const std::string& child :
       split_fields(read_line(fmt::format("{}task/{}/children", directory, process_id)))) {
    const ProcessUsage child_usage = read_process_usage(std::stoi(child)).value_or(ProcessUsage{});
    usage.cpu_seconds += child_usage.cpu_seconds;
    usage.disk_written_bytes += child_usage.disk_written_bytes;
    usage.disk_read_bytes += child_usage.disk_read_bytes;
  }
  return usage;
}

MachineUsage read_machine_usage() {
  // The fields are cpu, user, nice, system, idle, iowait, irq, softirq and steal.
  const std::vector<std::string> fields = split_fields(read_line("/proc/stat"));
  return {sum_tick_seconds(fields, {1, 2, 3, 6, 7}), sum_tick_seconds(fields, {8})};
}

}  // namespace quorate::bench
