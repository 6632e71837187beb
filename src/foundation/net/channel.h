#pragma once

#include <list>
#include <optional>
#include <string>

#include "foundation/net/byte_stream.h"
#include "foundation/net/client_budget.h"
#include "foundation/net/connector.h"
#include "foundation/net/delivery_deadline.h"
#include "foundation/net/fair_queue.h"
#include "foundation/net/message_reader.h"
#include "foundation/net/tls_session.h"

namespace privacy_relay {

class EdgePoller;
class LoopCore;

enum class ConnectionFailure : std::uint8_t { kConnect, kHandshake, kTimeout, kTransport, kFraming };

// An accepted connection between two threads. It has no Buffer, because those must not change threads.
struct DetachedChannel {
  FileDescriptor socket;
  TlsSession tls;
  std::string peer_address;
  std::string unread_bytes;
  std::string unsent_bytes;
  std::uint64_t trust_generation = 0;
};

// The socket and TLS state behind one Connection. The loop owns it and destroys it only between callbacks,
// so a handler may destroy its Connection at any time, and queued messages outlive the Connection.
// channel_setup.cpp connects it, channel_input.cpp reads, channel.cpp writes and closes, and
// channel_deadline.cpp discards late output.
class Channel {
 public:
  Channel(LoopCore& core, Framing framing, std::string peer_address);
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  ~Channel();

  // Exactly one of these three follows construction.
  [[nodiscard]] std::unique_ptr<ByteStream> attach(DetachedChannel detached);
  [[nodiscard]] std::unique_ptr<ByteStream> start_outgoing(Role expected_role, ConnectionHandler& handler);
  void start_incoming(FileDescriptor socket, std::weak_ptr<Acceptor> acceptor);

  // For a connection that has just been passed to an AcceptCallback. Its channel is closed afterwards.
  [[nodiscard]] static DetachedChannel detach(Connection& connection);

  // Runs the read that ChannelGroup::schedule_read() deferred to the end of the poll.
  void read_input();
  // Runs the read that waited in LoopCore::fair_queue.
  void take_turn();
  // The end of the input or an error follows the bytes in the socket, and will cause no further event.
  void note_hangup() { has_hangup_ = true; }
  // Runs the work that ChannelGroup::schedule_service() deferred to the end of the iteration.
  void service();
  // Runs the step that LoopCore::schedule_handshake() deferred.
  void continue_handshake();
  void schedule_service();
  // Runs when an injected partition starts or ends.
  void apply_partition();
  // Closes the channel if the CAs or revocations have changed so that the peer's certificate is invalid.
  void verify_peer();
  void close(ConnectionFailure failure, std::string reason);

  [[nodiscard]] bool is_destructible() const {
    return state_ == State::kClosed && handle_ == nullptr && !is_service_scheduled_ &&
           !is_handshake_scheduled_ && !is_turn_scheduled_;
  }
  // The object itself should be in the CPU cache for these.
  void prefetch_for_reading() const { working_set_.prefetch(); }
  void prefetch_for_writing() const {
    if (tls_ && send_queue_.get_byte_count() > 0) {
      tls_->prefetch_sealing_key();
    }
  }
  // Records what the next read_input() will access.
  void update_working_set();

  [[nodiscard]] bool has_undelivered_output() const;
  [[nodiscard]] bool has_started_handshake() const { return tls_.has_value(); }
  // Of an accepted channel: when it entered the kernel's backlog, or later when its ClientHello was answered.
  [[nodiscard]] TimePoint get_handshake_wait_start() const { return handshake_wait_start_; }
  [[nodiscard]] Framing get_framing() const { return framing_; }

 private:
  class Handle;
  // kEstablished: the handshake is complete, but the owner has not been told.
  enum class State : std::uint8_t { kConnecting, kHandshaking, kEstablished, kOpen, kClosed };
  // What the peer has proved, in ascending order. It selects the limits on the peer's input. kTrusted is a
  // node on the wire protocol, or any server.
  enum class Privilege : std::uint8_t { kAnonymous, kAuthenticated, kPublisher, kTrusted };

  [[nodiscard]] std::unique_ptr<ByteStream> create_handle();
  void start_handshake(FileDescriptor socket);
  void schedule_handshake();
  void finish_handshake(ByteView input);
  void leave_pending_handshakes();
  void announce_connection();

