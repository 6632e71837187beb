#include "foundation/net/channel.h"

#include <sys/socket.h>

#include <algorithm>

#include "foundation/net/loop_core.h"

namespace privacy_relay {
namespace {

constexpr Duration kLingerTimeout = 10s;
// Bounds the time that one connection's backlog takes from an iteration.
constexpr int kMaxWritesPerFlush = 4;
// Nearly all that one write takes. Writing at once finds the payloads in the CPU cache, and lets a connection
// that carries many streams keep up however long the iteration takes.
constexpr std::size_t kImmediateFlushBytes = std::size_t{224} << 10U;

}  // namespace

class Channel::Handle final : public ByteStream {
 public:
  explicit Handle(Channel& channel) : channel_(channel) {}
  ~Handle() override { channel_.release_handle(); }

  void set_handler(ConnectionHandler& handler) override { channel_.handler_ = &handler; }
  void set_stream_handler(ByteStreamHandler& handler) override { channel_.handler_ = &handler; }

  void send(MessageType type, ByteView head, const Buffer& payload) override {
    if (channel_.is_accepting_output()) {
      channel_.send_queue_.push_message(type, head, payload);
      channel_.handle_queued_output();
    }
  }

  void send_bytes(Buffer bytes) override {
    if (channel_.is_accepting_output()) {
      channel_.send_queue_.push_bytes(std::move(bytes));
      channel_.handle_queued_output();
    }
  }

  [[nodiscard]] std::size_t get_queued_bytes() const override { return channel_.get_queued_bytes(); }
  [[nodiscard]] std::uint64_t get_received_bytes() const override { return channel_.received_bytes_; }

  void request_drain_notification() override {
    channel_.is_drain_requested_ = true;
    channel_.schedule_service();
  }

  void limit_retransmission(Duration timeout) override { channel_.limit_retransmission(timeout); }
  void set_delivery_deadline(TimePoint deadline) override { channel_.set_delivery_deadline(deadline); }

  void set_reading_enabled(bool is_enabled) override {
    channel_.is_reading_enabled_ = is_enabled;
    channel_.schedule_service();
  }

  void set_max_message_bytes(std::size_t byte_count) override {
    channel_.reader_.set_max_body_bytes(byte_count);
    if (byte_count > kMaxUnauthenticatedMessageBytes) {
      channel_.raise_privilege(Privilege::kPublisher);
    }
  }
  void mark_authenticated() override { channel_.raise_privilege(Privilege::kAuthenticated); }
  [[nodiscard]] Role get_peer_role() const override { return channel_.peer_role_; }
  [[nodiscard]] std::string bind_failure_domain(const std::string& declared_domain) override {
    failure_domain_ =
        channel_.core_.tls_context->bind_failure_domain(channel_.tls_->get_native_session(), declared_domain);
    return *failure_domain_;
  }
  [[nodiscard]] const std::string& get_peer_address() const override { return channel_.peer_address_; }
  [[nodiscard]] Channel& get_channel() const { return channel_; }

 private:
  Channel& channel_;
  std::shared_ptr<const std::string> failure_domain_;
};

std::unique_ptr<ByteStream> Channel::create_handle() {
  auto handle = std::make_unique<Handle>(*this);
  handle_ = handle.get();
  return handle;
}

DetachedChannel Channel::detach(Connection& connection) {
  Channel& channel = dynamic_cast<Handle&>(connection).get_channel();
  channel.set_input_watched(false);
  channel.write_watcher_->set_enabled(false);
  DetachedChannel detached{std::move(channel.socket_),
                           std::move(*channel.tls_),
                           channel.peer_address_,
                           std::string(to_string_view(channel.unread_.view())),
                           std::string(to_string_view(channel.unsent_.view())),
                           channel.trust_generation_};
  channel.close_socket();
  return detached;
}

void Channel::handle_queued_output() {
  schedule_service();
  if (send_queue_.get_byte_count() >= kImmediateFlushBytes && unsent_.empty() && !is_suspended()) {
    flush();
  }
}

void Channel::schedule_service() {
  if (!is_service_scheduled_) {
    is_service_scheduled_ = true;
    core_.get_group(peer_role_).schedule_service(*this);
  }
}

void Channel::service() {
  // The flag stays set during these callbacks, because what they send is flushed below.
  if (!is_suspended()) {
    if (state_ == State::kEstablished) {
      announce_connection();
    }
    if (state_ == State::kHandshaking && privilege_ == Privilege::kTrusted && !tls_) {
      schedule_handshake();
    }
    if (privilege_ == Privilege::kTrusted && has_buffered_input_ && can_deliver()) {
      process_input();
    }
    flush();
  }
  if (is_lingering_) {
    release_input();
  } else if (has_buffered_input_ && can_deliver()) {
    schedule_turn();
  }
  update_budget();
  is_service_scheduled_ = false;
  update_watchers();
  if (handler_ == nullptr) {
    return;
  }
  if (close_reason_) {
    const std::string reason = *std::exchange(close_reason_, std::nullopt);
    std::exchange(handler_, nullptr)->on_closed(*handle_, reason);
  } else if (is_drain_requested_ && state_ == State::kOpen && !has_output_ended_ && get_queued_bytes() == 0) {
    is_drain_requested_ = false;
    handler_->on_drained(*handle_);
  }
}

void Channel::flush() {
  if (!unsent_.empty()) {
    transmit({}, state_ == State::kOpen && send_queue_.get_byte_count() > 0);
  }
  if (state_ != State::kOpen) {
    return;
  }
  for (int count = 0; count < kMaxWritesPerFlush && unsent_.empty() && send_queue_.get_byte_count() > 0;
       ++count) {
    const auto send_record = [this](ByteView record) { transmit(record); };
    OutputCursor output{.storage = core_.output_scratch, .send_only_record = send_record};
    if (!tls_->seal_records(send_queue_, output)) {
      end_output();
      break;
    }
    transmit(output.get_content());
  }
  if (!is_lingering_ || get_queued_bytes() > 0) {
    return;
  }
  if (!has_output_ended_) {
    // Best effort: without the notification, the peer still sees the end of the stream.
    OutputCursor output{core_.output_scratch};
    tls_->seal_close_notification(output);
    transmit(output.get_content(), true);
    end_output();
  }
  if (has_input_ended_) {
    close_socket();
  }
}

void Channel::append_unsent(ByteView ciphertext) {
  if (!ciphertext.empty()) {
    Buffer joined = Buffer::allocate(unsent_.size() + ciphertext.size());
    std::copy(ciphertext.begin(), ciphertext.end(),
              std::copy_n(unsent_.data(), unsent_.size(), joined.mutable_view().begin()));
    unsent_ = std::move(joined);
  }
}

void Channel::transmit(ByteView ciphertext, bool is_more_following) {
  if (!unsent_.empty()) {
    append_unsent(ciphertext);
  }
  const ByteView bytes = unsent_.empty() ? ciphertext : unsent_.view();
  if (bytes.empty()) {
    return;
  }
  // After a pause of the process, a write can precede the timer.
  if (delivery_.is_output_queued && read_boot_clock() >= delivery_.time) {
    abort_output();
    return;
  }
  const ssize_t result =
      send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL | (is_more_following ? MSG_MORE : 0));
  if (result < 0 && errno != EAGAIN) {
    // The read side reports the failure, after the messages that the peer sent before it, such as an Error.
    // After a local failure such as ENOBUFS there is none, so the shutdown makes the peer close.
    end_output();
    return;
  }
  const auto byte_count = static_cast<std::size_t>(std::max<ssize_t>(result, 0));
  if (byte_count == bytes.size()) {
    unsent_ = {};
  } else {
    unsent_ = unsent_.empty() ? Buffer::copy_from(bytes.subspan(byte_count)) : unsent_.slice(byte_count);
  }
  delivery_.record_write(byte_count, get_queued_bytes() == 0);
}

