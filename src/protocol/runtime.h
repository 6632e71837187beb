// The clock, timers and message transport that all decision logic is written against.
// net/event_loop.h implements them with sockets and TLS; the simulator implements them without I/O.
// A Runtime and everything created from it belong to one thread.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "foundation/base/buffer.h"
#include "foundation/base/types.h"
#include "foundation/base/working_set.h"
#include "protocol/message_type.h"

namespace privacy_relay {

// The role in the peer's certificate. A peer without a certificate is a client.
enum class Role : std::uint8_t { kClient, kRelay, kWorker, kController, kStore, kAdmin, kGateway, kEnroller };

// Only complete messages are delivered.
struct Message {
  MessageType type{};
  Buffer body;
  // When this host's kernel received the message's last bytes, on the clock of Runtime::now(). The kernel
  // also stamps packets while the process is paused. It never decreases on a connection, and is at most
  // now(). It is an upper bound: TCP keeps one timestamp for each read (up to 256 KiB), that of the newest
  // segment. Messages that are read together therefore share the time of the last one, and each of them
  // arrived after the connection's previous distinct `arrival_time`. Time in the sender's queue, such as
  // behind a full receive window, is not included.
  TimePoint arrival_time;
};

class Connection;

// Callbacks are never invoked from inside a Connection or Runtime method.
// A callback may destroy any Connection or Timer, including the one that invoked it.
class ConnectionHandler {
 public:
  virtual ~ConnectionHandler() = default;
  // The handshake of an outgoing connection has completed.
  virtual void on_connected(Connection& /*connection*/) {}
  virtual void on_message(Connection& connection, const Message& message) = 0;
  // The send queue has become empty after Connection::request_drain_notification().
  virtual void on_drained(Connection& /*connection*/) {}
  // The last callback: the connection attempt failed, the peer closed, or the framing was invalid.
  virtual void on_closed(Connection& connection, const std::string& reason) = 0;
  // Optional: adds the objects that the next on_message() is likely to access.
  virtual void list_working_set(WorkingSet& /*working_set*/) const {}
};

// An ordered, authenticated message stream. The destructor stops all callbacks; queued messages are
// still delivered for a bounded time before the socket is closed.
class Connection {
 public:
  virtual ~Connection() = default;
  virtual void set_handler(ConnectionHandler& handler) = 0;
  // Queues one message whose body is `head` followed by `payload`. `head` is copied; `payload` may be
  // shared and must not be modified afterwards. Allowed before on_connected; ignored after on_closed.
  virtual void send(MessageType type, ByteView head, const Buffer& payload) = 0;
  // Bytes that the kernel has not accepted yet. Callers use it to bound their queues.
  [[nodiscard]] virtual std::size_t get_queued_bytes() const = 0;
  // It also grows while a message is incomplete, unless the transport delivers messages at once.
  [[nodiscard]] virtual std::uint64_t get_received_bytes() const { return 0; }
  virtual void request_drain_notification() = 0;
  // Makes the kernel abandon output that stays unacknowledged for `timeout`, also while this process is
  // paused, and discard it when the socket is closed or the process dies. Requires an established connection.
  virtual void limit_retransmission(Duration timeout) = 0;
  // If the peer's host has not acknowledged every message sent so far by `deadline`, the rest is discarded
  // and on_closed follows. Requires limit_retransmission(). A later call replaces the deadline; it must not
  // be earlier.
  virtual void set_delivery_deadline(TimePoint deadline) = 0;
  // While disabled, no message is delivered and the peer sees backpressure.
  virtual void set_reading_enabled(bool is_enabled) = 0;
  // A longer message is answered with an Error and closes the connection before its body is buffered.
  // The initial limit is kMaxMessageBytes, or kMaxUnauthenticatedMessageBytes for an accepted kClient peer.
  virtual void set_max_message_bytes(std::size_t byte_count) = 0;
  // The client has shown a valid token. Until then an accepted client is anonymous: it is not read while its
  // output is queued, and it is disconnected when anonymous clients together hold too much memory. The input
  // of all clients shares a bounded part of each loop iteration, except that an authenticated client whose
  // message limit was raised, which is a publisher, is read first. Raising the limit implies this call.
  virtual void mark_authenticated() {}
  [[nodiscard]] virtual Role get_peer_role() const = 0;
  // Returns the failure domain of a node that has declared `declared_domain`: the one in its certificate or,
  // if that has none, the first one that was declared to this process with the same certificate. That lasts
  // until the certificate has had no accepted connection for longer than a frame lives. Requires an
  // established connection to a peer that is not a client.
  [[nodiscard]] virtual std::string bind_failure_domain(const std::string& declared_domain) = 0;
  [[nodiscard]] virtual const std::string& get_peer_address() const = 0;
};

// One-shot. The destructor cancels it. Due timers run after the messages that are ready to be read.
class Timer {
 public:
  virtual ~Timer() = default;
  // Replaces any earlier expiry. Does not allocate.
  virtual void arm_at(TimePoint expiry) = 0;
  virtual void cancel() = 0;
};

// The destructor stops accepting.
class Listener {
 public:
  virtual ~Listener() = default;
};

class Runtime {
 public:
  // Invoked after the handshake. It must call set_handler() on the connection or destroy it.
  using AcceptCallback = std::function<void(std::unique_ptr<Connection>)>;

  virtual ~Runtime() = default;
  // Never cached: a lease check after a process pause must see the time after the pause.
  [[nodiscard]] virtual TimePoint now() const = 0;
  // The time since the Unix epoch. It may step, and differs among hosts.
  [[nodiscard]] virtual Duration get_wall_time() const = 0;
  // The total time for which this thread has waited for work. Only differences are meaningful.
  [[nodiscard]] virtual Duration get_idle_time() const = 0;
  // Unpredictable in production; seeded in the simulator.
  [[nodiscard]] virtual std::uint64_t generate_random() = 0;
  [[nodiscard]] virtual std::unique_ptr<Timer> create_timer(std::function<void()> callback) = 0;
  // `address` is "host:port". The connection fails unless the peer's certificate has `expected_role`.
  // Every failure, including a connect timeout, is reported through on_closed.
  [[nodiscard]] virtual std::unique_ptr<Connection> connect(const std::string& address, Role expected_role,
                                                            ConnectionHandler& handler) = 0;
  // Throws std::runtime_error if `address` cannot be bound.
  [[nodiscard]] virtual std::unique_ptr<Listener> listen(const std::string& address,
                                                         AcceptCallback on_accept) = 0;
};

// Invokes `callback` every `period` until it is destroyed. Missed periods are skipped.
class PeriodicTimer {
 public:
  PeriodicTimer(Runtime& runtime, Duration period, std::function<void()> callback)
      : timer_(runtime.create_timer([this, &runtime, period, callback = std::move(callback)] {
          timer_->arm_at(runtime.now() + period);
          callback();
        })) {
    timer_->arm_at(runtime.now() + period);
  }
  PeriodicTimer(const PeriodicTimer&) = delete;
  PeriodicTimer& operator=(const PeriodicTimer&) = delete;

 private:
  std::unique_ptr<Timer> timer_;
};

}  // namespace privacy_relay
