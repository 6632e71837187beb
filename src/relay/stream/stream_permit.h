#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "protocol/admission.pb.h"
#include "relay/registry_client/face_directory.h"

namespace privacy_relay::relay {

// Decides from the creator's stream record whether this relay may emit verified frames of one stream. The
// record is pushed under the lease, so the answer holds only together with FaceDirectory::has_quorum_lease().
class StreamPermit {
 public:
  // `on_change` runs when a record arrives, other than inside subscribe().
  StreamPermit(const wire::Assignment& assignment, std::function<void()> on_change);

  void subscribe(directory::FaceDirectory& directory);
  void unsubscribe();
  void apply_assignment(const wire::Assignment& assignment) { awaits_record_ &= assignment.awaits_record(); }
  // Nothing is emitted while the cell does not serve the creator's shard.
  void set_foreign(bool is_foreign) { is_foreign_ = is_foreign; }

  [[nodiscard]] bool is_foreign() const { return is_foreign_; }
  [[nodiscard]] bool has_record() const { return has_record_; }
  [[nodiscard]] bool may_emit() const {
    return has_record_ && !awaits_record_ && !is_foreign_ && !release_reason_;
  }
  // True if may_emit() is false, and can still become true.
  [[nodiscard]] bool is_pending() const { return !may_emit() && !release_reason_; }
  // Present once the record has closed the stream, which is final.
  [[nodiscard]] std::optional<wire::ReleaseReason> get_release_reason() const { return release_reason_; }

 private:
  void apply_record(const FacePointer& content);

  bool has_record_ = false;
  bool awaits_record_;
  bool is_foreign_ = false;
  std::optional<wire::ReleaseReason> release_reason_;
  StreamId stream_;
  CreatorId creator_;
  std::function<void()> on_change_;
  std::unique_ptr<directory::FaceSubscription> subscription_;
};

}  // namespace privacy_relay::relay
