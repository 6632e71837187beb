#pragma once

#include <deque>
#include <map>
#include <optional>

#include "relay/cpu_limiter.h"
#include "relay/stream.h"

namespace privacy_relay {

// The streams that the admission leader has assigned to this relay. It obeys only the highest term.
class StreamTable : private ControllerLinks::Observer {
 public:
  StreamTable(RelayContext& context, ControllerLinks& links);

  // Returns null if the relay does not have the stream.
  [[nodiscard]] Stream* find_stream(StreamId stream);
  void update_publishers();
  void sweep();
  // Keeps the oldest published streams that fit in `frames_per_second`, at least one, and sheds the others.
  CpuLimiter::StreamRates shed_down_to(double frames_per_second);
  [[nodiscard]] bool is_drained() const;
  [[nodiscard]] const std::deque<wire::StreamEnd>& get_recent_ends() const { return recent_ends_; }

 private:
  void on_link_down(std::size_t controller_index) override;
  void on_link_message(std::size_t controller_index, const Message& message) override;

  // Returns the message if it is valid and from the current leader.
  template <typename Proto>
  [[nodiscard]] std::optional<Proto> accept_leader_message(std::size_t controller_index,
                                                           const Message& message);
  void assign_stream(const wire::AssignStream& request);
  void send_inventory(std::size_t controller_index);
  void remember_end(const wire::Placement& placement);
  void send_status(const Stream& stream);

  RelayContext& context_;
  ControllerLinks& links_;
  std::uint64_t term_ = 0;
  // The controller whose current connection has received the inventory for term_.
  std::optional<std::size_t> leader_index_;
  std::deque<wire::StreamEnd> recent_ends_;  // Oldest first. They outlive their streams.
  std::map<StreamId, Stream> streams_;
};

}  // namespace privacy_relay
