#pragma once

#include <deque>
#include <string>
#include <vector>

#include "foundation/base/metrics.h"
#include "foundation/http/http_client.h"
#include "relay/audit/audit.pb.h"

namespace privacy_relay::audit {

// Sends this relay's blocks, in order, to one other relay, and to the next candidate if that one fails.
class CopySender {
 public:
  CopySender(EventLoop& loop, const Metrics& metrics);

  // `http_addresses` is in order of preference. Copies return to a preferred relay once it answers a probe.
  void set_candidates(std::vector<std::string> http_addresses);
  // Drops the oldest queued list if no relay has accepted one for a long time.
  void add_blocks(BlockList list);
  // Starts to send the queued blocks. Call it periodically; it also repeats a request that failed.
  void send_blocks();
  [[nodiscard]] const std::vector<std::string>& get_candidates() const { return candidates_; }
  [[nodiscard]] bool is_idle() const { return !is_sending_; }

 private:
  void probe_candidate(const std::string& address);
  void enqueue_list(BlockList list);

  prometheus::Counter& dropped_counter_;
  std::vector<std::string> candidates_;
  std::size_t candidate_index_ = 0;
  std::deque<BlockList> queue_;  // Each fits one request, so that its holder gets all of it or nothing.
  BlockList request_;            // Taken from the queue, and not accepted yet.
  bool is_sending_ = false;
  HttpClient client_;
};

}  // namespace privacy_relay::audit
