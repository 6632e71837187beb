// Corrupts messages in transit in a simulated cluster that carries streams and face writes. This reaches
// every message handler of the controller, registry, relay, worker and client library in a live state.
// No node may crash or hang, and nothing that workers send may cause a wrong output.
#include <fuzzer/FuzzedDataProvider.h>
#include <google/protobuf/io/coded_stream.h>

#include <cstdlib>
#include <list>
#include <map>

#include "simulation/simulated_creator.h"

namespace privacy_relay::simulation {
namespace {

constexpr std::size_t kMaxMutationCount = 8;
constexpr std::uint32_t kCreatorCount = 2;

std::string encode_varint(std::uint64_t value) {
  std::array<std::uint8_t, 10> bytes{};
  return {bytes.data(), google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(value, bytes.data())};
}

std::uint64_t consume_integer(FuzzedDataProvider& input) {
  return input.PickValueInArray<std::uint64_t>({input.ConsumeIntegral<std::uint8_t>(), UINT32_MAX, INT64_MAX,
                                                UINT64_MAX, input.ConsumeIntegral<std::uint64_t>()});
}

// Appended to a protobuf body, a field replaces a scalar, extends a list or is merged into a submessage.
std::string consume_field(FuzzedDataProvider& input, int depth = 0) {
  const std::uint64_t tag = input.ConsumeIntegralInRange<std::uint64_t>(1, 15) << 3U;
  const int kind = input.ConsumeIntegralInRange(0, depth < 3 ? 3 : 2);
  if (kind == 0) {
    return encode_varint(tag) + encode_varint(consume_integer(input));
  }
  if (kind == 1) {
    const std::uint64_t value = consume_integer(input);
    return encode_varint(tag | 1U) + std::string(reinterpret_cast<const char*>(&value), sizeof(value));
  }
  const std::string content =
      kind == 2 ? input.ConsumeRandomLengthString(64) : consume_field(input, depth + 1);
  return encode_varint(tag | 2U) + encode_varint(content.size()) + content;
}

// Changes `repeat_count` messages of one type, after `skip_count` unchanged ones.
class Mutation {
 public:
  explicit Mutation(FuzzedDataProvider& input)
      : type_index_(input.ConsumeIntegralInRange<std::size_t>(0, 63)),
        skip_count_(input.PickValueInArray({0, 0, 1, 2, 5, 20, 60})),
        repeat_count_(input.PickValueInArray({1, 1, 3, 30})),
        kind_(input.PickValueInArray({Kind::kAppend, Kind::kAppend, Kind::kOverwrite, Kind::kTruncate})),
        offset_(input.ConsumeIntegral<std::uint8_t>()),
        bytes_(kind_ == Kind::kAppend ? consume_field(input) : input.ConsumeRandomLengthString(16)) {}

  // Types are numbered in the order of their first use. Returns true if `message` was changed.
  bool apply_to(std::size_t type_index, Message& message) {
    if (type_index != type_index_ || skip_count_-- > 0 || repeat_count_-- <= 0) {
      return false;
    }
    std::string body(to_string_view(message.body.view()));
    const std::size_t offset = offset_ % (body.size() + 1);
    if (kind_ == Kind::kAppend) {
      body += bytes_;
    } else {
      body.replace(offset, kind_ == Kind::kOverwrite ? bytes_.size() : body.size(), bytes_);
    }
    message.body = Buffer::copy_from(to_bytes(body));
    return true;
  }

 private:
  enum class Kind : std::uint8_t { kAppend, kOverwrite, kTruncate };

  std::size_t type_index_;
  int skip_count_;
  int repeat_count_;
  Kind kind_;
  std::size_t offset_;
  std::string bytes_;
};

// Returns the number of verified frames.
std::uint64_t run_load(SimulatedNetwork& network, SimulatedCluster& cluster, ViolationLog& violations,
                       SimulatedFaceClient& faces, NodeId restarted_node) {
  bench::Random random({1});
  ClientContext context{network, cluster, random, violations, [](TimePoint) {}, /*is_steady=*/true};
  const bench::StreamGroup group{.frames_per_second = 20, .mean_frame_bytes = 1024, .max_stranger_count = 1};
  std::list<SimulatedCreator> creators;
  for (std::uint32_t index = 0; index < kCreatorCount; ++index) {
    creators.emplace_back(context, faces, 1, index, group).set_publishing(true);
  }
  network.run_for(500ms);
  creators.front().write_face();
  network.run_for(200ms);
  cluster.restart_node(restarted_node);
  creators.back().write_face();
  network.run_for(1s);
  creators.front().set_publishing(false);
  network.run_for(500ms);
  return context.frame_counts.verified;
}

void run_cluster(FuzzedDataProvider& input) {
  const NodeId restarted_node{
      input.PickValueInArray({NodeKind::kRelay, NodeKind::kController, NodeKind::kWorker}),
      input.ConsumeIntegralInRange<std::uint32_t>(0, 1)};
  std::vector<Mutation> mutations;
  while (input.remaining_bytes() > 0 && mutations.size() < kMaxMutationCount) {
    mutations.emplace_back(input);
  }
  std::map<MessageType, std::size_t> type_indices;
  bool has_corrupted_trusted_sender = false;
  SimulatedNetwork network;
  network.set_send_interceptor([&](const SimulatedRuntime& sender, const SimulatedRuntime&,
                                   Message& message) {
    const std::size_t type_index = type_indices.try_emplace(message.type, type_indices.size()).first->second;
    for (Mutation& mutation : mutations) {
      if (mutation.apply_to(type_index, message) && sender.get_role() != Role::kWorker) {
        has_corrupted_trusted_sender = true;
      }
    }
    return true;
  });

  bench::Scenario scenario{.seed = 1};
  scenario.relay_count = scenario.worker_count = scenario.failure_domain_count = 2;
  SimulatedCluster cluster(network, scenario);
  SimulatedFaceClient faces(cluster);
  ViolationLog violations;
  const bool is_ready =
      faces.register_creators(network, scenario, kCreatorCount) && cluster.start_data_plane();
  const std::uint64_t verified_count =
      is_ready ? run_load(network, cluster, violations, faces, restarted_node) : 0;
  // The control: without it, a cluster that carries no frames would pass.
  if (mutations.empty() && verified_count == 0) {
    std::abort();
  }
  if (!has_corrupted_trusted_sender &&
      (violations.has_violation(Property::kNoLeak) || violations.has_violation(Property::kRegistration))) {
    std::abort();
  }
}

}  // namespace
}  // namespace privacy_relay::simulation

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  spdlog::set_level(spdlog::level::off);
  FuzzedDataProvider input(data, size);
  privacy_relay::simulation::run_cluster(input);
  return 0;
}
