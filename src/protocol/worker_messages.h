// Fixed-width messages between a relay and a worker.
#pragma once

#include <cstdint>

#include "foundation/base/types.h"

namespace privacy_relay {

// The first message on a connection, from the worker.
struct WorkerGreeting {
  std::uint64_t incarnation = 0;
  TransformVersion transform_version{};
};

// The header of kLoadFace (followed by the reference face), kFaceLoaded and kUnloadFace.
// A connection holds at most one version of a creator's face: kLoadFace replaces the earlier one, which
// stays valid for the attempts already received. The worker drops a face that no connection holds.
// Every kLoadFace is answered by a kFaceLoaded: immediately if another connection has loaded that version,
// and without a load if the face is dropped first.
struct FaceKey {
  CreatorId creator{};
  FaceVersion version{};
  bool operator==(const FaceKey&) const = default;
};

// Names the exact input of an attempt. A result must repeat it.
struct Binding {
  StreamId stream{};
  SequenceNumber sequence{};
  Hash128 input_hash;
  FaceVersion face_version{};
  TransformVersion transform_version{};
  bool operator==(const Binding&) const = default;
};

// The creator has no reference face, so no kLoadFace precedes the attempt.
inline constexpr std::uint32_t kDispatchNoReference = 1U << 0U;
// Part of one stream's burst: it must not make an attempt without this flag miss its deadline.
inline constexpr std::uint32_t kDispatchBurst = 1U << 2U;
// The worker may answer with ResultStatus::kPatch.
inline constexpr std::uint32_t kDispatchAllowPatch = 1U << 3U;
// The worker may set ResultHeader::slot_time, which earlier relays read as part of queued_burst_count.
inline constexpr std::uint32_t kDispatchAllowSlotTime = 1U << 4U;
// The worker may set ResultHeader::busy_time, which earlier relays read as part of queued_count.
inline constexpr std::uint32_t kDispatchAllowBusyTime = 1U << 5U;

inline constexpr Duration kSlotTimeUnit = 10us;
inline constexpr Duration kBusyTimeUnit = 100us;

// Followed by the input frame. An attempt whose face is still loading waits for that load.
// The worker answers every attempt with exactly one kResult.
struct DispatchHeader {
  std::uint64_t attempt_id = 0;
  Binding binding;
  CreatorId creator{};
  std::uint32_t remaining_microseconds = 0;
  std::uint32_t flags = 0;
};

// Removes a queued attempt, which is answered with kCancelled. A running attempt is not interrupted.
struct CancelHeader {
  std::uint64_t attempt_id = 0;
};

// A kCancel with this ID reports that the worker has answered a canary wrongly. The worker sends a kResult
// with this ID on its other connections, which reaches the relays that are cut off from the sender.
inline constexpr std::uint64_t kVerdictAttemptId = UINT64_MAX;
// A kCancel with this ID asks the worker for a heartbeat, because the relay has reconnected to a controller.
inline constexpr std::uint64_t kHeartbeatRequestAttemptId = UINT64_MAX - 1;

enum class ResultStatus : std::uint16_t {
  kOk = 0,
  kOverloaded = 1,  // On arrival: the queue is full, or too long for remaining_microseconds.
  kExpired = 2,     // When a slot became free, too little time remained.
  kCancelled = 3,
  kFaceMissing = 4,
  kInvalidInput = 5,  // The transform rejected the frame or the reference face.
  kDraining = 6,
  kPatch = 7,  // Like kOk, with the output as a patch of the input (frame/patch.h).
};

// Followed by the output, if the status is kOk or kPatch.
struct ResultHeader {
  std::uint64_t attempt_id = 0;
  Binding binding;
  std::uint32_t wait_microseconds = 0;  // From arrival until the attempt got a slot.
  ResultStatus status = ResultStatus::kOk;
  std::uint16_t busy_slot_count = 0;  // After this attempt has released its slot.
  std::uint16_t queued_count = 0;     // Queued attempts and face loads, without kDispatchBurst attempts.
  // For how long a mean slot has been busy since the worker's start, in kBusyTimeUnit modulo 2^16, or 0.
  std::uint16_t busy_time = 0;
  std::uint16_t queued_burst_count = 0;
  std::uint16_t slot_time = 0;  // For how long the attempt held its slot, in kSlotTimeUnit, or 0.
};

}  // namespace privacy_relay
