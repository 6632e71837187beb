#include "controller/api/backend/stream_routes.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "controller/streams/record_changes.h"
#include "foundation/http/api_request.h"

namespace privacy_relay::controller {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kConfirmationPollPeriod = 5ms;
constexpr Duration kConfirmationMargin = 2s;

Json describe_counters(const StreamCounters& counters) {
  Json reasons = Json::object();
  for (std::size_t index = 0; index < counters.black_counts.size(); ++index) {
    if (counters.black_counts[index] > 0) {
      reasons[std::string(kBlackReasonNames[index])] = counters.black_counts[index];
    }
  }
  return {{"verified", counters.verified_count},
          {"black", counters.count_black_frames()},
          {"black_reasons", std::move(reasons)},
          {"hedged", counters.hedged_count},
          {"creator_hidden", counters.creator_hidden_count},
          {"guest_shown", counters.guest_shown_count}};
}

Json describe_time(std::uint64_t time_ms) {
  return time_ms == 0 ? Json() : Json(format_unix_time(std::chrono::milliseconds(time_ms)));
}

Json describe_stream(CreatorId creator, const wire::RecordedStream& stream, const StreamMonitor& monitor) {
  const std::optional<StreamCounters> counters = monitor.find_counters(creator, StreamId{stream.stream_id()});
  return {
      {"stream_id", std::to_string(stream.stream_id())},
      {"creator_id", std::to_string(to_integer(creator))},
      {"state", get_state_name(stream)},
      {"start_time", describe_time(stream.start_time_ms())},
      {"end_time", describe_time(stream.end_time_ms())},
      {"frame_count", stream.state() == wire::RecordedStream::ENDED ? Json(stream.frame_count()) : Json()},
      {"counters", counters ? describe_counters(*counters) : Json()}};
}

}  // namespace

StreamRoutes::StreamRoutes(Runtime& runtime, HttpServer& server, const Authorizer& authorizer,
                           StreamRecords& records, const StreamMonitor& monitor, Duration lease)
    : runtime_(runtime),
      authorizer_(authorizer),
      records_(records),
      monitor_(monitor),
      confirmation_timeout_(lease + kConfirmationMargin),
      timer_(runtime.create_timer([this] { check_terminations(); })) {
  server.add_deferred_route("GET", "/v1/creators/{creator}/streams",
                            std::bind_front(&StreamRoutes::handle_list, this));
  server.add_deferred_route("DELETE", "/v1/creators/{creator}/streams/{stream}",
                            std::bind_front(&StreamRoutes::handle_termination, this));
}

void StreamRoutes::handle_list(const HttpRequest& request, const HttpReply& reply) {
  const CreatorId creator = authorize_creator(authorizer_, request, {Action::kBackend, Action::kAdmin});
  check_query_parameters(request, {});
  records_.read_record(creator, [this, creator, reply](const wire::StreamRecord* record) {
    if (record == nullptr) {
      reply(make_error_response(503, "the creator's stream record cannot be read from the store"));
      return;
    }
    Json streams = Json::array();
    for (int index = record->streams_size() - 1; index >= 0; --index) {
      streams.push_back(describe_stream(creator, record->streams(index), monitor_));
    }
    reply(make_json_response({{"streams", std::move(streams)}}));
  });
}

// The request names the stream, so one that was delayed cannot end a later stream.
void StreamRoutes::handle_termination(const HttpRequest& request, const HttpReply& reply) {
  const CreatorId creator = authorize_creator(authorizer_, request, {Action::kBackend, Action::kAdmin});
  check_query_parameters(request, {});
  std::uint64_t number = 0;
  if (!absl::SimpleAtoi(request.path_parameters.at("stream"), &number)) {
    throw RequestError(400, "the stream ID must be a decimal integer below 2^64");
  }
  const StreamId id{number};
  const auto on_updated = [this, creator, id, reply](const wire::StreamRecord* record) {
    const wire::RecordedStream* stream = record != nullptr ? find_recorded_stream(*record, id) : nullptr;
    if (record == nullptr) {
      reply(make_error_response(503, "the store has not confirmed the change, which may still apply; retry"));
    } else if (stream == nullptr) {
      reply(make_error_response(404, fmt::format("stream {} is not among the recent streams of creator {}",
                                                 to_integer(id), to_integer(creator))));
    } else {
      spdlog::info("stream {} of creator {} is {}", to_integer(id), to_integer(creator),
                   get_state_name(*stream));
      if (terminations_.empty()) {
        timer_->arm_at(runtime_.now());
      }
      terminations_.push_back({creator, make_json_response(describe_stream(creator, *stream, monitor_)),
                               reply, runtime_.now() + confirmation_timeout_});
    }
  };
  // The record in memory may not list the stream yet.
  records_.read_record(creator, [this, creator, id, on_updated](const wire::StreamRecord* current) {
    if (current == nullptr) {
      on_updated(nullptr);
      return;
    }
    records_.update_record(
        creator,
        [id](wire::StreamRecord& record, std::uint64_t time_ms) { terminate_stream(record, id, time_ms); },
        on_updated);
  });
}

void StreamRoutes::check_terminations() {
  const TimePoint now = runtime_.now();
  terminations_.remove_if([&](const Termination& termination) {
    const bool is_confirmed = records_.is_confirmed(termination.creator);
    if (is_confirmed) {
      termination.reply(termination.response);
    } else if (now >= termination.deadline) {
      termination.reply(make_error_response(
          503, "the end is stored, but a silent relay may show the stream until its lease ends; retry"));
    }
    return is_confirmed || now >= termination.deadline;
  });
  if (!terminations_.empty()) {
    timer_->arm_at(now + kConfirmationPollPeriod);
  }
}

}  // namespace privacy_relay::controller
