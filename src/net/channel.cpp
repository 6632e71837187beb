#include "net/channel.h"

#include <sys/socket.h>

#include <algorithm>
#include <system_error>

#include "net/loop_core.h"
#include "protocol/codec.h"

namespace privacy_relay {
namespace {

constexpr Duration kLingerTimeout = 10s;
// Bounds the time that one connection's backlog takes from an iteration.
constexpr int kMaxWritesPerFlush = 4;
// Nearly two full packets, so waiting would save little. Writing at once also finds the payloads in the CPU
// cache, and lets a connection that carries many streams keep up however long the iteration takes.
constexpr std::size_t kImmediateFlushBytes = std::size_t{112} << 10U;

}  // namespace

class Channel::Handle final : public Connection {
 public:
  explicit Handle(Channel& channel) : channel_(channel) {}
  ~Handle() override { channel_.release_handle(); }

  void set_handler(ConnectionHandler& handler) override { channel_.handler_ = &handler; }

  void send(MessageType type, ByteView head, const Buffer& payload) override {
    channel_.send_message(type, head, payload);
  }

  [[nodiscard]] std::size_t get_queued_bytes() const override { return channel_.get_queued_bytes(); }

  void request_drain_notification() override {
    channel_.is_drain_requested_ = true;
    channel_.schedule_service();
  }

  [[nodiscard]] bool has_partial_input() const override {
    return !channel_.unread_.empty() || channel_.reader_.has_partial_message();
  }

  void limit_retransmission(Duration timeout) override { channel_.limit_retransmission(timeout); }
  void set_delivery_deadline(TimePoint deadline) override { channel_.set_delivery_deadline(deadline); }

  void set_reading_enabled(bool is_enabled) override {
    channel_.is_reading_enabled_ = is_enabled;
    channel_.schedule_service();
  }

  void set_max_message_bytes(std::size_t byte_count) override {
    channel_.reader_.set_max_body_bytes(byte_count);
  }
  [[nodiscard]] Role get_peer_role() const override { return channel_.peer_role_; }
  [[nodiscard]] const std::string& get_peer_address() const override { return channel_.peer_address_; }

