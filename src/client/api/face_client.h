// An asynchronous client of the face HTTP API.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "foundation/base/shard.h"
#include "foundation/net/event_loop.h"
#include "protocol/face_request.h"

namespace privacy_relay {

struct ImportedFace {
  CreatorId creator{};
  std::string reference;
};

struct ImportResult {
  std::string error;  // Not empty if the import stopped early. Repeating it is safe.
  std::uint64_t imported_count = 0;
  std::uint64_t skipped_count = 0;  // Creators that had been written before; they are left unchanged.
};

// A call is retried until it has a definite result or `timeout` has passed. If a controller is silent, the
// call is also sent to the next one. Callbacks run on the loop's thread, never from inside a method and
// never after destruction. They may start calls but must not destroy the client.
class FaceClient {
 public:
  FaceClient(EventLoop& loop, const std::vector<std::string>& controller_http_addresses,
             Duration timeout = 30s);
  // With every cell, a call is usually not forwarded, and depends on no cell but its creator's.
  FaceClient(EventLoop& loop, std::span<const CellAddresses> cells, Duration timeout = 30s);
  FaceClient(const FaceClient&) = delete;
  FaceClient& operator=(const FaceClient&) = delete;
  ~FaceClient();

  // `token` has the action "face". An empty `reference` deletes the face. With `expected_version` the
  // result may be kConflict. Without it, the write replaces whichever version is current; concurrent writes
  // to one creator are then ordered by FaceResult::version, not by the order of the calls.
  void write_face(const std::string& token, CreatorId creator, std::string reference,
                  std::optional<FaceVersion> expected_version, FaceResultCallback on_result);
  void read_face(const std::string& token, CreatorId creator, FaceResultCallback on_result);

  // Registers creators that were never written. `get_next_face` is invoked until it returns nullopt.
  void import_faces(const std::string& admin_token,
                    std::function<std::optional<ImportedFace>()> get_next_face,
                    std::function<void(ImportResult)> on_result);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace privacy_relay
