#include "controller/admission/placement_service.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "controller/admission/ticket.h"
#include "protocol/stream_token.h"
#include "protocol/zone.h"

namespace privacy_relay::controller {
namespace {

constexpr double kMinFramesPerSecond = 0.01;
constexpr double kMaxFramesPerSecond = 1000;
constexpr double kMaxBytesPerSecond = 1e10;
constexpr std::size_t kMaxPendingFaceCount = 20'000;
constexpr std::uint32_t kRetryMilliseconds = 500;
// For one token and creator. Thousands of viewers may share a token, and locate their stream together.
constexpr double kRequestsPerSecond = 1000;
constexpr Duration kRequestBurst = 5s;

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

wire::Error make_unavailable_error(const std::string& description) {
  wire::Error error = make_error(wire::UNAVAILABLE, description);
  error.set_retry_after_ms(kRetryMilliseconds);
  return error;
}

wire::Error make_unrenewed_leader_error() {
  return make_unavailable_error("the leader cannot renew its term in the store, and may have been replaced");
}

wire::Error make_ended_error(StreamId id, std::uint64_t frame_count) {
  wire::Error error = make_error(wire::UNKNOWN_STREAM, fmt::format("stream {} has ended", to_integer(id)));
  error.set_end_sequence(frame_count);
  return error;
}

std::optional<wire::Error> find_request_error(const wire::AdmitRequest& request, FrameFormat format) {
  if (request.format() != static_cast<wire::FrameFormat>(format)) {
    return make_error(wire::MALFORMED,
                      fmt::format("format is {}, but this cluster processes only {}",
                                  wire::FrameFormat_Name(request.format()), get_name(format)));
  }
  if (request.zone().size() > kMaxZoneBytes) {
    return make_error(wire::MALFORMED, fmt::format("zone has {} bytes; it may have at most {}",
                                                   request.zone().size(), kMaxZoneBytes));
  }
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
  content.set_zone(assignment.zone());
  return content;
}

}  // namespace

PlacementService::PlacementService(const Runtime& runtime, const Election& election,
                                   const std::unique_ptr<Leader>& leader, registry::Registry& registry,
                                   StreamRecords& records, EndWriter& ends, StreamLocator& locator,
                                   const Authorizer& authorizer, FrameFormat format, std::string ticket_key,
                                   Metrics metrics)
    : runtime_(runtime),
      election_(election),
      leader_(leader),
      registry_(registry),
      records_(records),
      ends_(ends),
      locator_(locator),
      authorizer_(authorizer),
      format_(format),
      ticket_key_(std::move(ticket_key)),
      metrics_(std::move(metrics)),
      quotas_(kRequestsPerSecond, 1, kRequestBurst) {
  add_request_counters(metrics_);
}

bool PlacementService::handle_request(const wire::AdmitRequest& request, TimePoint /*arrival_time*/,
                                      Respond respond) {
  const Leader::Reply reply = create_reply("admit", request.request_id(), true, std::move(respond));
  if (!authorize_request({Action::kPublish, CreatorId{request.creator_id()}, request.token()}, reply)) {
    return false;
  }
  admit_stream(request, reply);
  return true;
}

bool PlacementService::handle_request(const wire::ResumeRequest& request, TimePoint /*arrival_time*/,
                                      Respond respond) {
  const Leader::Reply reply =
      create_reply("resume", request.request_id(), !request.has_end_sequence(), std::move(respond));
  const std::optional<wire::TicketContent> ticket = verify_ticket(request.ticket(), ticket_key_);
  if (!ticket) {
    send_refusal(reply, make_error(wire::UNAUTHORIZED, "the ticket's signature is invalid"));
    return false;
  }
  const auto credential =
      authorize_request({Action::kPublish, CreatorId{ticket->creator_id()}, request.token(),
                         StreamId{ticket->stream_id()}, request.stream_token()},
                        reply);
  if (credential) {
    resume_stream(*ticket, request, *credential, reply);
  }
  return credential.has_value();
}

bool PlacementService::handle_request(const wire::LocateRequest& request, TimePoint arrival_time,
                                      Respond respond) {
  const auto send_response = count_response("locate", request.request_id(), std::move(respond));
  const auto credential =
      authorize_request({Action::kSubscribe, CreatorId{request.creator_id()}, request.token(),
                         StreamId{request.stream_id()}, request.stream_token()},
                        [&](const wire::Assignment* /*assignment*/, const wire::Error* error) {
                          send_response(make_refusal(*error));
                        });
  if (credential) {
    locator_.locate_stream({request, *credential, arrival_time, send_response});
  }
  return credential.has_value();
}

void PlacementService::admit_stream(const wire::AdmitRequest& request, const Leader::Reply& reply) {
  std::optional<wire::Error> error = leader_ ? find_request_error(request, format_) : make_not_leader_error();
  if (!error && !election_.is_sole_leader()) {
    // A successor's earlier streams would have higher IDs.
    error = election_.may_be_replaced()           ? make_replaced_leader_error()
            : election_.is_leader_without_relay() ? make_unavailable_error("no relay is ready")
                                                  : make_unrenewed_leader_error();
  }
  if (!error) {
    // Keeps a surge at full capacity away from the store. The leader decides again after the face is loaded.
    error = leader_->find_pool_refusal(request);
  }
  if (!error && pending_face_count_ >= kMaxPendingFaceCount) {
    error =
        make_unavailable_error(fmt::format("{} admissions are waiting for the store", pending_face_count_));
  }
  if (error) {
    send_refusal(reply, *error);
    return;
  }
  ++pending_face_count_;
  const CreatorId creator{request.creator_id()};
  // One read of the store fetches both the record and the face.
  records_.load_record(creator, [](const wire::StreamRecord*) {});
  registry_.load_face(creator, [this, creator, request, reply](bool is_loaded) {
    records_.load_record(creator, [this, request, reply, is_loaded](const wire::StreamRecord* record) {
      --pending_face_count_;
      if (!leader_) {
        send_refusal(reply, make_not_leader_error());
      } else if (!election_.is_sole_leader()) {
        send_refusal(reply, make_unrenewed_leader_error());
      } else if (!is_loaded) {
        send_refusal(reply, make_unavailable_error("the creator's face cannot be read from the store"));
      } else if (record == nullptr) {
        send_refusal(reply, make_unreadable_record_error());
      } else {
        leader_->admit_stream(request, *record, reply);
      }
    });
  });
}

void PlacementService::resume_stream(const wire::TicketContent& ticket, const wire::ResumeRequest& request,
                                     Leader::Credential credential, const Leader::Reply& reply) {
  const StreamId id{ticket.stream_id()};
  const CreatorId creator{ticket.creator_id()};
  if (!leader_) {
    send_refusal(reply, make_not_leader_error());
  } else if (request.has_end_sequence() || ends_.is_pending(id)) {
    end_stream(ticket, request, reply);
  } else if (leader_->has_stream(creator, id)) {
    leader_->record_unusable_relays(ticket, request);
    leader_->resume_stream(id, reply);
  } else {
    records_.load_record(creator, [this, ticket, credential, reply](const wire::StreamRecord* record) {
      if (record == nullptr || !leader_) {
        send_refusal(reply, leader_ ? make_unreadable_record_error() : make_not_leader_error());
      } else {
        readmit_stream(ticket, credential, *record, reply);
      }
    });
  }
}

void PlacementService::readmit_stream(const wire::TicketContent& ticket, Leader::Credential credential,
                                      const wire::StreamRecord& record, const Leader::Reply& reply) {
  const StreamId id{ticket.stream_id()};
  if (!is_stream_closed(record, id)) {
    leader_->readmit_stream(ticket, credential, record, reply);
    return;
  }
  const wire::RecordedStream* recorded = find_recorded_stream(record, id);
  if (recorded != nullptr && recorded->is_terminated()) {
    send_refusal(reply, make_error(wire::STREAM_TERMINATED,
                                   fmt::format("stream {} was ended through the API", to_integer(id))));
    return;
  }
  if (recorded != nullptr && recorded->state() == wire::RecordedStream::ENDED) {
    send_refusal(reply, make_ended_error(id, recorded->frame_count()));
    return;
  }
  // After UNKNOWN_STREAM, the publisher of an unopened grant requests another, which would replace a newer
  // stream.
  const bool has_newer_stream =
      std::ranges::any_of(record.streams(), [&](const wire::RecordedStream& stream) {
        return stream.stream_id() > ticket.stream_id() && !stream.is_unopened();
      });
  const bool is_second_grant = ticket.request_id() != 0 && ticket.request_id() == record.request_id();
  send_refusal(reply, has_newer_stream && !is_second_grant
                          ? make_replaced_error()
                          : make_unknown_stream_error(CreatorId{ticket.creator_id()}, id));
}

// Either answer tells the publisher that its stream has ended, so both wait for the store.
void PlacementService::end_stream(const wire::TicketContent& ticket, const wire::ResumeRequest& request,
                                  const Leader::Reply& reply) {
  wire::StreamEnd reported_end;
  reported_end.set_stream_id(ticket.stream_id());
  reported_end.set_creator_id(ticket.creator_id());
  reported_end.set_end_sequence(request.end_sequence());
  reported_end.set_may_be_unopened(true);
  ends_.add_end(reported_end, [reply, is_report = request.has_end_sequence()](const wire::StreamEnd& end) {
    if (!is_report) {
      send_refusal(reply, make_ended_error(StreamId{end.stream_id()}, end.end_sequence()));
      return;
    }
    wire::Assignment assignment;
    assignment.mutable_placement()->set_stream_id(end.stream_id());
    assignment.mutable_placement()->set_creator_id(end.creator_id());
    assignment.mutable_placement()->set_end_sequence(end.end_sequence());
    reply(&assignment, nullptr);
  });
}

std::function<void(wire::PlacementResponse)> PlacementService::count_response(const char* request_name,
                                                                              std::uint64_t request_id,
                                                                              Respond respond) {
  return [this, request_name, request_id, respond = std::move(respond)](wire::PlacementResponse response) {
    response.set_request_id(request_id);
    get_request_counter(metrics_, request_name,
                        response.has_error() ? wire::ErrorCode_Name(response.error().code()) : "granted")
        .Increment();
    respond(response);
  };
}

Leader::Reply PlacementService::create_reply(const char* request_name, std::uint64_t request_id,
                                             bool includes_ticket, Respond respond) {
  return
      [this, includes_ticket, send_response = count_response(request_name, request_id, std::move(respond))](
          const wire::Assignment* assignment, const wire::Error* error) {
        wire::PlacementResponse response;
        if (assignment == nullptr) {
          *response.mutable_error() = *error;
        } else {
          *response.mutable_placement() = assignment->placement();
          if (includes_ticket) {
            response.set_ticket(sign_ticket(create_ticket_content(*assignment), ticket_key_));
            response.set_stream_token(assignment->publish_token());
          }
        }
        send_response(std::move(response));
      };
}

std::optional<Leader::Credential> PlacementService::authorize_request(const Credentials& credentials,
                                                                      const Leader::Reply& reply) {
  const auto& [action, creator, token, stream, stream_token] = credentials;
  if (is_canary_id(creator)) {
    send_refusal(reply, make_error(wire::MALFORMED, fmt::format("creator_id is {}; it must be below 2^63",
                                                                to_integer(creator))));
    return std::nullopt;
  }
  const std::optional<std::string> denial = authorizer_.find_denial(token, action, creator);
  if (denial &&
      !is_same_stream_token(derive_stream_token(action, stream, creator, ticket_key_), stream_token)) {
    send_refusal(reply, make_error(wire::UNAUTHORIZED, *denial));
    return std::nullopt;
  }
  RateLimiter& quota = quotas_.get_limiter(
      get_quota_key(identifies_client(denial) ? token : stream_token, to_integer(creator)), runtime_.now());
  if (!quota.has_tokens(runtime_.now())) {
    send_refusal(reply, make_unavailable_error("the token has sent too many requests for this creator"));
    return std::nullopt;
  }
  quota.consume_tokens(1, 0);
  return denial ? Leader::Credential::kStreamToken : Leader::Credential::kToken;
}

}  // namespace privacy_relay::controller
