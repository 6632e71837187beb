#include "client/stream/shared_connections.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "foundation/base/ring_queue.h"
#include "protocol/substreams.h"

namespace privacy_relay {
namespace {

// A connection that is silent for this long after a SubstreamOpen, and for the duration of its own handshake,
// may be half open.
constexpr Duration kMinOpenTimeout = 90ms;

class ClientSubstream;
class SharedConnection;

class SharingRuntime final : public Runtime {
 public:
  explicit SharingRuntime(Runtime& runtime) : runtime_(runtime) {}

  [[nodiscard]] TimePoint now() const override { return runtime_.now(); }
  [[nodiscard]] Duration get_wall_time() const override { return runtime_.get_wall_time(); }
  [[nodiscard]] Duration get_idle_time() const override { return runtime_.get_idle_time(); }
  [[nodiscard]] std::uint64_t generate_random() override { return runtime_.generate_random(); }
  [[nodiscard]] std::unique_ptr<Timer> create_timer(std::function<void()> callback) override {
    return runtime_.create_timer(std::move(callback));
  }
  [[nodiscard]] std::unique_ptr<Listener> listen(const std::string& address,
                                                 AcceptCallback on_accept) override {
    return runtime_.listen(address, std::move(on_accept));
  }
  [[nodiscard]] std::unique_ptr<Connection> connect(const std::string& address, Role expected_role,
                                                    ConnectionHandler& handler) override;

  // Returns the oldest connection to `address` that accepts a substream, or else a new one.
  [[nodiscard]] std::shared_ptr<SharedConnection> acquire_connection(const std::string& address);

 private:
  Runtime& runtime_;
  std::multimap<std::string, std::weak_ptr<SharedConnection>> connections_;
};

// Its substreams own it, so it closes with the last of them.
class SharedConnection : public std::enable_shared_from_this<SharedConnection>, private ConnectionHandler {
 public:
  SharedConnection(Runtime& runtime, const std::string& address)
      : runtime_(runtime),
        connect_time_(runtime.now()),
        connection_(runtime.connect(address, Role::kRelay, *this)),
        open_timer_(runtime.create_timer([this] { handle_silence(); })) {}

  [[nodiscard]] bool accepts_substream() const {
    return !is_closed_ && !is_silent_ && substreams_.size() < kMaxSubstreamsPerConnection;
  }
  [[nodiscard]] Connection& get_connection() { return *connection_; }

  // Returns the substream's ID.
  [[nodiscard]] std::uint32_t add_substream(ClientSubstream& substream) {
    substreams_[++last_id_] = &substream;
    send_header(*connection_, MessageType::kSubstreamOpen, SubstreamControlHeader{last_id_});
    if (open_timeout_ && !std::exchange(is_awaiting_input_, true)) {
      open_timer_->arm_at(runtime_.now() + *open_timeout_);
    }
    return last_id_;
  }

  void remove_substream(std::uint32_t id) {
    if (substreams_.erase(id) > 0) {
      send_header(*connection_, MessageType::kSubstreamClose, SubstreamControlHeader{id});
    }
  }

 private:
  void on_message(Connection& connection, const Message& message) override;
  void on_closed(Connection& connection, const std::string& reason) override;
  void handle_silence();
  void move_unopened_substreams();

  Runtime& runtime_;
  TimePoint connect_time_;
  std::unique_ptr<Connection> connection_;
  absl::btree_map<std::uint32_t, ClientSubstream*> substreams_;
  std::uint32_t last_id_ = 0;
  // Set by the first answer. Until then, only the Runtime's timeouts apply.
  std::optional<Duration> open_timeout_;
  std::unique_ptr<Timer> open_timer_;
  bool is_awaiting_input_ = false;  // open_timer_ is armed.
  bool is_silent_ = false;
  bool is_closed_ = false;
};

// Holds its messages while it has no credit. The destructor discards those.
class ClientSubstream final : public Substream {
 public:
  ClientSubstream(SharingRuntime& runtime, std::string address, ConnectionHandler& handler)
      : runtime_(runtime), address_(std::move(address)) {
    set_handler(handler);
    attach_to_connection();
  }
  ~ClientSubstream() override { detach_from_connection(); }

  void send(MessageType type, ByteView head, const Buffer& payload) override {
    if (credit_bytes_ > 0) {
      transmit(type, head, payload);
    } else if (shared_) {
      held_messages_.push_back({type, Buffer::copy_from(head), payload});
      held_bytes_ += head.size() + payload.size();
    }
  }
  // Without the bytes in the shared connection's queue, which the credit bounds.
  [[nodiscard]] std::size_t get_queued_bytes() const override { return held_bytes_; }
  void limit_retransmission(Duration /*timeout*/) override {}
  // The substream closes at `deadline` in any case. What the shared connection has queued is still sent.
  void set_delivery_deadline(TimePoint deadline) override {
    deadline_timer_ = runtime_.create_timer([this] { close("the substream has reached its deadline"); });
    deadline_timer_->arm_at(deadline);
  }
  [[nodiscard]] Role get_peer_role() const override { return Role::kRelay; }
  [[nodiscard]] const std::string& get_peer_address() const override { return address_; }

