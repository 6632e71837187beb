#pragma once

#include <cerrno>
#include <ctime>
#include <system_error>

#include "foundation/base/types.h"

namespace privacy_relay {

// Decision logic uses Runtime::now() instead. Throws if `clock` is invalid, such as the CPU clock of a
// process that has been reaped.
[[nodiscard]] inline Duration read_clock(clockid_t clock) {
  timespec time{};
  if (clock_gettime(clock, &time) != 0) {
    throw std::system_error(errno, std::generic_category(), "clock_gettime");
  }
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace privacy_relay
