#pragma once

#include <map>

#include "foundation/base/file_descriptor.h"
#include "foundation/config/config.h"
#include "foundation/http/http_client.h"

namespace privacy_relay::gateway {

// Fetches from the viewers' media server. The viewers of a stream share each request and its response,
// because the server asks for an authorization of each request, one at a time.
class HlsOrigin {
 public:
  using Callback = std::function<void(const HttpResponse&)>;

  // A playlist has at least the segments that the server had this long before the call.
  static constexpr Duration kMaxPlaylistAge = 100ms;

  HlsOrigin(EventLoop& loop, const Config& config);

  // `on_response` may run before these return. Its status is 502 if the server does not answer.
  void fetch_file(CreatorId creator, const std::string& file_name, Callback on_response);
  // The status is 404 if the path has no muxer.
  void fetch_muxer(CreatorId creator, Callback on_response);

 private:
  struct Entry {
    TimePoint expiry;
    std::optional<HttpResponse> response;
    std::vector<Callback> callbacks;
  };

  void fetch_target(const std::string& socket_name, const std::string& target, Duration max_age,
                    Callback on_response);

  EventLoop& loop_;
  FileDescriptor directory_;
  HttpClient client_;
  std::map<std::string, std::shared_ptr<Entry>> entries_;  // By target.
  PeriodicTimer expiry_timer_;
};

}  // namespace privacy_relay::gateway
