#include "tools/dev/process.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "base/file_system_features.h"
#include "base/types.h"

namespace quorate::dev {
namespace {

int open_process_descriptor(pid_t process_id) {
  return static_cast<int>(syscall(SYS_pidfd_open, process_id, 0));
}

bool wait_until_readable(int descriptor, int timeout_ms) {
  pollfd request{.fd = descriptor, .events = POLLIN};
  return TEMP_FAILURE_RETRY(poll(&request, 1, timeout_ms)) > 0;
}

// Runs after fork in a process that may have had threads, so it makes only system calls.
[[noreturn]] void run_cleanup_process(int socket, const std::filesystem::path& directory) {
  setsid();  // Signals for the parent's process group must not reach this process.
  dup2(socket, STDIN_FILENO);
  closefrom(STDIN_FILENO + 1);

  // Descriptors are allocated in order, and unlike process IDs they cannot name a later process.
  int last_descriptor = STDIN_FILENO;
  pid_t process_id = 0;
  while (TEMP_FAILURE_RETRY(read(STDIN_FILENO, &process_id, sizeof(process_id))) > 0) {
    last_descriptor = std::max(last_descriptor, open_process_descriptor(process_id));
  }
  for (int descriptor = 1; descriptor <= last_descriptor; ++descriptor) {
    syscall(SYS_pidfd_send_signal, descriptor, SIGKILL, nullptr, 0);
  }
  for (int descriptor = 1; descriptor <= last_descriptor; ++descriptor) wait_until_readable(descriptor, -1);
  if (!directory.empty()) execl("/bin/rm", "rm", "-rf", "--", directory.c_str(), nullptr);
  _exit(0);
}

#ifdef __SANITIZE_THREAD__
// ThreadSanitizer treats every clone as a fork, and corrupts its own state if the memory is shared.
constexpr int kSpawnFlags = CLONE_VFORK | SIGCHLD;
#else
constexpr int kSpawnFlags = CLONE_VM | CLONE_VFORK | SIGCHLD;
#endif

struct SpawnRequest {
  const char* executable;
  char* const* arguments;
  char* const* environment;
  int input;
  int output;
  const cpu_set_t& cpus;
  const CleanupProcess& cleanup;
  int error_number = 0;
};

// Shares memory with the suspended parent until execve.
int run_spawned_child(void* pointer) {
  auto& request = *static_cast<SpawnRequest*>(pointer);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  if (request.cleanup.register_current_process() && setpgid(0, 0) >= 0 &&
      sched_setaffinity(0, sizeof request.cpus, &request.cpus) >= 0 &&
      dup2(request.input, STDIN_FILENO) >= 0 && dup2(request.output, STDOUT_FILENO) >= 0 &&
      dup2(request.output, STDERR_FILENO) >= 0) {
    closefrom(STDERR_FILENO + 1);
    sigprocmask(SIG_SETMASK, &no_signals, nullptr);
    execve(request.executable, request.arguments, request.environment);
  }
  request.error_number = errno;
  return 1;
}

}  // namespace

CleanupProcess::CleanupProcess(const std::filesystem::path& directory) {
  std::array<int, 2> sockets{};
  check_system_call(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()), "socketpair");
  socket_ = Descriptor(sockets[0], "socketpair");
  const Descriptor child_socket(sockets[1], "socketpair");
  process_id_ = check_system_call(fork(), "fork");
  if (process_id_ == 0) run_cleanup_process(child_socket.get_number(), directory);
}

bool CleanupProcess::register_current_process() const {
  const pid_t process_id = getpid();
  return send(socket_.get_number(), &process_id, sizeof(process_id), MSG_NOSIGNAL) > 0;
}

void CleanupProcess::finish() {
  std::call_once(finish_flag_, [this] {
    shutdown(socket_.get_number(), SHUT_WR);
    TEMP_FAILURE_RETRY(waitpid(process_id_, nullptr, 0));
  });
}

ChildProcess::ChildProcess(const std::filesystem::path& executable, std::vector<std::string> arguments,
                           const std::filesystem::path& log_path, const cpu_set_t& cpus,
                           const CleanupProcess& cleanup) {
  std::vector<char*> argument_pointers;
  argument_pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) argument_pointers.push_back(argument.data());
  argument_pointers.push_back(nullptr);
  // A local cluster is for tests, and its directory may be on tmpfs.
  std::string allow_memory_data = std::string(kAllowMemoryDataVariable) + "=1";
  std::vector<char*> environment = {allow_memory_data.data()};
  for (char** variable = environ; *variable != nullptr; ++variable) environment.push_back(*variable);
  environment.push_back(nullptr);
  const Descriptor input(open("/dev/null", O_RDONLY | O_CLOEXEC), "open /dev/null");
  const Descriptor output(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600),
                          "open " + log_path.string());

  // fork would stall a load generator in this process while it copies the page tables, and posix_spawn
  // cannot register the child before it runs.
  SpawnRequest request{executable.c_str(),
                       argument_pointers.data(),
                       environment.data(),
                       input.get_number(),
                       output.get_number(),
                       cpus,
                       cleanup};
  std::vector<char> stack(256 * kKiB);
  process_id_ = check_system_call(
      clone(run_spawned_child, stack.data() + stack.size(), kSpawnFlags, &request), "clone");
  if (request.error_number != 0) {
    waitpid(process_id_, nullptr, 0);
    throw std::system_error(request.error_number, std::generic_category(), "start " + executable.string());
  }
  exit_descriptor_ = Descriptor(open_process_descriptor(process_id_), "pidfd_open");
}

ChildProcess::~ChildProcess() {
  send_signal(SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(process_id_, nullptr, 0));
}

void ChildProcess::send_signal(int signal_number) const {
  kill(process_id_, signal_number);
}

void ChildProcess::pause() const {
  send_signal(SIGSTOP);
  siginfo_t state{};
  TEMP_FAILURE_RETRY(waitid(P_PID, process_id_, &state, WSTOPPED | WEXITED | WNOWAIT));
}

bool ChildProcess::is_paused() const {
  siginfo_t state{};
  waitid(P_PID, process_id_, &state, WSTOPPED | WNOHANG | WNOWAIT);
  return state.si_code == CLD_STOPPED;
}

int ChildProcess::wait_for_exit_code() const {
  siginfo_t state{};
  waitid(P_PID, process_id_, &state, WEXITED | WNOWAIT);
  return state.si_code == CLD_EXITED ? state.si_status : -1;
}

bool ChildProcess::wait_for_exit(std::chrono::milliseconds timeout) const {
  return wait_until_readable(exit_descriptor_.get_number(), static_cast<int>(timeout.count()));
}

}  // namespace quorate::dev
