#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>

#include "controller/events/events.pb.h"
#include "protocol/runtime.h"
#include "protocol/stream_counters.h"

namespace privacy_relay::controller {

// Adds up the relays' reports of each stream. Relays report to every controller, so an election loses
// nothing.
class StreamMonitor {
 public:
  // A stream is kept for at least this long after its last report, unless kGenerationSize others come first.
  static constexpr Duration kRetention = std::chrono::hours(1);
  static constexpr std::size_t kGenerationSize = 100'000;

  // `on_event` gets the events from BLACK to CREATOR_VISIBLE, without their time.
  StreamMonitor(const Runtime& runtime, std::function<void(const events::Event&)> on_event)
      : runtime_(runtime), on_event_(std::move(on_event)), generation_start_(runtime.now()) {}

  // `reports` is RelayLoad.stream_reports.
  void add_reports(const std::string& relay_address, const std::string& reports);
  [[nodiscard]] std::optional<StreamCounters> find_counters(CreatorId creator, StreamId id) const;

 private:
  struct Source {
    std::uint64_t key = 0;  // Of the relay's address and StreamReport.counter_id.
    StreamCounters counters;
  };
  struct Stream {
    CreatorId creator{};
    absl::InlinedVector<Source, 1> sources;
    // Consecutive reports with mostly black frames, and without the creator. At its limit, each is reported.
    int black_report_count = 0;
    int hidden_report_count = 0;
  };

  [[nodiscard]] Stream& get_stream(StreamId id);
  // `frames` are those since the source's previous report.
  void update_conditions(StreamId id, Stream& stream, const StreamCounters& frames);

  const Runtime& runtime_;
  std::function<void(const events::Event&)> on_event_;
  absl::flat_hash_map<StreamId, Stream> streams_;
  absl::flat_hash_map<StreamId, Stream> previous_streams_;  // Without a report since generation_start_.
  TimePoint generation_start_;
};

}  // namespace privacy_relay::controller
