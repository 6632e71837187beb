#pragma once

#include <map>
#include <optional>

#include "relay/stream/pending_ends.h"
#include "relay/stream/placement_reporter.h"
#include "relay/stream/stream.h"

namespace privacy_relay::relay {

[[nodiscard]] wire::Error make_unknown_stream_error(std::uint64_t stream_id, std::uint64_t creator_id);

// The streams that the admission leader has assigned to this relay. It obeys only the highest term.
class StreamTable : private ControllerLinks::Observer, private Stream::Delegate {
 public:
  using AnnouncementCallback = std::function<void(const wire::LeaderAnnouncement&)>;

  StreamTable(RelayContext& context, ControllerLinks& links, AnnouncementCallback on_announcement);

  // Returns null if the relay does not have the stream.
  [[nodiscard]] Stream* find_stream(StreamId stream);
  [[nodiscard]] std::map<StreamId, Stream>& get_streams() { return streams_; }
  void update_publishers();
  // The same over the next sweeps. Clients that all moved at once would stall a new standby with handshakes.
  void start_paced_redirects();
  void sweep();
  [[nodiscard]] bool is_drained() const;

 private:
  void send_paced_redirects();
  void on_link_down(std::size_t controller_index) override;
  void on_link_message(std::size_t controller_index, const Message& message) override;

  // Returns the message if it is valid and from the current leader.
  template <typename Proto>
  [[nodiscard]] std::optional<Proto> accept_leader_message(std::size_t controller_index,
                                                           const Message& message);
  void assign_stream(const wire::AssignStream& request);
  void release_stream(std::size_t controller_index, const wire::ReleaseStream& release);
  void remove_foreign_streams();
  void report_placement(const Stream& stream);
  void send_inventory(std::size_t controller_index);
  void on_status_change(const Stream& stream) override;
  void on_end(const wire::StreamEnd& end) override { pending_ends_.add_end(end); }

  RelayContext& context_;
  ControllerLinks& links_;
  AnnouncementCallback on_announcement_;
  std::uint64_t term_ = 0;
  // The controller whose current connection has received the inventory for term_.
  std::optional<std::size_t> leader_index_;
  PendingEnds pending_ends_;
  PlacementReporter placements_{links_};
  std::map<StreamId, Stream> streams_;
  std::size_t redirect_batch_size_ = 0;
  // An observer of the overrides must not end the subscription to a face.
  std::unique_ptr<Timer> removal_timer_ = context_.runtime.create_timer([this] { remove_foreign_streams(); });
};

}  // namespace privacy_relay::relay
