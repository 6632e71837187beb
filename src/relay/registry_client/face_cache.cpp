#include "relay/registry_client/face_cache.h"

namespace privacy_relay::directory {
namespace {

wire::FaceSubscribe make_subscribe_request(CreatorId creator, std::uint64_t subscription_id) {
  wire::FaceSubscribe request;
  request.set_creator_id(to_integer(creator));
  request.set_subscription_id(subscription_id);
  return request;
}

}  // namespace

class FaceCache::Subscription : public FaceSubscription {
 public:
  Subscription(FaceCache& cache, CreatorId creator, CallbackPosition callback)
      : cache_(cache), creator_(creator), callback_(callback) {}
  Subscription(const Subscription&) = delete;
  Subscription& operator=(const Subscription&) = delete;
  ~Subscription() override { cache_.remove_callback(creator_, callback_); }

 private:
  FaceCache& cache_;
  CreatorId creator_;
  CallbackPosition callback_;
};

void FaceCache::Entry::deliver_face() const {
  for (const FaceDirectory::FaceCallback& callback : callbacks) {
    callback(face);
  }
}

FaceCache::FaceCache(Runtime& runtime, ControllerLinks& links, LeaseSet& leases, const Metrics& metrics)
    : runtime_(runtime),
      links_(links),
      leases_(leases),
      update_counter_(metrics.add_counter("face_updates_total", "Changes applied to faces in use.")) {}

std::unique_ptr<FaceSubscription> FaceCache::subscribe(CreatorId creator,
                                                       FaceDirectory::FaceCallback on_face) {
  const auto [position, is_new] = entries_.try_emplace(creator);
  Entry& entry = position->second;
  if (is_new) {
    entry.subscription_id = ++last_subscription_id_;
    entry.is_covered.resize(links_.size());
    waiting_creators_.insert(creator);
    links_.broadcast(MessageType::kFaceSubscribe, make_subscribe_request(creator, entry.subscription_id));
  }
  const auto callback = entry.callbacks.insert(entry.callbacks.end(), std::move(on_face));
  if (entry.is_in_use) {
    (*callback)(entry.face);
  }
  return std::make_unique<Subscription>(*this, creator, callback);
}

void FaceCache::remove_callback(CreatorId creator, CallbackPosition callback) {
  const auto position = entries_.find(creator);
  Entry& entry = position->second;
  entry.callbacks.erase(callback);
  if (!entry.callbacks.empty()) {
    return;
  }
  for (std::size_t index = 0; entry.is_in_use && index < links_.size(); ++index) {
    if (!entry.is_covered[index]) {
      leases_.remove_uncovered_face(index);
    }
  }
  entries_.erase(position);
  waiting_creators_.erase(creator);
  wire::FaceUnsubscribe request;
  request.set_creator_id(to_integer(creator));
  links_.broadcast(MessageType::kFaceUnsubscribe, request);
}

void FaceCache::open_session(std::size_t link_index) {
  for (const auto& [creator, entry] : entries_) {
    links_.send(link_index, MessageType::kFaceSubscribe,
                make_subscribe_request(creator, entry.subscription_id));
  }
}

void FaceCache::close_session(std::size_t link_index) {
  leases_.close_session(link_index, entries_.size() - waiting_creators_.size());
  for (auto& [creator, entry] : entries_) {
    entry.is_covered[link_index] = false;
  }
}

void FaceCache::apply_update(std::size_t link_index, wire::FaceUpdate update) {
  const CreatorId creator{update.creator_id()};
  const FaceVersion version{update.version()};
  const auto position = entries_.find(creator);
  if (position != entries_.end() && position->second.subscription_id == update.subscription_id()) {
    Entry& entry = position->second;
    if (!entry.face || version > entry.face->version) {
      entry.face = std::make_shared<Face>(
          Face{creator, version, std::move(*update.mutable_reference()), expiry_clock_});
      if (entry.is_in_use) {
        update_counter_.Increment();
        entry.deliver_face();
      }
    }
    if (!entry.is_covered[link_index]) {
      entry.is_covered[link_index] = true;
      if (!entry.is_in_use) {
        release_face(creator);
      } else {
        leases_.remove_uncovered_face(link_index);
        if (leases_.has_counted_lease(link_index, runtime_.now())) {
          release_waiting_faces();
        }
      }
    }
  }
  if (update.push_id() != 0) {
    wire::FaceApplied applied;
    applied.set_push_id(update.push_id());
    links_.send(link_index, MessageType::kFaceApplied, applied);
  }
}

void FaceCache::release_waiting_faces() {
  for (const CreatorId creator : std::vector(waiting_creators_.begin(), waiting_creators_.end())) {
    release_face(creator);
  }
}

// Brings a waiting face into use if a majority of counted leases cover it. A group lease is not enough: it
// does not prove that the answer is recent.
void FaceCache::release_face(CreatorId creator) {
  Entry& entry = entries_.at(creator);
  const TimePoint now = runtime_.now();
  std::size_t covering_count = 0;
  for (std::size_t index = 0; index < links_.size(); ++index) {
    covering_count += entry.is_covered[index] && leases_.has_counted_lease(index, now) ? 1 : 0;
  }
  if (covering_count < links_.get_majority_size()) {
    return;
  }
  leases_.add_face(entry.is_covered);
  entry.is_in_use = true;
  waiting_creators_.erase(creator);
  entry.deliver_face();
}

}  // namespace privacy_relay::directory
