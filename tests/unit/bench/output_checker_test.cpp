#include "app/bench/output_checker.h"

#include <gtest/gtest.h>

#include <set>

namespace privacy_relay::bench {
namespace {

constexpr std::uint64_t kSeed = 7;
constexpr CreatorId kCreator{3};

class OutputCheckerTest : public testing::Test {
 protected:
  // Publishes one frame and returns its sequence number.
  std::uint64_t publish_frame() {
    identities_.push_back(history_.get_recent_identities(history_.get_acknowledged_index()));
    inputs_.push_back(stream_.create_next_frame());
    return inputs_.size() - 1;
  }

  [[nodiscard]] Buffer process_frame(std::uint64_t sequence, std::uint32_t write_index = 0) const {
    return generator_.create_output(sequence, identities_[sequence], history_.get_identity(write_index));
  }

  void deliver_frame(std::uint64_t sequence, const Buffer& payload) {
    checker_.check_frame({sequence, std::nullopt, {}, payload.view()});
  }

  // Publishes three frames and delivers their correct outputs in the order of `sequences`.
  void deliver_in_order(std::initializer_list<std::uint64_t> sequences) {
    for (int index = 0; index < 3; ++index) {
      publish_frame();
    }
    for (const std::uint64_t sequence : sequences) {
      deliver_frame(sequence, process_frame(sequence));
    }
    checker_.check_completeness();
  }

  void complete_write(bool is_deletion) {
    history_.begin_write(is_deletion);
    history_.acknowledge_write();
  }

  CreatorHistory history_{kSeed, kCreator};
  FrameGenerator generator_{StreamGroup{.max_stranger_count = 40}, kSeed, kCreator, KnownTransform::kStandIn};
  PlantedStream stream_{generator_, history_};
  Violations violations_;
  OutputChecker checker_{stream_, violations_};
  std::vector<Buffer> inputs_;
  std::vector<std::vector<Identity>> identities_;
};

TEST_F(OutputCheckerTest, AcceptsCorrectFramesInOrder) {
  deliver_in_order({0, 1, 2});
  EXPECT_EQ(violations_, Violations{});
}

TEST_F(OutputCheckerTest, DetectsLeakedFrame) {
  publish_frame();
  deliver_frame(0, inputs_[0]);
  EXPECT_EQ(violations_, Violations{.wrong_frames = 1});
}

TEST_F(OutputCheckerTest, DetectsDuplicatedFrame) {
  deliver_in_order({0, 1, 1, 2});
  EXPECT_EQ(violations_, Violations{.duplicate_frames = 1});
}

TEST_F(OutputCheckerTest, DetectsReorderedFrame) {
  deliver_in_order({0, 2, 1});
  EXPECT_EQ(violations_, Violations{.reordered_frames = 1});
}

TEST_F(OutputCheckerTest, DetectsMissingFrame) {
  deliver_in_order({0, 2});
  EXPECT_EQ(violations_, Violations{.missing_frames = 1});
}

TEST_F(OutputCheckerTest, DetectsMissingLastFrame) {
  deliver_in_order({0, 1});
  EXPECT_EQ(violations_, Violations{.missing_frames = 1});
}

TEST_F(OutputCheckerTest, DetectsReferenceThatWasReplaced) {
  complete_write(false);
  deliver_frame(0, process_frame(publish_frame(), 0));
  EXPECT_EQ(violations_, Violations{.stale_reference_frames = 1});
}

TEST_F(OutputCheckerTest, DetectsReferenceThatWasDeleted) {
  complete_write(true);
  deliver_frame(0, process_frame(publish_frame(), 0));
  EXPECT_EQ(violations_, Violations{.stale_reference_frames = 1});
}

TEST_F(OutputCheckerTest, DetectsDeletionThatWasReplaced) {
  complete_write(true);
  complete_write(false);
  deliver_frame(0, process_frame(publish_frame(), 1));
  EXPECT_EQ(violations_, Violations{.stale_reference_frames = 1});
}

TEST_F(OutputCheckerTest, AcceptsEitherVersionForFramesPublishedBeforeTheAcknowledgment) {
  publish_frame();
  history_.begin_write(false);
  publish_frame();
  history_.acknowledge_write();
  deliver_frame(0, process_frame(0, 1));
  deliver_frame(1, process_frame(1, 0));
  EXPECT_EQ(violations_, Violations{});
}

TEST_F(OutputCheckerTest, DetectsBlurredCreatorWithoutAnyWrite) {
  publish_frame();
  deliver_frame(0, generator_.create_output(0, identities_[0], std::nullopt));
  EXPECT_EQ(violations_, Violations{.wrong_frames = 1});
}

TEST_F(OutputCheckerTest, DetectsOutputOfAnotherFrame) {
  publish_frame();
  deliver_frame(0, process_frame(publish_frame()));
  EXPECT_EQ(violations_, Violations{.wrong_frames = 1});
}

TEST_F(OutputCheckerTest, DetectsFrameThatWasNeverPublished) {
  checker_.check_frame({0, BlackReason::kDeadline, {}, {}});
  EXPECT_EQ(violations_, Violations{.wrong_frames = 1});
}

TEST_F(OutputCheckerTest, DetectsAChangeOfAnyByte) {
  Buffer output = process_frame(publish_frame());
  for (std::uint8_t& byte : output.mutable_view()) {
    byte ^= 1U;
    ASSERT_EQ(stream_.check_content({0, std::nullopt, {}, output.view()}), ContentVerdict::kWrong);
    byte ^= 1U;
  }
}

TEST_F(OutputCheckerTest, AcceptsBlackOnlyWithoutPayloadAndWithItsOwnDimensions) {
  publish_frame();
  const Dimensions dimensions = generator_.get_dimensions(0);
  EXPECT_EQ(stream_.check_content({0, BlackReason::kDeadline, dimensions, {}}), ContentVerdict::kCorrect);
  EXPECT_EQ(stream_.check_content({0, BlackReason::kDeadline, {1, 1}, {}}), ContentVerdict::kWrong);
  EXPECT_EQ(stream_.check_content({0, BlackReason::kDeadline, dimensions, inputs_[0].view()}),
            ContentVerdict::kWrong);
}

TEST_F(OutputCheckerTest, CountsFramesThatTheClientLibraryRejected) {
  publish_frame();
  publish_frame();
  checker_.check_rejected_frame({0, std::nullopt, {}, inputs_[0].view()}, 1);
  checker_.check_rejected_frame({1, std::nullopt, {}, process_frame(1).view()}, 0);
  EXPECT_EQ(violations_, (Violations{.wrong_frames = 1, .duplicate_frames = 1, .reordered_frames = 1}));
}

TEST_F(OutputCheckerTest, EveryInputIsDifferent) {
  std::set<std::string_view> contents;
  for (int index = 0; index < 200; ++index) {
    contents.insert(to_string_view(inputs_[publish_frame()].view()));
  }
  EXPECT_EQ(contents.size(), 200);
}

}  // namespace
}  // namespace privacy_relay::bench
