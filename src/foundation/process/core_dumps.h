#pragma once

#include <sys/prctl.h>
#include <sys/resource.h>

#include "foundation/process/system_call.h"

namespace privacy_relay {

// Keeps raw frames and keys out of core dumps. execve() makes a process dumpable again, so each program must
// call it. Throws std::system_error.
inline void disable_core_dumps() {
  // The limit alone does not stop a core_pattern that pipes to a program.
  const rlimit limit{};
  check_system_call(setrlimit(RLIMIT_CORE, &limit), "cannot disable core dumps");
  check_system_call(prctl(PR_SET_DUMPABLE, 0), "cannot disable core dumps");
}

}  // namespace privacy_relay
