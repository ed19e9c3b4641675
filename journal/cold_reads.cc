// Measures random direct reads with blocking threads and with io_uring. See cold-pages.md.
//   g++ -O2 -std=c++20 cold_reads.cc -luring && ./a.out FILE threads|io_uring DEPTH PAGE_BYTES
#include <fcntl.h>
#include <liburing.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <random>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr size_t kReadCount = 20'000;

struct Input {
  int descriptor;
  size_t depth;
  size_t page_bytes;
  std::vector<off_t> offsets;
};

double get_time_us() {
  return std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now().time_since_epoch())
      .count();
}

void check_success(bool has_succeeded, const char* operation) {
  if (has_succeeded) return;
  std::fprintf(stderr, "%s failed\n", operation);
  std::exit(1);
}

void read_with_threads(const Input& input, std::vector<double>& latencies_us) {
  std::vector<std::jthread> threads;
  for (size_t first_index = 0; first_index < input.depth; ++first_index) {
    threads.emplace_back([&, first_index] {
      void* buffer = std::aligned_alloc(4096, input.page_bytes);
      for (size_t index = first_index; index < kReadCount; index += input.depth) {
        const double start_us = get_time_us();
        check_success(pread(input.descriptor, buffer, input.page_bytes, input.offsets[index]) > 0, "pread");
        latencies_us[index] = get_time_us() - start_us;
      }
    });
  }
}

// The best case: one thread submits and completes all reads, and wakes nobody.
void read_with_io_uring(const Input& input, std::vector<double>& latencies_us) {
  io_uring ring;
  check_success(io_uring_queue_init(input.depth, &ring, 0) == 0, "io_uring_queue_init");
  auto* buffers = static_cast<char*>(std::aligned_alloc(4096, input.depth * input.page_bytes));
  for (size_t submitted_count = 0, completed_count = 0; completed_count < kReadCount;) {
    for (; submitted_count < std::min(kReadCount, completed_count + input.depth); ++submitted_count) {
      io_uring_sqe* request = io_uring_get_sqe(&ring);
      io_uring_prep_read(request, input.descriptor,
                         buffers + submitted_count % input.depth * input.page_bytes, input.page_bytes,
                         input.offsets[submitted_count]);
      io_uring_sqe_set_data64(request, submitted_count);
      latencies_us[submitted_count] = -get_time_us();
    }
    io_uring_submit_and_wait(&ring, 1);
    for (io_uring_cqe* completion; io_uring_peek_cqe(&ring, &completion) == 0; ++completed_count) {
      check_success(completion->res > 0, "read");
      latencies_us[completion->user_data] += get_time_us();
      io_uring_cqe_seen(&ring, completion);
    }
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  check_success(argument_count == 5, "parsing FILE threads|io_uring DEPTH PAGE_BYTES");
  Input input{
      open(arguments[1], O_RDONLY | O_DIRECT), std::stoul(arguments[3]), std::stoul(arguments[4]), {}};
  check_success(input.descriptor >= 0, "open");
  const size_t page_count = lseek(input.descriptor, 0, SEEK_END) / input.page_bytes;
  std::mt19937_64 random(std::random_device{}());
  while (input.offsets.size() < kReadCount) input.offsets.push_back(random() % page_count * input.page_bytes);

  std::vector<double> latencies_us(kReadCount);
  const double start_us = get_time_us();
  const std::clock_t start_cpu_us = std::clock();
  (std::string(arguments[2]) == "threads" ? read_with_threads : read_with_io_uring)(input, latencies_us);
  const double reads_per_second = kReadCount / (get_time_us() - start_us) * 1e6;
  const double cpu_us = static_cast<double>(std::clock() - start_cpu_us) / kReadCount;
  std::ranges::sort(latencies_us);
  std::printf("%-8s depth %2zu, %5zu bytes: %6.0f reads/s, p50 %5.0f us, p99 %6.0f us, CPU %4.1f us a read\n",
              arguments[2], input.depth, input.page_bytes, reads_per_second, latencies_us[kReadCount / 2],
              latencies_us[kReadCount / 100 * 99], cpu_us);
}
