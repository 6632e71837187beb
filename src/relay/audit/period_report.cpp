#include "relay/audit/period_report.h"

#include <cmath>
#include <nlohmann/json.hpp>
#include <ranges>

#include "foundation/http/api_request.h"
#include "protocol/black_reason.h"

namespace privacy_relay::audit {
namespace {

using Json = nlohmann::ordered_json;

std::string format_time(std::uint64_t unix_nanoseconds) {
  return format_unix_time(std::chrono::nanoseconds(unix_nanoseconds));
}

}  // namespace

void PeriodReport::add_window(const Report& report, const SourceErrors& errors) {
  report.visit_frames(std::bind_front(&PeriodReport::add_frame, this));
  std::vector<std::string> reasons =
      list_unconfirmed_reasons(report.summarize_frames(), errors.incomplete_sources);
  if (errors.may_precede_lists) {
    reasons.emplace_back(
        "the cluster did not run yet, or most controllers have lost their list of its relays then");
  }
  if (reasons.empty()) {
    return;
  }
  std::ranges::copy(errors.failures, std::back_inserter(reasons));
  const Query& query = report.get_query();
  if (unconfirmed_periods_.empty() || unconfirmed_periods_.back().reasons != reasons ||
      unconfirmed_periods_.back().last_time + 1 != query.first_unix_nanoseconds()) {
    unconfirmed_periods_.push_back({query.first_unix_nanoseconds(), 0, std::move(reasons)});
  }
  unconfirmed_periods_.back().last_time = query.last_unix_nanoseconds();
}

// Viewers may have received any of the copies, so the frame shows whatever one of them shows.
void PeriodReport::add_frame(std::span<const Record* const> copies) {
  const Record& first = *copies.front();
  FrameInterval frame{first.stream_id(),        first.sequence(),         1,
                      first.unix_nanoseconds(), first.unix_nanoseconds(), first.black_reason()};
  for (const Record* copy : copies) {
    if (!copy->has_black_reason()) {
      frame.black_reason.reset();
      frame.lacks_disclosure = frame.lacks_disclosure || !copy->has_disclosure();
    }
    frame.shows_scene = frame.shows_scene || copy->disclosure().shows_scene();
    for (const RevealedFace& face : copy->disclosure().faces()) {
      float& distance = frame.max_distances[face.guest_id()];
      distance = std::max(distance, face.distance());
    }
  }
  FrameInterval* last = intervals_.empty() ? nullptr : &intervals_.back();
  if (last == nullptr || last->stream_id != frame.stream_id ||
      last->first_sequence + last->frame_count != frame.first_sequence ||
      last->black_reason != frame.black_reason || last->shows_scene != frame.shows_scene ||
      last->lacks_disclosure != frame.lacks_disclosure ||
      !std::ranges::equal(last->max_distances, frame.max_distances,
                          [](const auto& left, const auto& right) { return left.first == right.first; })) {
    intervals_.push_back(std::move(frame));
    return;
  }
  ++last->frame_count;
  last->last_time = frame.last_time;
  for (auto& [guest_id, distance] : last->max_distances) {
    distance = std::max(distance, frame.max_distances[guest_id]);
  }
}

Json PeriodReport::describe_frames() const {
  std::uint64_t verified_count = 0;
  std::uint64_t black_count = 0;
  Json intervals = Json::array();
  for (const FrameInterval& interval : intervals_) {
    (interval.black_reason ? black_count : verified_count) += interval.frame_count;
    Json persons = Json::array();
    for (const auto& [guest_id, distance] : interval.max_distances) {
      persons.push_back({{"person", guest_id.empty() ? "creator" : "guest"},
                         {"guest_id", guest_id.empty() ? Json() : Json(guest_id)},
                         {"max_distance", std::round(distance * 1e4) / 1e4}});
    }
    intervals.push_back(
        {{"stream_id", std::to_string(interval.stream_id)},
         {"first_sequence", interval.first_sequence},
         {"frame_count", interval.frame_count},
         {"first_time", format_time(interval.first_time)},
         {"last_time", format_time(interval.last_time)},
         {"outcome", interval.black_reason ? "black" : "verified"},
         {"reason",
          interval.black_reason ? Json(get_name(static_cast<BlackReason>(*interval.black_reason))) : Json()},
         {"shows_scene", interval.lacks_disclosure ? Json() : Json(interval.shows_scene)},
         {"shown", interval.lacks_disclosure ? Json() : std::move(persons)}});
  }
  Json unconfirmed = Json::array();
  for (const UnconfirmedPeriod& period : unconfirmed_periods_) {
    unconfirmed.push_back({{"start", format_time(period.first_time)},
                           {"end", format_time(period.last_time + 1)},
                           {"reasons", period.reasons}});
  }
  return {{"is_confirmed", unconfirmed.empty()},
          {"verified_frame_count", verified_count},
          {"black_frame_count", black_count},
          {"intervals", std::move(intervals)},
          {"unconfirmed", std::move(unconfirmed)}};
}

}  // namespace privacy_relay::audit
