#include "simulation/simulated_face_client.h"

#include <utility>

#include "app/bench/load.h"
#include "controller/registry/registry.h"
#include "simulation/cpu_costs.h"

namespace privacy_relay::simulation {
namespace {

constexpr Duration kRequestLatency = 200us;
constexpr Duration kSilenceTimeout = 500ms;
constexpr Duration kRetryDelay = 50ms;

}  // namespace

void SimulatedFaceClient::write_face(CreatorId creator, std::string reference,
                                     std::optional<FaceVersion> expected_version,
                                     FaceResultCallback on_result) {
  FaceWrite write{.creator = creator,
                  .reference = std::move(reference),
                  .expected_version = expected_version.value_or(acknowledged_versions_[creator]),
                  .request_id = std::to_string(++write_count_)};
  start_call({.creator = creator,
              .execute =
                  [write = std::move(write)](registry::Registry& registry, FaceResultCallback on_attempt) {
                    registry.write_face(write, std::move(on_attempt));
                  },
              .on_result =
                  [this, creator, on_result = std::move(on_result)](FaceResult result) {
                    acknowledged_versions_[creator] = result.version;
                    on_result(std::move(result));
                  }});
}

void SimulatedFaceClient::read_face(CreatorId creator, FaceResultCallback on_result) {
  start_call({.creator = creator,
              .execute =
                  [creator](registry::Registry& registry, FaceResultCallback on_attempt) {
                    registry.read_face(creator, std::move(on_attempt));
                  },
              .on_result = std::move(on_result)});
}

bool SimulatedFaceClient::register_creators(SimulatedNetwork& network, const bench::Scenario& scenario,
                                            std::uint32_t creator_count) {
  constexpr std::uint32_t kBatchSize = 1024;
  constexpr Duration kBatchTimeout = 30s;
  const auto acknowledged_count = std::make_shared<std::uint32_t>(0);
  for (std::uint32_t index = 0; index < creator_count;) {
    is_importing_ = true;
    for (const std::uint32_t end_index = std::min(creator_count, index + kBatchSize); index < end_index;
         ++index) {
      write_face(bench::get_creator_id(index), bench::get_initial_reference(scenario, index), std::nullopt,
                 [acknowledged_count](const FaceResult& result) {
                   *acknowledged_count += result.status == FaceStatus::kOk ? 1 : 0;
                 });
    }
    is_importing_ = false;
    if (!network.run_until([&] { return *acknowledged_count == index; }, kBatchTimeout)) {
      return false;
    }
  }
  return true;
}

void SimulatedFaceClient::start_call(Call call) {
  call.cpu_cost = is_importing_ ? Duration{} : kFaceRequestCost;
  call.controller_index = cluster_.get_driver().generate_random() % bench::kControllerCount;
  start_attempt(std::make_shared<Call>(std::move(call)));
}

void SimulatedFaceClient::start_attempt(const std::shared_ptr<Call>& call) {
  const std::uint32_t attempt_count = ++call->attempt_count;
  call->controller_index = (call->controller_index + 1) % bench::kControllerCount;
  const std::uint32_t round_index = (attempt_count - 1) / bench::kControllerCount;
  SimulatedCluster& cell = *cells_.at(
      (to_integer(get_default_cell(get_shard(call->creator), cell_ids_)) + round_index) % cells_.size());
  SimulatedNode& node = cell.get_node({NodeKind::kController, call->controller_index});
  schedule_retry(call, attempt_count, node.controller ? kSilenceTimeout : kRetryDelay);
  node.runtime->post_task(kRequestLatency, [this, call, attempt_count, &node] {
    if (!node.controller) {
      return;
    }
    node.runtime->get_processor().consume_cpu_time(call->cpu_cost);
    call->execute(node.controller->get_registry(), [this, call, attempt_count](FaceResult result) {
      if (result.status == FaceStatus::kUnavailable) {
        schedule_retry(call, attempt_count, kRetryDelay);
        return;
      }
      cluster_.get_driver().post_task(kRequestLatency, [call, result = std::move(result)] {
        if (call->on_result) {
          std::exchange(call->on_result, nullptr)(result);
        }
      });
    });
  });
}

void SimulatedFaceClient::schedule_retry(const std::shared_ptr<Call>& call, std::uint32_t attempt_count,
                                         Duration delay) {
  cluster_.get_driver().post_task(delay, [this, call, attempt_count] {
    if (call->on_result && call->attempt_count == attempt_count) {
      start_attempt(call);
    }
  });
}

}  // namespace privacy_relay::simulation
