#pragma once

#include <functional>
#include <string>
#include <vector>

#include "foundation/http/http_client.h"
#include "relay/audit/archive.h"

namespace privacy_relay::audit {

// Sends the archives of a stopping relay to one other relay, the newest blocks first. Their coverage follows
// at intervals, so the receiver can confirm what it has got if this process is killed.
class HandoverSender {
 public:
  // `archives` must stay open and unchanged. `is_cancelled` is polled between requests.
  HandoverSender(EventLoop& loop, std::string relay_name, std::vector<Archive*> archives,
                 std::function<bool()> is_cancelled);

  // Runs the loop until the relay at `address` has stored everything durably. Otherwise it throws
  // std::runtime_error. Returns the number of blocks.
  std::size_t send_archives(const std::string& address);

 private:
  // `first_time` is the earliest time of which every block has been sent.
  void send_coverage(Archive& archive, std::uint64_t first_time);
  void send_request(Handover& request);

  EventLoop& loop_;
  std::string relay_name_;
  std::vector<Archive*> archives_;
  std::function<bool()> is_cancelled_;
  HttpClient client_;
  std::string address_;
  std::uint64_t receiver_id_ = 0;
};

}  // namespace privacy_relay::audit
