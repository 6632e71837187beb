#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "controller/admission/relay_allocations.h"
#include "protocol/stream_record.h"

namespace privacy_relay::controller {

struct AdmittedStream {
  // What one relay of the pair knows of the stream.
  struct Installation {
    std::uint64_t sent_generation = 0;
    std::uint64_t confirmed_generation = 0;
    bool has_face = false;
    std::uint32_t faceless_check_count = 0;  // See PlacementReconciler::check_standbys().
  };

  wire::Assignment assignment;
  RelayPair relays;
  Installation on_primary;
  Installation on_standby;
  // A connected relay outside the placement, which replaces the standby once it has the face.
  RelayAllocation* candidate = nullptr;
  // The key under which the primary's standby_viewer_loads include this stream.
  std::optional<std::uint32_t> viewer_standby_index;
  std::uint32_t epoch = 0;              // The highest with which a publisher has opened it.
  std::uint32_t epoch_relay_index = 0;  // The RelayAllocation::index of the relay that reported it first.
  // The Rebalancer requests one hand-over per epoch. Each restarts the primary's absence timeout, so
  // repeating it would keep a stream without a publisher reserved forever.
  std::uint32_t rebalanced_epoch = 0;
  // False until a client may have learned the placement. Until then the primary can be replaced freely.
  bool is_disclosed = false;
  // The first standby that was replaced since the primary last reported. The publisher may have moved there.
  std::string replaced_standby_address;
  bool is_deferred = false;  // Counted and placed, but not sent to its relays yet.
  bool is_withheld = false;  // Likewise, until its record has been read or written.
  bool was_opened = false;   // A relay has reported an epoch, also one of a publisher that has left.
  bool is_recorded = false;  // It is the open stream of its creator's record.
  bool is_hedging = false;   // By the relay that has the publisher.
  // The RelayAllocation::index of each relay in a recent ResumeRequest.unusable_relays.
  std::vector<std::uint32_t> unusable_relay_indexes;
  Duration unusable_list_duration = 60s;  // It doubles with each expiry.
  StreamLoad pool_load;                   // Its share of AdmittedStreams::get_total_load().

  [[nodiscard]] StreamId get_id() const { return StreamId{assignment.placement().stream_id()}; }
  [[nodiscard]] CreatorId get_creator() const { return CreatorId{assignment.placement().creator_id()}; }
  [[nodiscard]] const std::string& get_worker_pool() const { return assignment.worker_pool(); }
  [[nodiscard]] std::uint64_t get_generation() const { return assignment.placement().generation(); }
  [[nodiscard]] StreamLoad get_load() const { return StreamLoad::create_for(assignment); }
  [[nodiscard]] ViewerLoad get_viewer_load() const { return relays.primary->get_viewer_load(get_id()); }
  [[nodiscard]] bool can_use_relay(const RelayAllocation& relay) const {
    return std::ranges::count(unusable_relay_indexes, relay.index) == 0;
  }
  [[nodiscard]] bool is_grant_of(std::uint64_t request_id) const {
    return request_id != 0 && assignment.request_id() == request_id;
  }
  // Returns null if `relay` is not in the pair.
  [[nodiscard]] Installation* find_installation(const RelayAllocation& relay) {
    if (&relay == relays.primary) {
      return &on_primary;
    }
    return &relay == relays.standby ? &on_standby : nullptr;
  }
};

// An AdmitRequest may arrive long after its sender has abandoned it, so a grant replaces nothing. It is the
// successor of the creator's stream until a publisher opens it.
struct CreatorStreams {
  AdmittedStream* current = nullptr;
  AdmittedStream* successor = nullptr;  // It has the higher ID.

  // Only one of the two carries frames, so the pool counts the higher rate.
  [[nodiscard]] double get_frames_per_second(const std::string& worker_pool) const {
    const auto get_rate = [&](const AdmittedStream* stream) {
      return stream != nullptr && stream->get_worker_pool() == worker_pool
                 ? stream->assignment.frames_per_second()
                 : 0;
    };
    return std::max(get_rate(current), get_rate(successor));
  }
  template <typename Predicate>
  [[nodiscard]] AdmittedStream* find_stream(const Predicate& predicate) const {
    for (AdmittedStream* stream : {current, successor}) {
      if (stream != nullptr && predicate(*stream)) {
        return stream;
      }
    }
    return nullptr;
  }
};

// The admitted streams in admission order, with their total load.
class AdmittedStreams {
 public:
  // Requires an unused ID, and a creator without a successor. The record has no relays yet.
  AdmittedStream& insert(const wire::Assignment& assignment);
  void erase(AdmittedStream& stream);

  [[nodiscard]] AdmittedStream* find_stream(StreamId id);
  [[nodiscard]] CreatorStreams get_creator_streams(CreatorId creator) const;
  [[nodiscard]] const std::map<StreamId, AdmittedStream>& get_streams() const { return streams_; }
  [[nodiscard]] std::map<StreamId, AdmittedStream>& get_mutable_streams() { return streams_; }

  [[nodiscard]] StreamLoad get_total_load(const std::string& worker_pool) const {
    const auto entry = total_loads_.find(worker_pool);
    return entry == total_loads_.end() ? StreamLoad{} : entry->second;
  }

 private:
  void update_pool_loads(CreatorStreams streams);
  void set_pool_load(AdmittedStream& stream, const StreamLoad& load);

  std::map<StreamId, AdmittedStream> streams_;
  // A search of the tree misses the CPU cache on each level.
  absl::flat_hash_map<StreamId, AdmittedStream*> streams_by_id_;
  absl::flat_hash_map<CreatorId, CreatorStreams> streams_by_creator_;
  absl::btree_map<std::string, StreamLoad> total_loads_;  // By worker pool.
};

}  // namespace privacy_relay::controller
