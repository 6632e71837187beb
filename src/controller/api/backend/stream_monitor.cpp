#include "controller/api/backend/stream_monitor.h"

#include <algorithm>
#include <utility>

#include "protocol/stream_report.pb.h"

namespace privacy_relay::controller {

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
    source.counters = read_counters(report);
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
