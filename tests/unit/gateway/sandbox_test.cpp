#include "media/sandbox/sandbox.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>

namespace privacy_relay {
namespace {

// Exits with the number of operations that the kernel permits.
[[noreturn]] void count_permitted_operations(bool is_sandboxed) {
  if (is_sandboxed) {
    enter_sandbox(SandboxProfile::kListener);
  }
  const auto is_permitted = [](long result) { return result >= 0 || errno != EPERM ? 1 : 0; };
  const std::array<char*, 1> no_arguments = {nullptr};
  const std::array<char*, 2> arguments = {const_cast<char*>("absent"), nullptr};
  syscall(SYS_exit_group, is_permitted(open("/dev/null", O_RDONLY | O_CLOEXEC)) +
                              is_permitted(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0)) +
                              is_permitted(kill(getpid(), 0)) +
                              is_permitted(execve("/nonexistent", arguments.data(), no_arguments.data())));
  std::abort();
}

TEST(SandboxDeathTest, ProcessOpensNoFileOrSocketAndReachesNoProgram) {
  EXPECT_EXIT(count_permitted_operations(false), testing::ExitedWithCode(4), "");
  EXPECT_EXIT(count_permitted_operations(true), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace privacy_relay
