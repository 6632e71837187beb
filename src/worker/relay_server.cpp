#include "worker/relay_server.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "protocol/codec.h"

namespace privacy_relay::worker {
namespace {

// A relay that stops reading results is not read from, which bounds its send queue. The connections
// share this limit equally.
constexpr std::size_t kMaxQueuedResultBytes = std::size_t{64} << 20U;
constexpr std::size_t kMaxFaceCount = 65'536;
// The kLoadFace messages that may wait for one load. A relay's event loop normally sends one.
constexpr std::size_t kMaxWaitingCount = 256;

}  // namespace

class RelayServer::Session : public ConnectionHandler {
 public:
  Session(RelayServer& server, SessionId id, std::unique_ptr<Connection> connection)
      : server_(server), id_(id), connection_(std::move(connection)) {
    connection_->set_handler(*this);
    send(MessageType::kWorkerGreeting, server.greeting_, {});
  }

  template <WireHeader Header>
  void send(MessageType type, const Header& header, const Buffer& payload) {
    send_header(*connection_, type, header, payload);
    if (connection_->get_queued_bytes() * server_.sessions_.size() > kMaxQueuedResultBytes) {
      connection_->set_reading_enabled(false);
      connection_->request_drain_notification();
    }
  }

  [[nodiscard]] TimePoint get_last_arrival_time() const { return arrival_time_; }

 private:
  void on_drained(Connection& connection) override { connection.set_reading_enabled(true); }

  void on_closed(Connection& /*connection*/, const std::string& /*reason*/) override {
    server_.close_session(id_);
  }

  void on_message(Connection& connection, const Message& message) override {
    arrival_time_ = message.arrival_time;
    if (message.type == MessageType::kError) {
      const std::optional<wire::Error> error = parse_proto<wire::Error>(message);
      spdlog::warn("relay {} reported an error: {}", connection.get_peer_address(),
                   error ? error->description() : "(malformed)");
      server_.close_session(id_);
    } else if (!handle_request(message)) {
      server_.metrics_.protocol_errors.Increment();
      server_.close_session(id_);
    }
  }

  // The handlers return false after they have sent an Error that ends the connection.
  bool handle_request(const Message& message) {
    switch (message.type) {
      case MessageType::kDispatch:
        return parse_and_handle(message, &Session::handle_dispatch);
      case MessageType::kCancel:
        return parse_and_handle(message, &Session::handle_cancel);
      case MessageType::kLoadFace:
        return parse_and_handle(message, &Session::handle_load_face);
      case MessageType::kUnloadFace:
        return parse_and_handle(message, &Session::handle_unload_face);
      default:
        send_malformed_error(*connection_, message);
        return false;
    }
  }

  template <WireHeader Header>
  bool parse_and_handle(const Message& message, bool (Session::*handler)(const Header&, const Buffer&)) {
    const std::optional<Header> header = parse_header<Header>(message);
    if (!header) {
      send_malformed_error(*connection_, message);
      return false;
    }
    return (this->*handler)(*header, message.body.slice(sizeof(Header)));
  }

  bool handle_dispatch(const DispatchHeader& header, const Buffer& input) {
    const TimePoint now = arrival_time_;
    const bool needs_face = (header.flags & kDispatchNoReference) == 0;
    Attempt attempt{.session = id_,
                    .header = header,
                    .input = input,
                    .face = needs_face ? find_face({header.creator, header.binding.face_version}) : nullptr,
                    .arrival_time = now,
                    .deadline = now + std::chrono::microseconds(header.remaining_microseconds)};
    attempt.header.flags &= ~server_.ignored_flags_;
    server_.count_attempt(attempt);
    Scheduler& scheduler = server_.scheduler_;
    if (!server_.is_accepting_attempts_) {
      scheduler.refuse_attempt(attempt, ResultStatus::kDraining);
    } else if (header.binding.transform_version != server_.greeting_.transform_version) {
      scheduler.refuse_attempt(attempt, ResultStatus::kInvalidInput);
    } else if (needs_face && !attempt.face) {
      scheduler.refuse_attempt(attempt, ResultStatus::kFaceMissing);
    } else {
      scheduler.submit_attempt(std::move(attempt));
    }
    return true;
  }

  bool handle_cancel(const CancelHeader& header, const Buffer& /*payload*/) {
    if (header.attempt_id == kVerdictAttemptId) {
      server_.forward_verdict(id_);
    } else if (header.attempt_id == kHeartbeatRequestAttemptId) {
      server_.is_heartbeat_requested_ = true;
    } else {
      server_.scheduler_.cancel_attempt(id_, header.attempt_id);
    }
    return true;
  }

