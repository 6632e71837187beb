#include "worker/face_cache.h"

#include "content/frame/frame.h"

namespace privacy_relay::worker {

CachedFacePointer WorkerFaceCache::acquire_face(const FaceKey& key, ByteView reference) {
  const Hash128 hash = compute_hash(reference);
  const auto [position, is_new] = faces_.try_emplace({key.creator, key.version, hash.low, hash.high});
  if (!is_new) {
    return position->second.lock();
  }
  CachedFacePointer face(new CachedFace{.key = key, .reference = std::string(to_string_view(reference))},
                         [this, entry = position](CachedFace* released_face) {
                           faces_.erase(entry);
                           delete released_face;
                         });
  position->second = face;
  return face;
}

LoadedFace WorkerFaceCache::find_other_face(const FaceKey& key) const {
  auto position = faces_.lower_bound({key.creator, FaceVersion{}, 0, 0});
  for (std::size_t visited_count = 0; visited_count < faces_.size(); ++visited_count, ++position) {
    if (position == faces_.end()) {
      position = faces_.begin();
    }
    const CachedFacePointer face = position->second.lock();
    if (face->key != key && face->state == CachedFace::State::kLoaded && face->loaded) {
      return face->loaded;
    }
  }
  return nullptr;
}

}  // namespace privacy_relay::worker
