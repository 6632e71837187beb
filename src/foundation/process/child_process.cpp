#include "foundation/process/child_process.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "foundation/base/system_clock.h"
#include "foundation/process/pipe.h"

namespace privacy_relay {
namespace {

// Everything that the child needs between vfork() and execve(), where it must not allocate.
struct Launch {
  const char* executable;
  char* const* arguments;
  char* const* environment;
  int input_descriptor;
  int output_descriptor;  // -1 inherits.
  int error_pipe;
  pid_t parent_pid;
  bool is_process_group_leader;
  bool is_error_output_inherited;
};

[[noreturn]] void execute_child(const Launch& launch) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != launch.parent_pid) {
    _exit(127);
  }
  if (launch.is_process_group_leader) {
    setpgid(0, 0);
  }
  dup2(launch.input_descriptor, STDIN_FILENO);
  if (launch.output_descriptor >= 0) {
    dup2(launch.output_descriptor, STDOUT_FILENO);
    if (!launch.is_error_output_inherited) {
      dup2(launch.output_descriptor, STDERR_FILENO);
    }
  }
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
  execve(launch.executable, launch.arguments, launch.environment);
  const int error = errno;
  _exit(write(launch.error_pipe, &error, sizeof error) < 0 ? 126 : 127);
}

// fork() would copy the page tables of a parent that may hold gigabytes, for each of hundreds of children,
// and posix_spawn() cannot set the parent-death signal.
[[gnu::noinline]] pid_t fork_child(const Launch& launch) {
  const pid_t pid = vfork();  // NOLINT(clang-analyzer-security.insecureAPI.vfork)
  if (pid == 0) {
    execute_child(launch);  // NOLINT(clang-analyzer-unix.Vfork)
  }
  return pid;
}

pid_t spawn_child(const ChildProcessOptions& options) {
  std::vector<std::string> strings = options.arguments;
  strings.insert(strings.begin(), options.executable.string());
  std::vector<char*> arguments;
  arguments.reserve(strings.size() + 1);
  for (std::string& argument : strings) {
    arguments.push_back(argument.data());
  }
  arguments.push_back(nullptr);
  std::vector<char*> environment;
  for (char** entry = environ; options.is_environment_inherited && *entry != nullptr; ++entry) {
    environment.push_back(*entry);
  }
  for (const std::string& entry : options.additional_environment) {
    environment.push_back(const_cast<char*>(entry.c_str()));
  }
  environment.push_back(nullptr);

  const FileDescriptor null_input = open_file("/dev/null", O_RDONLY);
  const FileDescriptor log = options.log_path.empty()
                                 ? FileDescriptor(-1)
                                 : open_file(options.log_path, O_WRONLY | O_CREAT | O_APPEND);
  Pipe error_pipe;
  pid_t pid = 0;
  {
    const FileDescriptor error_writer = std::move(error_pipe.writer);
    const Launch launch{
        .executable = options.executable.c_str(),
        .arguments = arguments.data(),
        .environment = environment.data(),
        .input_descriptor = options.input_descriptor >= 0 ? options.input_descriptor : null_input.get(),
        .output_descriptor = log ? log.get() : options.output_descriptor,
        .error_pipe = error_writer.get(),
        .parent_pid = getpid(),
        .is_process_group_leader = options.is_process_group_leader,
        .is_error_output_inherited = options.is_error_output_inherited};
    pid = check_system_call(fork_child(launch), "vfork");
  }
  if (int error = 0; read(error_pipe.reader.get(), &error, sizeof error) == sizeof error) {
    waitpid(pid, nullptr, 0);
    throw std::system_error(error, std::generic_category(), "cannot execute " + options.executable.string());
  }
  return pid;
}

}  // namespace

ChildProcess::ChildProcess(const ChildProcessOptions& options)
    : is_process_group_leader_(options.is_process_group_leader) {
  std::packaged_task<pid_t()> spawn([&options] { return spawn_child(options); });
  const std::shared_future<pid_t> pid = spawn.get_future();
  std::packaged_task<int()> await_exit([pid] {
    siginfo_t information{};
    // No signal interrupts it: this thread blocks them all.
    waitid(P_PID, static_cast<id_t>(pid.get()), &information, WEXITED | WNOWAIT);
    return information.si_code == CLD_EXITED ? information.si_status : 128 + information.si_status;
  });
  exit_code_ = await_exit.get_future();
  parent_thread_ = std::jthread([spawn = std::move(spawn), await_exit = std::move(await_exit)]() mutable {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, nullptr);
    spawn();
    await_exit();
  });
  pid_ = pid.get();
}

ChildProcess::~ChildProcess() {
  send_signal(SIGKILL);
  parent_thread_.join();
  waitpid(pid_, nullptr, 0);
}

void ChildProcess::send_signal(int signal_number) const {
  const bool is_for_group =
      is_process_group_leader_ &&
      (signal_number == SIGKILL || signal_number == SIGSTOP || signal_number == SIGCONT);
  kill(is_for_group ? -pid_ : pid_, signal_number);
}

std::optional<int> ChildProcess::wait_for_exit(Duration timeout) const {
  if (exit_code_.wait_for(timeout) != std::future_status::ready) {
    return std::nullopt;
  }
  return exit_code_.get();
}

Duration ChildProcess::get_cpu_time() const {
  clockid_t clock{};
  if (const int error = clock_getcpuclockid(pid_, &clock); error != 0) {
    throw std::system_error(error, std::generic_category(), "clock_getcpuclockid");
  }
  return read_clock(clock);
}

// ru_maxrss is not usable: execve() carries over the peak of the parent's address space.
std::uint64_t ChildProcess::get_peak_rss_bytes() const {
  std::ifstream status("/proc/" + std::to_string(pid_) + "/status");
  std::string token;
  while (status >> token && token != "VmHWM:") {
  }
  std::uint64_t kibibytes = 0;
  status >> kibibytes;
  return kibibytes * 1024;
}

}  // namespace privacy_relay
