#include "relay/stream/substream_server.h"

#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include <utility>

#include "foundation/base/rate_limiter.h"
#include "foundation/base/ring_queue.h"
#include "protocol/client_messages.h"
#include "protocol/substreams.h"
#include "relay/stream/relay_context.h"

namespace privacy_relay::relay {
namespace {

// What one substream may have in flight, and so ahead of the others' frames. It is 1.4 s of 3 Mbit/s.
constexpr std::uint32_t kWindowBytes = std::uint32_t{512} << 10U;
// The input of a connection that no token pays for: opens, probes, and the frames that were in flight when
// their substream closed. Beyond these rates the whole connection is throttled.
constexpr double kAnonymousMessagesPerSecond = 8 * kMaxSubstreamsPerConnection;
constexpr double kAnonymousBytesPerSecond = kMaxMessageBytes;
// Closes a connection on which no substream has shown a token.
constexpr Duration kIdleTimeout = 10s;
// Closes a connection whose client does not read. Replies stop at kMaxReplyQueueBytes, but errors do not.
constexpr std::size_t kMaxQueuedBytes = 4 * kMaxReplyQueueBytes;

}  // namespace

class SubstreamServer::SharedConnection : private ConnectionHandler {
 public:
  SharedConnection(SubstreamServer& owner, std::unique_ptr<Connection> accepted)
      : server(owner),
        connection(std::move(accepted)),
        anonymous_limiter_(kAnonymousMessagesPerSecond, kAnonymousBytesPerSecond, kBurstAllowance,
                           owner.runtime_.now()) {
    connection->set_handler(*this);
    connection->set_reading_enabled(true);
  }

  void on_message(Connection& /*connection*/, const Message& message) override;
  void sweep(TimePoint now);

  SubstreamServer& server;
  std::unique_ptr<Connection> connection;  // Null once it is closed, and then it has no substream.
  absl::btree_map<std::uint32_t, ServerSubstream*> substreams;

 private:
  void on_closed(Connection& /*connection*/, const std::string& reason) override { close(reason); }
  void open_substream(std::uint32_t id);
  void fail(const wire::Error& error);
  void close(const std::string& reason);

  RateLimiter anonymous_limiter_;
  bool is_throttled_ = false;
  Duration idle_duration_{};
};

class SubstreamServer::ServerSubstream final : public Substream {
 public:
  ServerSubstream(SharedConnection& shared, std::uint32_t id)
      : shared_(&shared),
        id_(id),
        peer_role_(shared.connection->get_peer_role()),
        server_(shared.server),
        anonymous_entry_(server_.anonymous_substreams_.insert(server_.anonymous_substreams_.end(), this)),
        peer_address_(fmt::format("{}/{}", shared.connection->get_peer_address(), id)) {
    shared.substreams[id] = this;
    ++server_.substream_count_;
    send_header(*shared.connection, MessageType::kSubstreamCredit, SubstreamControlHeader{id, kWindowBytes});
  }
  ~ServerSubstream() override { detach_from_connection(); }

  void send(MessageType type, ByteView head, const Buffer& payload) override {
    if (shared_ != nullptr) {
      send_on_substream(*shared_->connection, id_, type, head, payload);
    }
  }
  [[nodiscard]] std::size_t get_queued_bytes() const override {
    return shared_ == nullptr ? 0 : shared_->connection->get_queued_bytes();
  }
  void set_reading_enabled(bool is_enabled) override { is_reading_enabled_ = is_enabled; }
  void set_max_message_bytes(std::size_t byte_count) override {
    max_body_bytes_ = byte_count;
    if (shared_ != nullptr && byte_count > kMaxUnauthenticatedMessageBytes) {
      mark_authenticated();
      shared_->connection->set_max_message_bytes(kMaxMessageBytes);
    }
  }
  void mark_authenticated() override {
    if (shared_ != nullptr && !std::exchange(is_authenticated_, true)) {
      server_.anonymous_substreams_.erase(anonymous_entry_);
      shared_->connection->mark_authenticated();
    }
  }
  [[nodiscard]] Role get_peer_role() const override { return peer_role_; }
  [[nodiscard]] const std::string& get_peer_address() const override { return peer_address_; }

