#pragma once

#include <absl/container/btree_map.h>

#include <utility>

#include "base/types.h"
#include "protocol/admission.pb.h"

namespace privacy_relay::controller {

// The AdmitRequests that the leader has recently granted or finally refused. A client sends a request to
// several controllers, and a slow one may pass its copy on after the creator has started a newer stream.
class AnsweredRequests {
 public:
  // `stream` is the creator's stream after the answer, or 0. Only a request's first answer is recorded.
  void add_request(TimePoint now, const wire::AdmitRequest& request, StreamId stream) {
    if (now - generation_time_ > kRetention || streams_.size() >= kMaxGenerationSize) {
      generation_time_ = now;
      previous_streams_ = std::exchange(streams_, {});
    }
    streams_.emplace(get_key(request), stream);
  }

  // True if the creator has started `current_stream` after `request` was answered.
  [[nodiscard]] bool is_outdated(const wire::AdmitRequest& request, StreamId current_stream) const {
    for (const auto* streams : {&previous_streams_, &streams_}) {
      if (const auto entry = streams->find(get_key(request)); entry != streams->end()) {
        return request.request_id() != 0 && entry->second != current_stream;
      }
    }
    return false;
  }

 private:
  using Key = std::pair<std::uint64_t, std::uint64_t>;

  static constexpr Duration kRetention = 60s;
  static constexpr std::size_t kMaxGenerationSize = 500'000;

  [[nodiscard]] static Key get_key(const wire::AdmitRequest& request) {
    return {request.creator_id(), request.request_id()};
  }

  TimePoint generation_time_;
  absl::btree_map<Key, StreamId> streams_;
  absl::btree_map<Key, StreamId> previous_streams_;
};

}  // namespace privacy_relay::controller
