#include "gateway/mask_gate.h"

#include <gmock/gmock.h>
#include <sys/mman.h>

#include "content/picture/drawing.h"
#include "foundation/base/file_descriptor.h"

namespace privacy_relay::gateway {
namespace {

constexpr StreamId kStream{7};
constexpr Box kCreatorFace{20, 20, 40, 40};
constexpr Box kStrangerFace{100, 20, 40, 40};

// What an encoder receives for one frame.
struct EncodedFrame {
  bool is_black = false;
  bool has_sound = false;
  bool shows_creator = false;
  bool shows_stranger = false;
  bool shows_scene = false;
  bool operator==(const EncodedFrame&) const = default;
};

constexpr EncodedFrame kBlackFrame{.is_black = true};
constexpr EncodedFrame kObscuredFrame{.has_sound = true};
constexpr EncodedFrame kCreatorFrame{.has_sound = true, .shows_creator = true};
constexpr EncodedFrame kSceneFrame{.has_sound = true, .shows_creator = true, .shows_scene = true};

class MaskGateTest : public testing::Test {
 protected:
  // Returns the correct mask of the new frame. Its even rows are 0, which masking never produces.
  BoundMask add_frame(bool shows_scene = false) {
    const Buffer picture = create_picture({.size = {160, 90}}, [](const MutablePictureView& view) {
      fill_picture(view, {200, 128, 128});
      for (int y = 0; y < 90; y += 2) {
        std::ranges::fill(view.planes[0].get_row(y), 0);
      }
    });
    const SequenceNumber sequence{frame_count++};
    const Hash128 hash{frame_count, 1};
    gate.add_frame(
        sequence,
        {{picture.view().begin(), picture.view().end()}, {{{.kind = CodecRecordKind::kSound}, {1, 2, 3, 4}}}},
        hash, now);
    const Mask mask{
        shows_scene, {kCreatorFace, kStrangerFace}, {{kCreatorFace, kCreatorFace}}, {kStrangerFace}};
    return {kStream, sequence, hash, {.mask = mask, .has_all_covers = shows_scene}};
  }

  EncodedFrame encode_next_frame(Duration queue_delay = {}) {
    const FileDescriptor file(memfd_create("encoder", 0));
    EXPECT_TRUE(gate.pop_frame(now).value().write_to_encoder(file.get(), now + queue_delay));
    lseek(file.get(), 0, SEEK_SET);
    CodecRecord record = read_codec_record(file.get()).value();
    const bool has_sound = record.header.kind == CodecRecordKind::kSound;
    record = has_sound ? read_codec_record(file.get()).value() : record;
    expiry = record.header.expiry;
    const PictureView picture = view_picture(record.bytes);
    const auto is_visible = [&](int x, int y) { return picture.planes[0].get_row(y)[x] == 0; };
    return {compute_mean_color(picture) == kBlack, has_sound, is_visible(40, 40), is_visible(120, 40),
            is_visible(80, 80)};
  }

  EncodedFrame complete_frame(const BoundMask& mask) {
    gate.resolve_frame(SequenceNumber{frame_count - 1}, mask, now);
    return encode_next_frame();
  }

