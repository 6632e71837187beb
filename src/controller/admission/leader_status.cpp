// What the leader contributes to the status of its controller.
#include "controller/admission/leader.h"

namespace privacy_relay::controller {
namespace {

// Stands for the mean stream while there is none.
constexpr StreamLoad kTypicalLoad{30, 375'000, 1};

}  // namespace

StreamRoom Leader::estimate_room(const PoolAdmission& pool) const {
  const StreamLoad admitted = table_.get_total_load(pool.get_name());
  const StreamLoad& total = admitted.stream_count > 0 ? admitted : kTypicalLoad;
  const auto count = static_cast<double>(total.stream_count);
  const StreamLoad mean{total.frames_per_second / count, total.bytes_per_second / count, 1,
                        total.thumbnails_per_second / count};
  const StreamRoom pool_room{
      std::max(pool.get_frame_limit() - pool.get_admitted_frames_per_second(), 0.0) / mean.frames_per_second,
      "workers"};
  const StreamRoom relay_room = allocations_.estimate_room(mean, pool.get_name());
  return relay_room.stream_count <= pool_room.stream_count ? relay_room : pool_room;
}

void Leader::fill_status(ControllerStatus& status) const {
  status.is_leader = true;
  status.stream_count = table_.get_streams().size();
  for (const auto& [address, relay] : health_.get_membership().relays) {
    status.shed_stream_count += relay.is_live ? relay.load.shed_stream_count() : 0;
  }
  StreamRoom room{0, is_rebuilt_ ? "relay_count" : "election"};
  // The binding limit is that of the pool with the least room, among those that have a relay.
  double min_stream_count = INFINITY;
  for (const auto& [name, pool] : pools_.get_all()) {
    status.admitted_load += pool.get_admitted_frames_per_second() * pool.get_mean_quorum_size();
    if (is_rebuilt_ && health_.has_contact()) {
      const StreamRoom pool_room = estimate_room(pool);
      room.stream_count += pool_room.stream_count;
      if (pool_room.stream_count < min_stream_count &&
          pool_room.binding_limit != std::string_view("relay_count")) {
        min_stream_count = pool_room.stream_count;
        room.binding_limit = pool_room.binding_limit;
      }
    }
  }
  status.room_stream_count = static_cast<std::size_t>(room.stream_count);
  status.binding_limit = room.binding_limit;
  status.is_admitting = status.room_stream_count > 0;
}

void Leader::fill_status(RelaySummary& status) {
  const RelayAllocation& allocation = allocations_.get_allocation(status.endpoint);
  status.primary_stream_count = static_cast<std::size_t>(allocation.primary_load.stream_count);
  status.ejection_reason = movement_.describe_ejection(allocation);
  status.standby_stream_count =
      static_cast<std::size_t>(allocation.standby_load.stream_count) - allocation.candidate_streams.size();
}

std::optional<StreamCounts> Leader::count_streams_by_shard() const {
  if (!is_rebuilt_ && !health_.get_membership().relays.empty()) {
    return std::nullopt;
  }
  StreamCounts counts;
  auto& total_counts = counts[""];
  for (const auto& [id, stream] : table_.get_streams()) {
    const std::size_t index = to_integer(get_shard(stream.get_creator()));
    ++total_counts[index];
    if (!stream.assignment.zone().empty() && !stream.get_worker_pool().empty()) {
      ++counts[stream.get_worker_pool()][index];
    }
  }
  return counts;
}

StreamRooms Leader::count_room() const {
  StreamRooms rooms;
  if (!is_rebuilt_ || !health_.has_contact()) {
    return rooms;
  }
  for (const auto& [name, pool] : pools_.get_all()) {
    const auto count = static_cast<std::uint64_t>(estimate_room(pool).stream_count);
    rooms[""] += count;
    if (!name.empty()) {
      rooms[name] = count;
    }
  }
  return rooms;
}

std::vector<StreamSummary> Leader::list_streams(StreamId after, std::size_t limit) const {
  std::vector<StreamSummary> streams;
  const auto& records = table_.get_streams();
  for (auto entry = records.upper_bound(after); entry != records.end() && streams.size() < limit; ++entry) {
    const auto& [id, stream] = *entry;
    const RelayMember* primary = stream.relays.primary->node;
    const StreamId first_shed_id{primary != nullptr ? primary->load.first_shed_stream_id() : 0};
    streams.push_back(
        {stream.assignment, stream.epoch > 0, first_shed_id != StreamId{} && id >= first_shed_id});
    streams.back().has_live_relay = primary != nullptr && primary->is_live && health_.has_contact();
  }
  return streams;
}

}  // namespace privacy_relay::controller