 private:
  Channel& channel_;
};

std::unique_ptr<Connection> Channel::create_handle() {
  auto handle = std::make_unique<Handle>(*this);
  handle_ = handle.get();
  return handle;
}

void Channel::send_message(MessageType type, ByteView head, const Buffer& payload) {
  if (is_lingering_ || has_output_ended_) {
    return;
  }
  send_queue_.push_message(type, head, payload);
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
    if (state_ == State::kOpen && has_buffered_input_ && is_reading_enabled_) {
      const Buffer input = std::move(unread_);
      deliver_messages(input.view());
    }
    flush();
  }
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

void Channel::read_input() {
  if (state_ == State::kClosed) {
    return;  // By a callback since the poll.
  }
  is_socket_drained_ = false;
  if (state_ == State::kHandshaking) {
    schedule_handshake();
  } else if (is_lingering_) {
    // Closing a socket with unread input would reset the connection and discard the queued output.
    unread_ = {};
    static_cast<void>(receive());
  } else if (is_reading_enabled_ && !has_buffered_input_ && !is_suspended()) {
    if (const std::optional<ByteView> input = receive()) {
      deliver_messages(*input);
    }
  }
  if (edge_poller_ != nullptr && (!is_socket_drained_ || has_hangup_)) {
    edge_poller_->rearm_socket(socket_, this);
  }
}

void Channel::update_working_set() {
  working_set_.clear();
  if (records_ && handler_ != nullptr) {
    records_->get_reading_cipher().list_working_set(working_set_);
    working_set_.add_range(handle_, sizeof(Handle));
    working_set_.add_range(send_queue_.get_storage_address(), sizeof(Buffer));
    handler_->list_working_set(working_set_);
  }
}

void Channel::prefetch_for_writing() {
  if (records_) {
    WorkingSet working_set;
    records_->get_writing_cipher().list_working_set(working_set);
    working_set.prefetch();
  }
}

// Returns the incomplete record of the previous call, followed by the new bytes.
std::optional<ByteView> Channel::receive() {
  const MutableByteView scratch = core_.input_scratch;
  const MutableByteView free_space = scratch.subspan(unread_.size());
  const auto [size, timestamp] = receive_bytes(socket_, free_space);
  is_socket_drained_ = size < std::ssize(free_space);
  if (size > 0) {
    core_.note_transfer(!is_socket_drained_);
    const ArrivalClock::Sample sample = ArrivalClock::read_sample();
    // A segment that arrived out of order is older than the one that filled the gap before it.
    arrival_time_ = std::max(
        arrival_time_, timestamp ? core_.arrival_clock.convert_timestamp(*timestamp, sample) : sample.now);
    const Buffer prefix = std::move(unread_);
    std::copy_n(prefix.data(), prefix.size(), scratch.begin());
    return scratch.first(prefix.size() + static_cast<std::size_t>(size));
  }
  if (size == 0) {
    end_input("the peer closed the connection");
  } else if (errno != EAGAIN) {
    close(ConnectionFailure::kTransport, std::generic_category().message(errno));
  }
  return std::nullopt;
}

void Channel::deliver_messages(ByteView input) {
  has_buffered_input_ = false;
  while (!is_lingering_ && handler_ != nullptr) {
    if (!is_reading_enabled_) {
      unread_ = Buffer::copy_from(input);
      has_buffered_input_ = true;
      return;
    }
    if (plaintext_.empty() && !open_next_record(input)) {
      return;
    }
    const MessageReader::Status status = reader_.consume(plaintext_);
    if (status == MessageReader::Status::kComplete) {
      handler_->on_message(*handle_, reader_.take_message(arrival_time_));
    } else if (status == MessageReader::Status::kInvalid) {
      const wire::Error error = reader_.get_error();
      send_proto(*handle_, MessageType::kError, error);
      core_.count_failure(ConnectionFailure::kFraming);
      close_reason_ = error.description();
      start_lingering();
    }
  }
}

bool Channel::open_next_record(ByteView& input) {
  plaintext_ = {};
  const TlsStatus status = records_->open_record(input, plaintext_);
  if (status == TlsStatus::kNeedsInput && !input.empty()) {
    unread_ = Buffer::copy_from(input);
  } else if (status == TlsStatus::kClosed) {
    end_input("the peer closed the connection");
  } else if (status == TlsStatus::kFailed) {
    close(ConnectionFailure::kTransport, "TLS error: " + records_->get_error());
  }
  return status == TlsStatus::kOk;
}

void Channel::flush() {
  if (!unsent_.empty()) {
    transmit({});
  }
  if (state_ != State::kOpen) {
    return;
  }
  for (int count = 0; count < kMaxWritesPerFlush && unsent_.empty() && send_queue_.get_byte_count() > 0;
       ++count) {
    OutputCursor output{core_.output_scratch};
    records_->seal_records(send_queue_, output);
    transmit(output.get_content());
  }
  if (!is_lingering_ || get_queued_bytes() > 0) {
    return;
  }
  if (!has_output_ended_) {
    // Best effort: without the notification, the peer still sees the end of the stream.
    OutputCursor output{core_.output_scratch};
    records_->seal_close_notification(output);
    transmit(output.get_content());
    shutdown(socket_.get(), SHUT_WR);
    unsent_ = {};
    has_output_ended_ = true;
  }
  if (has_input_ended_) {
    close_socket();
  }
}

void Channel::transmit(ByteView ciphertext) {
  if (!unsent_.empty() && !ciphertext.empty()) {
    Buffer joined = Buffer::allocate(unsent_.size() + ciphertext.size());
    std::copy(ciphertext.begin(), ciphertext.end(),
              std::copy_n(unsent_.data(), unsent_.size(), joined.mutable_view().begin()));
    unsent_ = std::move(joined);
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
  const ssize_t result = send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (result < 0 && errno != EAGAIN) {
    // The read side reports the failure, after the messages that the peer sent before it, such as an Error.
    // After a local failure such as ENOBUFS there is none, so the shutdown makes the peer close.
    shutdown(socket_.get(), SHUT_WR);
    has_output_ended_ = true;
    send_queue_ = {};
    unsent_ = {};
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

void Channel::update_watchers() {
  if (!socket_) {
    return;
  }
  const bool is_active = !is_suspended() && !is_handshake_scheduled_;
  const bool is_open = state_ == State::kOpen;
  set_input_watched(is_active && (state_ == State::kHandshaking ||
                                  (is_open && !has_input_ended_ && (is_reading_enabled_ || is_lingering_))));
  write_watcher_->set_enabled(is_active && (state_ == State::kConnecting || !unsent_.empty() ||
                                            (is_open && send_queue_.get_byte_count() > 0)));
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
    core_.count_failure(failure);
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
  resolution_.reset();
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
