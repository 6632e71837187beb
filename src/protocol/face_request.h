// Requests to the face registry and their results, shared by the controller and the API client.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "foundation/base/types.h"

namespace privacy_relay {

inline constexpr std::size_t kMinReferenceBytes = 16;
// For six persons with five photographs each.
inline constexpr std::size_t kMaxReferenceBytes = 16384;
inline constexpr std::size_t kMaxRequestIdBytes = 128;

// A compare-and-swap on one creator's face.
struct FaceWrite {
  CreatorId creator{};
  std::string reference;           // Empty deletes the face.
  FaceVersion expected_version{};  // 0 requires that the creator was never written.
  // A retry repeats every field. It is then applied at most once and reports the first attempt's version.
  std::string request_id;
  // A hint for bulk imports: skips reading the record first, at the cost of a failed commit if it exists.
  bool is_probably_new = false;
  // A conflict may name any version above expected_version, which saves a round of the store's consensus.
  bool allows_stale_conflict = false;
  // Unless it is empty, it identifies a retry instead of `reference`, which was derived from the replaced
  // one.
  std::string operation;
};

// Identifies a write in its creator's record.
[[nodiscard]] std::uint64_t compute_fingerprint(const FaceWrite& write);

struct CommittedWrite {
  std::uint64_t fingerprint = 0;
  FaceVersion version{};
};

// Returns the expected_version with which one of `recent_writes` had the request ID and content of `write`.
[[nodiscard]] std::optional<FaceVersion> find_retried_version(
    FaceWrite write, const std::vector<CommittedWrite>& recent_writes);

// Returns the limit that `write` violates, if any.
[[nodiscard]] std::optional<std::string> find_write_error(const FaceWrite& write);
// Like find_write_error(), for a face that is registered: it must not be empty.
[[nodiscard]] std::optional<std::string> find_reference_error(std::string_view reference);

enum class FaceStatus : std::uint8_t {
  kOk,           // A write is acknowledged (P4), or a read is linearizable.
  kConflict,     // `version` is the creator's version, which differs from expected_version.
  kInvalid,      // Not executed. Retrying cannot succeed.
  kUnavailable,  // A write may have been applied, or may be applied later. Retry it unchanged.
};

struct FaceResult {
  FaceStatus status = FaceStatus::kUnavailable;
  FaceVersion version{};
  std::string reference;  // Only for a read. Empty if the creator has no face.
  std::string error;      // The cause, unless the status is kOk.
  // Only for a conflict: an earlier attempt of this write would no longer be recognized.
  bool may_have_applied = false;
  std::vector<CommittedWrite> recent_writes;  // Only for a read within a controller.
};

using FaceResultCallback = std::function<void(FaceResult)>;

}  // namespace privacy_relay
