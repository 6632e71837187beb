#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "foundation/http/http_client.h"
#include "protocol/cell_directory.h"

namespace privacy_relay {

// Sends idempotent calls to whichever controller answers. A failed attempt moves on to the next controller
// at once; a silent one is kept open while the next is tried. All calls prefer the controller that answered
// last, so that their writes share batches instead of competing for the head of the log.
//
// Each attempt in flight needs its own connection. Their number grows slowly: if every delayed call opened
// one, the TLS handshakes would delay more calls, and both sides would collapse.
//
// A call starts in the cell of its creator, or else in the one that answered last. After that cell's
// controllers it tries one of another cell, which serves or forwards it.
class FailoverHttpClient {
 public:
  FailoverHttpClient(EventLoop& loop, const std::vector<std::string>& addresses);
  FailoverHttpClient(EventLoop& loop, std::span<const CellAddresses> cells);

  // `on_result` receives the first response with a status below 500 other than 421, or the last error at
  // `deadline`. A 403 for a write that has other attempts is an error too, because it does not say what they
  // did. `call.address` and `call.timeout` are ignored.
  void send(HttpCall call, Duration hedge_delay, TimePoint deadline,
            std::function<void(HttpResult)> on_result);
  // From now on, a response with `status` is final only once a majority of one cell's controllers has given
  // it.
  void require_majority_for(int status) { majority_status_ = status; }

 private:
  struct PendingCall {
    HttpCall call;
    Duration hedge_delay{};
    TimePoint deadline;
    std::function<void(HttpResult)> on_result;
    std::optional<CreatorId> creator;
    CellId cell{};
    std::size_t first_position = 0;  // Among the cell's controllers.
    std::size_t next_position = 0;   // From first_position. The one after the last selects another cell.
    std::size_t attempt_count = 0;
    std::size_t failure_count = 0;
    std::string last_error = "no controller responded";
    std::set<std::size_t> attempted_indices;  // Controllers with an attempt that is queued or in flight.
    std::set<std::size_t> refusing_indices;   // Controllers that have answered with majority_status_.
    std::unique_ptr<Timer> timer;
  };
  struct Endpoint {
    std::string address;
    CellId cell{};
    std::set<std::uint64_t> queued_ids;
    std::size_t in_flight_count = 0;
    std::size_t connection_limit = 0;
    TimePoint next_growth_time;
    std::unique_ptr<Timer> growth_timer;
  };

  struct Cell {
    std::vector<std::size_t> endpoint_indexes;
    std::size_t preferred_position = 0;
  };

  [[nodiscard]] std::optional<std::size_t> select_other_cell_endpoint(const PendingCall& pending);
  void record_answer(const PendingCall& pending, std::size_t controller_index, const HttpResponse& response);
  void queue_attempt(std::uint64_t id);
  void send_queued_attempts(std::size_t controller_index);
  void on_attempt_result(std::uint64_t id, std::size_t controller_index, HttpResult result);
  void finish_call(std::uint64_t id, HttpResult result);

  EventLoop& loop_;
  std::vector<Endpoint> endpoints_;
  HttpClient client_;
  std::optional<int> majority_status_;
  std::map<CellId, Cell> cells_;
  CellDirectory directory_;
  CellId preferred_cell_{};
  std::uint64_t last_id_ = 0;
  std::map<std::uint64_t, PendingCall> calls_;
};

// Returns the "error" field of a JSON error body, or a description of the status.
[[nodiscard]] std::string describe_http_error(const HttpResult& result);

}  // namespace privacy_relay
