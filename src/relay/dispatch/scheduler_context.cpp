#include "relay/dispatch/scheduler_context.h"

namespace privacy_relay::dispatch {
namespace {

prometheus::Counter& add_attempt_counter(const Metrics& metrics, const std::string& kind) {
  return metrics.add_counter("attempts_total", "Frames sent to workers.", {{"kind", kind}});
}

prometheus::Counter& add_failure_counter(const Metrics& metrics, const std::string& cause) {
  return metrics.add_counter("attempt_failures_total", "Attempts without a usable result.",
                             {{"cause", cause}});
}

}  // namespace

AttemptCounters::AttemptCounters(const Metrics& metrics)
    : first_attempts(add_attempt_counter(metrics, "first")),
      hedges(add_attempt_counter(metrics, "hedge")),
      retries(add_attempt_counter(metrics, "retry")),
      hold_canaries(metrics.add_counter("hold_canaries_total", "Canaries that followed a held frame.")),
      late_releases(metrics.add_counter(
          "late_releases_total",
          "Held frames that were released near their deadline, which can hide the creator.")),
      wrong_results(add_failure_counter(metrics, "wrong")),
      refusals(add_failure_counter(metrics, "refused")),
      timeouts(add_failure_counter(metrics, "timeout")),
      lost_attempts(add_failure_counter(metrics, "disconnected")),
      budget_denials(metrics.add_counter("retry_budget_denials_total",
                                         "Times that a hedge or retry was deferred for lack of budget.")) {}

}  // namespace privacy_relay::dispatch
