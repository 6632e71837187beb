// The viewers' server keeps a stream's last seconds as HLS segments, and has no call that discards them. So
// after a force-black or a termination, its authorizer refuses HLS until the server has replaced them all.
#pragma once

#include "foundation/config/config.h"

namespace privacy_relay::gateway {

inline constexpr int kHlsSegmentCount = 7;
// A segment lasts from one key frame to the next, which is 1 s. One more is being written.
inline constexpr std::chrono::seconds kWithdrawalDuration{kHlsSegmentCount + 2};

// The two are called by different processes. A failure is logged.
void withdraw_output(const Config& config, CreatorId creator);
[[nodiscard]] bool is_output_withdrawn(const Config& config, CreatorId creator);
// For a path that the server no longer has.
void forget_withdrawal(const Config& config, CreatorId creator);

}  // namespace privacy_relay::gateway
