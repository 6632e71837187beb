// A relay's view of the face registry, kept current under quorum leases (P4).
#pragma once

#include <functional>
#include <memory>

#include "base/face.h"
#include "base/metrics.h"
#include "protocol/controller_links.h"
#include "protocol/override_set.h"

namespace privacy_relay {

// The destructor ends the subscription.
class FaceSubscription {
 public:
  virtual ~FaceSubscription() = default;
};

class FaceDirectory {
 public:
  // Receives the creator's current face, or null while the previous face is known to be outdated and its
  // successor has not arrived. It may run inside subscribe(), and must not destroy a subscription.
  using FaceCallback = std::function<void(FacePointer)>;

  virtual ~FaceDirectory() = default;
  // Every subscription must be destroyed before the directory.
  [[nodiscard]] virtual std::unique_ptr<FaceSubscription> subscribe(CreatorId creator,
                                                                    FaceCallback on_face) = 0;
  // If true, every non-null face that is current now or delivered later includes all writes that were
  // acknowledged before `now`. `now` must have been read after the frame in question was received.
  [[nodiscard]] virtual bool has_quorum_lease(TimePoint now) const = 0;

  [[nodiscard]] OverrideSet& get_overrides() { return overrides_; }

 private:
  OverrideSet overrides_;
};

// Registers itself with `links`.
[[nodiscard]] std::unique_ptr<FaceDirectory> create_face_directory(Runtime& runtime, ControllerLinks& links,
                                                                   const Metrics& metrics);

}  // namespace privacy_relay
