#include "store/supervisor/etcd_process.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "foundation/process/pipe.h"

namespace privacy_relay::store_supervisor {
namespace {

constexpr std::string_view kSupportedVersionPrefix = "etcd Version: 3.4.";

void check_version(const std::filesystem::path& executable) {
  Pipe pipe;
  const ChildProcess child({.executable = executable,
                            .arguments = {"--version"},
                            .output_descriptor = pipe.writer.get(),
                            .is_environment_inherited = false});
  pipe.writer = {};
  std::string version;
  read_lines(pipe.reader, [&](const std::string& line) { version = version.empty() ? line : version; });
  if (!version.starts_with(kSupportedVersionPrefix)) {
    throw std::runtime_error(fmt::format(
        "{} reports {:?}, but recovery supports only the log format of etcd 3.4; put that version "
        "first in PATH",
        executable.string(), version));
  }
}

// Logs etcd's errors until it exits, and returns its last message. etcd reports an invalid option only as a
// warning. Of plain text, such as a panic with its stack trace, the first line is the message.
std::string forward_output(const FileDescriptor& reader) {
  std::string last_message;
  bool is_in_plain_text = false;
  read_lines(reader, [&](const std::string& line) {
    const auto entry = nlohmann::json::parse(line, nullptr, false);
    const auto get_text = [&entry](const char* key) {
      return entry.contains(key) && entry[key].is_string() ? entry[key].get<std::string>() : "";
    };
    if (entry.is_object()) {
      last_message = get_text("msg") + (entry.contains("error") ? ": " + get_text("error") : "");
    } else if (!is_in_plain_text) {
      last_message = line;
    }
    is_in_plain_text = !entry.is_object();
    spdlog::log(get_text("level") == "warn" ? spdlog::level::debug : spdlog::level::err, "etcd: {}", line);
  });
  return last_message;
}

}  // namespace

std::filesystem::path find_etcd_executable() {
  const char* search_path = std::getenv("PATH");  // NOLINT(concurrency-mt-unsafe)
  const std::vector<std::string> directories =
      absl::StrSplit(search_path != nullptr ? search_path : "/usr/bin", ':', absl::SkipEmpty());
  for (const std::filesystem::path directory : directories) {
    std::filesystem::path executable = directory / "etcd";
    if (access(executable.c_str(), X_OK) == 0 && std::filesystem::is_regular_file(executable)) {
      check_version(executable);
      return executable;
    }
  }
  throw std::runtime_error("there is no etcd in PATH; on Debian, install the package etcd-server");
}

// The executable is checked at each start, because a package upgrade may have replaced it. etcd reads flags
// from ETCD_* variables and proxies from HTTPS_PROXY, so it gets no environment.
EtcdProcess::EtcdProcess(std::vector<std::string> arguments, int lock_descriptor) {
  const std::filesystem::path executable = find_etcd_executable();
  Pipe pipe;
  child_ = std::make_unique<ChildProcess>(ChildProcessOptions{.executable = executable,
                                                              .arguments = std::move(arguments),
                                                              .output_descriptor = pipe.writer.get(),
                                                              .input_descriptor = lock_descriptor,
                                                              .is_environment_inherited = false});
  last_message_ =
      std::async(std::launch::async, [reader = std::move(pipe.reader)] { return forward_output(reader); });
}

std::optional<std::string> EtcdProcess::wait_for_exit(Duration timeout) const {
  const std::optional<int> exit_code = child_->wait_for_exit(timeout);
  if (!exit_code) {
    return std::nullopt;
  }
  return fmt::format("etcd exited with {}: {}", *exit_code, last_message_.get());
}

}  // namespace privacy_relay::store_supervisor
