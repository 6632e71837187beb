#include "gateway/ingest_process.h"

#include <sys/socket.h>

#include "foundation/base/address.h"
#include "foundation/base/component_path.h"
#include "foundation/base/read_file.h"
#include "foundation/security/keys.h"
#include "gateway/media_server_config.h"

namespace privacy_relay::gateway {
namespace {

constexpr std::size_t kMaxPemBytes = 32 << 10;

}  // namespace

IngestProcess::IngestProcess(EventLoop& loop, const GatewayConfig& config, RequestHandler on_request)
    : certificate_path_(get_certificate_path(config)),
      on_request_(std::make_shared<RequestHandler>(std::move(on_request))) {
  auto [own_end, child_end] = ingest::create_socket_pair(SOCK_SEQPACKET);
  socket_ = std::move(own_end);
  reload_certificate();
  process_.emplace(
      ChildProcessOptions{.executable = get_component_path("privacy-relay-ingest"),
                          .arguments = {format_address({config.listen_host, config.phone_rtmps_port}),
                                        format_address({config.listen_host, config.phone_srt_port})},
                          .input_descriptor = child_end.get()});
  child_end = {};
  if (!ingest::receive_message(socket_.get())) {
    throw std::runtime_error("the ingest process cannot start, and has logged the cause");
  }
  thread_ = std::jthread([&loop, socket = socket_.get(), handler = std::weak_ptr(on_request_)] {
    while (std::optional<ingest::ControlMessage> message = ingest::receive_message(socket)) {
      loop.post([handler, request = std::make_shared<ingest::ControlMessage>(std::move(*message))] {
        if (const std::shared_ptr<RequestHandler> handle_request = handler.lock()) {
          (*handle_request)(request->text, std::move(request->descriptor));
        }
      });
    }
    loop.post([handler] {
      if (!handler.expired()) {
        throw std::runtime_error("the ingest process has exited");
      }
    });
  });
}

IngestProcess::~IngestProcess() {
  process_.reset();
}

void IngestProcess::reload_certificate() const {
  ingest::send_message(socket_.get(), read_file(certificate_path_, kMaxPemBytes) + "\n" +
                                          read_file(get_key_path(certificate_path_), kMaxPemBytes));
}

}  // namespace privacy_relay::gateway
