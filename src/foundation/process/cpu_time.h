#pragma once

#include "foundation/base/types.h"

namespace privacy_relay {

// Of this process and of its children, running or reaped.
[[nodiscard]] Duration read_cpu_time_with_children();

}  // namespace privacy_relay
