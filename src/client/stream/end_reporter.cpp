#include "client/stream/end_reporter.h"

#include <algorithm>
#include <utility>

namespace privacy_relay {
namespace {

// For the report of an end that no relay has received. It outlasts a restart of the controllers.
constexpr Duration kEndReportTimeout = 8s;
// The report starts in the last part of the timeout at the latest.
constexpr int kEndReportDivisor = 4;

}  // namespace

EndReporter::EndReporter(Runtime& runtime, ControllerSession& controllers, const StreamGrant& grant,
                         const ResendQueue& frames, Duration timeout, std::function<void(bool)> on_response)
    : runtime_(runtime),
      controllers_(controllers),
      grant_(grant),
      frames_(frames),
      timeout_(timeout),
      on_response_(std::move(on_response)) {}

bool EndReporter::start_ending() {
  if (is_ending()) {
    return false;
  }
  phase_ = Phase::kEnding;
  deadline_ = runtime_.now() + timeout_;
  return true;
}

void EndReporter::report_end() {
  if (phase_ != Phase::kEnding || has_timed_out(runtime_.now())) {
    return;
  }
  phase_ = Phase::kReported;
  wire::ResumeRequest report = grant_.create_resume_request();
  report.set_end_sequence(to_integer(frames_.get_next_sequence()));
  request_ = controllers_.send_request(MessageType::kResumeRequest, report,
                                       std::min(kEndReportTimeout, deadline_ - runtime_.now()),
                                       [this](const auto& response) {
                                         request_.reset();
                                         on_response_(response.placement().has_end_sequence() &&
                                                      confirms_end(response.placement().end_sequence()));
                                       });
}

void EndReporter::report_end_if_due(TimePoint now) {
  if (now >= deadline_ - std::min(kEndReportTimeout, timeout_ / kEndReportDivisor)) {
    report_end();
  }
}

bool EndReporter::confirms_end(std::uint64_t stored_frame_count) const {
  return is_ending() && SequenceNumber{stored_frame_count} == frames_.get_next_sequence() &&
         (phase_ != Phase::kReported || acknowledged_end_ == frames_.get_next_sequence());
}

}  // namespace privacy_relay
