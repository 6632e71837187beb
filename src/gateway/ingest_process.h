#pragma once

#include <thread>

#include "foundation/config/config.h"
#include "foundation/net/event_loop.h"
#include "foundation/process/child_process.h"
#include "media/ingest/control_socket.h"

namespace privacy_relay::gateway {

// The child process that accepts RTMPS and SRT. If it exits, the loop throws std::runtime_error.
class IngestProcess {
 public:
  // Runs on the loop, with the JSON and the socket of a request.
  using RequestHandler = std::function<void(const std::string&, FileDescriptor)>;

  // Returns once the process listens. Throws std::runtime_error if it does not.
  IngestProcess(EventLoop& loop, const GatewayConfig& config, RequestHandler on_request);
  IngestProcess(const IngestProcess&) = delete;
  IngestProcess& operator=(const IngestProcess&) = delete;
  ~IngestProcess();

  // Reads the certificate's files again. Throws std::runtime_error if it cannot.
  void reload_certificate() const;

 private:
  std::filesystem::path certificate_path_;
  FileDescriptor socket_;
  std::optional<ChildProcess> process_;
  // Posted requests outlive it.
  std::shared_ptr<RequestHandler> on_request_;
  std::jthread thread_;
};

}  // namespace privacy_relay::gateway
