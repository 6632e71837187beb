// The floor of a worker's cost per frame: processes that only receive, decrypt, hash, transform, create a
// patch, wait for the service time, encrypt and send. Usage: bare_workers WORKER_COUNT FRAMES_PER_SECOND
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <deque>
#include <random>
#include <thread>

#include "content/frame/frame.h"
#include "content/frame/patch.h"
#include "content/transform/known_frame.h"
#include "foundation/net/event_loop.h"
#include "loopback_pair.h"
#include "session_pair.h"

namespace privacy_relay {
namespace {

constexpr Duration kServiceTime = 13ms;
constexpr Duration kRunTime = 5s;

void send_sealed(int socket, TlsSession& session, Buffer bytes, MutableByteView storage) {
  SendQueue queue;
  queue.push_bytes(std::move(bytes));
  OutputCursor output{storage};
  check_call(session.seal_records(queue, output) &&
                 send(socket, storage.data(), output.size, 0) == static_cast<ssize_t>(output.size),
             "send");
}

void serve_frames(int socket, const Transform& transform, SessionPair& sessions) {
  prctl(PR_SET_TIMERSLACK, 1);
  std::deque<std::pair<TimePoint, Buffer>> results;
  while (true) {
    pollfd request{.fd = socket, .events = POLLIN};
    const Duration delay =
        results.empty() ? 1s : std::max<Duration>(results.front().first - read_boot_clock(), 0s);
    const timespec timeout{.tv_sec = delay / 1s, .tv_nsec = (delay % 1s).count()};
    if (ppoll(&request, 1, &timeout, nullptr) > 0) {
      const ssize_t size = recv(socket, sessions.storage.data(), sessions.storage.size(), 0);
      if (size <= 0) {
        return;
      }
      // Each frame is one record.
      ByteView records = ByteView(sessions.storage).first(size);
      OutputCursor no_output;
      for (Buffer input; sessions.server.open_record(records, input, no_output) == TlsStatus::kOk;) {
        Buffer output = Buffer::allocate(input.size());
        check_call(compute_hash(input.view()) != Hash128{} &&
                       transform.process_frame(nullptr, input.view(), output.mutable_view()),
                   "process_frame");
        results.emplace_back(read_boot_clock() + kServiceTime,
                             create_patch(input.view(), output.view()).value_or(output));
      }
    } else if (!results.empty()) {
      send_sealed(socket, sessions.server, std::move(results.front().second), sessions.storage);
      results.pop_front();
    }
  }
}

void measure_workers(std::size_t worker_count, double frames_per_second) {
  const Transform transform = Transform::load("stand-in");
  const Buffer frame = create_known_frame(transform, {7, 7}, {}, 1).input;
  std::vector<SessionPair> sessions(worker_count);
  const FileDescriptor listener = create_listening_socket("127.0.0.1:0");
  std::vector<FileDescriptor> sockets;
  while (sockets.size() < worker_count) {
    auto ends = connect_pair(listener);
    sockets.push_back(std::move(ends.first));
    if (fork() == 0) {
      SessionPair& own_sessions = sessions[sockets.size() - 1];
      sockets.clear();
      serve_frames(ends.second.get(), transform, own_sessions);
      _exit(0);
    }
  }
  std::mt19937 random(std::random_device{}());
  const auto frame_count = static_cast<int>(frames_per_second * to_seconds(kRunTime));
  const auto start_time = std::chrono::steady_clock::now();
  for (int index = 0; index < frame_count; ++index) {
    std::this_thread::sleep_until(start_time + kRunTime * index / frame_count);
    const std::size_t worker_index = random() % worker_count;
    const int socket = sockets[worker_index].get();
    recv(socket, nullptr, INT32_MAX, MSG_DONTWAIT | MSG_TRUNC);  // Discards the results.
    send_sealed(socket, sessions[worker_index].client, frame, sessions[worker_index].storage);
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
