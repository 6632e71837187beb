// `witness` with a transform that has no checker.
#include "support/transform_names.h"
#include "unit/dispatch/dispatch_fixture.h"

namespace privacy_relay::dispatch {
namespace {

enum class Fault : std::uint8_t {
  kNone,
  kMissesStranger,  // Leaves the real stranger unprocessed and no decoy, and fails every canary.
  kSkipsOneTile,    // The same, in only one of the two copies of that stranger.
  kEchoesOddFrames,
};

class FaultyProcessor final : public worker::FrameProcessor {
 public:
  explicit FaultyProcessor(const Fault& fault) : fault_(fault) {}

  [[nodiscard]] TransformVersion get_version() const override { return transform_.get_version(); }
  [[nodiscard]] LoadedFace load_face(std::string_view reference) const override {
    return transform_.load_face(reference);
  }
  [[nodiscard]] std::size_t get_max_output_bytes(std::size_t input_bytes) const override {
    return input_bytes;
  }
  [[nodiscard]] std::unique_ptr<worker::OutputCorrupter> create_corrupter(
      std::uint64_t /*seed*/) const override {
    return nullptr;
  }

  [[nodiscard]] std::optional<std::size_t> process_frame(const void* face, ByteView input,
                                                         MutableByteView output) const override {
    EXPECT_TRUE(transform_.process_frame(face, input, output));
    const std::string_view text = to_string_view(input);
    const std::size_t offset = text.find(std::string(16, 'b'));
    const bool is_canary = offset == std::string_view::npos;
    if (fault_ == Fault::kMissesStranger || fault_ == Fault::kSkipsOneTile) {
      const std::size_t second_offset =
          fault_ == Fault::kMissesStranger ? text.rfind(std::string(16, 'b')) : offset;
      for (const std::size_t copy_offset : {offset, second_offset}) {
        const std::size_t index = is_canary ? 0 : (copy_offset - kFrameHeaderBytes) / kTileBytes;
        std::ranges::copy(get_tile(input, index), get_tile(output, index).begin());
      }
      write_frame_header(output, parse_dimensions(input).value());
    } else if (fault_ == Fault::kEchoesOddFrames &&
               text.find(std::string(kTileBytes, 1)) != std::string_view::npos) {
      std::ranges::copy(input, output.begin());
    }
    return output.size();
  }

 private:
  Transform transform_ = Transform::load(kOpaqueV1Path);
  const Fault& fault_;
};

class HoldCanaryTest : public DispatchTest {
 protected:
  void SetUp() override {
    config.transforms = {kOpaqueV1Path};
    start_cluster(faults.size(), VerifierKind::kWitness);
  }

  void configure_worker(worker::WorkerOptions& options) override {
    options.processor = std::make_shared<FaultyProcessor>(faults.at(workers.size()));
  }

  [[nodiscard]] std::uint32_t report_dispatches_per_frame() const {
    wire::PoolReport report;
    dispatcher->fill_pool_report(report);
    return report.quorum_size();
  }

  std::array<Fault, 6> faults{};
};

TEST_F(HoldCanaryTest, NoFrameLeaksWhenAFaultBeginsOnSomeWorkers) {
  for (int index = 0; index < 30; ++index) {
    const std::uint64_t previous_count = verified_count;
    stream_frames(40);
    ASSERT_GT(verified_count, previous_count);
    std::fill_n(faults.begin() + index % 4, 3, Fault::kMissesStranger);
    // The two frames can be on different workers. DispatchTest fails if one shows its stranger.
    stream_frames(2, 0ms);
    faults = {};
    network.run_for(3s);
  }
}

TEST_F(HoldCanaryTest, OneWrongAnswerQuarantinesItsWorker) {
  bool has_failed = false;
  network.set_send_interceptor([&](const auto& /*sender*/, const auto& /*receiver*/, Message& message) {
    const auto header =
        message.type == MessageType::kResult ? parse_header<ResultHeader>(message) : std::nullopt;
    if (header && is_canary_id(header->binding.stream) && header->attempt_id < kCanaryIdBit &&
        !std::exchange(has_failed, true)) {
      message.body = Buffer::copy_from(message.body.view().first(sizeof(ResultHeader)));
    }
    return true;
  });
  stream_frames(10);
  network.set_send_interceptor(nullptr);
  EXPECT_EQ(count_all_quarantines(*relay), 1);
  EXPECT_GE(verified_count, 9U);
}

TEST_F(HoldCanaryTest, AdmissionCountsTheCanariesAtEveryFrameRate) {
  EXPECT_EQ(report_dispatches_per_frame(), 3U);
  stream_frames(100);
  EXPECT_EQ(verified_count, 100U);
  EXPECT_NEAR(metrics.add_counter("hold_canaries_total", "").Value(), 102, 2);
  EXPECT_EQ(report_dispatches_per_frame(), 3U);
  stream_frames(1000, 1200us);
  EXPECT_EQ(report_dispatches_per_frame(), 3U);
  EXPECT_GE(metrics.add_counter("hold_canaries_total", "").Value(), verified_count);
  EXPECT_EQ(verified_count, 1100U);
}

TEST_F(HoldCanaryTest, InputThatIsWrongOnlyInSomeFramesSuspendsEachWorkerAtMostOnce) {
  faults.fill(Fault::kEchoesOddFrames);
  for (std::uint64_t index = 0; index < 40; ++index) {
    route->submit_frame(SequenceNumber{index}, create_stranger_frame(index % 2),
                        relay_node.now() + kFrameDeadline);
    network.run_for(200ms);
  }
  EXPECT_EQ(verified_count, 20U);
  EXPECT_LE(count_suspensions(), faults.size());
}

}  // namespace
}  // namespace privacy_relay::dispatch
