// How a Channel reads, and how it limits the time and memory that a client's input takes.
#include <system_error>

#include "foundation/net/channel.h"
#include "foundation/net/loop_core.h"
#include "protocol/codec.h"

namespace privacy_relay {
namespace {

// Input that is left after this time waits in the fair queue. A turn handles at least one record or message.
constexpr Duration kClientTurnDuration = 100us;
constexpr Duration kPublisherTurnDuration = 1ms;
// The rest of a backlog stays in the kernel, where it closes the peer's receive window.
constexpr std::size_t kClientReadBytes = std::size_t{16} << 10U;
// An anonymous client is not read while it has more output than this, in the kernel or in its queue.
constexpr std::size_t kMaxAnonymousOutputBytes = std::size_t{64} << 10U;
// libssl's buffer for an incomplete record.
constexpr std::size_t kPartialRecordBytes = std::size_t{17} << 10U;

}  // namespace

void Channel::raise_privilege(Privilege privilege) {
  if (privilege_ == Privilege::kAnonymous && budget_share_) {
    limit_unsent_bytes(socket_, 0);
    privilege_ = privilege;
    join_budget(core_.authenticated_clients);
  }
  privilege_ = std::max(privilege_, privilege);
}

void Channel::join_budget(ClientBudget& budget) {
  if (privilege_ == Privilege::kAnonymous) {
    limit_unsent_bytes(socket_, kMaxAnonymousOutputBytes);
  }
  budget_share_.emplace(budget, [this] {
    close(ConnectionFailure::kTransport, "the server is at its limit of client connections or their memory");
    release_input();
  });
}

void Channel::update_budget() {
  if (!budget_share_) {
    return;
  }
  std::size_t byte_count = unread_.size() + plaintext_.size() + reader_.get_memory_bytes() +
                           (tls_->has_partial_record() ? kPartialRecordBytes : 0);
  if (is_output_limited()) {
    byte_count += send_queue_.get_memory_bytes() + unsent_.size();
  }
  if (framing_ == Framing::kBytes && handler_ != nullptr) {
    byte_count += static_cast<ByteStreamHandler*>(handler_)->get_memory_bytes();
  }
  budget_share_->set_buffered_bytes(byte_count);
  core_.anonymous_clients.evict_excess();
  core_.authenticated_clients.evict_excess();
}

void Channel::read_input() {
  if (state_ == State::kClosed) {
    return;  // By a callback since the poll.
  }
  if (state_ == State::kHandshaking) {
    schedule_handshake();
  } else if (is_turn_scheduled_) {
    is_backlogged_ = true;
    update_watchers();
  } else if (privilege_ == Privilege::kTrusted || (privilege_ == Privilege::kPublisher && !is_lingering_)) {
    process_input();
  } else {
    schedule_turn();
  }
}

void Channel::schedule_turn() {
  if (!std::exchange(is_turn_scheduled_, true)) {
    core_.fair_queue.push(*this, fair_queue_account_);
  }
}

void Channel::take_turn() {
  const TimePoint start_time = read_boot_clock();
  if (state_ != State::kClosed) {
    process_input();
  }
  const Duration duration = read_boot_clock() - start_time;
  fair_queue_account_ += duration;
  if (privilege_ == Privilege::kAnonymous) {
    core_.add_background_time(duration);
  }
  is_turn_scheduled_ = false;
  is_backlogged_ = is_backlogged_ && has_buffered_input_ && can_deliver();
  if (has_buffered_input_ && can_deliver()) {
    schedule_turn();
  }
  schedule_service();
}

bool Channel::can_deliver() const {
  return state_ == State::kOpen && is_reading_enabled_ && !is_lingering_ && !is_suspended() &&
         (!is_output_limited() || get_queued_bytes() <= kMaxAnonymousOutputBytes);
}

void Channel::process_input() {
  is_socket_drained_ = false;
  if (is_lingering_) {
    // Closing a socket with unread input would reset the connection and discard the queued output.
    release_input();
    static_cast<void>(receive());
  } else if (can_deliver() && has_buffered_input_) {
    const Buffer input = std::move(unread_);
    deliver_input(input.view());
  } else if (can_deliver()) {
    if (const std::optional<ByteView> input = receive()) {
      deliver_input(*input);
    }
  }
  if (edge_poller_ != nullptr && (!is_socket_drained_ || has_hangup_)) {
    edge_poller_->rearm_socket(socket_, this);
  }
  update_budget();
}

std::optional<ByteView> Channel::receive() {
  const MutableByteView free_space =
      MutableByteView(core_.input_scratch)
          .first(privilege_ < Privilege::kPublisher ? kClientReadBytes : core_.input_scratch.size());
  const auto [size, timestamp] = receive_bytes(socket_, free_space);
  is_socket_drained_ = size < std::ssize(free_space);
  if (size > 0) {
    received_bytes_ += static_cast<std::uint64_t>(size);
    core_.note_transfer(!is_socket_drained_);
    const ArrivalClock::Sample sample = ArrivalClock::read_sample();
    // A segment that arrived out of order is older than the one that filled the gap before it.
    arrival_time_ = std::max(
        arrival_time_, timestamp ? core_.arrival_clock.convert_timestamp(*timestamp, sample) : sample.now);
    return free_space.first(static_cast<std::size_t>(size));
  }
  if (size == 0) {
    end_input("the peer closed the connection");
  } else if (errno != EAGAIN) {
    close(ConnectionFailure::kTransport, std::generic_category().message(errno));
  }
  return std::nullopt;
}

void Channel::deliver_input(ByteView input) {
  const bool is_limited = privilege_ != Privilege::kTrusted;
  const TimePoint end_time =
      is_limited ? read_boot_clock() +
                       (privilege_ == Privilege::kPublisher ? kPublisherTurnDuration : kClientTurnDuration)
                 : TimePoint::max();
  has_buffered_input_ = false;
  while (handler_ != nullptr && (!plaintext_.empty() || open_next_record(input))) {
    if (!plaintext_.empty()) {
      deliver_plaintext();
    }
    if (is_lingering_ || (plaintext_.empty() && input.empty())) {
      return;
    }
    if (!can_deliver() || (is_limited && read_boot_clock() >= end_time)) {
      unread_ = Buffer::copy_from(input);
      has_buffered_input_ = true;
      schedule_service();
      return;
    }
  }
}

void Channel::deliver_plaintext() {
  if (framing_ == Framing::kBytes) {
    static_cast<ByteStreamHandler*>(handler_)->on_input(plaintext_);
    return;
  }
  const MessageReader::Status status = reader_.consume(plaintext_);
  if (status == MessageReader::Status::kComplete) {
    handler_->on_message(*handle_, reader_.take_message(arrival_time_));
  } else if (status == MessageReader::Status::kInvalid) {
    const wire::Error error = reader_.get_error();
    send_proto(*handle_, MessageType::kError, error);
    core_.count_failure(*this, ConnectionFailure::kFraming);
    close_reason_ = error.description();
    start_lingering();
  }
}

bool Channel::open_next_record(ByteView& input) {
  plaintext_ = {};
  OutputCursor output{core_.output_scratch};
  const TlsStatus status = tls_->open_record(input, plaintext_, output);
  if (output.size > 0 && !has_output_ended_) {
    transmit(output.get_content());
    schedule_service();
  }
  if (status == TlsStatus::kClosed) {
    end_input("the peer closed the connection");
  } else if (status == TlsStatus::kFailed) {
    close(ConnectionFailure::kTransport, "TLS error: " + tls_->get_error());
  }
  return status == TlsStatus::kOk && !is_lingering_;
}

// Must not run inside a callback of this channel, which may refer to these buffers.
void Channel::release_input() {
  unread_ = {};
  plaintext_ = {};
  reader_ = {};
  has_buffered_input_ = false;
}

void Channel::update_working_set() {
  working_set_.clear();
  if (handler_ != nullptr) {
    working_set_.add_range(handle_, 16);
    working_set_.add_range(send_queue_.get_storage_address(), sizeof(Buffer));
    handler_->list_working_set(working_set_);
  }
}

}  // namespace privacy_relay
