#include "controller/api/backend/audit_routes.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "foundation/http/api_request.h"
#include "relay/audit/http_messages.h"
#include "relay/audit/period_report.h"

namespace privacy_relay::controller {
namespace {

constexpr Duration kMaxPeriod = std::chrono::hours(1);
constexpr std::size_t kMaxPendingQueryCount = 4;
// A page ends after the window that passes either limit.
constexpr Duration kPageTimeout = 5s;
constexpr std::size_t kMaxIntervalsPerPage = 5000;

HttpResponse read_page(const Config& config, const audit::Query& query, const std::stop_token& stop_token) {
  const audit::SealKey key(load_token_key(config.key_directory, Action::kAdmin));
  audit::ClusterReader reader(config, Role::kController,
                              audit::find_only_cell(config, CreatorId{query.creator_id()}));
  audit::PeriodReport period;
  const TimePoint deadline = read_boot_clock() + kPageTimeout;
  std::uint64_t next_time = query.first_unix_nanoseconds();
  do {
    audit::Query window = query;
    window.set_first_unix_nanoseconds(next_time);
    window.set_last_unix_nanoseconds(
        std::min<std::uint64_t>(next_time + audit::kMaxQueryPeriod / 1ns - 1, query.last_unix_nanoseconds()));
    audit::Report report(window, key);
    const audit::SourceErrors errors = reader.query_relays(report);
    period.add_window(report, errors);
    next_time = window.last_unix_nanoseconds() + 1;
  } while (next_time <= query.last_unix_nanoseconds() && read_boot_clock() < deadline &&
           period.get_interval_count() < kMaxIntervalsPerPage && !stop_token.stop_requested());
  nlohmann::ordered_json body = {{"creator_id", std::to_string(query.creator_id())},
                                 {"start", format_unix_time(query.first_unix_nanoseconds() * 1ns)},
                                 {"end", format_unix_time(next_time * 1ns)}};
  body["next_start"] = next_time <= query.last_unix_nanoseconds() ? body["end"] : nullptr;
  body.update(period.describe_frames());
  return make_json_response(body);
}

}  // namespace

AuditRoutes::AuditRoutes(EventLoop& loop, HttpServer& server, const Authorizer& authorizer,
                         const Config& config)
    : loop_(loop), authorizer_(authorizer), config_(config) {
  server.add_deferred_route("GET", "/v1/creators/{creator}/audit",
                            std::bind_front(&AuditRoutes::handle_query, this));
}

void AuditRoutes::handle_query(const HttpRequest& request, const HttpReply& reply) {
  const CreatorId creator = authorize_creator(authorizer_, request, {Action::kBackend, Action::kAdmin});
  check_query_parameters(request, {"start", "end"});
  const std::optional<Duration> start = parse_time_parameter(request, "start");
  const std::optional<Duration> end = parse_time_parameter(request, "end");
  if (!start || !end || *end <= *start || *end - *start > kMaxPeriod) {
    throw RequestError(400,
                       fmt::format("start and end are required, and end must follow start by at most {} s",
                                   kMaxPeriod / 1s));
  }
  // next_start has milliseconds.
  const Duration first = std::chrono::floor<std::chrono::milliseconds>(*start);
  const Duration now = std::chrono::floor<std::chrono::milliseconds>(loop_.get_wall_time());
  if (first >= now) {
    throw RequestError(400, fmt::format("start is in the future; the time is {}", format_unix_time(now)));
  }
  if (replies_.size() >= kMaxPendingQueryCount) {
    throw RequestError(503, fmt::format("{} audit queries are in progress; retry", replies_.size()));
  }
  audit::Query query;
  query.set_creator_id(to_integer(creator));
  query.set_first_unix_nanoseconds(first / 1ns);
  query.set_last_unix_nanoseconds(std::min(*end, now) / 1ns - 1);
  replies_.push_back(reply);
  // The loop's thread changes config_.other_cells.
  thread_.add_job(
      [this, query, config = config_](std::size_t /*thread_index*/, const std::stop_token& stop_token) {
        HttpResponse response;
        try {
          response = read_page(config, query, stop_token);
        } catch (const std::runtime_error& error) {
          response = make_error_response(503, error.what());
        }
        loop_.post([this, response = std::move(response)] {
          replies_.front()(response);
          replies_.pop_front();
        });
      });
}

}  // namespace privacy_relay::controller