  bool handle_load_face(const FaceKey& key, const Buffer& reference) {
    if (reference.size() > PRIVACY_RELAY_MAX_REFERENCE_BYTES) {
      send_error(*connection_, wire::OVERSIZED,
                 fmt::format("the reference face has {} bytes; the limit is {}", reference.size(),
                             int{PRIVACY_RELAY_MAX_REFERENCE_BYTES}));
      return false;
    }
    const CachedFacePointer face = server_.face_cache_.size() < kMaxFaceCount
                                       ? server_.face_cache_.acquire_face(key, reference.view())
                                       : nullptr;
    if (!face || face->waiting_sessions.size() >= kMaxWaitingCount) {
      send_error(*connection_, wire::NO_CAPACITY,
                 fmt::format("the worker has reached its limit of {} faces, or of {} requests for one face",
                             kMaxFaceCount, kMaxWaitingCount));
      return false;
    }
    server_.scheduler_.load_face(id_, face, std::exchange(faces_[key.creator], face));
    return true;
  }

  bool handle_unload_face(const FaceKey& key, const Buffer& /*payload*/) {
    if (find_face(key)) {
      faces_.erase(key.creator);
    }
    return true;
  }

  [[nodiscard]] CachedFacePointer find_face(const FaceKey& key) const {
    const auto position = faces_.find(key.creator);
    return position != faces_.end() && position->second->key == key ? position->second : nullptr;
  }

  RelayServer& server_;
  SessionId id_;
  std::unique_ptr<Connection> connection_;
  TimePoint arrival_time_ = TimePoint::min();  // Of the current or last message.
  absl::flat_hash_map<CreatorId, CachedFacePointer> faces_;
};

RelayServer::RelayServer(Runtime& runtime, const WorkerOptions& options, std::uint64_t incarnation,
                         WorkerMetrics& metrics)
    : metrics_(metrics),
      greeting_{incarnation, options.processor->get_version()},
      ignored_flags_(options.config.is_patching_enabled ? 0 : kDispatchAllowPatch),
      runner_(runtime, options),
      fault_injector_(runtime, options, runner_, face_cache_, metrics),
      scheduler_(runtime, options, fault_injector_, *this, metrics),
      listener_(runtime.listen(options.listen_address, [this](std::unique_ptr<Connection> connection) {
        accept_connection(std::move(connection));
      })) {}

RelayServer::~RelayServer() = default;

void RelayServer::set_fault(const Fault& fault) {
  if (fault.mode == FaultMode::kNone && fault_injector_.get_fault().mode != FaultMode::kNone) {
    statistics_.last_real_frame_time_before_clear = statistics_.last_real_frame_time;
    statistics_.first_real_frame_time_after_clear = {};
    awaits_frame_after_clear_ = true;
  }
  fault_injector_.set_fault(fault);
}

std::size_t RelayServer::count_active_sessions(TimePoint start_time) const {
  return static_cast<std::size_t>(std::ranges::count_if(
      sessions_, [&](const auto& entry) { return entry.second->get_last_arrival_time() > start_time; }));
}

WorkerStatistics RelayServer::get_statistics() const {
  WorkerStatistics statistics = statistics_;
  statistics.reference_load_count = scheduler_.get_totals().reference_load_count;
  statistics.busy_slot_time = scheduler_.get_totals().busy_slot_time;
  return statistics;
}

void RelayServer::accept_connection(std::unique_ptr<Connection> connection) {
  if (connection->get_peer_role() != Role::kRelay) {
    metrics_.unauthorized_connections.Increment();
    send_error(*connection, wire::UNAUTHORIZED, "a worker accepts only peers with a relay certificate");
    return;
  }
  const SessionId id{++accepted_session_count_};
  sessions_[id] = std::make_unique<Session>(*this, id, std::move(connection));
}

void RelayServer::close_session(SessionId session) {
  scheduler_.drop_queued_attempts(session);
  sessions_.erase(session);
}

void RelayServer::forward_verdict(SessionId sender) {
  const ResultHeader header{.attempt_id = kVerdictAttemptId, .status = ResultStatus::kCancelled};
  for (const auto& [id, session] : sessions_) {
    if (id != sender) {
      session->send(MessageType::kResult, header, {});
    }
  }
}

void RelayServer::count_attempt(const Attempt& attempt) {
  if (is_canary_id(attempt.header.binding.stream)) {
    ++statistics_.canary_count;
    return;
  }
  ++statistics_.real_frame_count;
  statistics_.last_real_frame_time = std::max(statistics_.last_real_frame_time, attempt.arrival_time);
  if (std::exchange(awaits_frame_after_clear_, false)) {
    statistics_.first_real_frame_time_after_clear = attempt.arrival_time;
  }
}

void RelayServer::send_result(SessionId session, const ResultHeader& header, const Buffer& output) {
  if (const auto position = sessions_.find(session); position != sessions_.end()) {
    position->second->send(MessageType::kResult, header, output);
  }
}

void RelayServer::send_face_loaded(SessionId session, const FaceKey& key) {
  if (const auto position = sessions_.find(session); position != sessions_.end()) {
    position->second->send(MessageType::kFaceLoaded, key, {});
  }
}

}  // namespace privacy_relay::worker