  MaskGate gate{kStream};
  TimePoint now{1s};
  TimePoint expiry;
  std::uint64_t frame_count = 0;
};

TEST_F(MaskGateTest, FrameWaitsForItsMaskAndCarriesItsDeadline) {
  const BoundMask mask = add_frame();
  const TimePoint deadline = now + kFrameDeadline;
  now += 100ms;
  EXPECT_FALSE(gate.pop_frame(now));
  EXPECT_EQ(gate.get_next_deadline(), deadline);
  EXPECT_EQ(complete_frame(mask), kCreatorFrame);
  EXPECT_EQ(expiry, deadline);
  EXPECT_FALSE(gate.get_next_deadline());
}

TEST_F(MaskGateTest, MaskOfAnotherStreamSequenceOrInputYieldsBlack) {
  for (const auto corrupt :
       std::initializer_list<void (*)(BoundMask&)>{[](BoundMask& mask) { mask.stream = StreamId{8}; },
                                                   [](BoundMask& mask) { mask.sequence = mask.sequence + 1; },
                                                   [](BoundMask& mask) { ++mask.input_hash.high; }}) {
    BoundMask mask = add_frame();
    corrupt(mask);
    EXPECT_EQ(complete_frame(mask), kBlackFrame);
  }
}

TEST_F(MaskGateTest, MaskExpiresAtEveryStage) {
  BoundMask mask = add_frame();
  now += kFrameDeadline + 1ms;
  EXPECT_EQ(complete_frame(mask), kBlackFrame);

  mask = add_frame();
  gate.resolve_frame(mask.sequence, mask, now);
  now += kFrameDeadline + 1ms;
  EXPECT_EQ(encode_next_frame(), kBlackFrame);

  mask = add_frame();
  gate.resolve_frame(mask.sequence, mask, now);
  EXPECT_EQ(encode_next_frame(kFrameDeadline + 1ms), kBlackFrame);
}

TEST_F(MaskGateTest, FrameThatExpiresInTheGateHoldsNoPicture) {
  const BoundMask mask = add_frame();
  gate.resolve_frame(mask.sequence, mask, now);
  EXPECT_TRUE(gate.pop_frame(now + kFrameDeadline + 1ms).value().is_black());
}

TEST_F(MaskGateTest, BlackAnswerIsFinal) {
  const BoundMask mask = add_frame();
  gate.resolve_frame(mask.sequence, std::nullopt, now);
  EXPECT_EQ(complete_frame(mask), kBlackFrame);
}

TEST_F(MaskGateTest, FrameWithoutRegionsHidesTheNextTen) {
  for (int index = 0; index <= 10; ++index) {
    EXPECT_EQ(complete_frame(add_frame(true)), index < 10 ? kCreatorFrame : kSceneFrame) << index;
  }
  gate.resolve_frame(add_frame(true).sequence, std::nullopt, now);
  EXPECT_EQ(encode_next_frame(), kBlackFrame);
  for (int index = 0; index <= 10; ++index) {
    EXPECT_EQ(complete_frame(add_frame(true)), index < 10 ? kObscuredFrame : kSceneFrame) << index;
  }
}

TEST_F(MaskGateTest, LateMaskFillsTheGapInTheHistory) {
  const BoundMask late_mask = add_frame();
  now += kFrameDeadline;
  EXPECT_EQ(encode_next_frame(), kBlackFrame);
  const BoundMask mask = add_frame();
  now += 1ms;
  gate.resolve_frame(late_mask.sequence, late_mask, now);
  EXPECT_EQ(complete_frame(mask), kCreatorFrame);
}

TEST_F(MaskGateTest, CreatorWhoWalksBeforeTheFirstMatchIsNotHeldAsAStranger) {
  for (int step_count = 3; step_count > 0; --step_count) {
    BoundMask mask = add_frame();
    mask.regions = {{.strangers = {move_box(kCreatorFace, step_count * kCreatorFace.width / 5, 0)}}};
    EXPECT_EQ(complete_frame(mask), kObscuredFrame);
  }
  EXPECT_EQ(complete_frame(add_frame()), kCreatorFrame);
}

TEST_F(MaskGateTest, CoverOutlastsTheFaceByTenFrames) {
  for (int index = 0; index <= 10; ++index) {
    complete_frame(add_frame(true));
  }
  for (int index = 0; index <= 10; ++index) {
    BoundMask mask = add_frame(true);
    mask.regions.mask.hidden_boxes.pop_back();
    mask.regions.mask.strangers.clear();
    EXPECT_EQ(complete_frame(mask).shows_stranger, index == 10) << index;
  }
}

}  // namespace
}  // namespace privacy_relay::gateway
