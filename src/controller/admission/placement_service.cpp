#include "controller/admission/placement_service.h"

#include <fmt/format.h>

#include "controller/admission/ticket.h"
#include "protocol/zone.h"

namespace privacy_relay::controller {
namespace {

constexpr double kMinFramesPerSecond = 0.01;
constexpr double kMaxFramesPerSecond = 1000;
constexpr double kMaxBytesPerSecond = 1e10;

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
  content.set_has_thumbnails(assignment.has_thumbnails());
  content.set_request_id(assignment.request_id());
  content.set_zone(assignment.zone());
  return content;
}

}  // namespace

PlacementService::PlacementService(const Election& election, const std::unique_ptr<Leader>& leader,
                                   registry::Registry& registry, StreamRecords& records, EndWriter& ends,
                                   StreamLocator& locator, RequestCounters& counters, FrameFormat format,
                                   std::string ticket_key)
    : election_(election),
      leader_(leader),
      registry_(registry),
      records_(records),
      ends_(ends),
      locator_(locator),
      counters_(counters),
      format_(format),
      ticket_key_(std::move(ticket_key)) {}

void PlacementService::handle_request(const ClientRequest& request, Respond respond) {
  auto send_response = [this, type = request.get_type(), request_id = request.get_request_id(),
                        respond = std::move(respond)](wire::PlacementResponse response) {
    response.set_request_id(request_id);
    // A follower may reach relays that the leader does not, and can then answer a lookup.
    response.set_is_authoritative(response.error().code() == wire::UNAVAILABLE &&
                                  type != MessageType::kLocateRequest && election_.is_sole_leader());
    counters_.count_response(type, response);
    respond(response);
  };
  // The request was routed before its shard left, or the shard is frozen.
  if (const std::optional<std::string> denial = registry_.find_shard_denial(request.get_creator())) {
    send_response(make_refusal(make_retry_error(wire::UNAVAILABLE, *denial)));
  } else if (const auto* admission = std::get_if<wire::AdmitRequest>(&request.message)) {
    admit_stream(*admission, create_reply(true, std::move(send_response)));
  } else if (const auto* resume = std::get_if<wire::ResumeRequest>(&request.message)) {
    resume_stream(request.ticket, *resume, request.credential,
                  create_reply(!resume->has_end_sequence(), std::move(send_response)));
  } else {
    locator_.locate_stream({std::get<wire::LocateRequest>(request.message), request.credential,
                            request.arrival_time, std::move(send_response)});
  }
}

void PlacementService::admit_stream(const wire::AdmitRequest& request, const Leader::Reply& client_reply) {
  const CreatorId creator{request.creator_id()};
  Leader::Reply reply = [this, creator, client_reply](const wire::Assignment* assignment,
                                                      const wire::Error* refusal) {
    if (on_refusal && refusal != nullptr && refusal->code() != wire::NOT_LEADER &&
        refusal->code() != wire::UNAVAILABLE) {
      on_refusal(creator, *refusal);
    }
    client_reply(assignment, refusal);
  };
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
  if (error) {
    send_refusal(reply, *error);
    return;
  }
  // One read of the store fetches both the record and the face.
  const auto admission = std::make_shared<Admission>(Admission{request, std::move(reply)});
  records_.load_record(creator,
                       [this, admission](const wire::StreamRecord*) { continue_admission(admission); });
  registry_.load_face(creator, [this, admission](bool is_loaded) {
    admission->has_face = is_loaded;
    continue_admission(admission);
  });
}

void PlacementService::continue_admission(const std::shared_ptr<Admission>& admission) {
  if (--admission->pending_load_count > 0) {
    return;
  }
  // The record may have changed while the face was loaded.
  records_.load_record(
      CreatorId{admission->request.creator_id()}, [this, admission](const wire::StreamRecord* record) {
        if (!leader_) {
          send_refusal(admission->reply, make_not_leader_error());
        } else if (!election_.is_sole_leader()) {
          send_refusal(admission->reply, make_unrenewed_leader_error());
        } else if (!admission->has_face) {
          send_refusal(admission->reply,
                       make_unavailable_error("the creator's face cannot be read from the store"));
        } else if (record == nullptr) {
          send_refusal(admission->reply, make_unreadable_record_error());
        } else {
          leader_->admit_stream(admission->request, *record, admission->reply);
        }
      });
}

void PlacementService::resume_stream(const wire::TicketContent& ticket, const wire::ResumeRequest& request,
                                     Credential credential, const Leader::Reply& reply) {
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

void PlacementService::readmit_stream(const wire::TicketContent& ticket, Credential credential,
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

Leader::Reply PlacementService::create_reply(bool includes_ticket,
                                             std::function<void(wire::PlacementResponse)> send_response) {
  return [this, includes_ticket, send_response = std::move(send_response)](const wire::Assignment* assignment,
                                                                           const wire::Error* error) {
    wire::PlacementResponse response;
    if (error != nullptr) {
      *response.mutable_error() = *error;
    } else if (assignment != nullptr) {
      *response.mutable_placement() = assignment->placement();
      if (includes_ticket) {
        response.set_ticket(sign_ticket(create_ticket_content(*assignment), ticket_key_));
        response.set_stream_token(assignment->publish_token());
      }
    }
    send_response(std::move(response));
  };
}

}  // namespace privacy_relay::controller