  [[nodiscard]] bool is_open() const { return is_open_; }
  // Requires !is_open().
  void attach_to_connection() {
    detach_from_connection();
    shared_ = runtime_.acquire_connection(address_);
    id_ = shared_->add_substream(*this);
  }

  // The callbacks of these three may destroy the substream.
  void deliver_message(const Message& message) { get_handler().on_message(*this, message); }
  void add_credit(std::uint32_t byte_count) {
    credit_bytes_ += byte_count;
    for (; credit_bytes_ > 0 && !held_messages_.empty(); held_messages_.pop_front()) {
      const HeldMessage& message = held_messages_[0];
      held_bytes_ -= message.head.size() + message.payload.size();
      transmit(message.type, message.head.view(), message.payload);
    }
    if (!std::exchange(is_open_, true)) {
      get_handler().on_connected(*this);
    }
  }
  void close(const std::string& reason) {
    if (shared_) {
      detach_from_connection();
      get_handler().on_closed(*this, reason);
    }
  }

 private:
  struct HeldMessage {
    MessageType type{};
    Buffer head;
    Buffer payload;
  };

  void transmit(MessageType type, ByteView head, const Buffer& payload) {
    credit_bytes_ -= static_cast<std::int64_t>(get_credit_cost(head.size() + payload.size()));
    send_on_substream(shared_->get_connection(), id_, type, head, payload);
  }

  void detach_from_connection() {
    if (shared_) {
      std::exchange(shared_, nullptr)->remove_substream(id_);
    }
    credit_bytes_ = 0;
  }

  std::shared_ptr<SharedConnection> shared_;  // Null once it is closed.
  std::uint32_t id_ = 0;
  bool is_open_ = false;
  // Negative after a message that exceeded it. If it is positive, no message is held.
  std::int64_t credit_bytes_ = 0;
  std::size_t held_bytes_ = 0;
  RingQueue<HeldMessage> held_messages_;
  SharingRuntime& runtime_;
  std::string address_;
  std::unique_ptr<Timer> deadline_timer_;
};

void SharedConnection::on_message(Connection& connection, const Message& message) {
  if (is_closed_) {
    return;
  }
  const std::shared_ptr<SharedConnection> self = shared_from_this();
  const auto control = parse_header<SubstreamControlHeader>(message);
  if (!control ||
      (message.type != MessageType::kSubstreamMessage && message.type != MessageType::kSubstreamCredit &&
       message.type != MessageType::kSubstreamClose)) {
    on_closed(connection, "the shared connection failed: " + parse_error(message).description());
    return;
  }
  if (!open_timeout_) {
    open_timeout_ = std::max(kMinOpenTimeout, runtime_.now() - connect_time_);
  }
  if (std::exchange(is_awaiting_input_, false)) {
    open_timer_->cancel();
  }
  is_silent_ = false;
  const auto entry = substreams_.find(control->substream_id);
  if (entry == substreams_.end()) {
    return;
  }
  ClientSubstream& substream = *entry->second;
  if (message.type == MessageType::kSubstreamMessage) {
    substream.deliver_message({parse_header<SubstreamMessageHeader>(message).value().type,
                               message.body.slice(sizeof(SubstreamMessageHeader)), message.arrival_time});
  } else if (message.type == MessageType::kSubstreamCredit) {
    substream.add_credit(control->credit_bytes);
  } else {
    substreams_.erase(entry);
    substream.close("the relay closed the substream");
  }
}

void SharedConnection::on_closed(Connection& /*connection*/, const std::string& reason) {
  const std::shared_ptr<SharedConnection> self = shared_from_this();
  is_closed_ = true;
  if (open_timeout_) {
    move_unopened_substreams();  // The failure of an earlier connection says nothing about a new one.
  }
  while (!substreams_.empty()) {
    substreams_.begin()->second->close(reason);
  }
}

void SharedConnection::handle_silence() {
  const std::shared_ptr<SharedConnection> self = shared_from_this();
  is_silent_ = true;
  move_unopened_substreams();
}

void SharedConnection::move_unopened_substreams() {
  for (const auto& [id, substream] : std::vector(substreams_.begin(), substreams_.end())) {
    if (!substream->is_open()) {
      substream->attach_to_connection();
    }
  }
}

std::unique_ptr<Connection> SharingRuntime::connect(const std::string& address, Role expected_role,
                                                    ConnectionHandler& handler) {
  if (expected_role != Role::kRelay) {
    return runtime_.connect(address, expected_role, handler);
  }
  return std::make_unique<ClientSubstream>(*this, address, handler);
}

std::shared_ptr<SharedConnection> SharingRuntime::acquire_connection(const std::string& address) {
  for (auto [entry, end] = connections_.equal_range(address); entry != end; ++entry) {
    if (std::shared_ptr<SharedConnection> shared = entry->second.lock();
        shared && shared->accepts_substream()) {
      return shared;
    }
  }
  std::erase_if(connections_, [](const auto& entry) { return entry.second.expired(); });
  auto shared = std::make_shared<SharedConnection>(runtime_, address);
  connections_.emplace(address, shared);
  return shared;
}

}  // namespace

SharedConnections::SharedConnections(Runtime& runtime)
    : publisher_runtime_(std::make_unique<SharingRuntime>(runtime)) {}

SharedConnections::~SharedConnections() = default;

}  // namespace privacy_relay
