#include "controller/api/overview/stream_rows.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "controller/controller.h"
#include "controller/overrides.h"

namespace privacy_relay::controller::overview {
namespace {

// One more than the page shows, which tells it that there are others.
constexpr std::size_t kMaxRowCount = 51;

std::pair<std::string_view, std::string_view> describe_state(const StreamSummary& stream, bool is_idle) {
  if (!stream.has_live_relay) {
    return {"no_relay", "unknown: its relay does not report"};
  }
  if (stream.is_shed) {
    return {"shed", "black: no capacity"};
  }
  if (!stream.is_active) {
    return {"waiting", "no publisher yet"};
  }
  if (is_idle) {
    return {"idle", "no frames from its publisher"};
  }
  return {"live", "live"};
}

bool contains_text(const StreamRow& row, const std::string& lowercase_text) {
  return std::ranges::any_of(
      std::array{row.creator_id, row.stream_id, row.primary_name, std::string(row.state_text)},
      [&](const std::string& text) {
        return absl::StrContains(absl::AsciiStrToLower(text), lowercase_text);
      });
}

}  // namespace

std::vector<StreamRow> find_stream_rows(Controller& controller, const std::vector<RelaySummary>& relays,
                                        const std::string& search) {
  absl::flat_hash_set<std::uint64_t> idle_ids;
  for (const RelaySummary& relay : relays) {
    idle_ids.insert(relay.load.idle_stream_ids().begin(), relay.load.idle_stream_ids().end());
  }
  std::vector<StreamRow> rows;
  const std::string lowercase_search = absl::AsciiStrToLower(search);
  StreamId last_stream{};
  for (bool has_more = true; has_more;) {
    const std::vector<StreamSummary> streams = controller.list_streams(last_stream, kMaxRowCount);
    has_more = streams.size() == kMaxRowCount && !search.empty();
    for (const StreamSummary& stream : streams) {
      const wire::Placement& placement = stream.assignment.placement();
      last_stream = StreamId{placement.stream_id()};
      StreamRow row{std::to_string(placement.stream_id()), std::to_string(placement.creator_id()),
                    placement.primary().node_name()};
      std::tie(row.state, row.state_text) = describe_state(stream, idle_ids.contains(placement.stream_id()));
      if (controller.get_overrides().contains(wire::OVERRIDE_CREATOR_BLACK, row.creator_id)) {
        row.state_text = "black: forced";
      }
      if (row.creator_id == search) {
        rows.insert(rows.begin(), std::move(row));
      } else if (rows.size() < kMaxRowCount && contains_text(row, lowercase_search)) {
        rows.push_back(std::move(row));
      }
    }
  }
  return rows;
}

}  // namespace privacy_relay::controller::overview
