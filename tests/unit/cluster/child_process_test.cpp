#include "foundation/process/child_process.h"

#include <gtest/gtest.h>

#include <csignal>
#include <fstream>
#include <iterator>

#include "foundation/process/directory_lock.h"
#include "support/temporary_directory.h"

namespace privacy_relay {
namespace {

TEST(ChildProcessTest, ReportsExitCodeOutputAndCpuTime) {
  const TemporaryDirectory directory;
  const std::filesystem::path log_path = directory.get_path() / "log";
  const ChildProcess child(
      {.executable = "/bin/sh", .arguments = {"-c", "echo a; echo b >&2; exit 3"}, .log_path = log_path});
  EXPECT_EQ(child.wait_for_exit(10s), 3);
  EXPECT_GT(child.get_cpu_time(), 0s);
  std::ifstream log(log_path);
  EXPECT_EQ(std::string(std::istreambuf_iterator<char>(log), {}), "a\nb\n");
}

TEST(ChildProcessTest, AddsToTheEnvironment) {
  for (const bool is_inherited : {false, true}) {
    const ChildProcess child({.executable = "/bin/sh",
                              .arguments = {"-c", "exit $CODE"},
                              .is_environment_inherited = is_inherited,
                              .additional_environment = {"CODE=3"}});
    EXPECT_EQ(child.wait_for_exit(10s), 3);
  }
}

TEST(ChildProcessTest, MissingExecutableThrows) {
  EXPECT_THROW(ChildProcess({.executable = "/missing"}), std::system_error);
}

TEST(ChildProcessTest, OutlivesTheThreadThatStartedIt) {
  std::optional<ChildProcess> child;
  std::thread([&] {
    child.emplace(ChildProcessOptions{.executable = "/bin/sleep", .arguments = {"60"}});
  }).join();
  EXPECT_EQ(child->wait_for_exit(200ms), std::nullopt);
  EXPECT_GT(child->get_peak_rss_bytes(), 0);
  child->send_signal(SIGTERM);
  EXPECT_EQ(child->wait_for_exit(10s), 128 + SIGTERM);
}

TEST(ChildProcessTest, InheritedLockLastsUntilTheChildExits) {
  const TemporaryDirectory directory;
  std::optional<ChildProcess> child;
  child.emplace(ChildProcessOptions{.executable = "/bin/sleep",
                                    .arguments = {"60"},
                                    .input_descriptor = lock_directory(directory.get_path(), 0s).get()});
  // The argument's temporary descriptor has been closed.
  EXPECT_THROW(static_cast<void>(lock_directory(directory.get_path(), 0s)), std::runtime_error);
  child.reset();
  EXPECT_NO_THROW(static_cast<void>(lock_directory(directory.get_path(), 0s)));
}

}  // namespace
}  // namespace privacy_relay
