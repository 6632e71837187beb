#include "media/sandbox/sandbox.h"

#include <sched.h>
#include <seccomp.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <memory>
#include <system_error>

namespace privacy_relay {
namespace {

constexpr std::array kPermittedCalls = {
    // Descriptors.
    SCMP_SYS(read), SCMP_SYS(readv), SCMP_SYS(write), SCMP_SYS(writev), SCMP_SYS(recvfrom), SCMP_SYS(recvmsg),
    SCMP_SYS(sendto), SCMP_SYS(sendmsg), SCMP_SYS(poll), SCMP_SYS(ppoll), SCMP_SYS(lseek), SCMP_SYS(shutdown),
    SCMP_SYS(getsockname), SCMP_SYS(getpeername), SCMP_SYS(getsockopt), SCMP_SYS(close),
    // Memory.
    SCMP_SYS(brk), SCMP_SYS(mmap), SCMP_SYS(mremap), SCMP_SYS(mprotect), SCMP_SYS(madvise), SCMP_SYS(munmap),
    // Threads and signals.
    SCMP_SYS(futex), SCMP_SYS(rseq), SCMP_SYS(set_robust_list), SCMP_SYS(sched_yield),
    SCMP_SYS(sched_getaffinity), SCMP_SYS(getpid), SCMP_SYS(gettid), SCMP_SYS(rt_sigaction),
    SCMP_SYS(rt_sigprocmask), SCMP_SYS(rt_sigreturn), SCMP_SYS(restart_syscall), SCMP_SYS(exit),
    SCMP_SYS(exit_group),
    // Time and entropy.
    SCMP_SYS(clock_gettime), SCMP_SYS(clock_nanosleep), SCMP_SYS(gettimeofday), SCMP_SYS(getrandom)};
constexpr std::array kListenerCalls = {SCMP_SYS(accept4),   SCMP_SYS(socketpair), SCMP_SYS(setsockopt),
                                       SCMP_SYS(select),    SCMP_SYS(pselect6),   SCMP_SYS(epoll_create1),
                                       SCMP_SYS(epoll_ctl), SCMP_SYS(epoll_wait), SCMP_SYS(getrusage)};

void check_seccomp(int result) {
  if (result < 0) {
    throw std::system_error(-result, std::generic_category(), "cannot enter the seccomp sandbox");
  }
}

}  // namespace

void enter_sandbox(SandboxProfile profile) {
  const std::unique_ptr<void, void (*)(void*)> filter(seccomp_init(SCMP_ACT_ERRNO(EPERM)), seccomp_release);
  const auto permit_call = [&](int call, auto... conditions) {
    check_seccomp(seccomp_rule_add(filter.get(), SCMP_ACT_ALLOW, call, sizeof...(conditions), conditions...));
  };
  check_seccomp(seccomp_attr_set(filter.get(), SCMP_FLTATR_CTL_TSYNC, 1));
  for (const int call : kPermittedCalls) {
    permit_call(call);
  }
  for (const int call : kListenerCalls) {
    if (profile == SandboxProfile::kListener) {
      permit_call(call);
    }
  }
  permit_call(SCMP_SYS(clone), scmp_arg_cmp{0, SCMP_CMP_MASKED_EQ, CLONE_THREAD, CLONE_THREAD});
  // A filter cannot read the flags of clone3(), and glibc then calls clone().
  check_seccomp(seccomp_rule_add(filter.get(), SCMP_ACT_ERRNO(ENOSYS), SCMP_SYS(clone3), 0));
  // For abort().
  permit_call(SCMP_SYS(tgkill), scmp_arg_cmp{0, SCMP_CMP_EQ, static_cast<scmp_datum_t>(getpid()), 0});
  check_seccomp(seccomp_load(filter.get()));
}

}  // namespace privacy_relay
