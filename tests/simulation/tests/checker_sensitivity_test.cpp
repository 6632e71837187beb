// Each test breaks one promise in an otherwise healthy cluster, and expects the matching violation.
#include <gtest/gtest.h>

#include "protocol/client_messages.h"
#include "protocol/codec.h"
#include "simulation/randomized_run.h"

namespace privacy_relay::simulation {
namespace {

class CheckerSensitivityTest : public testing::Test {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    run.start_load();
    run.get_network().run_for(2s);
    ASSERT_EQ(run.get_violations().format_violations(), "");
  }

  // `modify` returns false to drop the message.
  void intercept_messages(MessageType type, std::function<bool(Message&)> modify) {
    run.set_send_interceptor([type, modify = std::move(modify)](
                                 const SimulatedRuntime& /*sender*/, const SimulatedRuntime& /*receiver*/,
                                 Message& message) { return message.type != type || modify(message); });
  }

  void expect_violation(Property property) {
    EXPECT_TRUE(
        run.get_network().run_until([&] { return run.get_violations().has_violation(property); }, 20s));
  }

  RandomizedRun run{1};
};

TEST_F(CheckerSensitivityTest, DetectsModifiedOutput) {
  intercept_messages(MessageType::kOutputFrame, [](Message& message) {
    if (message.body.size() > sizeof(OutputFrameHeader)) {
      message.body.mutable_view().back() ^= 1U;
    }
    return true;
  });
  expect_violation(Property::kNoLeak);
}

TEST_F(CheckerSensitivityTest, DetectsAStreamThatIsShownAfterItsSuccessorsPermit) {
  wire::AssignStream request;
  request.mutable_assignment()->mutable_placement()->set_stream_id(kCanaryIdBit - 1);
  request.mutable_assignment()->mutable_placement()->set_creator_id(
      to_integer(run.get_steady_creators().front().get_environment().creator));
  run.get_succession_checker().observe_message({MessageType::kAssignStream, serialize_proto(request)});
  expect_violation(Property::kSuccession);
}

TEST_F(CheckerSensitivityTest, DetectsADeniedStream) {
  intercept_messages(MessageType::kPlacementResponse, [](Message& message) {
    auto response = parse_proto<wire::PlacementResponse>(message).value();
    response.clear_placement();
    response.mutable_error()->set_code(wire::UNKNOWN_STREAM);
    message.body = serialize_proto(response);
    return true;
  });
  expect_violation(Property::kSuccession);
}

TEST_F(CheckerSensitivityTest, DetectsDroppedOutput) {
  intercept_messages(MessageType::kOutputFrame, [has_dropped = false](Message& /*message*/) mutable {
    return std::exchange(has_dropped, true);
  });
  expect_violation(Property::kOrder);
}

TEST_F(CheckerSensitivityTest, DetectsTrafficAfterFailedCanary) {
  // The relays keep using this worker, because only the checker considers its answers corrupt.
  run.get_quarantine_checker().set_corrupt(*run.get_cluster().get_node({NodeKind::kWorker, 0}).runtime, true);
  expect_violation(Property::kQuarantine);
}

TEST_F(CheckerSensitivityTest, DetectsStaleReference) {
  for (SimulatedCreator& creator : run.get_steady_creators()) {
    creator.get_environment().history.begin_write(/*is_deletion=*/true);
    creator.get_environment().history.acknowledge_write();
  }
  expect_violation(Property::kRegistration);
}

TEST_F(CheckerSensitivityTest, DetectsVisibleFrameAfterForceBlack) {
  for (SimulatedCreator& creator : run.get_steady_creators()) {
    creator.get_environment().forced_time = run.get_network().now();
  }
  expect_violation(Property::kOverride);
}

TEST_F(CheckerSensitivityTest, DetectsLostWrite) {
  run.check_shutdown();
  ASSERT_EQ(run.get_violations().format_violations(), "");
  SimulatedCreator& creator = run.get_steady_creators().front();
  creator.get_environment().history.begin_write(/*is_deletion=*/false);
  creator.get_environment().history.acknowledge_write();
  creator.check_registration();
  expect_violation(Property::kRegistration);
}

TEST_F(CheckerSensitivityTest, DetectsOverAdmission) {
  // The leader keeps counting half of the workers, because only the checker considers them corrupt.
  for (std::uint32_t index = 0; index < run.get_cluster().get_scenario().worker_count; index += 2) {
    run.get_admission_checker().set_corrupt(index, true);
  }
  run.get_network().run_for(4s);
  run.set_surge(true);
  expect_violation(Property::kAdmission);
}

TEST_F(CheckerSensitivityTest, DetectsStandbyWithoutTheStream) {
  intercept_messages(MessageType::kPong, [](Message& message) {
    message.body = {};
    return true;
  });
  run.check_standbys();
  EXPECT_TRUE(run.get_violations().has_violation(Property::kStandby));
}

TEST_F(CheckerSensitivityTest, DetectsSlowWrite) {
  run.get_cluster().get_store().faults.is_unavailable = true;
  run.check_write_latency();
  EXPECT_TRUE(run.get_violations().has_violation(Property::kWriteLatency));
}

TEST_F(CheckerSensitivityTest, DetectsStreamThatStaysBlack) {
  run.check_visibility("after the start");
  ASSERT_EQ(run.get_violations().format_violations(), "");
  intercept_messages(MessageType::kResult, [](Message& /*message*/) { return false; });
  run.check_visibility("after the start");
  EXPECT_TRUE(run.get_violations().has_violation(Property::kRecovery));
}

TEST_F(CheckerSensitivityTest, DetectsFailureToRecover) {
  run.get_cluster().kill_node({NodeKind::kRelay, 0});
  run.check_recovery();
  EXPECT_TRUE(run.get_violations().has_violation(Property::kLiveness));
}

}  // namespace
}  // namespace privacy_relay::simulation
