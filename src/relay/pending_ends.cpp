#include "relay/pending_ends.h"

#include <utility>

#include "protocol/codec.h"

namespace privacy_relay {
namespace {

constexpr Duration kResendPeriod = 500ms;

}  // namespace

PendingEnds::PendingEnds(Runtime& runtime, ControllerLinks& links, std::function<void(StreamId)> on_stored)
    : links_(links),
      on_stored_(std::move(on_stored)),
      resend_timer_(runtime, kResendPeriod, [this] { resend_ends(); }) {
  links_.add_observer(*this);
}

void PendingEnds::add_end(const wire::StreamEnd& end) {
  ends_[StreamId{end.stream_id()}] = end;
  wire::StreamEnds message;
  *message.add_ends() = end;
  links_.broadcast(MessageType::kStreamEnds, message);
}

void PendingEnds::on_link_message(std::size_t /*controller_index*/, const Message& message) {
  const auto end =
      message.type == MessageType::kStreamEnd ? parse_proto<wire::StreamEnd>(message) : std::nullopt;
  if (end && ends_.erase(StreamId{end->stream_id()}) > 0) {
    on_stored_(StreamId{end->stream_id()});
  }
}

void PendingEnds::resend_ends() {
  wire::StreamEnds message;
  for (const auto& [id, end] : ends_) {
    *message.add_ends() = end;
  }
  if (!ends_.empty()) {
    links_.broadcast(MessageType::kStreamEnds, message);
  }
}

}  // namespace privacy_relay
