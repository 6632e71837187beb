// The states of a Channel before its first message: name resolution, TCP connection and TLS handshake.
#include <fmt/format.h>

#include <system_error>

#include "net/channel.h"
#include "net/loop_core.h"

namespace privacy_relay {
namespace {

// Allows two retransmissions of a SYN, after 1 s and 3 s.
constexpr Duration kConnectTimeout = 4s;
// A controller that thousands of nodes connect to at once needs a few seconds for their handshakes.
constexpr Duration kHandshakeTimeout = 10s;

}  // namespace

Channel::Channel(LoopCore& core, SslPointer session, std::string peer_address)
    : core_(core),
      arrival_time_(read_boot_clock()),
      handshake_(std::make_unique<TlsHandshake>(std::move(session))),
      peer_address_(std::move(peer_address)),
      creation_time_(read_boot_clock()),
      timeout_timer_(core.timers.create_timer([this] {
        close(ConnectionFailure::kTimeout, state_ < State::kHandshaking ? "the connection attempt timed out"
                                                                        : "the TLS handshake timed out");
      })) {}

Channel::~Channel() {
  leave_pending_handshakes();
}

std::unique_ptr<Connection> Channel::start_outgoing(Role expected_role, ConnectionHandler& handler) {
  peer_role_ = expected_role;
  handler_ = &handler;
  timeout_timer_->arm_at(creation_time_ + kConnectTimeout);
  try {
    const HostPort address = parse_address(peer_address_);
    if (const auto numeric_address = parse_numeric_address(address)) {
      connect_to({.address = *numeric_address});
    } else {
      resolution_ = core_.resolver.resolve(address, [this](const auto& result) { connect_to(result); });
    }
  } catch (const std::exception& error) {
    close(ConnectionFailure::kConnect, error.what());
  }
  return create_handle();
}

void Channel::start_incoming(FileDescriptor socket, std::weak_ptr<Runtime::AcceptCallback> on_accept) {
  on_accept_ = std::move(on_accept);
  pending_handshake_entry_ = core_.pending_handshakes.insert(core_.pending_handshakes.end(), this);
  state_ = State::kHandshaking;
  timeout_timer_->arm_at(creation_time_ + kHandshakeTimeout);
  attach_socket(std::move(socket));
}

void Channel::connect_to(const Resolver::Result& result) {
  if (!result.error.empty()) {
    close(ConnectionFailure::kConnect, result.error);
    return;
  }
  try {
    state_ = State::kConnecting;
    attach_socket(start_connecting(result.address));
  } catch (const std::system_error& error) {
    close(ConnectionFailure::kConnect, error.what());
  }
}

void Channel::attach_socket(FileDescriptor socket) {
  socket_ = std::move(socket);
  read_watcher_.emplace(core_.poller, socket_.get(), EV_READ,
                        [this] { core_.get_group(peer_role_).schedule_read(*this); });
  write_watcher_.emplace(core_.poller, socket_.get(), EV_WRITE, [this] { on_writable(); });
  update_watchers();
}

void Channel::on_writable() {
  if (state_ != State::kConnecting) {
    write_watcher_->set_enabled(false);
    schedule_service();
  } else if (const int error_number = get_socket_error(socket_); error_number != 0) {
    close(ConnectionFailure::kConnect, "cannot connect: " + std::generic_category().message(error_number));
  } else {
    state_ = State::kHandshaking;
    timeout_timer_->arm_at(read_boot_clock() + kHandshakeTimeout);
    schedule_handshake();
  }
}

void Channel::schedule_handshake() {
  is_handshake_scheduled_ = true;
  core_.schedule_handshake(*this, std::exchange(has_handshake_started_, true));
  update_watchers();
}

void Channel::continue_handshake() {
  is_handshake_scheduled_ = false;
  schedule_service();
  if (state_ != State::kHandshaking) {
    return;
  }
  ByteView input = receive().value_or(ByteView{});
  if (state_ != State::kHandshaking) {
    return;
  }
  OutputCursor output{core_.output_scratch};
  const TlsStatus status = handshake_->continue_handshake(input, output);
  // Also after a failure, because the alert tells the peer the cause.
  transmit(output.get_content());
  if (status == TlsStatus::kOk) {
    state_ = State::kEstablished;
    peer_role_ = handshake_->get_peer_role();
    records_.emplace(core_.cipher_library, handshake_->get_parameters());
    handshake_.reset();
    unread_ = Buffer::copy_from(input);
    has_buffered_input_ = true;
    leave_pending_handshakes();
  } else if (status != TlsStatus::kNeedsInput) {
    close(ConnectionFailure::kHandshake, "the TLS handshake failed: " + handshake_->get_error());
  }
}

void Channel::leave_pending_handshakes() {
  if (pending_handshake_entry_) {
    core_.pending_handshakes.erase(*pending_handshake_entry_);
    pending_handshake_entry_.reset();
  }
}

void Channel::announce_connection() {
  state_ = State::kOpen;
  if (is_lingering_) {
    return;
  }
  timeout_timer_->cancel();
  if (handler_ != nullptr) {
    handler_->on_connected(*handle_);
  } else if (const auto on_accept = on_accept_.lock()) {
    if (peer_role_ == Role::kClient) {
      reader_.set_max_body_bytes(kMaxUnauthenticatedMessageBytes);
    }
    (*on_accept)(create_handle());
  } else {
    close_socket();
  }
}

}  // namespace privacy_relay
