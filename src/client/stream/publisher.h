#pragma once

#include <memory>
#include <optional>

#include "client/stream/controller_session.h"
#include "client/stream/shared_connections.h"
#include "foundation/base/frame_format.h"

namespace privacy_relay {

struct PublisherOptions {
  CreatorId creator{};
  // The declared rates. The relay emits black for frames above them, after a burst allowance.
  double frames_per_second = 30;
  double bytes_per_second = 375'000;
  TokenProvider get_token;  // Action "publish".
  // How long admission is retried while no controller leads. A refusal is never retried.
  Duration admission_timeout = 10s;
  // How long finish() waits in total for the confirmation, which needs a controller and the store.
  Duration end_timeout = 70s;
  // Admission prefers a primary relay in this zone, and uses only its worker pool. Empty for none.
  std::string zone;
  FrameFormat format = FrameFormat::kSynthetic;  // Admission refuses any other than the cluster's.
  // Whether late frames also go to the standby relay (docs/design/hedging.md). The default is true except for
  // kPicture: the standby lacks the regions of the earlier pictures, so it would obscure the whole picture.
  std::optional<bool> is_hedging;
  // Only for a gateway, whose frames of kPicture are thumbnails.
  bool has_thumbnails = false;
  // Set it in a process with many streams. Without it, the stream has its own connections.
  SharedConnections* shared_connections = nullptr;
};

// Callbacks never run from inside a Publisher method. Only on_finished() may destroy the Publisher.
class PublisherHandler {
 public:
  virtual ~PublisherHandler() = default;
  // The controller has admitted the stream. Subscribers can use `placement` from now on.
  virtual void on_admitted(const wire::Placement& /*placement*/) {}
  // The grant has expired before a relay accepted the stream, so the stream was admitted again. It has a new
  // stream ID, and its frames keep their sequence numbers.
  virtual void on_readmitted(const wire::Placement& /*placement*/) {}
  // The primary relay has accepted the stream. Frames published earlier wait for this, and their wait
  // counts against the frame deadline.
  virtual void on_opened() {}
  // The stream continues on another relay connection.
  virtual void on_moved(const wire::RelayEndpoint& /*relay*/, Epoch /*epoch*/) {}
  // The uplink carries only `bytes_per_second`, so frames are being sent as black. The application should
  // lower its bit rate. It repeats about every second while frames are dropped.
  virtual void on_congested(double /*bytes_per_second*/) {}
  // A connection to a relay has failed while the stream has no relay. It is called once for each relay
  // during one search, which continues.
  virtual void on_relay_unreachable(const std::string& /*address*/, const std::string& /*cause*/) {}
  // The last callback. `error` is empty if the cluster has stored the end after finish().
  // Before on_admitted() it is the
  // refusal, such as NO_CAPACITY; later it is, for example, STREAM_REPLACED.
  virtual void on_finished(const std::optional<wire::Error>& error) = 0;
};

// Publishes one stream on a relay, and moves it when that relay fails or drains.
// The constructor requests admission. The destructor abandons the stream without ending it.
class Publisher {
 public:
  Publisher(Runtime& runtime, ControllerSession& controllers, PublisherOptions options,
            PublisherHandler& handler);
  ~Publisher();

  // Assigns the next sequence number, starting from 0. It never blocks and never refuses a frame before
  // finish(): a frame that cannot reach a relay in time becomes black. `frame` must not be modified later.
  SequenceNumber publish_frame(Buffer frame);
  // Ends the stream after the frames published so far. A stream without frames that has not been opened on a
  // relay is cancelled instead, which succeeds, replaces no other stream, and ends its subscriptions.
  void finish();

  // The newest known placement. Its stream_id is 0 before admission.
  [[nodiscard]] const wire::Placement& get_placement() const;

 private:
  class Session;

  std::unique_ptr<Session> session_;
};

}  // namespace privacy_relay
