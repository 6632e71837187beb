#pragma once

#include <list>

#include "client/stream/subscriber.h"
#include "foundation/http/http_server.h"
#include "foundation/security/tokens.h"

namespace privacy_relay::controller {

// Serves the status page, and the pictures that it shows. A picture is one frame that this process has
// received as an ordinary subscriber, so it is verified or black like any other output.
class StatusPage {
 public:
  // `runtime` must run on the server's thread. The page must outlive the server's loop.
  StatusPage(HttpServer& server, Runtime& runtime, const std::vector<std::string>& controller_addresses,
             const TokenAuthority& authority);
  StatusPage(const StatusPage&) = delete;
  StatusPage& operator=(const StatusPage&) = delete;
  ~StatusPage();

 private:
  class PictureRequest;

  void handle_picture_request(const HttpRequest& request, HttpReply reply);

  Runtime& runtime_;
  const TokenAuthority& authority_;
  ControllerSession controllers_;
  Subscriber subscriber_;
  std::list<PictureRequest> picture_requests_;
};

}  // namespace privacy_relay::controller