  [[nodiscard]] bool is_authenticated() const { return is_authenticated_; }
  [[nodiscard]] bool has_deliverable_message() const {
    return is_reading_enabled_ && !held_messages_.empty();
  }

  void update_working_set() {
    working_set_.clear();
    get_handler().list_working_set(working_set_);
  }

  // The callbacks of these three may destroy the substream.
  void receive_message(Message message) {
    working_set_.prefetch();
    const std::size_t cost = get_credit_cost(message.body.size());
    if (message.body.size() > max_body_bytes_) {
      fail(wire::OVERSIZED, fmt::format("a message body of {} bytes exceeds the limit of {} bytes",
                                        message.body.size(), max_body_bytes_));
    } else if (is_reading_enabled_ && held_messages_.empty()) {
      deliver_message(message);
    } else if (held_bytes_ >= kWindowBytes) {
      fail(wire::MALFORMED, "the substream has exceeded its credit");
    } else if (server_.held_bytes_ + cost > kMaxHeldBytes) {
      fail(wire::UNAVAILABLE, "the relay is at its limit of input from throttled substreams");
    } else {
      held_bytes_ += cost;
      server_.held_bytes_ += cost;
      held_messages_.push_back(std::move(message));
    }
  }
  void deliver_held_message() {
    const Message message = std::move(held_messages_[0]);
    held_messages_.pop_front();
    held_bytes_ -= get_credit_cost(message.body.size());
    server_.held_bytes_ -= get_credit_cost(message.body.size());
    deliver_message(message);
  }
  void close(const std::string& reason) {
    detach_from_connection();
    get_handler().on_closed(*this, reason);
  }

 private:
  void deliver_message(const Message& message) {
    consumed_bytes_ += static_cast<std::uint32_t>(get_credit_cost(message.body.size()));
    if (consumed_bytes_ >= kWindowBytes / 2) {
      send_header(*shared_->connection, MessageType::kSubstreamCredit,
                  SubstreamControlHeader{id_, std::exchange(consumed_bytes_, 0)});
    }
    get_handler().on_message(*this, message);
  }

  void fail(wire::ErrorCode code, const std::string& description) {
    send_error(*this, code, description);
    close(description);
  }

  void detach_from_connection() {
    if (shared_ == nullptr) {
      return;
    }
    if (shared_->connection) {
      send_header(*shared_->connection, MessageType::kSubstreamClose, SubstreamControlHeader{id_});
    }
    std::exchange(shared_, nullptr)->substreams.erase(id_);
    --server_.substream_count_;
    server_.held_bytes_ -= held_bytes_;
    if (!is_authenticated_) {
      server_.anonymous_substreams_.erase(anonymous_entry_);
    }
  }

