// Times sealing and opening one message with libssl, and with the RecordLayer of links between nodes.
// LD_LIBRARY_PATH selects the OpenSSL.
#include <fmt/format.h>
#include <openssl/crypto.h>

#include <algorithm>

#include "foundation/net/event_loop.h"
#include "session_pair.h"

namespace privacy_relay {
namespace {

constexpr std::size_t kRepetitionCount = 20'000;

double get_median_microseconds(std::vector<Duration>& times) {
  std::sort(times.begin(), times.end());
  return to_seconds(times[times.size() / 2]) * 1e6;
}

void print_times(const char* name, auto& sender, const auto& open_record) {
  std::vector<std::uint8_t> storage(1 << 16);
  for (const std::size_t size : {700, 12'556}) {
    const Buffer payload = Buffer::copy_from(std::vector<std::uint8_t>(size, 7));
    std::vector<Duration> seal_times;
    std::vector<Duration> open_times;
    while (seal_times.size() < kRepetitionCount) {
      SendQueue queue;
      queue.push_message(MessageType::kDispatch, {}, payload);
      OutputCursor output{storage};
      const TimePoint start_time = read_boot_clock();
      const bool is_sealed = sender.seal_records(queue, output);
      const TimePoint seal_time = read_boot_clock();
      ByteView input = output.get_content();
      Buffer plaintext;
      const TlsStatus status = open_record(input, plaintext);
      open_times.push_back(read_boot_clock() - seal_time);
      seal_times.push_back(seal_time - start_time);
      if (!is_sealed || status != TlsStatus::kOk ||
          !std::ranges::equal(plaintext.slice(sizeof(MessageHeader)).view(), payload.view())) {
        throw std::runtime_error(fmt::format("{} did not return the message", name));
      }
    }
    fmt::print("{}, {} bytes: seal {:.2f} us, open {:.2f} us\n", name, size,
               get_median_microseconds(seal_times), get_median_microseconds(open_times));
  }
}

}  // namespace
}  // namespace privacy_relay

int main() {
  using namespace privacy_relay;
  fmt::print("{}\n", OpenSSL_version(OPENSSL_VERSION));
  for (const auto& [name, role] :
       {std::pair("libssl", Role::kClient), std::pair("RecordLayer", Role::kRelay)}) {
    SessionPair sessions(role);
    print_times(name, sessions.client, [&](ByteView& input, Buffer& plaintext) {
      OutputCursor output{sessions.storage};
      return sessions.server.open_record(input, plaintext, output);
    });
  }
}
