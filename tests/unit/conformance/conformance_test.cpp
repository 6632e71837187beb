#include "app/conformance/conformance.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>

#include "content/frame/frame.h"
#include "content/transform/stand_in.h"
#include "support/simulated_network.h"
#include "support/transform_names.h"
#include "worker/worker.h"

namespace privacy_relay {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<std::string> get_failures(const std::vector<CheckResult>& results) {
  EXPECT_THAT(results, testing::Not(IsEmpty()));
  std::vector<std::string> failures;
  for (const CheckResult& result : results) {
    if (!result.failure.empty()) {
      failures.push_back(result.name + ": " + result.failure);
    }
  }
  return failures;
}

// `Modify` changes the stand-in's output.
template <void (*Modify)(PrivacyRelayFrame, MutableByteView)>
bool process_and_modify(const void* face, PrivacyRelayFrame input, std::uint8_t* output_tiles) {
  get_stand_in_plugin().process_frame(face, input, output_tiles);
  Modify(input, {output_tiles, std::size_t{input.column_count} * input.row_count * kTileBytes});
  return true;
}

void add_call_count(PrivacyRelayFrame /*input*/, MutableByteView output) {
  static std::atomic<std::uint8_t> call_count;
  output[0] += ++call_count;
}

void add_row_count(PrivacyRelayFrame input, MutableByteView output) {
  output[0] += input.row_count - 1;
}

// Like a face detector, it acts only on the smooth, varied samples of a photograph that spans several rows.
void blur_photograph(PrivacyRelayFrame input, MutableByteView output) {
  const std::size_t row_bytes = input.column_count * kTileBytes;
  for (std::size_t offset = 0; offset + row_bytes < output.size(); offset += kTileBytes) {
    const auto is_smooth = [&](std::size_t start) {
      const ByteView row(input.tiles + start, kTileSideSamples);
      const auto [darkest, brightest] = std::ranges::minmax(row);
      return brightest > darkest && brightest - darkest < 30;
    };
    output[offset] += is_smooth(offset) && is_smooth(offset + row_bytes) ? 1 : 0;
  }
}

void overrun_output(PrivacyRelayFrame /*input*/, MutableByteView output) {
  *(output.data() + output.size()) = 1;
}

class PluginConformanceTest : public testing::Test {
 protected:
  std::vector<std::string> run_checks() { return get_failures(check_plugin(Transform(plugin), 1)); }

  PrivacyRelayPlugin plugin = get_stand_in_plugin();
};

TEST_F(PluginConformanceTest, ShippedTransformsPass) {
  for (const char* name : {kStandInName, kOpaqueV1Path}) {
    EXPECT_THAT(get_failures(check_plugin(Transform::load(name), 1)), IsEmpty()) << name;
  }
}

TEST_F(PluginConformanceTest, DetectsNondeterministicOutput) {
  plugin.process_frame = process_and_modify<add_call_count>;
  EXPECT_THAT(run_checks(), Contains(HasSubstr("not deterministic")));
}

TEST_F(PluginConformanceTest, DetectsOutputThatDecoysWouldChange) {
  plugin.process_frame = process_and_modify<add_row_count>;
  EXPECT_THAT(run_checks(), Contains(HasSubstr("decoys change the output")));
}

TEST_F(PluginConformanceTest, DetectsAModelThatKnownTilesNeverTrigger) {
  plugin.process_frame = process_and_modify<blur_photograph>;
  EXPECT_THAT(run_checks(), ElementsAre(HasSubstr("looks across tiles: in a frame of portraits")));
}

TEST_F(PluginConformanceTest, DetectsAWritePastTheOutput) {
  plugin.process_frame = process_and_modify<overrun_output>;
  EXPECT_THAT(run_checks(), Contains(HasSubstr("past the end")));
}

TEST_F(PluginConformanceTest, DetectsCanariesWithoutFaces) {
  plugin.create_known_tile = [](std::uint64_t seed, PrivacyRelayTileKind /*kind*/,
                                PrivacyRelayReference reference, std::uint8_t* input,
                                std::uint8_t* expected) {
    get_stand_in_plugin().create_known_tile(seed, PRIVACY_RELAY_TILE_BACKGROUND, reference, input, expected);
  };
  EXPECT_THAT(run_checks(), ElementsAre(HasSubstr("echoes passes a canary")));
}

TEST_F(PluginConformanceTest, DetectsAConstantReference) {
  plugin.create_reference = [](std::uint64_t /*seed*/, std::uint8_t* reference) {
    return get_stand_in_plugin().create_reference(0, reference);
  };
  EXPECT_THAT(run_checks(), Contains(HasSubstr("ignores its seed")));
}

TEST_F(PluginConformanceTest, DetectsACheckerThatSkipsTheLastRow) {
  plugin.check_frame = [](PrivacyRelayReference reference, PrivacyRelayFrame input,
                          const std::uint8_t* output) {
    --input.row_count;
    return check_stand_in_frame(reference, input, output);
  };
  EXPECT_THAT(run_checks(), ElementsAre(HasSubstr("check_frame() accepts")));
}

TEST_F(PluginConformanceTest, DetectsACheckerThatRejectsEverything) {
  plugin.check_frame = [](PrivacyRelayReference, PrivacyRelayFrame, const std::uint8_t*) { return false; };
  EXPECT_THAT(run_checks(), ElementsAre(HasSubstr("check_frame() rejects")));
}

std::vector<std::string> run_worker_checks(const char* worker_transform, const char* expected_transform,
                                           const worker::Fault& fault = {},
                                           const char* address = "worker:1") {
  SimulatedNetwork network;
  worker::Worker worker(network.add_node("worker", Role::kWorker),
                        {.listen_address = "worker:1",
                         .config = {.service_median = 13ms, .service_p99 = 26ms, .reference_load = 20ms},
                         .transform = Transform::load(worker_transform)},
                        {});
  worker.set_fault(fault);
  const auto run_until = [&](const std::function<bool()>& is_done, Duration timeout) {
    return network.run_until(is_done, timeout);
  };
  return get_failures(check_worker(network.add_node("relay", Role::kRelay), run_until, address,
                                   Transform::load(expected_transform)));
}

TEST(WorkerConformance, ShippedWorkerPasses) {
  for (const char* name : {kStandInName, kOpaqueV1Path}) {
    EXPECT_THAT(run_worker_checks(name, name), IsEmpty()) << name;
  }
}

TEST(WorkerConformance, DetectsEveryFaultThatChangesOrOmitsResults) {
  for (const worker::FaultMode mode :
       {worker::FaultMode::kStall, worker::FaultMode::kEcho, worker::FaultMode::kStale,
        worker::FaultMode::kGarbage, worker::FaultMode::kBitFlip, worker::FaultMode::kSkipFace,
        worker::FaultMode::kWrongReference}) {
    EXPECT_THAT(run_worker_checks(kStandInName, kStandInName, {.mode = mode, .probability = 0.2}),
                Contains(HasSubstr("output matches known answers")))
        << worker::kFaultModeNames[to_integer(mode)];
  }
}

TEST(WorkerConformance, ReportsAnotherVersionOrNoConnectionOnce) {
  EXPECT_THAT(run_worker_checks(kOpaqueV2Path, kOpaqueV1Path), ElementsAre(HasSubstr("opaque/1")));
  EXPECT_THAT(run_worker_checks(kStandInName, kStandInName, {}, "worker:2"),
              ElementsAre(HasSubstr("connection closed")));
}

}  // namespace
}  // namespace privacy_relay
