#pragma once

#include <memory>
#include <string>

#include "foundation/base/types.h"

namespace privacy_relay {

class ExpiryClock;

// One version of a creator's reference face.
struct Face {
  CreatorId creator{};
  FaceVersion version{};
  // Empty if the creator was never registered or the face is deleted: every face is then a stranger.
  std::string reference;
  // For the guests in `reference`. Without it, each one that has an expiry counts as expired.
  std::shared_ptr<const ExpiryClock> expiry_clock;
};

using FacePointer = std::shared_ptr<const Face>;

}  // namespace privacy_relay
