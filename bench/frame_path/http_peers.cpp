// The two ends of a reverse proxy that gets the same open-loop load as a relay.
//   http_peers backend KEY_DIRECTORY ADDRESS SLOT_COUNT SERVICE_MEDIAN_MS
//   http_peers load KEY_DIRECTORY ADDRESS STREAM_COUNT FRAME_BYTES
// A backend returns each request's body after a log-normal service time, like a worker. Each stream of the
// load has one connection and sends 30 frames a second. Every second, the load prints the number of responses
// that equalled their request and their 99th percentile delay in ms. Any other response ends it.
#include <fmt/format.h>

#include <algorithm>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <deque>
#include <list>
#include <random>

#include "foundation/http/http_server.h"
#include "foundation/net/loop_core.h"

namespace privacy_relay {
namespace {

constexpr Duration kFramePeriod = Duration(1s) / 30;
constexpr Duration kRampDuration = 2s;
// Makes the 99th percentile twice the median.
constexpr double kServiceTimeSigma = 0.298;

void run_backend(EventLoop& loop, const std::string& address, std::size_t slot_count, double median_ms) {
  std::mt19937 random(std::random_device{}());
  std::lognormal_distribution<double> service_seconds(std::log(median_ms / 1000), kServiceTimeSigma);
  std::vector<TimePoint> slot_free_times(slot_count);
  std::list<std::unique_ptr<Timer>> timers;
  HttpServer server(loop, address);
  server.add_deferred_route("POST", "/", [&](const HttpRequest& request, const HttpReply& reply) {
    TimePoint& free_time = *std::min_element(slot_free_times.begin(), slot_free_times.end());
    free_time = std::max(free_time, loop.now()) + from_seconds(service_seconds(random));
    const auto timer = timers.emplace(timers.end());
    *timer = loop.create_timer([&timers, timer, reply, body = request.body] {
      reply({.body = body, .content_type = "application/octet-stream"});
      timers.erase(timer);
    });
    (*timer)->arm_at(free_time);
  });
  loop.run();
}

class StreamClient final : public ByteStreamHandler {
 public:
  StreamClient(EventLoop& loop, std::string address, std::size_t frame_bytes, TimePoint start_time,
               std::vector<Duration>& delays)
      : loop_(loop),
        address_(std::move(address)),
        frame_bytes_(frame_bytes),
        next_time_(start_time),
        delays_(delays),
        timer_(loop.create_timer([this] { send_frame(); })) {
    timer_->arm_at(next_time_);
  }

  void on_input(Buffer& input) override {
    unparsed_ += to_string_view(std::exchange(input, {}).view());
    for (boost::beast::error_code error; !error && !unparsed_.empty();) {
      unparsed_.erase(0, parser_->put(boost::asio::buffer(unparsed_), error));
      if (error && error != boost::beast::http::error::need_more) {
        throw std::runtime_error("invalid response: " + error.message());
      }
      if (parser_->is_done()) {
        if (parser_->get().result_int() != 200 || parser_->get().body() != pending_frames_.at(0).second) {
          throw std::runtime_error(
              fmt::format("a response with status {} is wrong", parser_->get().result_int()));
        }
        delays_.push_back(loop_.now() - pending_frames_.front().first);
        pending_frames_.pop_front();
        parser_.emplace();
      }
    }
  }
  void on_closed(Connection& /*connection*/, const std::string& reason) override {
    throw std::runtime_error(reason);
  }
  [[nodiscard]] std::size_t get_memory_bytes() const override { return 0; }

 private:
  void send_frame() {
    if (!stream_) {
      stream_ =
          loop_.get_core().create_channel(Framing::kBytes, address_).start_outgoing(Role::kRelay, *this);
    }
    std::string frame = std::to_string(loop_.generate_random());
    frame.resize(frame_bytes_, 'x');
    stream_->send_bytes(Buffer::copy_from(to_bytes(
        fmt::format("POST / HTTP/1.1\r\nHost: pool\r\nContent-Length: {}\r\n\r\n{}", frame.size(), frame))));
    pending_frames_.emplace_back(next_time_, std::move(frame));
    next_time_ += kFramePeriod;
    timer_->arm_at(next_time_);
  }

  EventLoop& loop_;
  std::string address_;
  std::size_t frame_bytes_;
  TimePoint next_time_;
  std::vector<Duration>& delays_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<ByteStream> stream_;
  std::deque<std::pair<TimePoint, std::string>> pending_frames_;
  std::string unparsed_;
  std::optional<boost::beast::http::response_parser<boost::beast::http::string_body>> parser_{std::in_place};
};

void run_load(EventLoop& loop, const std::string& address, int stream_count, std::size_t frame_bytes) {
  std::vector<Duration> delays;
  std::list<StreamClient> clients;
  const TimePoint start_time = loop.now();
  for (int index = 0; index < stream_count; ++index) {
    // The added period spreads the streams' phases evenly.
    clients.emplace_back(loop, address, frame_bytes,
                         start_time + (kRampDuration + kFramePeriod) * index / stream_count, delays);
  }
  const PeriodicTimer report_timer(loop, 1s, [&] {
    std::sort(delays.begin(), delays.end());
    fmt::print("{} {:.1f}\n", delays.size(),
               delays.empty() ? 0 : 1000 * to_seconds(delays[delays.size() * 99 / 100]));
    std::fflush(stdout);
    delays.clear();
  });
  loop.run();
}

}  // namespace
}  // namespace privacy_relay

int main(int argument_count, char** arguments) {
  using namespace privacy_relay;
  if (argument_count != 6) {
    fmt::print(stderr,
               "usage: http_peers backend|load KEY_DIRECTORY ADDRESS COUNT SERVICE_MEDIAN_MS|FRAME_BYTES\n");
    return 2;
  }
  try {
    if (std::string_view(arguments[1]) == "backend") {
      EventLoop loop(arguments[2], Role::kWorker);
      run_backend(loop, arguments[3], std::stoul(arguments[4]), std::stod(arguments[5]));
    } else {
      EventLoop loop(arguments[2], Role::kClient);
      run_load(loop, arguments[3], std::stoi(arguments[4]), std::stoul(arguments[5]));
    }
  } catch (const std::exception& error) {
    fmt::print(stderr, "http_peers: {}\n", error.what());
    return 1;
  }
}
