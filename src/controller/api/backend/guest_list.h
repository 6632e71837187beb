// Changes to the guests in a creator's reference face. Each takes and returns an encoded reference, and also
// removes the guests who have expired at `now`. A refusal is a RequestError.
#pragma once

#include "content/detect/face_reference.h"

namespace privacy_relay::controller {

// With the creator and five photographs each, they fit kMaxReferenceBytes.
inline constexpr std::size_t kMaxGuestCount = 5;
inline constexpr std::size_t kMaxGuestIdBytes = 64;

// `guest` has one person, with a guest_id. It replaces a guest with that ID.
[[nodiscard]] std::string add_guest(const std::string& current, const FaceReference& guest,
                                    std::chrono::sys_seconds now);
// Returns `current` itself if it has no such guest, expired or not.
[[nodiscard]] std::string remove_guest(const std::string& current, const std::string& guest_id,
                                       std::chrono::sys_seconds now);
// Returns `replacement` with the guests of `current`, unless it has guests itself or is of another model.
[[nodiscard]] std::string keep_guests(const std::string& current, const std::string& replacement,
                                      std::chrono::sys_seconds now);
[[nodiscard]] std::vector<RegisteredPerson> list_guests(const std::string& current,
                                                        std::chrono::sys_seconds now);

}  // namespace privacy_relay::controller
