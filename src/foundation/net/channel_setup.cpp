// The states of a Channel before its first message: name resolution, TCP connection and TLS handshake.
#include <spdlog/spdlog.h>

#include "foundation/net/channel.h"
#include "foundation/net/loop_core.h"
#include "foundation/security/keys.h"

namespace privacy_relay {
namespace {

// Allows two retransmissions of a SYN, after 1 s and 3 s.
constexpr Duration kConnectTimeout = 4s;
// A controller that thousands of nodes connect to at once needs a few seconds for their handshakes.
constexpr Duration kHandshakeTimeout = 10s;

}  // namespace

Channel::Channel(LoopCore& core, Framing framing, std::string peer_address)
    : core_(core),
      framing_(framing),
      arrival_time_(read_boot_clock()),
      peer_address_(std::move(peer_address)),
      creation_time_(arrival_time_),
      trust_generation_(core.tls_context->get_trust_generation()),
      timeout_timer_(core.timers.create_timer([this] {
        close(ConnectionFailure::kTimeout, privilege_ == Privilege::kTrusted && !tls_
                                               ? "the connection attempt timed out"
                                               : "the TLS handshake timed out");
      })) {}

Channel::~Channel() {
  leave_pending_handshakes();
}

std::unique_ptr<ByteStream> Channel::start_outgoing(Role expected_role, ConnectionHandler& handler) {
  peer_role_ = expected_role;
  privilege_ = Privilege::kTrusted;
  handler_ = &handler;
  timeout_timer_->arm_at(creation_time_ + kConnectTimeout);
  connector_ = std::make_unique<Connector>(core_, peer_address_,
                                           [this](FileDescriptor socket, const std::string& error) {
                                             connector_.reset();
                                             if (socket) {
                                               start_handshake(std::move(socket));
                                               schedule_service();
                                             } else {
                                               close(ConnectionFailure::kConnect, error);
                                             }
                                           });
  return create_handle();
}

void Channel::start_incoming(FileDescriptor socket, std::weak_ptr<Acceptor> acceptor) {
  acceptor_ = std::move(acceptor);
  handshake_wait_start_ = creation_time_ - get_input_age(socket);
  pending_handshake_entry_ = core_.pending_handshakes.insert(core_.pending_handshakes.end(), this);
  timeout_timer_->arm_at(creation_time_ + kHandshakeTimeout);
  start_handshake(std::move(socket));
}

std::unique_ptr<ByteStream> Channel::attach(DetachedChannel detached) {
  start_handshake(std::move(detached.socket));
  tls_.emplace(std::move(detached.tls));
  trust_generation_ = detached.trust_generation;
  unsent_ = Buffer::copy_from(to_bytes(detached.unsent_bytes));
  finish_handshake(to_bytes(detached.unread_bytes));
  state_ = state_ == State::kEstablished ? State::kOpen : state_;
  schedule_service();
  return create_handle();
}

void Channel::start_handshake(FileDescriptor socket) {
  state_ = State::kHandshaking;
  socket_ = std::move(socket);
  read_watcher_.emplace(core_.poller, socket_.get(), EV_READ,
                        [this] { core_.get_group(peer_role_).schedule_read(*this); });
  write_watcher_.emplace(core_.poller, socket_.get(), EV_WRITE, [this] {
    write_watcher_->set_enabled(false);
    schedule_service();
  });
  update_watchers();
}

void Channel::schedule_handshake() {
  if (std::exchange(is_handshake_scheduled_, true)) {
    return;
  }
  const bool is_outgoing = privilege_ == Privilege::kTrusted;
  if (is_outgoing && !tls_) {
    timeout_timer_->arm_at(read_boot_clock() + kHandshakeTimeout);
  }
  core_.schedule_handshake(*this, is_outgoing);
  update_watchers();
}

void Channel::continue_handshake() {
  is_handshake_scheduled_ = false;
  schedule_service();
  if (state_ != State::kHandshaking) {
    return;
  }
  // In an overload most of the waiting clients have given up, and their ClientHello is still there to be
  // read.
  if (pending_handshake_entry_ && !tls_ && has_peer_closed(socket_)) {
    end_input("the peer closed the connection");
    return;
  }
  ByteView input = receive().value_or(ByteView{});
  if (state_ != State::kHandshaking) {
    return;
  }
  if (!tls_) {
    if (pending_handshake_entry_) {
      handshake_wait_start_ = read_boot_clock();
      core_.pending_handshakes.splice(core_.pending_handshakes.end(), core_.pending_handshakes,
                                      *pending_handshake_entry_);
    }
    const TlsContext& context = *core_.tls_context;
    tls_.emplace(privilege_ == Privilege::kTrusted
                     ? context.create_client_session(peer_role_)
                     : context.create_server_session(framing_ == Framing::kBytes
                                                         ? InvalidCertificatePolicy::kTreatAsAbsent
                                                         : InvalidCertificatePolicy::kRefuse));
  }
  OutputCursor output{core_.output_scratch};
  const TlsStatus status = tls_->continue_handshake(input, output);
  if (status == TlsStatus::kOk) {
    append_unsent(output.get_content());  // A client's Finished shares a segment with its first message.
    finish_handshake(input);
    return;
  }
  // Also after a failure, because the alert tells the peer the cause.
  transmit(output.get_content());
  if (status != TlsStatus::kNeedsInput) {
    close(ConnectionFailure::kHandshake, "the TLS handshake failed: " + tls_->get_error());
  }
}

void Channel::finish_handshake(ByteView input) {
  state_ = State::kEstablished;
  peer_role_ = get_peer_role(tls_->get_native_session());
  unread_ = Buffer::copy_from(input);
  has_buffered_input_ = !input.empty();
  leave_pending_handshakes();
  if (privilege_ == Privilege::kTrusted || (peer_role_ != Role::kClient && framing_ == Framing::kMessages)) {
    privilege_ = Privilege::kTrusted;
  } else if (peer_role_ != Role::kClient) {
    privilege_ = Privilege::kAuthenticated;
    join_budget(core_.authenticated_clients);
  } else {
    reader_.set_max_body_bytes(kMaxUnauthenticatedMessageBytes);
    join_budget(core_.anonymous_clients);
  }
  verify_peer();
}

void Channel::verify_peer() {
  const std::uint64_t generation = core_.tls_context->get_trust_generation();
  if ((state_ != State::kEstablished && state_ != State::kOpen) ||
      std::exchange(trust_generation_, generation) == generation) {
    return;
  }
  if (const auto error = core_.tls_context->find_peer_error(tls_->get_native_session())) {
    spdlog::warn("disconnected the {} at {}: {}", get_role_name(peer_role_), peer_address_, *error);
    close(ConnectionFailure::kHandshake, "the peer's certificate is no longer valid: " + *error);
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
  } else if (const auto acceptor = acceptor_.lock()) {
    acceptor->on_accept(create_handle());
  } else {
    close_socket();
  }
}

}  // namespace privacy_relay
