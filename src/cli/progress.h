#pragma once

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <cstdio>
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

}  // namespace privacy_relay
