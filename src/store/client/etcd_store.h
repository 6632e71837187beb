#pragma once

#include <memory>

#include "foundation/base/metrics.h"
#include "foundation/config/config.h"
#include "foundation/net/event_loop.h"
#include "store/client/store.h"

namespace privacy_relay::store {

// Returns a Store that sends each transaction at most once, to the etcd leader among config.stores, or
// to a follower if the leader is unreachable.
// `loop`, which must have a controller or store certificate, and `metrics` must outlive it.
// A transaction may have up to 4,096 conditions,
// 4,096 other operations and 8 MiB, and may write a key only once.
[[nodiscard]] std::unique_ptr<Store> create_etcd_store(EventLoop& loop, const Config& config,
                                                       const Metrics& metrics);

}  // namespace privacy_relay::store
