#include "support/simulated_socket.h"

#include <algorithm>
#include <utility>

#include "protocol/codec.h"
#include "support/simulated_network.h"

namespace privacy_relay {
namespace {

constexpr Duration kRetransmissionTimeout = 200ms;
constexpr Duration kLinkQueueDuration = 50ms;
constexpr std::size_t kSmallMessageBytes = 500;

}  // namespace

class SimulatedSocket::Handle : public Connection {
 public:
  explicit Handle(std::shared_ptr<SimulatedSocket> socket) : socket_(std::move(socket)) {}
  ~Handle() override {
    socket_->discard_blocked_output();
    socket_->send_packet(PacketKind::kClose);
    socket_->close_socket();
  }

  void set_handler(ConnectionHandler& handler) override { socket_->handler_ = &handler; }
  void send(MessageType type, ByteView head, const Buffer& payload) override {
    socket_->send_message(type, head, payload);
  }
  [[nodiscard]] std::size_t get_queued_bytes() const override { return socket_->get_queued_bytes(); }
  void request_drain_notification() override {
    socket_->is_drain_requested_ = true;
    socket_->schedule_event(socket_->network_.now() + 1ns);
  }
  void limit_retransmission(Duration /*timeout*/) override { socket_->is_close_abortive_ = true; }
  void set_delivery_deadline(TimePoint deadline) override {
    const TimePoint time = socket_->network_.now() + (deadline - socket_->node_->now());
    socket_->later_packet_count_ = 0;
    if (std::exchange(socket_->delivery_deadline_, time) == TimePoint::max()) {
      socket_->schedule_delivery_check();
    }
  }
  void set_reading_enabled(bool is_enabled) override {
    if (!std::exchange(socket_->is_reading_enabled_, is_enabled) && is_enabled) {
      socket_->schedule_event(socket_->network_.now());
    }
  }
  void set_max_message_bytes(std::size_t byte_count) override { socket_->max_message_bytes_ = byte_count; }
  [[nodiscard]] Role get_peer_role() const override { return socket_->peer_role_; }
  // Each simulated node has a certificate of its own.
  [[nodiscard]] std::string bind_failure_domain(const std::string& declared_domain) override {
    return declared_domain;
  }
  [[nodiscard]] const std::string& get_peer_address() const override { return socket_->peer_address_; }

