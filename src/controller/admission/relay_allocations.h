// The leader's account of what each relay carries, and the choice of relays for a stream.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>
#include <optional>
#include <random>
#include <string>

#include "controller/admission/ejection_state.h"
#include "controller/membership/membership.h"

namespace privacy_relay::controller {

// Declared rates, summed over streams.
struct StreamLoad {
  double frames_per_second = 0;
  double bytes_per_second = 0;
  std::int64_t stream_count = 0;
  double thumbnails_per_second = 0;  // A part of frames_per_second.

  // `stream` is an AdmitRequest, a TicketContent or an Assignment.
  [[nodiscard]] static StreamLoad create_for(const auto& stream) {
    return {stream.frames_per_second(), stream.bytes_per_second(), 1,
            stream.has_thumbnails() ? stream.frames_per_second() : 0};
  }

  StreamLoad& operator+=(const StreamLoad& other) {
    frames_per_second += other.frames_per_second;
    bytes_per_second += other.bytes_per_second;
    stream_count += other.stream_count;
    thumbnails_per_second += other.thumbnails_per_second;
    return *this;
  }
  StreamLoad operator+(const StreamLoad& other) const { return StreamLoad(*this) += other; }
  StreamLoad operator-() const {
    return {-frames_per_second, -bytes_per_second, -stream_count, -thumbnails_per_second};
  }
};

// What the viewers of streams reserve on a relay.
struct ViewerLoad {
  double bytes_per_second = 0;
  double messages_per_second = 0;

  ViewerLoad operator+(const ViewerLoad& other) const {
    return {bytes_per_second + other.bytes_per_second, messages_per_second + other.messages_per_second};
  }
};

// It outlives the relay's connection while a stream refers to it.
struct RelayAllocation {
  wire::RelayEndpoint endpoint;
  std::uint32_t index = 0;
  // Indexes of the interned node name and failure domain.
  std::uint32_t node_index = 0;
  std::uint32_t domain_index = 0;

  const RelayMember* node = nullptr;  // Null while disconnected.
  bool has_inventory = false;
  bool was_available = false;
  bool was_stable = false;
  bool was_gray = false;
  EjectionState ejection;

  absl::btree_set<StreamId> streams;            // As primary or standby.
  absl::btree_set<StreamId> candidate_streams;  // See AdmittedStream::candidate.
  StreamLoad primary_load;
  StreamLoad standby_load;  // Includes candidate_streams, as do the next two.
  // The standby load that arrives if one failure domain, or one process of this relay's own domain, is lost.
  absl::btree_map<std::uint32_t, StreamLoad> takeover_loads;
  // How many of this relay's primary streams each other relay, by index, is the standby of.
  absl::btree_map<std::uint32_t, std::int64_t> standby_counts;
  // The viewers of those streams that each has room for. It is rebuilt every second.
  absl::btree_map<std::uint32_t, ViewerLoad> standby_viewer_loads;

  [[nodiscard]] bool is_synchronized() const { return node != nullptr && has_inventory; }
  [[nodiscard]] bool is_available() const {
    return is_synchronized() && node->can_take_streams() && !ejection.is_ejected();
  }
  [[nodiscard]] bool is_stable() const {
    return is_available() && !node->load.is_readiness_unstable() && can_load_faces();
  }
  // Zero if the stream has at most one viewer here, or the relay does not say.
  [[nodiscard]] ViewerLoad get_viewer_load(StreamId stream) const;

