#include "app/bench/grant_session.h"

#include "client/stream/publisher.h"

namespace privacy_relay::bench {

GrantSession::GrantSession(LoadContext& context, const StreamGroup& group, const PlannedSession& session)
    : controllers_(context.runtime, context.options.cells) {
  const CreatorId creator = get_creator_id(session.creator_index);
  wire::AdmitRequest request;
  request.set_token(context.options.get_publish_token(creator));
  request.set_creator_id(to_integer(creator));
  request.set_frames_per_second(group.frames_per_second);
  request.set_bytes_per_second(group.get_bytes_per_second());
  request.set_zone(context.options.zone);
  request_ = controllers_.send_request(
      MessageType::kAdmitRequest, request, PublisherOptions{}.admission_timeout,
      [this, &context, start = session.start](const wire::PlacementResponse& response) {
        request_.reset();
        if (response.has_error()) {
          ++context.statistics.refused_streams;
          context.record_error("admission", response.error());
        } else {
          ++context.statistics.admitted_streams;
          context.record_admission(start);
        }
      });
}

}  // namespace privacy_relay::bench