 private:
  std::shared_ptr<SimulatedSocket> socket_;
};

SimulatedSocket::~SimulatedSocket() {
  if (peer_ != nullptr) {
    peer_->peer_ = nullptr;
  }
}

std::unique_ptr<Connection> SimulatedSocket::connect(SimulatedRuntime& node, const std::string& address,
                                                     Role expected_role, ConnectionHandler& handler) {
  SimulatedNetwork& network = node.network_;
  const auto client = std::make_shared<SimulatedSocket>(network);
  const auto server = std::make_shared<SimulatedSocket>(network);
  server->peer_ = client.get();
  server->peer_node_ = &node;
  server->peer_role_ = node.get_role();
  server->peer_address_ = node.get_name() + ":0";
  client->peer_ = server.get();
  client->peer_role_ = expected_role;
  client->peer_address_ = address;
  client->handler_ = &handler;
  client->state_ = node.is_process_alive(node.process_id_) ? State::kConnecting : State::kClosed;
  client->connect_deadline_ = network.now() + network.options_.connect_timeout;
  client->schedule_event(client->connect_deadline_);
  client->send_packet(PacketKind::kConnect);
  return client->attach_to_node(node);
}

std::unique_ptr<Connection> SimulatedSocket::attach_to_node(SimulatedRuntime& node) {
  node_ = &node;
  id_ = ++network_.socket_count_;
  node.sockets_.emplace(id_, this);
  auto handle = std::make_unique<Handle>(std::static_pointer_cast<SimulatedSocket>(shared_from_this()));
  connection_ = handle.get();
  return handle;
}

std::size_t SimulatedSocket::get_queued_bytes() const {
  const std::size_t byte_count = unacknowledged_bytes_ + (peer_ != nullptr ? peer_->incoming_bytes_ : 0);
  return byte_count - std::min(byte_count, network_.options_.socket_buffer_bytes);
}

void SimulatedSocket::schedule_event(TimePoint time) {
  network_.events_.schedule(time, EventPriority::kInputOutput, *this);
}

void SimulatedSocket::enqueue_packet(PacketKind kind, Message message, Duration latency, bool is_lost) {
  if (state_ == State::kClosed) {
    return;
  }
  TimePoint arrival_time = network_.now() + latency + (is_lost ? kRetransmissionTimeout : Duration());
  if (!incoming_.empty()) {
    // The acknowledgment of a later packet causes a fast retransmission.
    for (auto packet = incoming_.rbegin(); !is_lost && packet != incoming_.rend() && packet->is_lost;
         ++packet) {
      packet->arrival_time = std::min(packet->arrival_time, network_.now() + 3 * latency);
    }
    arrival_time = std::max(arrival_time, incoming_.back().arrival_time);
  }
  incoming_bytes_ += sizeof(MessageHeader) + message.body.size();
  incoming_.push_back({arrival_time, kind, std::move(message), is_lost});
  schedule_event(arrival_time);
}

void SimulatedSocket::send_packet(PacketKind kind, Message message) {
  if (state_ == State::kClosed || peer_ == nullptr) {
    return;
  }
  Duration latency = network_.options_.latency + network_.draw_duration(network_.options_.latency_jitter);
  bool is_lost = false;
  if (node_ != nullptr && peer_node_ != nullptr) {
    latency += node_->extra_latency_ + peer_node_->extra_latency_ + node_->processor_->get_backlog() +
               node_->link_.delay + reserve_link(message.body.size());
    is_lost = node_->link_.loss_probability > 0 &&
              std::bernoulli_distribution(node_->link_.loss_probability)(network_.random_);
  }
  peer_->enqueue_packet(kind, std::move(message), latency, is_lost);
  ++later_packet_count_;
}

// Returns the wait for a capped link. The backlog beyond the link's own queue is in the sockets of large
// messages.
Duration SimulatedSocket::reserve_link(std::size_t byte_count) {
  if (node_->link_.bytes_per_second == 0) {
    return {};
  }
  TimePoint& idle_time = node_->link_idle_time_;
  idle_time = std::max(idle_time, network_.now()) +
              from_seconds(static_cast<double>(byte_count) / node_->link_.bytes_per_second);
  return std::min(idle_time - network_.now(),
                  byte_count < kSmallMessageBytes ? kLinkQueueDuration : Duration::max());
}

void SimulatedSocket::schedule_delivery_check() {
  delivery_check_time_ = std::max(delivery_deadline_, network_.now());
  schedule_event(delivery_check_time_);
}

// Runs while the process is paused too, instead of the kernel's retransmission timeout.
void SimulatedSocket::check_delivery() {
  if (network_.now() < delivery_deadline_) {
    schedule_delivery_check();
    return;
  }
  delivery_deadline_ = delivery_check_time_ = TimePoint::max();
  if (peer_ != nullptr && peer_->incoming_.size() > later_packet_count_ && discard_blocked_output()) {
    send_packet(PacketKind::kReset);
    incoming_.clear();
    peer_->peer_ = nullptr;
    peer_ = nullptr;
    has_missed_deadline_ = true;
  }
}

bool SimulatedSocket::discard_blocked_output() {
  if (!is_close_abortive_ || peer_ == nullptr || state_ == State::kClosed ||
      network_.is_reachable(*node_, *peer_node_)) {
    return false;
  }
  std::erase_if(peer_->incoming_, [](const Packet& packet) { return packet.kind == PacketKind::kMessage; });
  peer_->incoming_bytes_ = peer_->incoming_.size() * sizeof(MessageHeader);
  return true;
}

void SimulatedSocket::charge_message(MessageType type, std::size_t byte_count, bool is_received) {
  const CpuCosts& costs = node_->costs_;
  SimulatedProcessor& processor = *node_->processor_;
  const MessageGroup group = get_message_group(type);
  const bool is_parsed = is_received && group != MessageGroup::kClient && group != MessageGroup::kWorker;
  const double byte_nanoseconds = costs.byte_nanoseconds + (is_parsed ? costs.control_byte_nanoseconds : 0);
  Duration cost =
      costs.message + Duration(static_cast<std::int64_t>(static_cast<double>(byte_count) * byte_nanoseconds));
  if (!is_received &&
      std::exchange(write_iteration_, processor.get_iteration_count()) != processor.get_iteration_count()) {
    cost += costs.write;
  }
  processor.consume_cpu_time(cost);
}

void SimulatedSocket::send_message(MessageType type, ByteView head, const Buffer& payload) {
  charge_message(type, head.size() + payload.size(), /*is_received=*/false);
  if (is_peer_lost_) {
    // The segment is retransmitted until the restarted host answers with a reset.
    if (unacknowledged_bytes_ == 0) {
      enqueue_packet(PacketKind::kReset, {}, 2 * network_.options_.latency);
    }
    unacknowledged_bytes_ += sizeof(MessageHeader) + head.size() + payload.size();
    return;
  }
  Buffer body = Buffer::allocate(head.size() + payload.size());
  std::copy_n(payload.data(), payload.size(),
              std::copy(head.begin(), head.end(), body.mutable_view().data()));
  Message message{type, std::move(body)};
  if (state_ != State::kOpen || !network_.send_interceptor_ ||
      network_.send_interceptor_(*node_, *peer_node_, message)) {
    send_packet(PacketKind::kMessage, std::move(message));
  }
}

void SimulatedSocket::drop_random_suffix() {
  // Packets that have arrived are in the receiver's kernel, up to the size of its buffer.
  std::size_t received_count = 0;
  std::size_t received_bytes = 0;
  for (const Packet& packet : incoming_) {
    received_bytes += packet.message.body.size();
    if (packet.arrival_time > network_.now() || received_bytes > network_.options_.socket_buffer_bytes ||
        (node_ != nullptr && peer_node_ != nullptr && !network_.is_reachable(*peer_node_, *node_))) {
      break;
    }
    ++received_count;
  }
  for (std::size_t count = network_.random_() % (incoming_.size() - received_count + 1); count > 0; --count) {
    incoming_bytes_ -= sizeof(MessageHeader) + incoming_.back().message.body.size();
    incoming_.pop_back();
  }
}

void SimulatedSocket::abort(bool is_silent) {
  if (peer_ != nullptr && peer_->state_ == State::kListening) {
    peer_->close_socket();
  } else if (peer_ != nullptr) {
    discard_blocked_output();
    peer_->drop_random_suffix();
    peer_->is_peer_lost_ = is_silent;
    if (!is_silent) {
      send_packet(PacketKind::kReset);
    }
  }
  close_socket();
}

void SimulatedSocket::reset_both_ends(Duration own_delay) {
  if (state_ != State::kOpen || peer_ == nullptr) {
    return;
  }
  for (SimulatedSocket* socket : {this, peer_}) {
    socket->discard_blocked_output();
    socket->drop_random_suffix();
    socket->enqueue_packet(PacketKind::kReset, {},
                           network_.options_.latency + (socket == this ? own_delay : Duration{}));
  }
}

void SimulatedSocket::close_socket() {
  if (node_ != nullptr) {
    node_->sockets_.erase(id_);
  }
  state_ = State::kClosed;
  incoming_.clear();
  incoming_bytes_ = 0;
}

void SimulatedSocket::report_closure(const std::string& reason) {
  discard_blocked_output();
  close_socket();
  handler_->on_closed(*connection_, reason);
}

void SimulatedSocket::wait_for_unblocking() {
  if (!std::exchange(is_blocked_, true)) {
    network_.blocked_sockets_.push_back(std::static_pointer_cast<SimulatedSocket>(shared_from_this()));
  }
}

void SimulatedSocket::retry_delivery() {
  is_blocked_ = false;
  schedule_event(network_.now());
}

void SimulatedSocket::handle_event() {
  if (state_ == State::kListening && !accept_connection()) {
    return;
  }
  network_.active_node_ = node_;
  while (deliver_next_packet()) {
  }
  if (state_ == State::kClosed) {
    return;
  }
  if (network_.now() >= delivery_check_time_) {
    check_delivery();
  }
  if (!node_->is_running()) {
    wait_for_unblocking();
  } else if (has_missed_deadline_) {
    report_closure("output was not delivered before its deadline");
  } else if (state_ == State::kConnecting && network_.now() >= connect_deadline_) {
    if (peer_ != nullptr && peer_->state_ == State::kListening) {
      peer_->close_socket();
    }
    send_packet(PacketKind::kReset);
    report_closure("connection to " + peer_address_ + " timed out");
  } else if (is_drain_requested_ && state_ == State::kOpen && get_queued_bytes() == 0) {
    is_drain_requested_ = false;
    handler_->on_drained(*connection_);
  }
}

bool SimulatedSocket::accept_connection() {
  if (peer_ == nullptr || incoming_.empty()) {
    close_socket();
    return false;
  }
  const SimulatedNetwork::BoundAddress bound = network_.addresses_[peer_->peer_address_];
  SimulatedRuntime* const node = bound.node;
  if (node != nullptr &&
      (node->state_ == SimulatedRuntime::State::kLost || node->state_ == SimulatedRuntime::State::kPaused ||
       !network_.is_reachable(*peer_node_, *node) || !network_.is_reachable(*node, *peer_node_))) {
    wait_for_unblocking();
    return false;
  }
  if (node == nullptr || !bound.on_accept || !node->is_process_alive(bound.process_id) ||
      node->get_role() != peer_->peer_role_) {
    send_packet(PacketKind::kRefuse);
    close_socket();
    return false;
  }
  if (!node->processor_->acquire_cpu(*this, EventPriority::kInputOutput)) {
    return false;
  }
  node->processor_->consume_cpu_time(node->costs_.handshake);
  state_ = State::kOpen;
  peer_->peer_node_ = node;
  if (peer_role_ == Role::kClient) {
    max_message_bytes_ = kMaxUnauthenticatedMessageBytes;
  }
  std::unique_ptr<Connection> connection = attach_to_node(*node);
  send_packet(PacketKind::kAccept);
  bound.on_accept(std::move(connection));
  return true;
}

// Like TCP, a read reports the arrival time of its newest packet for all of its packets.
void SimulatedSocket::start_read() {
  std::size_t byte_count = 0;
  TimePoint newest_time = reception_resume_time_;
  for (const Packet& packet : incoming_) {
    if (packet.arrival_time > network_.now()) {
      break;
    }
    if (byte_count > network_.options_.socket_buffer_bytes) {
      // The receive window was full, so the remaining packets reach the host only after this read.
      reception_resume_time_ = network_.now();
      break;
    }
    byte_count += sizeof(MessageHeader) + packet.message.body.size();
    newest_time = std::max(newest_time, packet.arrival_time);
    ++read_packet_count_;
  }
  read_arrival_time_ = node_->now() - (network_.now() - newest_time);
}

bool SimulatedSocket::deliver_next_packet() {
  if (incoming_.empty() || incoming_.front().arrival_time > network_.now() || !node_->is_running()) {
    return false;
  }
  const PacketKind kind = incoming_.front().kind;
  if (kind == PacketKind::kMessage && !is_reading_enabled_) {
    return false;
  }
  if (peer_node_ != nullptr && (!network_.is_reachable(*peer_node_, *node_) ||
                                (is_peer_lost_ && kind == PacketKind::kReset &&
                                 peer_node_->state_ == SimulatedRuntime::State::kLost))) {
    is_held_by_partition_ = true;
    wait_for_unblocking();
    return false;
  }
  if (std::exchange(is_held_by_partition_, false)) {
    reception_resume_time_ = partition_end_time_ = network_.now();
  }
  if (!node_->processor_->acquire_cpu(*this, EventPriority::kInputOutput, read_packet_count_ > 0)) {
    return false;
  }
  if (read_packet_count_ == 0) {
    node_->processor_->consume_cpu_time(node_->costs_.read);
    start_read();
  }
  network_.message_arrival_time_ = std::max(incoming_.front().arrival_time, partition_end_time_);
  --read_packet_count_;
  Message message = std::move(incoming_.front().message);
  message.arrival_time = std::min(node_->now(), read_arrival_time_);
  incoming_.pop_front();
  incoming_bytes_ -= sizeof(MessageHeader) + message.body.size();
  switch (kind) {
    case PacketKind::kMessage:
      deliver_message(message);
      break;
    case PacketKind::kConnect:
      break;
    case PacketKind::kAccept:
      node_->processor_->consume_cpu_time(node_->costs_.handshake);
      state_ = State::kOpen;
      handler_->on_connected(*connection_);
      break;
    case PacketKind::kClose:
      report_closure("connection closed by the peer");
      break;
    case PacketKind::kReset:
      report_closure("connection reset");
      break;
    case PacketKind::kRefuse:
      report_closure("connection refused: no listener with the expected role at " + peer_address_);
      break;
  }
  return true;
}

void SimulatedSocket::deliver_message(const Message& message) {
  if (peer_ != nullptr && peer_->is_drain_requested_ && peer_->get_queued_bytes() == 0) {
    peer_->schedule_event(network_.now());
  }
  if (message.body.size() > max_message_bytes_) {
    const std::string reason = "message body of " + std::to_string(message.body.size()) +
                               " bytes exceeds the limit of " + std::to_string(max_message_bytes_);
    send_error(*connection_, wire::OVERSIZED, reason);
    send_packet(PacketKind::kClose);
    report_closure(reason);
    return;
  }
  ++node_->callback_count_;
  charge_message(message.type, message.body.size(), /*is_received=*/true);
  network_.record_delivery(*peer_node_, *node_, message);
  handler_->on_message(*connection_, message);
}

}  // namespace privacy_relay
