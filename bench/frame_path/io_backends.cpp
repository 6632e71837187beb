// Compares epoll with io_uring on the relay's traffic pattern, without TLS or verification, which also gives
// the kernel's share of the cost per frame. Usage: io_backends STREAM_COUNT INTERVAL_MS
#include <fmt/format.h>
#include <liburing.h>
#include <sched.h>
#include <sys/epoll.h>

#include <atomic>
#include <cstring>
#include <thread>
#include <vector>

#include "foundation/base/system_clock.h"
#include "foundation/net/event_loop.h"
#include "foundation/security/openssl_support.h"
#include "loopback_pair.h"

namespace privacy_relay {
namespace {

constexpr std::size_t kFrameBytes = 12'556;
constexpr std::size_t kReadBytes = std::size_t{32} << 10U;
constexpr unsigned kQueueSize = 4096;
constexpr unsigned kBufferCount = 512;
constexpr std::uint64_t kSendTag = std::uint64_t{1} << 32U;
constexpr Duration kRunTime = 2s;

// Sockets are indexed as workers, then egress, then publishers. Bytes go from a publisher to its worker,
// and from a worker to egress. Each is copied once, where the relay would decrypt and encrypt it.
class Forwarder {
 public:
  Forwarder(std::size_t stream_count, Duration interval)
      : worker_count_(stream_count / 12 + 1), interval_(interval), outputs_(worker_count_ + 1) {
    const FileDescriptor listener = create_listening_socket("127.0.0.1:0");
    for (std::size_t index = 0; index < outputs_.size() + stream_count; ++index) {
      auto ends = connect_pair(listener);
      sockets_.push_back(std::move(ends.first));
      remote_sockets_.push_back(std::move(ends.second));
    }
    for (std::size_t index = 0; index <= worker_count_; ++index) {
      threads_.emplace_back([this, index] { serve_remote_socket(index); });
    }
    threads_.emplace_back(
        [this, stream_count](const std::stop_token& stop) { publish_frames(stream_count, stop); });
  }

  ~Forwarder() {
    for (const FileDescriptor& socket : remote_sockets_) {
      shutdown(socket.get(), SHUT_RDWR);
    }
  }

  void run_epoll() {
    const FileDescriptor epoll(epoll_create1(0));
    for (std::size_t index = 0; index < sockets_.size(); ++index) {
      epoll_event event{.events = EPOLLIN, .data = {.u64 = index}};
      check_call(epoll_ctl(epoll.get(), EPOLL_CTL_ADD, sockets_[index].get(), &event) == 0, "epoll_ctl");
    }
    std::vector<epoll_event> events(kQueueSize);
    std::vector<char> input(8 * kReadBytes);
    measure_iterations("epoll", [&] {
      const int event_count = epoll_wait(epoll.get(), events.data(), kQueueSize, -1);
      for (int index = 0; index < event_count; ++index) {
        const ssize_t size = recv(sockets_[events[index].data.u64].get(), input.data(), input.size(), 0);
        check_call(size > 0, "recv");
        route_bytes(events[index].data.u64, input.data(), size);
      }
      for (std::size_t index = 0; index < outputs_.size(); ++index) {
        std::string& bytes = outputs_[index];
        check_call(
            bytes.empty() || send(sockets_[index].get(), bytes.data(), bytes.size(), 0) == std::ssize(bytes),
            "send");
        bytes.clear();
      }
    });
  }

  // Multishot receives into a ring of provided buffers, and one submission for all sends of an iteration.
  void run_io_uring() {
    io_uring ring{};
    errno = -io_uring_queue_init(kQueueSize, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN);
    check_call(errno == 0, "io_uring_queue_init");
    const Owned<io_uring_buf_ring, std::free> buffers(
        static_cast<io_uring_buf_ring*>(std::aligned_alloc(4096, kBufferCount * sizeof(io_uring_buf))));
    std::vector<char> storage(kBufferCount * kReadBytes);
    io_uring_buf_reg registration{.ring_addr = reinterpret_cast<std::uint64_t>(buffers.get()),
                                  .ring_entries = kBufferCount};
    buffers->tail = 0;
    errno = -io_uring_register_buf_ring(&ring, &registration, 0);
    check_call(errno == 0, "io_uring_register_buf_ring");
    // Not io_uring_buf_ring_add(): in C++, liburing 2.3 puts the entries at the wrong offset.
    const auto provide_buffer = [&](std::uint16_t index) {
      io_uring_buf& entry = reinterpret_cast<io_uring_buf*>(buffers.get())[buffers->tail % kBufferCount];
      entry.addr = reinterpret_cast<std::uint64_t>(&storage[index * kReadBytes]);
      entry.len = kReadBytes;
      entry.bid = index;
      io_uring_buf_ring_advance(buffers.get(), 1);
    };
    const auto start_receiving = [&](std::size_t index) {
      io_uring_sqe* request = io_uring_get_sqe(&ring);
      io_uring_prep_recv_multishot(request, sockets_[index].get(), nullptr, 0, 0);
      request->flags |= IOSQE_BUFFER_SELECT;
      request->buf_group = 0;
      request->user_data = index;
    };
    for (unsigned index = 0; index < kBufferCount; ++index) {
      provide_buffer(index);
    }
    for (std::size_t index = 0; index < sockets_.size(); ++index) {
      start_receiving(index);
    }
    std::vector<std::string> sending(outputs_.size());
    measure_iterations("io_uring", [&] {
      // One call completes only some of the deferred receives, so it is repeated until none is left.
      const auto has_completion = [&] {
        if (io_uring_cq_ready(&ring) == 0) {
          io_uring_submit_and_get_events(&ring);
        }
        return io_uring_cq_ready(&ring) > 0;
      };
      for (io_uring_cqe* result = nullptr; has_completion(); io_uring_cqe_seen(&ring, result)) {
        io_uring_peek_cqe(&ring, &result);
        errno = -result->res;
        check_call(result->res > 0 || errno == ENOBUFS, "io_uring");
        if (result->user_data >= kSendTag) {
          sending[result->user_data - kSendTag].clear();
          continue;
        }
        if (result->res > 0) {
          const unsigned index = result->flags >> IORING_CQE_BUFFER_SHIFT;
          route_bytes(result->user_data, &storage[index * kReadBytes], result->res);
          provide_buffer(index);
        }
        if ((result->flags & IORING_CQE_F_MORE) == 0) {
          start_receiving(result->user_data);
        }
      }
      for (std::size_t index = 0; index < outputs_.size(); ++index) {
        if (!outputs_[index].empty() && sending[index].empty()) {
          sending[index].swap(outputs_[index]);
          io_uring_sqe* request = io_uring_get_sqe(&ring);
          io_uring_prep_send(request, sockets_[index].get(), sending[index].data(), sending[index].size(),
                             MSG_WAITALL);
          request->user_data = kSendTag + index;
        }
      }
      io_uring_submit(&ring);
    });
    io_uring_queue_exit(&ring);
  }

