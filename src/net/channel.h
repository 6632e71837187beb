#pragma once

#include <list>
#include <optional>
#include <string>

#include "net/delivery_deadline.h"
#include "net/message_reader.h"
#include "net/poller.h"
#include "net/resolver.h"
#include "net/send_queue.h"
#include "net/tls_handshake.h"

namespace privacy_relay {

class EdgePoller;
class LoopCore;

enum class ConnectionFailure : std::uint8_t { kConnect, kHandshake, kTimeout, kTransport, kFraming };

// The socket and TLS state behind one Connection. The loop owns it and destroys it only between callbacks,
// so a handler may destroy its Connection at any time, and queued messages outlive the Connection.
// Setup is in channel_setup.cpp; transfer and teardown are in channel.cpp; channel_deadline.cpp discards
// late output.
class Channel {
 public:
  Channel(LoopCore& core, SslPointer session, std::string peer_address);
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  ~Channel();

  // Exactly one of these two follows construction.
  [[nodiscard]] std::unique_ptr<Connection> start_outgoing(Role expected_role, ConnectionHandler& handler);
  void start_incoming(FileDescriptor socket, std::weak_ptr<Runtime::AcceptCallback> on_accept);

  // Runs the read that ChannelGroup::schedule_read() deferred to the end of the poll.
  void read_input();
  // The end of the input or an error follows the bytes in the socket, and will cause no further event.
  void note_hangup() { has_hangup_ = true; }
  // Runs the work that ChannelGroup::schedule_service() deferred to the end of the iteration.
  void service();
  // Runs the step that LoopCore::schedule_handshake() deferred.
  void continue_handshake();
  void schedule_service();
  // Runs when an injected partition starts or ends.
  void apply_partition();
  void close(ConnectionFailure failure, std::string reason);

  [[nodiscard]] bool is_destructible() const {
    return state_ == State::kClosed && handle_ == nullptr && !is_service_scheduled_ &&
           !is_handshake_scheduled_;
  }
  // The object itself should be in the CPU cache for these.
  void prefetch_for_reading() const { working_set_.prefetch(); }
  void prefetch_for_writing();
  // Records what the next read_input() will access.
  void update_working_set();

  [[nodiscard]] bool has_undelivered_output() const;
  [[nodiscard]] TimePoint get_creation_time() const { return creation_time_; }

 private:
  class Handle;
  // kEstablished: the handshake is complete, but the owner has not been told.
  enum class State : std::uint8_t { kResolving, kConnecting, kHandshaking, kEstablished, kOpen, kClosed };

  [[nodiscard]] std::unique_ptr<Connection> create_handle();
  void connect_to(const Resolver::Result& result);
  void attach_socket(FileDescriptor socket);
  void schedule_handshake();
  void leave_pending_handshakes();
  void announce_connection();

  void on_writable();
  [[nodiscard]] std::optional<ByteView> receive();
  void deliver_messages(ByteView input);
  [[nodiscard]] bool open_next_record(ByteView& input);
  void send_message(MessageType type, ByteView head, const Buffer& payload);
  // Invokes no callback.
  void flush();
  void transmit(ByteView ciphertext);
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
  State state_ = State::kResolving;
  Role peer_role_ = Role::kClient;
  bool is_service_scheduled_ = false;
  bool is_handshake_scheduled_ = false;
  bool has_handshake_started_ = false;
  bool is_reading_enabled_ = true;
  bool is_drain_requested_ = false;
  // No more messages are delivered or accepted; the queued ones are still sent.
  bool is_lingering_ = false;
  bool has_input_ended_ = false;
  bool has_output_ended_ = false;
  // `plaintext_` or `unread_` may hold messages for which the socket will not become readable again.
  bool has_buffered_input_ = false;
  // The last read_input() emptied the socket's buffer.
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
  SendQueue send_queue_;
  DeliveryDeadline delivery_;
  // Ciphertext that was received but not decrypted, and ciphertext that the kernel has not accepted.
  Buffer unread_;
  Buffer unsent_;
  // The rest of the last decrypted record.
  Buffer plaintext_;
  std::optional<RecordLayer> records_;
  WorkingSet working_set_;
  std::optional<Watcher> read_watcher_;
  std::optional<Watcher> write_watcher_;

  std::unique_ptr<TlsHandshake> handshake_;
  std::string peer_address_;
  TimePoint creation_time_;
  std::unique_ptr<Timer> timeout_timer_;
  // Set until on_closed has reported it.
  std::optional<std::string> close_reason_;
  std::shared_ptr<Resolver::Callback> resolution_;
  std::weak_ptr<Runtime::AcceptCallback> on_accept_;
  std::optional<std::list<Channel*>::iterator> pending_handshake_entry_;
};

}  // namespace privacy_relay