void Channel::end_output() {
  if (socket_) {
    shutdown(socket_.get(), SHUT_WR);
  }
  has_output_ended_ = true;
  send_queue_ = {};
  unsent_ = {};
}

void Channel::update_watchers() {
  if (!socket_) {
    return;
  }
  const bool is_active = !is_suspended() && !is_handshake_scheduled_;
  const bool is_open = state_ == State::kOpen;
  const bool is_reading = is_open && !has_input_ended_ && !is_backlogged_ && (is_lingering_ || can_deliver());
  set_input_watched(is_active && (state_ == State::kHandshaking || is_reading));
  write_watcher_->set_enabled(is_active &&
                              (!unsent_.empty() || (is_open && send_queue_.get_byte_count() > 0)));
}

void Channel::set_input_watched(bool is_watched) {
  EdgePoller* const poller = is_watched ? core_.get_group(peer_role_).get_edge_poller() : nullptr;
  read_watcher_->set_enabled(is_watched && poller == nullptr);
  if (poller == edge_poller_) {
    return;
  }
  if (edge_poller_ != nullptr) {
    std::exchange(edge_poller_, nullptr)->remove_socket(socket_);
  }
  if (poller != nullptr) {
    poller->add_socket(socket_, this);
    edge_poller_ = poller;
  }
}

void Channel::release_handle() {
  handle_ = nullptr;
  handler_ = nullptr;
  if (state_ < State::kEstablished && send_queue_.get_byte_count() == 0) {
    close_socket();
  } else {
    start_lingering();
  }
}

void Channel::end_input(std::string reason) {
  if (state_ != State::kOpen) {
    close(ConnectionFailure::kHandshake, reason + " during the TLS handshake");
    return;
  }
  has_input_ended_ = true;
  if (!is_lingering_) {
    close_reason_ = std::move(reason);
  }
  start_lingering();
}

void Channel::start_lingering() {
  if (!is_lingering_) {
    is_lingering_ = true;
    timeout_timer_->arm_at(read_boot_clock() + kLingerTimeout);
  }
  schedule_service();
}

void Channel::close(ConnectionFailure failure, std::string reason) {
  if (!is_lingering_) {
    core_.count_failure(*this, failure);
    close_reason_ = std::move(reason);
  }
  close_socket();
}

void Channel::close_socket() {
  state_ = State::kClosed;
  is_lingering_ = true;
  if (socket_) {
    // Disabled rather than destroyed, because one of them may be running.
    set_input_watched(false);
    write_watcher_->set_enabled(false);
  }
  socket_ = {};
  send_queue_ = {};
  unsent_ = {};
  connector_.reset();
  budget_share_.reset();
  timeout_timer_->cancel();
  leave_pending_handshakes();
  schedule_service();
}

bool Channel::is_suspended() const {
  return core_.is_partitioned_from(peer_role_);
}

bool Channel::has_undelivered_output() const {
  // The FIN counts as one byte, and a peer delays its acknowledgment.
  return !is_suspended() && (get_queued_bytes() > 0 || (socket_ && count_unacknowledged_bytes(socket_) > 1));
}

}  // namespace privacy_relay
