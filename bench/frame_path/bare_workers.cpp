// The floor of a worker's cost per frame: processes that only receive, decrypt, transform, wait for the
// service time, encrypt and send. Usage: bare_workers WORKER_COUNT FRAMES_PER_SECOND
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <deque>
#include <random>
#include <thread>

#include "frame/frame.h"
#include "loopback_pair.h"
#include "net/aes_gcm.h"
#include "net/event_loop.h"
#include "transform/known_frame.h"

namespace privacy_relay {
namespace {

constexpr Duration kServiceTime = 13ms;
constexpr Duration kRunTime = 5s;

void seal_frame(AesGcm& cipher, ByteView frame, std::vector<std::uint8_t>& record) {
  cipher.start_sealing({}, {});
  cipher.seal_fragment(frame, record.data());
  cipher.finish_sealing(&record[frame.size()]);
}

void serve_frames(int socket, const Transform& transform, AesGcm& cipher, std::vector<std::uint8_t> record) {
  prctl(PR_SET_TIMERSLACK, 1);
  std::deque<std::pair<TimePoint, Buffer>> results;
  while (true) {
    pollfd request{.fd = socket, .events = POLLIN};
    const Duration delay =
        results.empty() ? 1s : std::max<Duration>(results.front().first - read_boot_clock(), 0s);
    const timespec timeout{.tv_sec = delay / 1s, .tv_nsec = (delay % 1s).count()};
    if (ppoll(&request, 1, &timeout, nullptr) > 0) {
      if (recv(socket, record.data(), record.size(), MSG_WAITALL) != std::ssize(record)) {
        return;
      }
      Buffer input = Buffer::allocate(record.size() - AesGcm::kTagBytes);
      Buffer output = Buffer::allocate(input.size());
      check_call(cipher.open_message({}, {}, record, input.mutable_view().data()) &&
                     compute_hash(input.view()) != Hash128{} &&
                     transform.process_frame(nullptr, input.view(), output.mutable_view()),
                 "process_frame");
      results.emplace_back(read_boot_clock() + kServiceTime, std::move(output));
    } else if (!results.empty()) {
      seal_frame(cipher, results.front().second.view(), record);
      results.pop_front();
      check_call(send(socket, record.data(), record.size(), 0) == std::ssize(record), "send");
    }
  }
}

void measure_workers(std::size_t worker_count, double frames_per_second) {
  const Transform transform = Transform::load("stand-in");
  const Buffer frame = create_known_frame(transform, {7, 7}, {}, 1).input;
  const auto cipher = create_aes_gcm(CipherLibrary::kFastest, {});
  std::vector<std::uint8_t> record(frame.size() + AesGcm::kTagBytes);
  seal_frame(*cipher, frame.view(), record);
  const FileDescriptor listener = create_listening_socket("127.0.0.1:0");
  std::vector<FileDescriptor> sockets;
  while (sockets.size() < worker_count) {
    auto ends = connect_pair(listener);
    sockets.push_back(std::move(ends.first));
    if (fork() == 0) {
      sockets.clear();
      serve_frames(ends.second.get(), transform, *cipher, record);
      _exit(0);
    }
  }
  std::mt19937 random(std::random_device{}());
  const auto frame_count = static_cast<int>(frames_per_second * to_seconds(kRunTime));
  const auto start_time = std::chrono::steady_clock::now();
  for (int index = 0; index < frame_count; ++index) {
    std::this_thread::sleep_until(start_time + kRunTime * index / frame_count);
    const int socket = sockets[random() % worker_count].get();
    recv(socket, nullptr, INT32_MAX, MSG_DONTWAIT | MSG_TRUNC);  // Discards the results.
    check_call(send(socket, record.data(), record.size(), 0) == std::ssize(record), "send");
  }
  std::this_thread::sleep_for(10 * kServiceTime);
  sockets.clear();
  while (wait(nullptr) > 0) {
  }
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  const auto microseconds = (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * std::micro::den +
                            usage.ru_utime.tv_usec + usage.ru_stime.tv_usec;
  fmt::print("{:.1f} us per frame\n", static_cast<double>(microseconds) / frame_count);
}

}  // namespace
}  // namespace privacy_relay

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    fmt::print(stderr, "usage: bare_workers WORKER_COUNT FRAMES_PER_SECOND\n");
    return 2;
  }
  privacy_relay::measure_workers(std::stoul(arguments[1]), std::stod(arguments[2]));
}
