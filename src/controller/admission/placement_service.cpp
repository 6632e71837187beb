#include "controller/admission/placement_service.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "controller/admission/ticket.h"
#include "protocol/stream_end.h"

namespace privacy_relay {
namespace {

constexpr double kMinFramesPerSecond = 0.01;
constexpr double kMaxFramesPerSecond = 1000;
constexpr double kMaxBytesPerSecond = 1e10;
constexpr std::size_t kMaxPendingFaceCount = 20'000;
constexpr std::uint32_t kFaceRetryMilliseconds = 500;

prometheus::Counter& get_request_counter(const Metrics& metrics, const std::string& request_name,
                                         const std::string& outcome) {
  return metrics.add_counter("placement_requests_total", "Admit, resume and locate requests.",
                             {{"request", request_name}, {"outcome", absl::AsciiStrToLower(outcome)}});
}

// Prometheus cannot see the first increment of a series that did not exist before it.
void add_request_counters(const Metrics& metrics) {
  for (const char* request_name : {"admit", "resume", "locate"}) {
    for (const char* outcome : {"granted", "not_leader", "unavailable", "no_capacity", "unknown_stream"}) {
      get_request_counter(metrics, request_name, outcome);
    }
  }
}

wire::Error make_not_leader_error() {
  return make_error(wire::NOT_LEADER, "this controller is not the admission leader");
}

wire::Error make_face_error(const std::string& description) {
  wire::Error error = make_error(wire::UNAVAILABLE, description);
  error.set_retry_after_ms(kFaceRetryMilliseconds);
  return error;
}

std::optional<wire::Error> find_rate_error(const wire::AdmitRequest& request) {
  // Written so that NaN is out of range.
  const bool is_frame_rate_valid = request.frames_per_second() >= kMinFramesPerSecond &&
                                   request.frames_per_second() <= kMaxFramesPerSecond;
  const bool is_byte_rate_valid =
      request.bytes_per_second() > 0 && request.bytes_per_second() <= kMaxBytesPerSecond;
  if (!is_frame_rate_valid) {
    return make_error(wire::MALFORMED,
                      fmt::format("frames_per_second is {}; it must be between {} and {}",
                                  request.frames_per_second(), kMinFramesPerSecond, kMaxFramesPerSecond));
  }
  if (!is_byte_rate_valid) {
    return make_error(wire::MALFORMED,
                      fmt::format("bytes_per_second is {}; it must be above 0 and at most {}",
                                  request.bytes_per_second(), kMaxBytesPerSecond));
  }
  return std::nullopt;
}

wire::TicketContent create_ticket_content(const wire::Assignment& assignment) {
  wire::TicketContent content;
  content.set_stream_id(assignment.placement().stream_id());
  content.set_creator_id(assignment.placement().creator_id());
  content.set_frames_per_second(assignment.frames_per_second());
  content.set_bytes_per_second(assignment.bytes_per_second());
  content.set_request_id(assignment.request_id());
  return content;
}

wire::Placement create_ended_placement(std::uint64_t stream_id, std::uint64_t creator_id,
                                       std::uint64_t end_sequence) {
  wire::Placement placement;
  placement.set_stream_id(stream_id);
  placement.set_creator_id(creator_id);
  placement.set_end_sequence(end_sequence);
  return placement;
}

}  // namespace

PlacementService::PlacementService(const Runtime& runtime, const std::unique_ptr<Leader>& leader,
                                   Registry& registry, StreamEndLog& ends, StreamEndBackup& backup,
                                   const Authorizer& authorizer, std::string ticket_key, Metrics metrics)
    : runtime_(runtime),
      leader_(leader),
      registry_(registry),
      ends_(ends),
      backup_(backup),
      authorizer_(authorizer),
      ticket_key_(std::move(ticket_key)),
      metrics_(std::move(metrics)) {
  add_request_counters(metrics_);
}

void PlacementService::handle_request(const wire::AdmitRequest& request, Respond respond) {
  const Leader::Reply reply = create_reply("admit", request.request_id(), true, std::move(respond));
  std::optional<wire::Error> error =
      find_access_error(request.token(), Action::kPublish, request.creator_id());
  if (!error) {
    error = find_rate_error(request);
  }
  if (!error) {
    // Keeps a surge at full capacity away from the store. The leader decides again after the face is loaded.
    error = leader_->find_pool_refusal(request);
  }
  if (!error && pending_face_count_ >= kMaxPendingFaceCount) {
    error = make_face_error(fmt::format("{} admissions are waiting for the store", pending_face_count_));
  }
  if (error) {
    reply(nullptr, &*error);
    return;
  }
  ++pending_face_count_;
  registry_.load_face(CreatorId{request.creator_id()}, [this, request, reply](bool is_loaded) {
    --pending_face_count_;
    if (leader_ && is_loaded) {
      leader_->admit_stream(request, reply);
      return;
    }
    const wire::Error late_error = leader_
                                       ? make_face_error("the creator's face cannot be read from the store")
                                       : make_not_leader_error();
    reply(nullptr, &late_error);
  });
}

void PlacementService::handle_request(const wire::ResumeRequest& request, Respond respond) {
  const Leader::Reply reply =
      create_reply("resume", request.request_id(), !request.has_end_sequence(), std::move(respond));
  const std::optional<wire::TicketContent> ticket = verify_ticket(request.ticket(), ticket_key_);
  const std::optional<wire::Error> error =
      ticket ? find_access_error(request.token(), Action::kPublish, ticket->creator_id())
             : make_error(wire::UNAUTHORIZED, "the ticket's signature is invalid");
  if (ticket && request.has_end_sequence() && (!error || error->code() == wire::NOT_LEADER)) {
    wire::Assignment assignment;
    *assignment.mutable_placement() =
        create_ended_placement(ticket->stream_id(), ticket->creator_id(), request.end_sequence());
    record_new_end(get_stream_end(assignment.placement()));
    if (leader_) {
      leader_->end_stream(StreamId{ticket->stream_id()});  // Also if the end was already known.
      reply(&assignment, nullptr);
      return;
    }
  }
  if (error) {
    reply(nullptr, &*error);
  } else if (ticket) {
    resume_stream(*ticket, reply);
  }
}

// A publisher that missed the confirmation of its end gets it from the refusal.
void PlacementService::resume_stream(const wire::TicketContent& ticket, const Leader::Reply& reply) {
  const StreamEndLog::Entry* end =
      ends_.find_end(StreamId{ticket.stream_id()}, CreatorId{ticket.creator_id()});
  if (end == nullptr) {
    leader_->resume_stream(ticket, reply);
    return;
  }
  leader_->resume_stream(ticket, [reply, end_sequence = to_integer(end->end_sequence)](
                                     const wire::Assignment* assignment, const wire::Error* error) {
    if (error == nullptr || error->code() != wire::UNKNOWN_STREAM) {
      reply(assignment, error);
      return;
    }
    wire::Error refusal = *error;
    refusal.set_end_sequence(end_sequence);
    reply(nullptr, &refusal);
  });
}

void PlacementService::handle_request(const wire::LocateRequest& request, Respond respond) {
  const Leader::Reply reply = create_reply("locate", request.request_id(), false, std::move(respond));
  const CreatorId creator{request.creator_id()};
  const StreamId stream{request.stream_id()};
  const StreamEndLog::Entry* end = ends_.find_end(stream, creator);
  wire::Assignment ended;
  if (end != nullptr) {
    *ended.mutable_placement() =
        create_ended_placement(request.stream_id(), request.creator_id(), to_integer(end->end_sequence));
  }
  const auto error = find_access_error(request.token(), Action::kSubscribe, request.creator_id());
  // For a recent end, only the leader knows which relays may still have the last frames.
  if ((!error || error->code() == wire::NOT_LEADER) && end != nullptr &&
      runtime_.now() - end->record_time > EndedStreams::kLocateDuration) {
    reply(&ended, nullptr);
  } else if (error) {
    reply(nullptr, &*error);
  } else {
    leader_->locate_stream(creator, stream, end != nullptr ? &ended.placement() : nullptr, reply);
  }
}

void PlacementService::record_end(const wire::StreamEnd& end) {
  if (ends_.add_end(end) && leader_) {
    leader_->end_stream(StreamId{end.stream_id()});
  }
}

void PlacementService::record_new_end(const wire::StreamEnd& end) {
  backup_.add_end(end);
  record_end(end);
}

Leader::Reply PlacementService::create_reply(const char* request_name, std::uint64_t request_id,
                                             bool includes_ticket, Respond respond) {
  return [this, request_name, request_id, includes_ticket, respond = std::move(respond)](
             const wire::Assignment* assignment, const wire::Error* error) {
    wire::PlacementResponse response;
    response.set_request_id(request_id);
    if (assignment == nullptr) {
      *response.mutable_error() = *error;
    } else {
      *response.mutable_placement() = assignment->placement();
      if (includes_ticket) {
        response.set_ticket(sign_ticket(create_ticket_content(*assignment), ticket_key_));
      }
    }
    get_request_counter(metrics_, request_name,
                        assignment != nullptr ? "granted" : wire::ErrorCode_Name(error->code()))
        .Increment();
    respond(response);
  };
}

std::optional<wire::Error> PlacementService::find_access_error(const std::string& token, Action action,
                                                               std::uint64_t creator_id) const {
  if (is_canary_id(CreatorId{creator_id})) {
    return make_error(wire::MALFORMED, fmt::format("creator_id is {}; it must be below 2^63", creator_id));
  }
  if (const std::optional<std::string> denial =
          authorizer_.find_denial(token, action, CreatorId{creator_id})) {
    return make_error(wire::UNAUTHORIZED, *denial);
  }
  return leader_ ? std::nullopt : std::optional(make_not_leader_error());
}

}  // namespace privacy_relay
