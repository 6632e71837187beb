#pragma once

#if defined(__x86_64__)
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>

namespace privacy_relay {

// Returns libIPSec_MB's functions for this processor, or null without AES-NI. The manager serves only as a
// table of functions, which threads share.
[[nodiscard]] inline const IMB_MGR* find_gcm_functions() {
  static const IMB_MGR* const functions = []() -> const IMB_MGR* {
    IMB_MGR* manager =
        (imb_get_feature_flags() & IMB_CPUFLAGS_SSE) == IMB_CPUFLAGS_SSE ? alloc_mb_mgr(0) : nullptr;
    if (manager != nullptr) {
      init_mb_mgr_auto(manager, nullptr);
    }
    return manager;
  }();
  return functions;
}

}  // namespace privacy_relay
#endif