  // The rest require a connection.
  [[nodiscard]] bool can_load_faces() const { return !node->load.lacks_controller_majority(); }
  [[nodiscard]] bool lacks_workers() const {
    return node->load.canary_delay().p95_microseconds() > 0 && !node->load.canary_delay().has_usable_worker();
  }
  // True if `viewers` fit in `capacity_factor` times the egress capacity, or the relay does not report that.
  [[nodiscard]] bool has_viewer_room(const ViewerLoad& viewers, double capacity_factor) const;
  // True if it would accept `viewers` together with those that it already has to take over from `primary`.
  [[nodiscard]] bool can_take_over_viewers(const RelayAllocation& primary, const ViewerLoad& viewers) const;
  // The further streams whose publisher and first subscriber it could accept connections from.
  [[nodiscard]] std::int64_t count_connection_room() const;
  [[nodiscard]] bool has_idle_time() const {
    return node->load.utilization() < kBusyUtilization && node->load.frames_per_second_limit() == 0 &&
           !node->load.is_saturated() && !ejection.is_gray();
  }
  // The share of this relay's frame or byte capacity that `load` takes. After an overload, the frame
  // capacity is the one that the relay has measured.
  [[nodiscard]] double get_utilization(const StreamLoad& load) const;
};

struct RelayPair {
  RelayAllocation* primary = nullptr;
  RelayAllocation* standby = nullptr;
};

struct StreamRoom {
  double stream_count = 0;
  const char* binding_limit = "";  // See ControllerStatus.
};

class RelayAllocations {
 public:
  // Creates the allocation on first use. It takes `endpoint` while it has no connection and no stream.
  RelayAllocation& get_allocation(const wire::RelayEndpoint& endpoint);
  // `load` is negative to remove a stream.
  static void account_stream(StreamId stream, RelayPair pair, const StreamLoad& load);
  // Counts `candidate` like a standby, so that the streams of a lost relay do not all select the same one.
  static void account_candidate(StreamId stream, RelayAllocation& primary, RelayAllocation& candidate,
                                const StreamLoad& load);
  void erase_unused_allocations();

  // Selects the least loaded available relays of a random sample, or of all if none there is suitable, with a
  // primary in `zone` if one has capacity. The standby is null only if no other process is available, and the
  // primary only if none is. The pair may lack capacity; see has_capacity(). Only relays of `worker_pool` are
  // considered.
  [[nodiscard]] RelayPair select_pair(const StreamLoad& load, const std::string& worker_pool,
                                      const std::string& zone);
  [[nodiscard]] RelayAllocation* select_standby(const RelayAllocation& primary, const StreamLoad& load,
                                                const std::string& worker_pool,
                                                const ViewerLoad& viewers = {},
                                                const std::vector<std::uint32_t>& unusable_indexes = {});

  // True if both relays can add `load` and still take over their share of any one failure.
  [[nodiscard]] static bool has_capacity(RelayPair pair, const StreamLoad& load);
  // Returns an error that names the limit if a relay of `pair` has no connections left for a new stream.
  [[nodiscard]] static std::optional<std::string> find_connection_shortage(RelayPair pair);
  // Estimates how many further streams of `load` has_capacity() would accept.
  [[nodiscard]] StreamRoom estimate_room(const StreamLoad& load, const std::string& worker_pool) const;

  [[nodiscard]] std::map<std::string, RelayAllocation>& get_all() { return allocations_; }

 private:
  using RelayList = std::vector<RelayAllocation*>;

  // The relays of one worker pool.
  struct PoolIndex {
    RelayList relays;
    absl::btree_map<std::string, RelayList> relays_by_zone;
    RelayList sample;
    double sample_usage = 1;  // The sample is replaced at 1.

    // `selected` is null if no relay of the sample was suitable.
    void charge_sample(const RelayAllocation* selected, const StreamLoad& load);
  };

  void set_endpoint(RelayAllocation& allocation, const wire::RelayEndpoint& endpoint);
  [[nodiscard]] PoolIndex& index_relays(const std::string& worker_pool);
  [[nodiscard]] RelayList draw_sample(RelayList& relays);

  std::map<std::string, RelayAllocation> allocations_;  // By address.
  std::map<std::string, std::uint32_t> name_indexes_;
  std::uint32_t next_index_ = 0;

  // Derived from allocations_ by index_relays().
  bool is_index_valid_ = false;
  std::map<std::string, PoolIndex> pool_indexes_;
  std::minstd_rand random_;  // NOLINT(cert-msc32-c,cert-msc51-cpp): no peer gains by predicting it.
};

}  // namespace privacy_relay::controller
