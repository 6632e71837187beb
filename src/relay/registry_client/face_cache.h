#pragma once

#include <list>
#include <map>
#include <set>

#include "protocol/expiry_clock.h"
#include "protocol/registry.pb.h"
#include "relay/registry_client/face_directory.h"
#include "relay/registry_client/lease_set.h"

namespace privacy_relay::directory {

// The faces that a relay subscribes to. A controller *covers* a face once it has answered the subscription in
// the current session: from then on it confirms no write to that face without this relay. A face comes into
// use only when a majority of counted leases cover it.
class FaceCache {
 public:
  FaceCache(Runtime& runtime, ControllerLinks& links, LeaseSet& leases, const Metrics& metrics);

  [[nodiscard]] std::unique_ptr<FaceSubscription> subscribe(CreatorId creator,
                                                            FaceDirectory::FaceCallback on_face);
  void open_session(std::size_t link_index);
  void close_session(std::size_t link_index);
  void apply_update(std::size_t link_index, wire::FaceUpdate update);
  // Must be called after a controller's grant.
  void release_waiting_faces();
  [[nodiscard]] ExpiryClock& get_expiry_clock() { return *expiry_clock_; }

 private:
  class Subscription;
  using CallbackPosition = std::list<FaceDirectory::FaceCallback>::iterator;

  struct Entry {
    std::uint64_t subscription_id = 0;
    FacePointer face;              // The highest version that any controller has sent.
    std::vector<bool> is_covered;  // By link index.
    bool is_in_use = false;
    std::list<FaceDirectory::FaceCallback> callbacks;

    void deliver_face() const;
  };

  void remove_callback(CreatorId creator, CallbackPosition callback);
  void release_face(CreatorId creator);

  Runtime& runtime_;
  ControllerLinks& links_;
  LeaseSet& leases_;
  prometheus::Counter& update_counter_;
  std::shared_ptr<ExpiryClock> expiry_clock_ = std::make_shared<ExpiryClock>(runtime_, links_.size());
  std::map<CreatorId, Entry> entries_;
  std::set<CreatorId> waiting_creators_;  // The entries that are not in use yet.
  std::uint64_t last_subscription_id_ = 0;
};

}  // namespace privacy_relay::directory
