// A relay's view of the face registry and the overrides, kept current under quorum leases (P4).
#pragma once

#include <functional>
#include <memory>

#include "foundation/base/face.h"
#include "foundation/base/metrics.h"
#include "protocol/common.pb.h"
#include "protocol/controller_links.h"
#include "protocol/relay_links.h"
#include "relay/registry_client/override_set.h"
#include "relay/registry_client/relay_state_file.h"

namespace privacy_relay::directory {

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
  // If true, get_overrides() and every non-null face that is current now or delivered later include all
  // writes that were acknowledged before `now`. `now` must not precede the arrival of the frame in question.
  [[nodiscard]] virtual bool has_quorum_lease(TimePoint now) const = 0;
  // True if renewals have failed for so long that the streams should move while the lease still lasts.
  [[nodiscard]] virtual bool is_lease_ending(TimePoint now) const = 0;
  // True if a majority of the controllers grant leases, without which no further face comes into use.
  [[nodiscard]] virtual bool has_controller_majority(TimePoint now) const = 0;
  // True if the relay has a lease group that could renew its lease, and has not for a lease's duration.
  [[nodiscard]] virtual bool lacks_group_renewals() const = 0;
  // Takes an accepted connection whose peer has Role::kAdmin.
  virtual void add_admin_connection(std::unique_ptr<Connection> connection) = 0;
  // Gives up the leases and the lease groups for good, so that no write waits for this process. The caller
  // repeats it until it returns true: the controllers have stored that, or have not answered in time.
  [[nodiscard]] virtual bool leave_cluster() = 0;

  [[nodiscard]] OverrideSet& get_overrides() { return overrides_; }

 private:
  OverrideSet overrides_;
};

struct FaceDirectoryOptions {
  wire::RelayEndpoint endpoint;
  std::shared_ptr<RelayStateFile> state_file;
  CellId cell{};
};

// Registers itself with `links` and `relay_links`.
[[nodiscard]] std::unique_ptr<FaceDirectory> create_face_directory(Runtime& runtime, ControllerLinks& links,
                                                                   RelayLinks& relay_links,
                                                                   const FaceDirectoryOptions& options,
                                                                   const Metrics& metrics);

}  // namespace privacy_relay::directory
