#pragma once

#include <functional>
#include <vector>

#include "controller/api/overview/cluster_view.h"
#include "foundation/http/http_server.h"
#include "foundation/security/tokens.h"

namespace privacy_relay::controller::overview {

// Polls the status of every controller, and passes requests on to the one that leads.
class ControllerMonitor {
 public:
  // `authority` must outlive the monitor.
  ControllerMonitor(EventLoop& loop, const Config& config, std::size_t own_index,
                    const TokenAuthority& authority);

  [[nodiscard]] const std::vector<ControllerHealth>& get_controllers() const { return controllers_; }

  // Replies with the leader's response to `request`, which has no body. Invokes `answer_locally` instead if
  // another controller has forwarded the request, or no other controller leads, or the leader does not
  // answer.
  void forward_to_leader(const HttpRequest& request, const HttpReply& reply,
                         std::function<void()> answer_locally);

 private:
  void poll_controllers();

  std::size_t own_index_;
  const TokenAuthority& authority_;
  std::vector<ControllerHealth> controllers_;
  std::size_t forwarded_count_ = 0;
  HttpClient client_;
  PeriodicTimer poll_timer_;
};

}  // namespace privacy_relay::controller::overview
