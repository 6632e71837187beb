#pragma once

#include <string>

#include "client/stream/controller_session.h"
#include "protocol/client.pb.h"

namespace privacy_relay {

// What a publisher needs to prove to relays and controllers that its stream is admitted.
struct StreamGrant {
  CreatorId creator{};
  TokenProvider get_token;
  bool is_hedging = false;
  wire::Placement placement;  // The newest known one.
  std::string ticket;
  std::string stream_token;

  [[nodiscard]] wire::PublishOpen create_open_message(Epoch epoch, SequenceNumber first_sequence) const {
    wire::PublishOpen open;
    open.set_token(get_token(creator));
    open.set_stream_token(stream_token);
    open.set_creator_id(to_integer(creator));
    open.set_stream_id(placement.stream_id());
    open.set_epoch(to_integer(epoch));
    open.set_first_sequence(to_integer(first_sequence));
    open.set_is_hedging(is_hedging);
    open.set_has_frame_stamps(true);
    return open;
  }

  [[nodiscard]] wire::ResumeRequest create_resume_request() const {
    wire::ResumeRequest request;
    request.set_token(get_token(creator));
    request.set_stream_token(stream_token);
    request.set_creator_id(to_integer(creator));
    request.set_ticket(ticket);
    request.set_failed_generation(placement.generation());
    return request;
  }
};

}  // namespace privacy_relay
