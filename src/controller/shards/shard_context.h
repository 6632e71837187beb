#pragma once

#include <functional>
#include <memory>

#include "controller/overrides.h"
#include "controller/registry/record_cipher.h"
#include "controller/registry/registry.h"
#include "controller/shards/stream_counts.h"

namespace privacy_relay::controller {

// What the parts of a move need of their controller.
struct ShardContext {
  Runtime& runtime;
  store::Store& store;
  registry::Registry& registry;
  Overrides& overrides;
  std::function<bool()> is_leader;
  std::function<std::uint64_t()> get_term;
  std::function<std::optional<StreamCounts>()> count_streams;
  std::function<StreamRooms()> count_room;  // For further streams.
};

// Wraps callbacks so that they do nothing after its destruction.
class CallbackGuard {
 public:
  template <typename Callback>
  [[nodiscard]] auto guard_callback(Callback callback) const {
    return [lifetime = std::weak_ptr(lifetime_), callback = std::move(callback)](auto&&... arguments) {
      if (!lifetime.expired()) {
        callback(std::forward<decltype(arguments)>(arguments)...);
      }
    };
  }

 private:
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace privacy_relay::controller
