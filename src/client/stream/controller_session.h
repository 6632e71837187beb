#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/admission.pb.h"
#include "protocol/cell_directory.h"
#include "protocol/runtime.h"

namespace privacy_relay {

// Returns a current token for `creator`. It is called for every request, so tokens may be short-lived.
using TokenProvider = std::function<std::string(CreatorId creator)>;

// The destructor cancels the request.
class PlacementRequest {
 public:
  virtual ~PlacementRequest() = default;
};

// Sends placement requests to any controller of the creator's cell, which passes them to the leader. Any
// number of Publishers and Subscribers on the same Runtime may share one session, which must outlive them. It
// connects on first use.
class ControllerSession {
 public:
  // Runs once, never from inside send_request(), and may destroy the request. The error is UNAVAILABLE if
  // no leader answered within the timeout.
  using ResponseCallback = std::function<void(const wire::PlacementResponse&)>;

  // The first request goes to `first_index`; by default that is random, so that clients spread their
  // handshakes. `addresses` may be of any cells, and the session learns the others from redirects.
  ControllerSession(Runtime& runtime, const std::vector<std::string>& addresses,
                    std::optional<std::size_t> first_index = std::nullopt);
  // With every cell, a request usually needs no redirect, and depends on no cell but its creator's.
  ControllerSession(Runtime& runtime, std::span<const CellAddresses> cells,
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
    request.set_request_id(runtime_.generate_random());
    return forward_request(type, std::move(request), timeout, std::move(on_response),
                           std::move(update_request), std::move(on_unavailable));
  }

  // Like send_request(), but it keeps request_id, which no other pending request may have.
  template <typename Request>
  [[nodiscard]] std::unique_ptr<PlacementRequest> forward_request(
      MessageType type, Request request, Duration timeout, ResponseCallback on_response,
      std::type_identity_t<std::function<void(Request&)>> update_request = [](Request&) {},
      ResponseCallback on_unavailable = [](const wire::PlacementResponse&) {}) {
    request.set_accepts_redirect(true);
    Duration answer_delay{};
    if constexpr (std::is_same_v<Request, wire::LocateRequest>) {
      answer_delay = std::chrono::milliseconds(request.watch_ms());
    } else {
      request.set_accepts_pending(true);
    }
    return start_request(
        type, request.request_id(), CreatorId{request.creator_id()},
        [request, update = std::move(update_request)]() mutable -> const Request& {
          update(request);
          return request;
        },
        timeout, answer_delay, std::move(on_response), std::move(on_unavailable));
  }

  // Makes the next request start at another controller. Call it after an answer that did not help: a deposed
  // leader that is cut off from the others keeps answering from its old state.
  void rotate_controller();
  // Makes later requests for the creator's shard start at `cell`, whose addresses replace the known ones.
  void set_owner(CreatorId creator, const CellAddresses& cell);

 private:
  class Link;
  class PendingRequest;
  struct Cell {
    std::vector<std::size_t> link_indexes;
    // The controller that gave the last placement, or the next one to try, modulo their number.
    std::size_t preferred_position = 0;
  };
  using RequestProvider = std::function<const google::protobuf::MessageLite&()>;

  // `answer_delay` is how long a working controller may hold the request.
  std::unique_ptr<PlacementRequest> start_request(MessageType type, std::uint64_t request_id,
                                                  CreatorId creator, RequestProvider get_request,
                                                  Duration timeout, Duration answer_delay,
                                                  ResponseCallback on_response,
                                                  ResponseCallback on_unavailable);

  void set_addresses(const CellAddresses& cell, std::size_t first_position);

  Runtime& runtime_;
  std::vector<std::unique_ptr<Link>> links_;  // None is ever removed.
  std::map<CellId, Cell> cells_;
  CellDirectory directory_;
  // Until then, requests for the shard do not ask another cell for its owner.
  std::map<ShardId, TimePoint> next_probe_times_;
  std::map<std::uint64_t, PendingRequest*> requests_;
};

}  // namespace privacy_relay
