#include <fmt/format.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <csignal>

#include "base/memory/allocator_options.h"
#include "cli/commands.h"
#include "sqlite/nondeterministic_error.h"
#include "tools/bench/command.h"

const char* malloc_conf = quorate::kAllocatorOptions;

namespace {

// SQLite recurses through nested triggers, cascades and expressions. The default follows `ulimit -s`, with
// which a statement could overflow the stack on some nodes only. Untouched pages take no memory.
void set_thread_stack_size() {
  constexpr size_t kStackBytes = size_t{32} << 20;
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kStackBytes);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

void configure_process() {
  set_thread_stack_size();
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // A file size limit then fails the write, like a full disk.
  prctl(PR_SET_NAME, "quorate");  // A process started through /proc/self/exe would be named "exe".
  rlimit open_files{};
  getrlimit(RLIMIT_NOFILE, &open_files);
  open_files.rlim_cur = open_files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &open_files);
}

}  // namespace

int main(int argument_count, char** arguments) {
  configure_process();
  CLI::App app("Quorate, a replicated SQL database that speaks the PostgreSQL protocol", "quorate");
  app.footer("Example:\n  quorate dev");
  app.set_version_flag("--version", "quorate " QUORATE_VERSION);
  app.require_subcommand(0, 1);
  quorate::cli::add_setup_commands(app);
  quorate::cli::add_serve_command(app, arguments);
  quorate::cli::add_status_command(app);
  quorate::cli::add_cluster_change_commands(app);
  quorate::cli::add_quorum_commands(app);
  quorate::cli::add_backup_commands(app);
  quorate::cli::add_dev_command(app);
  quorate::bench::add_bench_command(app);
  quorate::bench::add_demo_command(app);
  try {
    app.parse(argument_count, arguments);
    if (!app.get_subcommands().empty()) return EXIT_SUCCESS;
    fmt::print(stderr, "{}", app.help());
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const quorate::sql::NondeterministicError& failure) {
    fmt::print(stderr, "error: {}\n", failure.error.message);
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
  }
  return EXIT_FAILURE;
}
