#pragma once

#include <list>
#include <memory>
#include <string>

#include "protocol/runtime.h"
#include "support/simulated_event_queue.h"

namespace privacy_relay {

class SimulatedNetwork;
class SimulatedRuntime;

// One end of a simulated connection, and the packets that travel towards it. It is owned by its Connection
// and by pending events; `peer_` is cleared when the other end is destroyed.
class SimulatedSocket : public EventTarget {
 public:
  explicit SimulatedSocket(SimulatedNetwork& network) : network_(network) {}
  SimulatedSocket(const SimulatedSocket&) = delete;
  SimulatedSocket& operator=(const SimulatedSocket&) = delete;
  ~SimulatedSocket() override;

  [[nodiscard]] static std::unique_ptr<Connection> connect(SimulatedRuntime& node, const std::string& address,
                                                           Role expected_role, ConnectionHandler& handler);

  // Closes this end because its process has died.
  void abort(bool is_silent);
  // This end learns of the reset `own_delay` after the other.
  void reset_both_ends(Duration own_delay = {});
  void retry_delivery();
  void handle_event() override;
  [[nodiscard]] Role get_peer_role() const { return peer_role_; }

 private:
  class Handle;

  enum class State : std::uint8_t { kListening, kConnecting, kOpen, kClosed };
  enum class PacketKind : std::uint8_t { kConnect, kAccept, kMessage, kClose, kReset, kRefuse };

  struct Packet {
    TimePoint arrival_time;
    PacketKind kind = PacketKind::kMessage;
    Message message;
    bool is_lost = false;  // It arrives by a retransmission.
  };

  [[nodiscard]] std::unique_ptr<Connection> attach_to_node(SimulatedRuntime& node);
  [[nodiscard]] std::size_t get_queued_bytes() const;
  void schedule_event(TimePoint time);
  void enqueue_packet(PacketKind kind, Message message, Duration latency, bool is_lost = false);
  [[nodiscard]] Duration reserve_link(std::size_t byte_count);
  void send_packet(PacketKind kind, Message message = {});
  void send_message(MessageType type, ByteView head, const Buffer& payload);
  void charge_message(MessageType type, std::size_t byte_count, bool is_received);
  void wait_for_unblocking();
  void start_read();
  [[nodiscard]] bool deliver_next_packet();
  [[nodiscard]] bool accept_connection();
  void deliver_message(const Message& message);
  void schedule_delivery_check();
  void check_delivery();
  // Returns true if the close is abortive and a partition holds the output.
  bool discard_blocked_output();
  void drop_random_suffix();
  void close_socket();
  void report_closure(const std::string& reason);

  SimulatedNetwork& network_;
  SimulatedRuntime* node_ = nullptr;       // Null until the connection is accepted.
  SimulatedRuntime* peer_node_ = nullptr;  // Null until the connection is accepted.
  SimulatedSocket* peer_ = nullptr;
  Connection* connection_ = nullptr;
  ConnectionHandler* handler_ = nullptr;
  std::list<Packet> incoming_;
  std::size_t incoming_bytes_ = 0;
  std::size_t read_packet_count_ = 0;  // Packets of `incoming_` that belong to the current read.
  TimePoint read_arrival_time_;        // On the node's clock.
  // On the network's clock: the end of the last partition or full receive window that delayed packets.
  TimePoint reception_resume_time_;
  TimePoint partition_end_time_;
  std::uint64_t write_iteration_ = 0;  // The last loop iteration that wrote to this socket.
  bool is_held_by_partition_ = false;
  std::size_t max_message_bytes_ = kMaxMessageBytes;
  State state_ = State::kListening;
  Role peer_role_ = Role::kClient;
  bool is_reading_enabled_ = true;
  bool is_drain_requested_ = false;
  bool is_blocked_ = false;
  bool is_peer_lost_ = false;             // The peer's host was lost, and has not sent a reset yet.
  std::size_t unacknowledged_bytes_ = 0;  // Sent to a lost peer.
  std::uint64_t id_ = 0;
  TimePoint connect_deadline_;
  bool is_close_abortive_ = false;
  bool has_missed_deadline_ = false;
  TimePoint delivery_deadline_ = TimePoint::max();  // On the network's clock.
  TimePoint delivery_check_time_ = TimePoint::max();
  std::size_t later_packet_count_ = 0;  // Sent after the delivery deadline was set.
  std::string peer_address_;
};

}  // namespace privacy_relay
