#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/admission.pb.h"
#include "protocol/runtime.h"

namespace privacy_relay {

// Returns a current token for `creator`. It is called for every request, so tokens may be short-lived.
using TokenProvider = std::function<std::string(CreatorId creator)>;

// The destructor cancels the request.
class PlacementRequest {
 public:
  virtual ~PlacementRequest() = default;
};

// Sends placement requests to any controller, which passes them to the leader. Any number of Publishers and
// Subscribers on the same Runtime may share one session, which must outlive them. It connects on first use.
class ControllerSession {
 public:
  // Runs once, never from inside send_request(), and may destroy the request. The error is UNAVAILABLE if
  // no leader answered within the timeout.
  using ResponseCallback = std::function<void(const wire::PlacementResponse&)>;

  // The first request goes to `first_index`; by default that is random, so that clients spread their
  // handshakes.
  ControllerSession(Runtime& runtime, const std::vector<std::string>& addresses,
                    std::optional<std::size_t> first_index = std::nullopt);
  ~ControllerSession();

  // Sets request_id, and retries on other controllers after NOT_LEADER, UNAVAILABLE, a reset or silence.
  // No controller gets the request again before it has answered, and none while another reports it as
  // pending. `update_request` runs before each attempt, for fields that change with time. `on_unavailable`
  // gets each UNAVAILABLE response that is retried, and must not destroy the request.
  template <typename Request>
  [[nodiscard]] std::unique_ptr<PlacementRequest> send_request(
      MessageType type, Request request, Duration timeout, ResponseCallback on_response,
      std::type_identity_t<std::function<void(Request&)>> update_request = [](Request&) {},
      ResponseCallback on_unavailable = [](const wire::PlacementResponse&) {}) {
    const std::uint64_t request_id = runtime_.generate_random();
    request.set_request_id(request_id);
    Duration answer_delay{};
    if constexpr (std::is_same_v<Request, wire::LocateRequest>) {
      answer_delay = std::chrono::milliseconds(request.watch_ms());
    } else {
      request.set_accepts_pending(true);
    }
    return start_request(
        type, request_id,
        [request, update = std::move(update_request)]() mutable -> const Request& {
          update(request);
          return request;
        },
        timeout, answer_delay, std::move(on_response), std::move(on_unavailable));
  }

  // Makes the next request start at another controller. Call it after an answer that did not help: a deposed
  // leader that is cut off from the others keeps answering from its old state.
  void rotate_controller() { preferred_index_ = (preferred_index_ + 1) % links_.size(); }

 private:
  class Link;
  class PendingRequest;
  using RequestProvider = std::function<const google::protobuf::MessageLite&()>;

  // `answer_delay` is how long a working controller may hold the request.
  std::unique_ptr<PlacementRequest> start_request(MessageType type, std::uint64_t request_id,
                                                  RequestProvider get_request, Duration timeout,
                                                  Duration answer_delay, ResponseCallback on_response,
                                                  ResponseCallback on_unavailable);

  Runtime& runtime_;
  std::vector<std::unique_ptr<Link>> links_;
  std::map<std::uint64_t, PendingRequest*> requests_;
  // The controller that gave the last placement, or the next one to try.
  std::size_t preferred_index_ = 0;
};

}  // namespace privacy_relay