  SharedConnection* shared_;  // Null once it is closed.
  std::uint32_t id_;
  std::uint32_t consumed_bytes_ = 0;  // Since the last credit.
  Role peer_role_;
  bool is_reading_enabled_ = true;
  bool is_authenticated_ = false;
  std::size_t max_body_bytes_ = kMaxUnauthenticatedMessageBytes;
  RingQueue<Message> held_messages_;
  std::size_t held_bytes_ = 0;
  WorkingSet working_set_;
  SubstreamServer& server_;
  std::list<ServerSubstream*>::iterator anonymous_entry_;  // Valid while it is open and not authenticated.
  std::string peer_address_;
};

void SubstreamServer::SharedConnection::on_message(Connection& /*connection*/, const Message& message) {
  const auto control = parse_header<SubstreamControlHeader>(message);
  const auto entry = control ? substreams.find(control->substream_id) : substreams.end();
  ServerSubstream* const substream = entry == substreams.end() ? nullptr : entry->second;
  if (substream == nullptr || !substream->is_authenticated()) {
    if (!anonymous_limiter_.has_tokens(server.runtime_.now()) && !std::exchange(is_throttled_, true)) {
      connection->set_reading_enabled(false);
    }
    anonymous_limiter_.consume_tokens(1, message.body.size());
  }
  if (control && message.type == MessageType::kSubstreamMessage) {
    if (substream != nullptr) {
      prefetch_object(*substream);
      substream->receive_message({parse_header<SubstreamMessageHeader>(message).value().type,
                                  message.body.slice(sizeof(SubstreamMessageHeader)), message.arrival_time});
      // The delivery may have destroyed it.
      if (substreams.contains(control->substream_id)) {
        substream->update_working_set();
      }
    }
  } else if (control && message.type == MessageType::kSubstreamClose) {
    if (substream != nullptr) {
      substream->close("the peer closed the substream");
    }
  } else if (control && message.type == MessageType::kSubstreamOpen && substream == nullptr) {
    open_substream(control->substream_id);
  } else {
    fail(make_malformed_error(message));
  }
}

void SubstreamServer::SharedConnection::open_substream(std::uint32_t id) {
  if (substreams.size() == kMaxSubstreamsPerConnection) {
    fail(make_error(wire::MALFORMED,
                    fmt::format("a connection may have {} substreams", kMaxSubstreamsPerConnection)));
    return;
  }
  if (server.substream_count_ == kMaxSubstreamCount && !server.anonymous_substreams_.empty()) {
    server.anonymous_substreams_.front()->close("the relay is at its limit of substreams");
  }
  if (server.substream_count_ == kMaxSubstreamCount) {
    send_header(*connection, MessageType::kSubstreamClose, SubstreamControlHeader{id});
  } else {
    server.on_accept_(std::make_unique<ServerSubstream>(*this, id));
  }
}

void SubstreamServer::SharedConnection::sweep(TimePoint now) {
  if (!connection) {
    return;
  }
  idle_duration_ += kSweepPeriod;
  // By ID, because each delivery may destroy the substream.
  for (auto entry = substreams.begin(); entry != substreams.end();) {
    const auto [id, substream] = *entry;
    idle_duration_ = substream->is_authenticated() ? Duration{} : idle_duration_;
    if (substream->has_deliverable_message()) {
      substream->deliver_held_message();
      entry = substreams.lower_bound(id);
    } else {
      ++entry;
    }
  }
  if (idle_duration_ > kIdleTimeout || connection->get_queued_bytes() > kMaxQueuedBytes) {
    close("the shared connection is idle, or its client does not read");
  } else if (is_throttled_ && anonymous_limiter_.has_tokens(now)) {
    is_throttled_ = false;
    connection->set_reading_enabled(true);
  }
}

void SubstreamServer::SharedConnection::fail(const wire::Error& error) {
  send_proto(*connection, MessageType::kError, error);
  close(error.description());
}

void SubstreamServer::SharedConnection::close(const std::string& reason) {
  const std::unique_ptr<Connection> closed_connection = std::move(connection);
  // A substream detaches itself first, so its handler sends nothing on the connection.
  while (!substreams.empty()) {
    substreams.begin()->second->close(reason);
  }
}

SubstreamServer::SubstreamServer(Runtime& runtime, Runtime::AcceptCallback on_accept)
    : runtime_(runtime), on_accept_(std::move(on_accept)) {}

SubstreamServer::~SubstreamServer() = default;

void SubstreamServer::add_connection(std::unique_ptr<Connection> connection, const Message& first_message) {
  SharedConnection& shared =
      *connections_.emplace_back(std::make_unique<SharedConnection>(*this, std::move(connection)));
  shared.on_message(*shared.connection, first_message);
}

void SubstreamServer::sweep(TimePoint now) {
  for (const auto& shared : connections_) {
    shared->sweep(now);
  }
  std::erase_if(connections_, [](const auto& shared) { return !shared->connection; });
}

}  // namespace privacy_relay::relay
