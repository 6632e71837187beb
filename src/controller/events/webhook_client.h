#pragma once

#include <curl/curl.h>

#include "controller/events/events.pb.h"
#include "foundation/config/config.h"
#include "foundation/net/event_loop.h"
#include "foundation/process/job_threads.h"
#include "foundation/security/openssl_support.h"

namespace privacy_relay::events {

// Formats, signs and posts events on a thread of its own, so a receiver cannot delay the controller's loop.
class WebhookClient {
 public:
  // Throws std::runtime_error if the secret file is invalid. It is read again for each request.
  WebhookClient(EventLoop& loop, EventsConfig config);

  // An EventSender::Transport. `on_done` runs on the loop.
  void send_events(std::vector<Event> events, std::function<void(const std::string&)> on_done);

 private:
  // Throws std::runtime_error unless the status is 2xx.
  void post_events(const std::vector<Event>& events, std::stop_token stop_token);

  EventLoop& loop_;
  EventsConfig config_;
  Owned<CURL, curl_easy_cleanup> handle_{curl_easy_init()};
  JobThreads thread_;
};

}  // namespace privacy_relay::events
