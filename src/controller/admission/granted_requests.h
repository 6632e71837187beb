#pragma once

#include <absl/container/btree_set.h>

#include <utility>

#include "base/types.h"
#include "protocol/admission.pb.h"

namespace privacy_relay::controller {

// The AdmitRequests that the leader has recently granted. A client sends a request to several controllers,
// and a slow one may pass its copy on after the creator has started a newer stream.
class GrantedRequests {
 public:
  void add_request(TimePoint now, const wire::AdmitRequest& request) {
    if (now - generation_time_ > kMinRetention) {
      generation_time_ = now;
      previous_keys_ = std::exchange(keys_, {});
    }
    keys_.insert(get_key(request));
  }

  [[nodiscard]] bool contains(const wire::AdmitRequest& request) const {
    return request.request_id() != 0 &&
           (keys_.contains(get_key(request)) || previous_keys_.contains(get_key(request)));
  }

 private:
  using Key = std::pair<std::uint64_t, std::uint64_t>;

  static constexpr Duration kMinRetention = 60s;

  [[nodiscard]] static Key get_key(const wire::AdmitRequest& request) {
    return {request.creator_id(), request.request_id()};
  }

  TimePoint generation_time_;
  absl::btree_set<Key> keys_;
  absl::btree_set<Key> previous_keys_;
};

}  // namespace privacy_relay::controller
