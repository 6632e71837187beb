#include "client/stream/publisher_link.h"

#include <utility>

#include "protocol/codec.h"

namespace privacy_relay {
namespace {

// After this much silence, frames are sent without their payloads. The backlog of a shorter stall fits in the
// relay's burst allowance.
constexpr Duration kOfflineTimeout = kBurstAllowance - 1s;
// For the output to a silent relay that the stream has left.
constexpr Duration kMovedDeliveryTimeout = 250ms;

}  // namespace

void PublisherLink::open_epoch(wire::RelayEndpoint relay, std::unique_ptr<Connection> connection,
                               const wire::PublishOpen& open) {
  if (connection_) {
    if (!is_responsive()) {
      // Its queued frames are sent again, and on a slow uplink they would starve the new connection.
      discard_output_after(kMovedDeliveryTimeout);
    }
    // The relay closes this connection. Closing it here could reset it before the last frames are read.
    send_proto(*connection_, MessageType::kPublishMoved, wire::PublishMoved{});
    previous_connection_ = std::move(connection_);
  }
  phase_ = Phase::kOpening;
  relay_ = std::move(relay);
  connection_ = std::move(connection);
  connection_->set_handler(*this);
  epoch_ = Epoch{open.epoch()};
  redirect_ = wire::REDIRECT_NONE;
  frames_.set_omits_payloads(false);
  const TimePoint now = runtime_.now();
  send_proto(*connection_, MessageType::kPublishOpen, open);
  silence_.record_open(now);
  frames_.resend_frames(*connection_, now);
}

bool PublisherLink::send_frame(Buffer frame, TimePoint now) {
  frames_.set_is_offline(silence_.get_silence(now) >= kOfflineTimeout);
  frames_.append_frame(std::move(frame), now, connection_.get());
  return connection_ && silence_.record_send(now);
}

void PublisherLink::send_pending_frames() {
  if (connection_) {
    frames_.send_pending_frames(*connection_, runtime_.now());
  }
}

void PublisherLink::send_probe(std::uint32_t probe_number) {
  if (connection_) {
    wire::Ping ping;
    ping.set_probe_number(probe_number);
    send_proto(*connection_, MessageType::kPing, ping);
  }
}

void PublisherLink::send_end() {
  if (connection_) {
    send_pending_frames();
    wire::PublishEnd end;
    end.set_end_sequence(to_integer(frames_.get_next_sequence()));
    send_proto(*connection_, MessageType::kPublishEnd, end);
    silence_.record_send(runtime_.now());
  }
}

void PublisherLink::check_connection(TimePoint now, Duration idle_period) {
  if (connection_ && frames_.get_uplink().has_excessive_queue()) {
    discard_output_after(Duration{});
    disconnect();
  }
  if (connection_ && silence_.is_ping_due(now, idle_period)) {
    send_pending_frames();
    send_proto(*connection_, MessageType::kPing, wire::Ping{});
    silence_.record_ping(now);
  }
}

void PublisherLink::reset() {
  disconnect();
  previous_connection_.reset();
  relay_.Clear();
  epoch_ = Epoch{};
}

void PublisherLink::on_message(Connection& connection, const Message& message) {
  // A result may follow on a connection that was the standby's.
  if (&connection != connection_.get() || message.type == MessageType::kHedgeResult) {
    return;
  }
  silence_.record_answer(runtime_.now());
  if (handle_message(message)) {
    delegate_.on_answer();
    return;
  }
  const wire::Error error = parse_error(message);
  if (error.code() == wire::UNKNOWN_STREAM || error.code() == wire::UNAVAILABLE) {
    on_closed(connection, error.description());
  } else {
    delegate_.on_fatal_error(error);
  }
}

bool PublisherLink::handle_message(const Message& message) {
  switch (message.type) {
    case MessageType::kPong:
      return handle_proto<wire::Pong>(
          message, [&](const auto& pong) { delegate_.on_pong(pong, message.arrival_time); });
    case MessageType::kAcknowledgment:
      if (const auto header = parse_header<AcknowledgmentHeader>(message)) {
        handle_acknowledgment(header->next_sequence);
        return true;
      }
      return false;
    case MessageType::kVerifiedAcknowledgment:
      if (const auto header = parse_header<VerifiedAcknowledgmentHeader>(message)) {
        delegate_.on_verified_acknowledgment(*header, message.arrival_time);
        handle_acknowledgment(header->next_sequence);
        return true;
      }
      return false;
    case MessageType::kPublishUpdate:
      return handle_proto<wire::PublishUpdate>(message, [this](const auto& update) {
        redirect_ = update.redirect();
        frames_.set_omits_payloads(update.omit_payloads());
        delegate_.on_update(update, std::exchange(phase_, Phase::kOpen) == Phase::kOpening);
      });
    default:
      return false;
  }
}

void PublisherLink::handle_acknowledgment(SequenceNumber next_sequence) {
  frames_.acknowledge(next_sequence, runtime_.now());
  if (const std::optional<Duration> latency = frames_.get_uplink().get_latency()) {
    silence_.record_latency(*latency);
  }
  delegate_.on_acknowledgment(next_sequence);
}

void PublisherLink::on_closed(Connection& connection, const std::string& reason) {
  if (&connection != connection_.get()) {
    previous_connection_.reset();
    return;
  }
  const bool is_new_failure = phase_ == Phase::kOpening && std::exchange(open_failure_, reason) != reason;
  disconnect();
  delegate_.on_disconnected(is_new_failure ? std::optional(open_failure_) : std::nullopt);
}

void PublisherLink::discard_output_after(Duration timeout) {
  connection_->limit_retransmission(kMovedDeliveryTimeout);
  connection_->set_delivery_deadline(runtime_.now() + timeout);
}

void PublisherLink::disconnect() {
  phase_ = Phase::kDisconnected;
  connection_.reset();
}

}  // namespace privacy_relay