  void raise_privilege(Privilege privilege);
  void join_budget(ClientBudget& budget);
  void update_budget();
  void schedule_turn();
  // Otherwise the output is frames, which a stream's subscribers share and whose amount the relay bounds.
  [[nodiscard]] bool is_output_limited() const {
    return privilege_ == Privilege::kAnonymous || framing_ == Framing::kBytes;
  }
  [[nodiscard]] bool can_deliver() const;
  void process_input();
  [[nodiscard]] std::optional<ByteView> receive();
  void deliver_input(ByteView input);
  void deliver_plaintext();
  [[nodiscard]] bool open_next_record(ByteView& input);
  void release_input();

  [[nodiscard]] bool is_accepting_output() const { return !is_lingering_ && !has_output_ended_; }
  void handle_queued_output();
  // Invokes no callback.
  void flush();
  // With `is_more_following`, the kernel sends a partial segment only with the next write or the FIN.
  void transmit(ByteView ciphertext, bool is_more_following = false);
  void append_unsent(ByteView ciphertext);
  void end_output();
  void update_watchers();
  void set_input_watched(bool is_watched);

  void limit_retransmission(Duration timeout);
  void set_delivery_deadline(TimePoint deadline);
  void check_delivery();
  void abort_output();

  void release_handle();
  void end_input(std::string reason);
  void start_lingering();
  void close_socket();

  [[nodiscard]] bool is_suspended() const;
  [[nodiscard]] std::size_t get_queued_bytes() const { return send_queue_.get_byte_count() + unsent_.size(); }

  LoopCore& core_;
  Framing framing_;
  State state_ = State::kConnecting;
  Role peer_role_ = Role::kClient;
  Privilege privilege_ = Privilege::kAnonymous;
  bool is_service_scheduled_ = false;
  bool is_handshake_scheduled_ = false;
  bool is_turn_scheduled_ = false;
  // The socket was readable again before the scheduled turn, so it is not watched until then.
  bool is_backlogged_ = false;
  bool is_reading_enabled_ = true;
  bool is_drain_requested_ = false;
  // No more messages are delivered or accepted; the queued ones are still sent.
  bool is_lingering_ = false;
  bool has_input_ended_ = false;
  bool has_output_ended_ = false;
  // `plaintext_` or `unread_` may hold messages for which the socket will not become readable again.
  bool has_buffered_input_ = false;
  // The last read emptied the socket's buffer.
  bool is_socket_drained_ = false;
  bool has_hangup_ = false;
  // Non-null while it watches the socket in place of `read_watcher_`.
  EdgePoller* edge_poller_ = nullptr;
  FileDescriptor socket_;
  Connection* handle_ = nullptr;
  ConnectionHandler* handler_ = nullptr;
  MessageReader reader_;
  // Of the newest segment that has been read.
  TimePoint arrival_time_;
  std::uint64_t received_bytes_ = 0;
  SendQueue send_queue_;
  DeliveryDeadline delivery_;
  // Ciphertext that was received but not decrypted, and ciphertext that the kernel has not accepted.
  Buffer unread_;
  Buffer unsent_;
  // The rest of the last decrypted record.
  Buffer plaintext_;
  // Created by the first handshake step.
  std::optional<TlsSession> tls_;
  // Set for an established channel that is not kTrusted.
  std::optional<ClientBudget::Share> budget_share_;
  FairQueue<Channel>::Account fair_queue_account_{};
  WorkingSet working_set_;
  std::optional<Watcher> read_watcher_;
  std::optional<Watcher> write_watcher_;

  std::string peer_address_;
  TimePoint creation_time_;
  TimePoint handshake_wait_start_;
  // TlsContext::get_trust_generation() before the peer's certificate was last verified.
  std::uint64_t trust_generation_;
  std::unique_ptr<Timer> timeout_timer_;
  // Set until on_closed has reported it.
  std::optional<std::string> close_reason_;
  std::unique_ptr<Connector> connector_;
  std::weak_ptr<Acceptor> acceptor_;
  std::optional<std::list<Channel*>::iterator> pending_handshake_entry_;
};

}  // namespace privacy_relay
