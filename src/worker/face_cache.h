#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <tuple>
#include <vector>

#include "content/transform/transform.h"
#include "protocol/worker_messages.h"

namespace privacy_relay::worker {

// Identifies one connection from a relay. IDs are never reused.
enum class SessionId : std::uint64_t {};

struct CachedFace {
  enum class State : std::uint8_t { kQueued, kLoading, kLoaded };

  FaceKey key;
  State state = State::kQueued;
  std::string reference;  // Empty once it is loaded.
  LoadedFace loaded;      // Null after the load if the transform rejected the reference.
  // Until then, neither this face nor one that replaces it is loaded unless an attempt waits for it.
  TimePoint preload_time = TimePoint::min();
  // One entry for each kLoadFace that has not been answered.
  std::vector<SessionId> waiting_sessions;
};

using CachedFacePointer = std::shared_ptr<CachedFace>;

// Shares faces between connections. A face is dropped with its last pointer, which must be destroyed before
// the cache and on its thread.
class WorkerFaceCache {
 public:
  // Returns the cached face, or a new one in State::kQueued.
  [[nodiscard]] CachedFacePointer acquire_face(const FaceKey& key, ByteView reference);
  // Returns the loaded face nearest to `key` that has another key, or null.
  [[nodiscard]] LoadedFace find_other_face(const FaceKey& key) const;
  [[nodiscard]] std::size_t size() const { return faces_.size(); }

 private:
  // The hash of the reference is part of the key, so one relay's face can never stand in for another's.
  using CacheKey = std::tuple<CreatorId, FaceVersion, std::uint64_t, std::uint64_t>;

  std::map<CacheKey, std::weak_ptr<CachedFace>> faces_;
};

}  // namespace privacy_relay::worker
