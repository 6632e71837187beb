#include "app/bench/run/load_thread.h"

#include <numeric>
#include <thread>

#include "client/api/face_client.h"
#include "foundation/net/loop_core.h"

namespace privacy_relay::bench {
namespace {

// On several hosts the load shares few cores with the nodes. Waking at most this often saves a quarter of its
// CPU time, and the wait counts as delay. See journal/load-on-many-hosts.md.
constexpr Duration kLoadCoalescingInterval = 750us;

// Runs the face client on its own thread. During a store outage it opens hundreds of connections a second,
// and their TLS handshakes would delay the frames of the load thread.
class HttpFaceApi : public FaceApi {
 public:
  HttpFaceApi(EventLoop& load_loop, const Config& config, const TokenAuthority& tokens)
      : load_loop_(load_loop),
        tokens_(tokens),
        face_loop_(config.key_directory, Role::kClient),
        thread_([this, addresses = get_controller_http_addresses(config)] {
          client_.emplace(face_loop_, addresses);
          face_loop_.run();
          client_.reset();
        }) {}
  HttpFaceApi(const HttpFaceApi&) = delete;
  HttpFaceApi& operator=(const HttpFaceApi&) = delete;
  ~HttpFaceApi() override { face_loop_.stop(); }

  void write_face(CreatorId creator, std::string reference, std::optional<FaceVersion> expected_version,
                  FaceResultCallback on_result) override {
    face_loop_.post([this, creator, reference = std::move(reference), expected_version,
                     on_result = bind_to_load_loop(std::move(on_result))] {
      client_->write_face(issue_token(creator), creator, reference, expected_version, on_result);
    });
  }

  void read_face(CreatorId creator, FaceResultCallback on_result) override {
    face_loop_.post([this, creator, on_result = bind_to_load_loop(std::move(on_result))] {
      client_->read_face(issue_token(creator), creator, on_result);
    });
  }

 private:
  [[nodiscard]] std::string issue_token(CreatorId creator) const {
    return tokens_.issue_token(Action::kFace, creator, kTokenLifetime);
  }

  [[nodiscard]] FaceResultCallback bind_to_load_loop(FaceResultCallback on_result) {
    return [this, on_result = std::move(on_result)](FaceResult result) {
      load_loop_.post([on_result, result = std::move(result)] { on_result(result); });
    };
  }

  EventLoop& load_loop_;
  const TokenAuthority& tokens_;
  EventLoop face_loop_;
  std::optional<FaceClient> client_;  // Belongs to thread_.
  std::jthread thread_;
};

}  // namespace

std::vector<std::string> get_controller_http_addresses(const Config& config) {
  std::vector<std::string> addresses;
  for (const ControllerAddresses& controller : config.controllers) {
    addresses.push_back(controller.http_address);
  }
  return addresses;
}

LoadThread::LoadThread(const RunContext& context, const LoadPlan& plan, std::uint32_t shard_index,
                       std::uint32_t shard_count)
    : loop_(context.cluster.get_plan().config.key_directory,
            context.options.has_gateway_certificate ? Role::kGateway : Role::kClient) {
  const TokenAuthority& tokens = context.tokens;
  LoadOptions options{
      .start_time = context.start_time,
      .shard_index = shard_index,
      .shard_count = shard_count,
      .cells = context.cluster.get_plan().config.get_cell_addresses(),
      .get_publish_token =
          [&tokens](CreatorId creator) {
            return tokens.issue_token(Action::kPublish, creator, kTokenLifetime);
          },
      .get_subscribe_token = [token = tokens.issue_token(Action::kSubscribe, std::nullopt, kTokenLifetime)](
                                 CreatorId /*creator*/) { return token; },
      .transform = context.options.transform == "opaque" ? KnownTransform::kOpaque : KnownTransform::kStandIn,
      .shares_controller_connections = context.options.shares_controller_connections,
      .shares_relay_connections = context.options.shares_relay_connections,
      .zone = context.options.is_distributed() ? context.options.get_zone(context.options.host_index)
                                               : context.scenario.get_zone(shard_index),
      .host = context.options.hosts[context.options.host_index]};
  result_ = std::async(std::launch::async, &LoadThread::run_load, this, std::cref(context), std::cref(plan),
                       std::move(options));
}

void LoadThread::pause_until(TimePoint end_time) {
  loop_.post([end_time] { std::this_thread::sleep_for(end_time - read_boot_clock()); });
}

// Uses only the members of `context` that are constant or thread-safe.
LoadStatistics LoadThread::run_load(const RunContext& context, const LoadPlan& plan, LoadOptions options) {
  const Config& config = context.cluster.get_plan().config;
  if (context.options.is_distributed()) {
    loop_.set_coalescing_interval(kLoadCoalescingInterval);
  }
  // Hosts on loopback addresses would otherwise share the ephemeral ports of 127.0.0.1, too few for a storm.
  if (options.host.starts_with("127.")) {
    loop_.get_core().source_address = parse_numeric_address({options.host, 0});
  }
  HttpFaceApi faces(loop_, config, context.tokens);
  const Load load(loop_, context.scenario, plan, std::move(options), faces);
  const PeriodicTimer poll_timer(loop_, 100ms, [&] {
    const LoadStatistics& statistics = load.get_statistics();
    progress_.admitted_streams = statistics.admitted_streams;
    progress_.frames = statistics.published_frames;
    progress_.blank_frames =
        std::accumulate(statistics.blank_frames.begin(), statistics.blank_frames.end(), std::uint64_t{0});
    if (is_aborted_ || load.is_finished()) {
      loop_.stop();
    }
  });
  loop_.run();
  return load.get_statistics();
}

}  // namespace privacy_relay::bench
