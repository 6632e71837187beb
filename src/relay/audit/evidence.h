// What makes audit records tamper-evident: hash chains, and seals under a key that no relay has.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>

#include "relay/audit/audit.pb.h"

namespace privacy_relay::audit {

inline constexpr std::size_t kHashBytes = 32;
// A seal proves nothing about changes before its own time, so a later one does not count.
inline constexpr std::uint64_t kMaxSealDelaySeconds = 300;
// A report also reads this much before and after its period, to find records that are missing at either end.
inline constexpr std::chrono::nanoseconds kContextPeriod = std::chrono::seconds(5);
// The context of any period then has an event of each open stream, also of one without frames.
inline constexpr std::chrono::nanoseconds kHeartbeatPeriod = std::chrono::seconds(2);
// The end of an interval that lasts until further notice. SQLite's integers are signed.
inline constexpr std::uint64_t kUnboundedTime = INT64_MAX;

[[nodiscard]] inline std::uint64_t read_unix_nanoseconds() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

[[nodiscard]] std::string compute_sha256(std::string_view bytes);

class SealKey {
 public:
  // Controllers and administrators pass the admin token key.
  explicit SealKey(std::string_view secret);

  [[nodiscard]] Seal create_seal(std::string_view block_hash, std::uint64_t unix_seconds) const;

 private:
  std::string key_;
};

// In order of preference among copies of one record.
enum class Integrity : std::uint8_t {
  kSealed,
  kUnsealed,  // Consistent, but without a timely seal under the given key.
  kAltered,
};

// `key` may be null. A seal must be timely for `records`, which are from the block, or by default for all of
// its. An excerpt must be that of the creator of `query`.
[[nodiscard]] Integrity check_evidence(const Evidence& evidence, const SealKey* key,
                                       const Records* records = nullptr, const Query& query = {});

[[nodiscard]] bool matches_query(const Record& record, const Query& query);
// `bytes` is a serialized Records. Returns those that match, or nullopt if it is malformed.
[[nodiscard]] std::optional<Records> find_matching_records(std::string_view bytes, const Query& query);

}  // namespace privacy_relay::audit
