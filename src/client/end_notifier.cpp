#include "client/end_notifier.h"

#include <utility>

#include "protocol/codec.h"

namespace privacy_relay {
namespace {

constexpr Duration kAnswerTimeout = 1s;
// Outlasts a restart of the controllers. The application waits this long while a majority is unreachable.
constexpr Duration kReportTimeout = 8s;

}  // namespace

EndNotifier::EndNotifier(Runtime& runtime, ControllerSession& controllers, const StreamGrant& grant,
                         std::function<void()> on_done)
    : runtime_(runtime),
      controllers_(controllers),
      grant_(grant),
      on_done_(std::move(on_done)),
      timer_(runtime.create_timer([this] { update_state(); })),
      start_time_(runtime.now()),
      next_report_time_(start_time_) {
  timer_->arm_at(start_time_);
}

void EndNotifier::notify_relay(const wire::RelayEndpoint& relay, std::unique_ptr<Connection> connection,
                               const wire::PublishOpen& notice) {
  relay_connections_.push_back(connection ? std::move(connection)
                                          : runtime_.connect(relay.address(), Role::kRelay, *this));
  relay_connections_.back()->set_handler(*this);
  send_proto(*relay_connections_.back(), MessageType::kPublishOpen, notice);
}

void EndNotifier::notify_controllers(SequenceNumber end_sequence, std::unique_ptr<Connection> primary) {
  unrecorded_end_ = end_sequence;
  primary_ = std::move(primary);
  if (primary_) {
    primary_->set_handler(*this);
  }
}

void EndNotifier::on_message(Connection& connection, const Message& message) {
  if (message.type == MessageType::kPong || message.type == MessageType::kAcknowledgment) {
    return;
  }
  if (&connection == primary_.get() && message.type == MessageType::kPublishUpdate) {
    if (!parse_proto<wire::PublishUpdate>(message).value_or(wire::PublishUpdate{}).is_end_recorded()) {
      return;
    }
    unrecorded_end_.reset();
  }
  on_closed(connection, {});
}

void EndNotifier::on_closed(Connection& connection, const std::string& /*reason*/) {
  std::erase_if(relay_connections_, [&](const auto& entry) { return entry.get() == &connection; });
  if (&connection == primary_.get()) {
    primary_.reset();
  }
  timer_->arm_at(runtime_.now());
}

void EndNotifier::update_state() {
  const TimePoint now = runtime_.now();
  const bool is_relay_overdue = now >= start_time_ + kAnswerTimeout;
  const bool awaits_relays = !relay_connections_.empty() && !is_relay_overdue;
  const bool awaits_controllers = unrecorded_end_ && now < start_time_ + kReportTimeout &&
                                  answered_controllers_.size() <= controllers_.get_controller_count() / 2;
  if (!awaits_relays && !awaits_controllers) {
    timer_->cancel();
    std::exchange(on_done_, [] {})();
    return;
  }
  if (awaits_controllers && (!primary_ || is_relay_overdue) && now >= next_report_time_) {
    send_reports();
  }
  timer_->arm_at(is_relay_overdue ? next_report_time_ : start_time_ + kAnswerTimeout);
}

void EndNotifier::send_reports() {
  next_report_time_ = runtime_.now() + kAnswerTimeout;
  wire::ResumeRequest report = grant_.create_resume_request();
  report.set_end_sequence(to_integer(unrecorded_end_.value_or(SequenceNumber{})));
  requests_.clear();
  for (std::size_t index = 0; index < controllers_.get_controller_count(); ++index) {
    if (answered_controllers_.contains(index)) {
      continue;
    }
    // A follower records the end and answers NOT_LEADER. A refusal would only be repeated.
    const auto on_response = [this, index](const wire::PlacementResponse& response) {
      if (response.error().code() != wire::UNAVAILABLE) {
        answered_controllers_.insert(index);
        timer_->arm_at(runtime_.now());
      }
    };
    requests_.push_back(controllers_.send_to_controller(index, MessageType::kResumeRequest, report,
                                                        kAnswerTimeout, on_response));
  }
}

}  // namespace privacy_relay
