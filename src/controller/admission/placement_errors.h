// The errors with which controllers refuse placement requests.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <string>

#include "foundation/base/types.h"
#include "protocol/admission.pb.h"
#include "protocol/codec.h"

namespace privacy_relay::controller {

// One of the two arguments is not null, except for a probe that would be admitted.
using PlacementReply = std::function<void(const wire::Assignment*, const wire::Error*)>;

inline void send_refusal(const PlacementReply& reply, const wire::Error& error) {
  reply(nullptr, &error);
}

[[nodiscard]] inline wire::PlacementResponse make_refusal(const wire::Error& error) {
  wire::PlacementResponse response;
  *response.mutable_error() = error;
  return response;
}

[[nodiscard]] inline wire::PlacementResponse make_location(const wire::Placement& placement) {
  wire::PlacementResponse response;
  *response.mutable_placement() = placement;
  return response;
}

// `code` is NO_CAPACITY or UNAVAILABLE.
[[nodiscard]] inline wire::Error make_retry_error(wire::ErrorCode code, const std::string& description) {
  constexpr std::uint32_t kUnavailableRetryMilliseconds = 100;
  constexpr std::uint32_t kNoCapacityRetryMilliseconds = 5000;
  wire::Error error = make_error(code, description);
  error.set_retry_after_ms(code == wire::NO_CAPACITY ? kNoCapacityRetryMilliseconds
                                                     : kUnavailableRetryMilliseconds);
  return error;
}

// For a cause that lasts longer than those of make_retry_error().
[[nodiscard]] inline wire::Error make_unavailable_error(const std::string& description) {
  constexpr std::uint32_t kRetryMilliseconds = 500;
  wire::Error error = make_error(wire::UNAVAILABLE, description);
  error.set_retry_after_ms(kRetryMilliseconds);
  return error;
}

[[nodiscard]] inline wire::Error make_rebuilding_error() {
  return make_retry_error(wire::UNAVAILABLE, "the leader is collecting the relays' stream inventories");
}

[[nodiscard]] inline wire::Error make_not_leader_error() {
  return make_error(wire::NOT_LEADER, "this controller is not the admission leader");
}

[[nodiscard]] inline wire::Error make_replaced_leader_error() {
  return make_retry_error(wire::UNAVAILABLE, "the leader reaches neither the store nor a follower");
}

[[nodiscard]] inline wire::Error make_unreadable_record_error() {
  return make_retry_error(wire::UNAVAILABLE, "the creator's stream record cannot be read from the store");
}

[[nodiscard]] inline wire::Error make_outdated_error() {
  return make_retry_error(wire::UNAVAILABLE, "the leader has no ready relay, or has been replaced");
}

[[nodiscard]] inline wire::Error make_replaced_error() {
  return make_error(wire::STREAM_REPLACED, "the creator has started a newer stream");
}

[[nodiscard]] inline wire::Error make_unknown_stream_error(CreatorId creator, StreamId id) {
  return make_error(wire::UNKNOWN_STREAM,
                    id == StreamId{} ? fmt::format("creator {} has no live stream", to_integer(creator))
                                     : fmt::format("stream {} has ended or expired", to_integer(id)));
}

}  // namespace privacy_relay::controller
