// privacy-relay-ingest RTMPS_ADDRESS SRT_ADDRESS accepts a gateway's phones. It parses what anyone sends, so
// it is a sandboxed child process without the cluster's keys. control_socket.h has its interface.
#include <spdlog/spdlog.h>

#include <csignal>
#include <thread>

#include "foundation/process/core_dumps.h"
#include "media/ingest/control_socket.h"
#include "media/ingest/process/rtmps_listener.h"
#include "media/ingest/process/srt_listener.h"
#include "media/sandbox/sandbox.h"

namespace privacy_relay::ingest {
namespace {

// Returns once the gateway has exited.
void serve_phones(const std::string& rtmps_address, const std::string& srt_address) {
  // The detached threads use both until the process exits.
  static RtmpsListener rtmps(rtmps_address);
  static const SrtListener srt(srt_address);
  rtmps.set_certificate(receive_message(STDIN_FILENO).value().text);
  enter_sandbox(SandboxProfile::kListener);
  send_message(STDIN_FILENO, kReadyMessage);
  std::thread([] { rtmps.accept_connections(); }).detach();
  std::thread([] { srt.accept_connections(); }).detach();
  while (const std::optional<ControlMessage> certificate = receive_message(STDIN_FILENO)) {
    try {
      rtmps.set_certificate(certificate->text);
    } catch (const std::runtime_error& error) {
      spdlog::error("RTMPS keeps its previous certificate: {}", error.what());
    }
  }
}

}  // namespace
}  // namespace privacy_relay::ingest

int main(int argument_count, char** arguments) {
  // A terminal or service manager signals the gateway too, which drains its phones first.
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) {
    std::signal(signal_number, SIG_IGN);
  }
  try {
    spdlog::set_pattern("privacy-relay-ingest: %v");
    privacy_relay::disable_core_dumps();
    if (argument_count != 3) {
      throw std::invalid_argument("this program is internal; use privacy-relay gateway");
    }
    privacy_relay::ingest::serve_phones(arguments[1], arguments[2]);
  } catch (const std::exception& error) {
    spdlog::error("{}", error.what());
    std::_Exit(1);
  }
  std::_Exit(0);
}
