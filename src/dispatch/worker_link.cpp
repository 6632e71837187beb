#include "dispatch/worker_link.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "protocol/codec.h"

namespace privacy_relay {
namespace {

constexpr std::size_t kMaxQueuedBytes = std::size_t{16} << 20U;
// Replaces the delivery deadline while this process is paused. With Linux's minimum retransmission
// timeout, the last transmission is about 1.4 s after the first.
constexpr Duration kRetransmissionTimeout = 1500ms;
constexpr Duration kMaxBatchDuration = 4ms;
// The kernel builds packets of at most 64 KiB, so a longer write saves little more.
constexpr std::size_t kMaxSharedWriteBytes = std::size_t{64} << 10U;

std::uint64_t hash_text(const std::string& text) {
  return XXH3_64bits(text.data(), text.size());
}

}  // namespace

WorkerLink::WorkerLink(Runtime& runtime, const wire::WorkerHello& hello, Verifier& verifier,
                       Delegate& delegate)
    : slot_count_(std::max(1U, hello.slot_count())),
      source_{hello.incarnation(), hash_text(hello.failure_domain())},
      verifier_(verifier),
      runtime_(runtime),
      delegate_(delegate),
      name_(hello.name()),
      address_(hello.address()),
      name_hash_(hash_text(name_)) {}

void WorkerLink::connect() {
  connection_ = runtime_.connect(address_, Role::kWorker, *this);
}

void WorkerLink::disconnect() {
  connection_.reset();
  is_ready_ = false;
  is_draining = false;
  first_unanswered_time_ = TimePoint::max();
  for (auto& [creator, hold] : faces_) {
    hold.state = FaceHold::State::kAbsent;
  }
}

bool WorkerLink::is_congested() const {
  return connection_ && connection_->get_queued_bytes() > kMaxQueuedBytes;
}

bool WorkerLink::can_share_write(TimePoint now) const {
  // The time is checked first because the connection's state is rarely in the CPU cache.
  if (now - last_attempt_time_ > kMaxBatchDuration) {
    return false;
  }
  const std::size_t queued_bytes = connection_->get_queued_bytes();
  return queued_bytes > 0 && queued_bytes < kMaxSharedWriteBytes;
}

FaceHold& WorkerLink::acquire_face(CreatorId creator) {
  FaceHold& hold = faces_[creator];
  ++hold.user_count;
  return hold;
}

void WorkerLink::release_face(CreatorId creator) {
  const auto hold = faces_.find(creator);
  if (--hold->second.user_count > 0) {
    return;
  }
  if (hold->second.state != FaceHold::State::kAbsent) {
    send_header(*connection_, MessageType::kUnloadFace, FaceKey{creator, hold->second.version});
  }
  faces_.erase(hold);
}

void WorkerLink::load_face(FaceHold& hold, const Face& face) {
  if (face.reference.empty()) {
    // The worker must not keep a deleted face.
    if (std::exchange(hold.state, FaceHold::State::kAbsent) != FaceHold::State::kAbsent) {
      send_header(*connection_, MessageType::kUnloadFace, FaceKey{face.creator, hold.version});
    }
  } else if (hold.get_state(face) == FaceHold::State::kAbsent) {
    hold.state = FaceHold::State::kLoading;
    hold.version = face.version;
    hold.load_start_time = runtime_.now();
    send_header(*connection_, MessageType::kLoadFace, FaceKey{face.creator, face.version},
                Buffer::copy_from(to_bytes(face.reference)));
  }
}

void WorkerLink::send_attempt(std::uint64_t attempt_id, const Verification& verification, Duration remaining,
                              std::uint32_t flags) {
  const DispatchHeader header{
      .attempt_id = attempt_id,
      .binding = verification.binding,
      .creator = verification.face->creator,
      .remaining_microseconds = to_wire_microseconds(remaining),
      .flags = flags | (verification.face->reference.empty() ? kDispatchNoReference : 0)};
  last_attempt_time_ = runtime_.now();
  first_unanswered_time_ = std::min(first_unanswered_time_, last_attempt_time_);
  send_header(*connection_, MessageType::kDispatch, header, verification.payload);
}

void WorkerLink::cancel_attempt(std::uint64_t attempt_id) {
  send_header(*connection_, MessageType::kCancel, CancelHeader{attempt_id});
}

void WorkerLink::on_message(Connection& connection, const Message& message) {
  if (!handle_message(message)) {
    send_malformed_error(connection, message);
    on_closed(connection, fmt::format("unexpected message of type {:#06x}", to_integer(message.type)));
  }
}

bool WorkerLink::handle_message(const Message& message) {
  if (!is_ready_) {
    // Another process may have taken over the address; it has not passed this worker's canaries.
    const auto greeting = parse_header<WorkerGreeting>(message);
    is_ready_ = message.type == MessageType::kWorkerGreeting && greeting &&
                greeting->incarnation == source_.worker_incarnation &&
                greeting->transform_version == verifier_.get_transform_version();
    if (!is_ready_) {
      return false;
    }
    connection_->limit_retransmission(kRetransmissionTimeout);
    delegate_.on_link_ready(*this);
    return true;
  }
  if (message.type == MessageType::kResult) {
    const auto header = parse_header<ResultHeader>(message);
    if (header) {
      delegate_.on_result(*this, *header, message.body.slice(sizeof(ResultHeader)));
    }
    return header.has_value();
  }
  const auto key = parse_header<FaceKey>(message);
  if (message.type != MessageType::kFaceLoaded || !key) {
    return false;
  }
  const auto hold = faces_.find(key->creator);
  if (hold != faces_.end() && hold->second.version == key->version &&
      hold->second.state == FaceHold::State::kLoading) {
    hold->second.state = FaceHold::State::kLoaded;
    delegate_.on_face_loaded(runtime_.now() - hold->second.load_start_time);
  }
  return true;
}

void WorkerLink::on_closed(Connection& /*connection*/, const std::string& reason) {
  if (connect_failure_count == 0 && status.is_healthy) {
    spdlog::warn("connection to worker {} at {} failed: {}", name_, address_, reason);
  }
  disconnect();
  delegate_.on_link_failed(*this);
}

}  // namespace privacy_relay
