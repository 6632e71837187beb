#include "relay/dispatch/worker_link.h"

#include <spdlog/spdlog.h>

#include "foundation/base/hash_text.h"
#include "protocol/codec.h"
#include "protocol/verdict_table.h"

namespace privacy_relay::dispatch {
namespace {

constexpr std::size_t kMaxQueuedBytes = std::size_t{16} << 20U;
// Replaces the delivery deadline while this process is paused. With Linux's minimum retransmission
// timeout, the last transmission is about 1.4 s after the first.
constexpr Duration kRetransmissionTimeout = 1500ms;
constexpr Duration kMaxBatchDuration = 4ms;
// The kernel builds packets of at most 64 KiB, so a longer write saves little more.
constexpr std::size_t kMaxSharedWriteBytes = std::size_t{64} << 10U;
constexpr Duration kMinConnectBackoff = 50ms;
constexpr Duration kMaxConnectBackoff = 800ms;
// The directory may list a restarted worker's previous process for this long.
constexpr Duration kReplacedWorkerBackoff = 10s;
constexpr Duration kMinDomainBackoff = 500ms;
constexpr Duration kRampDuration = 1s;

}  // namespace

WorkerLink::WorkerLink(const Context& context, const wire::WorkerHello& hello, verify::Verifier& verifier,
                       prometheus::Counter& frame_counter)
    : meter_(std::max(1U, hello.slot_count())),
      source_{hello.incarnation(), hash_text(hello.failure_domain())},
      verifier_(verifier),
      context_(context),
      frame_counter_(frame_counter),
      name_(hello.name()),
      address_(hello.address()),
      declared_domain_(hello.failure_domain()),
      connect_backoff_(kMinConnectBackoff, kMaxConnectBackoff),
      domain_backoff_(kMinDomainBackoff, kReplacedWorkerBackoff),
      name_hash_(hash_text(name_)) {}

// The handshake may still complete, but the subset does not wait for it.
void WorkerLink::check_handshake(TimePoint now) {
  if (connection_ && !is_ready_ && now - connect_time_ > WorkerHealth::kPassValidity) {
    health_.record_disconnection(now);
  }
}

bool WorkerLink::connect_if_due(TimePoint now) {
  if (connection_ || now < connect_time_) {
    return false;
  }
  connect_time_ = now;
  connection_ = context_.runtime.connect(address_, Role::kWorker, *this);
  return true;
}

void WorkerLink::disconnect() {
  connection_.reset();
  is_ready_ = false;
  for (auto& [creator, hold] : faces_) {
    hold.mark_absent();
  }
}

void WorkerLink::start_ramp(TimePoint now) {
  ramp_end_time_ = now + kRampDuration;
  load_ = {};
}

void WorkerLink::suspend() {
  if (health_.suspend(context_.runtime.now())) {
    context_.suspension_counter.Increment();
  }
}

bool WorkerLink::has_creators() const {
  return std::ranges::any_of(faces_, [](const auto& face) { return !is_canary_id(face.first); });
}

// This relay's own attempts are subtracted, because selection adds their exact current number.
void WorkerLink::record_load_report(TimePoint now, const ResultHeader& header) {
  const double own_count =
      pending_count_ - std::min<std::uint32_t>(pending_burst_count_, header.queued_burst_count);
  const double other_count = static_cast<double>(header.busy_slot_count) + header.queued_count - own_count;
  // A refusal counts as a full worker whatever the report claims, so one that refuses everything is avoided.
  const bool is_refusal = header.status != ResultStatus::kOk && header.status != ResultStatus::kPatch &&
                          header.status != ResultStatus::kCancelled;
  load_.record_load(now, std::max(other_count / get_slot_count(), is_refusal ? 2.0 : 0.0), context_.averages);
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
  ++hold.user_count_;
  return hold;
}

void WorkerLink::release_face(CreatorId creator) {
  const auto hold = faces_.find(creator);
  if (--hold->second.user_count_ > 0) {
    return;
  }
  if (hold->second.state_ != FaceHold::State::kAbsent) {
    send_header(*connection_, MessageType::kUnloadFace, FaceKey{creator, hold->second.version_});
  }
  faces_.erase(hold);
}

void WorkerLink::load_face(FaceHold& hold, const Face& face) {
  if (face.reference.empty()) {
    // The worker must not keep a deleted face.
    if (std::exchange(hold.state_, FaceHold::State::kAbsent) != FaceHold::State::kAbsent) {
      send_header(*connection_, MessageType::kUnloadFace, FaceKey{face.creator, hold.version_});
    }
  } else if (hold.get_state(face) == FaceHold::State::kAbsent) {
    hold.version_ = face.version;
    if (get_verifier().is_reference_secret()) {
      hold.state_ = FaceHold::State::kLoaded;
      return;
    }
    hold.state_ = FaceHold::State::kLoading;
    hold.load_start_time_ = context_.runtime.now();
    send_header(*connection_, MessageType::kLoadFace, FaceKey{face.creator, face.version},
                Buffer::copy_from(to_bytes(face.reference)));
  }
}

void WorkerLink::send_attempt(std::uint64_t attempt_id, const verify::Verification& verification,
                              Duration remaining, std::uint32_t flags) {
  send_dispatch(attempt_id, verification, remaining, flags);
  connection_->set_delivery_deadline(health_.get_delivery_deadline());
  new_frame_count_ += is_canary_id(verification.binding.stream) ? 0 : 1;
}

std::uint32_t WorkerLink::take_frame_count() {
  if (new_frame_count_ > 0) {
    frame_counter_.Increment(new_frame_count_);
  }
  return std::exchange(new_frame_count_, 0);
}

void WorkerLink::send_dispatch(std::uint64_t attempt_id, const verify::Verification& verification,
                               Duration remaining, std::uint32_t flags) {
  const bool has_reference = !verification.face->reference.empty() && !get_verifier().is_reference_secret();
  const DispatchHeader header{.attempt_id = attempt_id,
                              .binding = verification.binding,
                              .creator = verification.face->creator,
                              .remaining_microseconds = to_wire_microseconds(remaining),
                              .flags = flags | kDispatchAllowSlotTime | kDispatchAllowBusyTime |
                                       (has_reference ? 0 : kDispatchNoReference)};
  last_attempt_time_ = context_.runtime.now();
  send_header(*connection_, MessageType::kDispatch, header, verification.payload);
}

void WorkerLink::cancel_attempt(std::uint64_t attempt_id) {
  send_header(*connection_, MessageType::kCancel, CancelHeader{attempt_id});
}

void WorkerLink::on_message(Connection& connection, const Message& message) {
  const bool is_first_message = !is_ready_;
  if (handle_message(message)) {
    // Only the greeting shows that declared_domain_ is from the process that has this certificate.
    if (is_first_message && !verify_failure_domain()) {
      on_closed(connection,
                fmt::format("its certificate belongs to another failure domain than {}", declared_domain_));
      // A renamed domain is accepted soon after the certificate's last connection from the earlier one.
      connect_time_ += domain_backoff_.take_delay();
    }
    return;
  }
  if (!is_ready_ && message.type == MessageType::kWorkerGreeting) {
    on_closed(connection, "another process or transform version answers at this address");
    connect_time_ += kReplacedWorkerBackoff;
  } else {
    send_malformed_error(connection, message);
    on_closed(connection, fmt::format("unexpected message of type {:#06x}", to_integer(message.type)));
  }
}

// Results that confirm each other must come from two domains, which one certificate can never provide. Moving
// the worker to its certificate's domain instead would let it confirm the workers of its true domain.
bool WorkerLink::verify_failure_domain() {
  return verifier_.get_demand({}).result_count < 2 ||
         connection_->bind_failure_domain(declared_domain_) == declared_domain_;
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
    connect_backoff_.reset();
    return true;
  }
  if (message.type == MessageType::kResult) {
    const auto header = parse_header<ResultHeader>(message);
    if (header && header->attempt_id == kVerdictAttemptId) {
      health_.quarantine(message.arrival_time + kQuarantineDuration, wire::CAUSE_WRONG_CANARY);
    } else if (header) {
      context_.delegate.on_result(*this, *header, message.body.slice(sizeof(ResultHeader)),
                                  message.arrival_time);
      record_load_report(message.arrival_time, *header);
    }
    return header.has_value();
  }
  const auto key = parse_header<FaceKey>(message);
  if (message.type != MessageType::kFaceLoaded || !key) {
    return false;
  }
  const auto hold = faces_.find(key->creator);
  if (hold != faces_.end() && hold->second.version_ == key->version &&
      hold->second.state_ == FaceHold::State::kLoading) {
    hold->second.state_ = FaceHold::State::kLoaded;
    context_.delegate.on_face_loaded(message.arrival_time - hold->second.load_start_time_);
  }
  return true;
}

void WorkerLink::on_closed(Connection& /*connection*/, const std::string& reason) {
  if (health_.get_state() <= WorkerHealth::State::kHealthy && !is_closed_) {
    spdlog::warn("connection to worker {} at {} failed: {}", name_, address_, reason);
  }
  disconnect();
  const TimePoint now = context_.runtime.now();
  connect_time_ = now + connect_backoff_.take_delay();
  health_.record_disconnection(now);
  context_.delegate.on_link_failed(*this);
}

}  // namespace privacy_relay::dispatch
