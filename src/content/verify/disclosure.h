#pragma once

#include <string>
#include <vector>

#include "content/picture/box.h"

namespace privacy_relay::verify {

struct RevealedFace {
  Box outline;           // Contains everything that is shown of this person, in the pixels of the picture.
  std::string guest_id;  // Empty for the creator.
  float distance = 0;    // From that person's registered face.
};

// What the mask of a picture leaves visible, for the audit log. No check depends on it.
struct Disclosure {
  bool shows_scene = false;  // Everything outside the covers.
  std::vector<RevealedFace> faces;
};

}  // namespace privacy_relay::verify
