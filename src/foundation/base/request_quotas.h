#pragma once

#include <absl/container/btree_map.h>
#include <xxhash.h>

#include <string_view>

#include "foundation/base/rate_limiter.h"

namespace privacy_relay {

// Identifies the requests of one token that concern one creator. The token of an egress covers every
// creator, and so gets one quota for each.
[[nodiscard]] inline std::uint64_t get_quota_key(std::string_view token, std::uint64_t creator_id) {
  return XXH3_64bits_withSeed(token.data(), token.size(), creator_id);
}

// One RateLimiter for each key that is in use. Callers authorize a request first, which bounds the keys.
class RequestQuotas {
 public:
  RequestQuotas(double requests_per_second, double bytes_per_second, Duration burst)
      : unused_limiter_(requests_per_second, bytes_per_second, burst, TimePoint{}), burst_(burst) {}

  // The reference is valid until the next call.
  [[nodiscard]] RateLimiter& get_limiter(std::uint64_t key, TimePoint now) {
    // A limiter that was unused for a whole generation is full again, so it need not be kept.
    if (now - generation_time_ > burst_) {
      generation_time_ = now;
      previous_limiters_ = std::exchange(limiters_, {});
    }
    const auto previous = previous_limiters_.find(key);
    return limiters_
        .try_emplace(key, previous != previous_limiters_.end() ? previous->second : unused_limiter_)
        .first->second;
  }

 private:
  RateLimiter unused_limiter_;
  Duration burst_;
  TimePoint generation_time_;
  absl::btree_map<std::uint64_t, RateLimiter> limiters_;
  absl::btree_map<std::uint64_t, RateLimiter> previous_limiters_;
};

}  // namespace privacy_relay
