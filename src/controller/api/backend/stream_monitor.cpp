#include "controller/api/backend/stream_monitor.h"

#include <algorithm>
#include <utility>

#include "protocol/stream_report.pb.h"

namespace privacy_relay::controller {
namespace {

// A relay reports once a second.
constexpr int kBlackReportCount = 2;
constexpr int kHiddenReportCount = 5;
constexpr std::uint64_t kMinVerifiedPerBlackFrame = 9;

enum class Transition : std::uint8_t { kNone, kEntered, kLeft };

// A condition starts after `limit` consecutive bad reports, and ends with a good one.
Transition update_condition(int& bad_count, int limit, bool is_bad, bool is_good) {
  if (bad_count == limit) {
    bad_count = is_good ? 0 : limit;
    return is_good ? Transition::kLeft : Transition::kNone;
  }
  bad_count = is_bad ? bad_count + 1 : 0;
  return bad_count == limit ? Transition::kEntered : Transition::kNone;
}

}  // namespace

StreamMonitor::Stream& StreamMonitor::get_stream(StreamId id) {
  const auto [entry, is_new] = streams_.try_emplace(id);
  if (auto previous = is_new ? previous_streams_.extract(id) : decltype(streams_)::node_type()) {
    entry->second = std::move(previous.mapped());
  }
  return entry->second;
}

void StreamMonitor::add_reports(const std::string& relay_address, const std::string& reports) {
  wire::StreamReports list;
  if (!list.ParseFromString(reports)) {
    return;
  }
  const TimePoint now = runtime_.now();
  if (streams_.size() >= kGenerationSize || now - generation_start_ >= kRetention) {
    previous_streams_ = std::exchange(streams_, {});
    generation_start_ = now;
  }
  const std::uint64_t relay_key = std::hash<std::string>()(relay_address);
  for (const wire::StreamReport& report : list.reports()) {
    Stream& stream = get_stream(StreamId{report.stream_id()});
    stream.creator = CreatorId{report.creator_id()};
    const std::uint64_t key = relay_key ^ report.counter_id();
    const auto known = std::ranges::find(stream.sources, key, &Source::key);
    Source& source = known != stream.sources.end() ? *known : stream.sources.emplace_back(Source{key});
    const StreamCounters previous = std::exchange(source.counters, read_counters(report));
    update_conditions(StreamId{report.stream_id()}, stream, source.counters - previous);
  }
}

void StreamMonitor::update_conditions(StreamId id, Stream& stream, const StreamCounters& frames) {
  using events::Event;
  const auto report_transition = [&](Transition transition, Event::Type entry_type, Event::Type exit_type) {
    if (transition == Transition::kNone) {
      return;
    }
    Event event;
    event.set_type(transition == Transition::kEntered ? entry_type : exit_type);
    event.set_creator_id(to_integer(stream.creator));
    event.set_stream_id(to_integer(id));
    if (event.type() == Event::BLACK) {
      event.set_reason(std::string(
          kBlackReasonNames.at(std::ranges::max_element(frames.black_counts) - frames.black_counts.begin())));
    }
    on_event_(event);
  };
  const std::uint64_t verified_count = frames.verified_count + frames.hedged_count;
  if (const std::uint64_t black_count = frames.count_black_frames(); verified_count + black_count > 0) {
    report_transition(
        update_condition(stream.black_report_count, kBlackReportCount, black_count > verified_count,
                         verified_count >= kMinVerifiedPerBlackFrame * black_count),
        Event::BLACK, Event::RECOVERED);
  }
  if (frames.verified_count > 0) {
    report_transition(update_condition(stream.hidden_report_count, kHiddenReportCount,
                                       frames.creator_hidden_count == frames.verified_count,
                                       2 * frames.creator_hidden_count < frames.verified_count),
                      Event::CREATOR_HIDDEN, Event::CREATOR_VISIBLE);
  }
}

std::optional<StreamCounters> StreamMonitor::find_counters(CreatorId creator, StreamId id) const {
  for (const auto* streams : {&streams_, &previous_streams_}) {
    if (const auto entry = streams->find(id); entry != streams->end() && entry->second.creator == creator) {
      StreamCounters total;
      for (const Source& source : entry->second.sources) {
        total += source.counters;
      }
      return total;
    }
  }
  return std::nullopt;
}

}  // namespace privacy_relay::controller