 private:
  void serve_remote_socket(std::size_t index) {
    std::vector<char> bytes(8 * kReadBytes);
    const int socket = remote_sockets_[index].get();
    for (ssize_t size = 0; (size = recv(socket, bytes.data(), bytes.size(), 0)) > 0;) {
      if (index == worker_count_) {
        delivered_bytes_ += size;
      } else {
        send(socket, bytes.data(), size, MSG_NOSIGNAL);
      }
    }
  }

  void publish_frames(std::size_t stream_count, const std::stop_token& stop) {
    const std::vector<char> frame(kFrameBytes);
    const auto start = std::chrono::steady_clock::now();
    for (std::size_t count = 0; !stop.stop_requested(); ++count) {
      std::this_thread::sleep_until(start + Duration(1s) * count / (30 * stream_count));
      send(remote_sockets_[outputs_.size() + count % stream_count].get(), frame.data(), frame.size(),
           MSG_NOSIGNAL);
    }
  }

  void route_bytes(std::size_t source_index, const char* bytes, std::size_t size) {
    // A multiplicative hash, so that consecutive frames go to unrelated workers.
    const std::size_t worker_index = (source_index * 0x9e3779b97f4a7c15U >> 32U) % worker_count_;
    outputs_[source_index < worker_count_ ? worker_count_ : worker_index].append(bytes, size);
  }

  // Runs on the last of this process's cores; the other threads keep the remaining ones.
  void measure_iterations(const char* name, const auto& run_iteration) {
    cpu_set_t all_cores;
    check_call(sched_getaffinity(0, sizeof(all_cores), &all_cores) == 0, "sched_getaffinity");
    int last_core = CPU_SETSIZE - 1;
    while (!CPU_ISSET(last_core, &all_cores)) {
      --last_core;
    }
    cpu_set_t own_cores{};
    CPU_SET(last_core, &own_cores);
    cpu_set_t other_cores;
    CPU_XOR(&other_cores, &all_cores, &own_cores);
    for (std::jthread& thread : threads_) {
      pthread_setaffinity_np(thread.native_handle(), sizeof(other_cores), &other_cores);
    }
    sched_setaffinity(0, sizeof(own_cores), &own_cores);
    const auto run_for = [&](Duration duration) {
      const auto end = std::chrono::steady_clock::now() + duration;
      for (auto now = end - duration; now < end; now = std::chrono::steady_clock::now()) {
        run_iteration();
        std::this_thread::sleep_until(now + interval_);
      }
      return std::pair(1e6 * to_seconds(read_clock(CLOCK_THREAD_CPUTIME_ID)),
                       static_cast<double>(delivered_bytes_) / kFrameBytes);
    };
    const auto start = run_for(kRunTime / 2);
    const auto end = run_for(kRunTime);
    const double frame_count = end.second - start.second;
    fmt::print("{}: {:.1f} us/frame at {:.0f} frames/s\n", name, (end.first - start.first) / frame_count,
               frame_count / to_seconds(kRunTime));
    sched_setaffinity(0, sizeof(all_cores), &all_cores);
  }

  std::size_t worker_count_;
  Duration interval_;
  std::vector<std::string> outputs_;
  std::vector<FileDescriptor> sockets_;
  std::vector<FileDescriptor> remote_sockets_;
  std::atomic<std::size_t> delivered_bytes_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace
}  // namespace privacy_relay

int main(int argument_count, char** arguments) {
  using namespace privacy_relay;
  try {
    const std::size_t stream_count = argument_count == 3 ? std::stoul(arguments[1]) : 0;
    if (stream_count == 0 || stream_count > 3000 || std::stod(arguments[2]) <= 0) {
      throw std::invalid_argument("usage: io_backends STREAM_COUNT (1 to 3000) INTERVAL_MS (above 0)");
    }
    const Duration interval = from_seconds(std::stod(arguments[2]) / 1000);
    raise_descriptor_limit();
    Forwarder(stream_count, interval).run_epoll();
    Forwarder(stream_count, interval).run_io_uring();
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
