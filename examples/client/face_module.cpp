// A shared object that embeds the client library, as an app's native module does.
#include <cstdint>

#include "api_client/face_client.h"

// Returns the creator's current face version, or -1 after a failure.
extern "C" std::int64_t get_face_version(const char* key_directory, const char* controller_http_address,
                                         const char* token, std::uint64_t creator) {
  using namespace privacy_relay;
  EventLoop loop(key_directory, Role::kClient);
  FaceClient faces(loop, {controller_http_address});
  std::optional<FaceResult> result;
  faces.read_face(token, CreatorId{creator}, [&](const FaceResult& response) { result = response; });
  loop.run_until([&] { return result.has_value(); });
  return result && result->status == FaceStatus::kOk ? static_cast<std::int64_t>(result->version) : -1;
}
