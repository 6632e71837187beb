#include "controller/admission/stream_movement.h"

namespace privacy_relay::controller {
namespace {

constexpr Duration kRoundPeriod = 250ms;

}  // namespace

StreamMovement::StreamMovement(Runtime& runtime, AdmittedStreams& table, RelayAllocations& allocations,
                               StreamInstaller& installer, Announce announce, const Metrics& metrics)
    : runtime_(runtime),
      table_(table),
      allocations_(allocations),
      announce_(std::move(announce)),
      rebalancer_(runtime_, table_, allocations_, installer, metrics),
      outliers_(allocations_, announce_, metrics),
      round_timer_(runtime_, kRoundPeriod, [this] {
        if (is_rebuilt_) {
          outliers_.run_round(runtime_.now(), kRoundPeriod);
          rebalancer_.run_round();
        }
      }) {}

void StreamMovement::add_relay(const RelayMember& node) {
  if (node.load.is_ejected()) {
    allocations_.get_allocation(node.hello.endpoint()).ejection.eject();
  }
}

void StreamMovement::handle_load(const RelayMember& node) {
  if (node.load.is_suspect() || node.load.is_ejected()) {
    announce_(node);
  }
}

void StreamMovement::fill_announcement(const RelayMember& node, wire::LeaderAnnouncement& announcement) {
  announcement.set_peer_delay_microseconds(
      to_wire_microseconds(outliers_.get_peer_delay(node.get_worker_pool())));
  announcement.set_is_ejected(allocations_.get_allocation(node.hello.endpoint()).ejection.is_ejected());
}

void StreamMovement::record_unusable_relays(StreamId id, const wire::ResumeRequest& request,
                                            RateLimiter& quota) {
  AdmittedStream* stream = table_.find_stream(id);
  if (stream == nullptr) {
    return;
  }
  std::vector<std::uint32_t> indexes = stream->unusable_relay_indexes;
  bool is_primary_listed = false;
  for (const std::string& address : request.unusable_relays()) {
    const auto relay = allocations_.get_all().find(address);
    if (relay == allocations_.get_all().end()) {
      continue;
    }
    is_primary_listed = is_primary_listed || &relay->second == stream->relays.primary;
    if (std::ranges::count(indexes, relay->second.index) == 0) {
      indexes.push_back(relay->second.index);
    }
  }
  // Like a grant, a new standby or a move costs face loads.
  if ((indexes == stream->unusable_relay_indexes && !is_primary_listed) ||
      !quota.has_tokens(runtime_.now())) {
    return;
  }
  quota.consume_tokens(1, 0);
  if (stream->unusable_relay_indexes.empty()) {
    unusable_list_expiries_.emplace(runtime_.now() + stream->unusable_list_duration, id);
  }
  stream->unusable_relay_indexes = std::move(indexes);
  // A standby that sheds answers Pings in time, but has no room.
  const RelayAllocation* standby = stream->relays.standby;
  if (is_primary_listed && stream->epoch > 0 && stream->relays.primary->is_synchronized() &&
      standby != nullptr && standby->is_available() && standby->node->load.shed_stream_count() == 0) {
    std::ignore = rebalancer_.try_hand_over(*stream);  // Otherwise the publisher repeats its request.
  }
}

void StreamMovement::expire_unusable_lists() {
  while (!unusable_list_expiries_.empty() && unusable_list_expiries_.begin()->first <= runtime_.now()) {
    const StreamId id = unusable_list_expiries_.extract(unusable_list_expiries_.begin()).value().second;
    if (AdmittedStream* stream = table_.find_stream(id)) {
      stream->unusable_relay_indexes.clear();
      stream->unusable_list_duration *= 2;
    }
  }
}

}  // namespace privacy_relay::controller
