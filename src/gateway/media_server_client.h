#pragma once

#include <map>
#include <set>

#include "foundation/base/file_descriptor.h"
#include "foundation/http/http_client.h"
#include "gateway/media_server_config.h"

namespace privacy_relay::gateway {

struct MediaServerState {
  std::map<CreatorId, std::string> phones;  // The connection ID of each whose stream can be read.
  std::set<CreatorId> viewer_paths;
};

// Returns `call`, directed to a media server's socket in `directory`.
[[nodiscard]] HttpCall address_call(HttpCall call, const FileDescriptor& directory,
                                    const std::string& socket_name);

// The control API of both media servers. A command that fails shows in the next state, so none has a result.
class MediaServerClient {
 public:
  // Gets nullopt and the cause if a server does not answer.
  using StateCallback = std::function<void(const std::optional<MediaServerState>&, const std::string&)>;

  MediaServerClient(EventLoop& loop, const Config& config);

  void read_state(StateCallback on_state);
  void disconnect_phone(const std::string& connection_id);
  void add_viewer_path(CreatorId creator);
  // It disconnects the path's viewers.
  void remove_viewer_path(CreatorId creator);

 private:
  void send_call(
      MediaSide side, HttpCall call, std::function<void(HttpResult)> on_result = [](const auto&) {});

  const Config& config_;
  FileDescriptor directory_;
  HttpClient client_;
};

}  // namespace privacy_relay::gateway
