#pragma once

#include <fmt/format.h>
#include <poll.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <cstdio>
#include <mutex>
#include <utility>

namespace privacy_relay {

// For a command's event loop. The line is dropped if standard error is blocked, full or closed, where
// fmt::print() would wait or throw. The command must ignore SIGPIPE.
template <typename... Arguments>
void print_progress(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (pollfd output{.fd = STDERR_FILENO, .events = POLLOUT}; poll(&output, 1, 0) == 1) {
    std::fputs(fmt::format(format, std::forward<Arguments>(arguments)...).c_str(), stderr);
  }
}

// Writes the libraries' warnings as progress lines.
class ProgressSink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& entry) override {
    print_progress("{}: {}\n", spdlog::level::to_string_view(entry.level), entry.payload);
  }
  void flush_() override {}
};

}  // namespace privacy_relay
