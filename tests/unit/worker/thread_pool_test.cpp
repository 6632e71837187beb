#include "worker/thread_pool.h"

#include <latch>

#include "content/transform/stand_in.h"
#include "worker_fixture.h"

namespace privacy_relay::worker {
namespace {

constexpr std::ptrdiff_t kSlotCount = 3;

// Each call of the plugin blocks until all slots and the test have arrived.
std::optional<std::latch> arrival_latch;

bool process_frame_after_latch(const void* face, PrivacyRelayFrame input, std::uint8_t* output_tiles) {
  arrival_latch->arrive_and_wait();
  return get_stand_in_plugin().process_frame(face, input, output_tiles);
}

TEST_F(WorkerTest, RunsAPluginOnAllSlotsAtOnceWithoutBlockingTheEventLoop) {
  PrivacyRelayPlugin plugin = get_stand_in_plugin();
  plugin.process_frame = process_frame_after_latch;
  arrival_latch.emplace(kSlotCount + 1);

  std::mutex mutex;
  std::condition_variable has_completion;
  std::deque<std::function<void()>> completions;
  ThreadPool pool(kSlotCount, [&](std::function<void()> completion) {
    const std::lock_guard lock(mutex);
    completions.push_back(std::move(completion));
    has_completion.notify_one();
  });
  options.config = {.slot_count = kSlotCount};
  options.transform = Transform(plugin);
  options.executor = &pool;
  worker.emplace(network.add_node("worker", Role::kWorker), options, metrics);
  relay = connect_relay();
  relay->send_face(face);
  std::map<std::uint64_t, Buffer> expected_outputs;
  for (int index = 0; index < kSlotCount; ++index) {
    const std::uint64_t attempt_id = dispatch(1h);
    expected_outputs[attempt_id] = frame.expected_output;
  }
  const auto run_completion = [&] {
    std::unique_lock lock(mutex);
    has_completion.wait(lock, [&] { return !completions.empty(); });
    completions.front()();
    completions.pop_front();
  };
  network.run_for(1ms);
  run_completion();
  relay->receive_message(MessageType::kFaceLoaded);

  EXPECT_EQ(expect_result(dispatch(0ms), ResultStatus::kOverloaded).busy_slot_count, kSlotCount);
  arrival_latch->count_down();
  for (int index = 0; index < kSlotCount; ++index) {
    run_completion();
    const WorkerResult result = relay->receive_result();
    EXPECT_TRUE(are_equal(result.output, expected_outputs.at(result.header.attempt_id)));
  }
}

TEST_F(WorkerTest, TilesThatAPluginLeavesUnwrittenHoldNoEarlierFrame) {
  PrivacyRelayPlugin plugin = get_stand_in_plugin();
  plugin.process_frame = [](const void*, PrivacyRelayFrame, std::uint8_t*) { return true; };
  options.transform = Transform(plugin);
  start_worker();
  for (int count = 0; count < 3; ++count) {
    dispatch();
    const Buffer output = relay->receive_result().output;
    ASSERT_EQ(output.size(), frame.input.size());
    EXPECT_EQ(std::ranges::count(output.view().subspan(kFrameHeaderBytes), 0),
              output.size() - kFrameHeaderBytes);
  }
}

}  // namespace
}  // namespace privacy_relay::worker
