#include "content/detect/region_history.h"

#include <gtest/gtest.h>

namespace privacy_relay {
namespace {

constexpr StreamId kStream{1};
constexpr PictureSize kSize{1280, 720};
constexpr Box kFace{500, 200, 160, 200};
// Those of SFace.
constexpr float kMinMatchSimilarity = 0.483F;
constexpr float kMaxDissimilarSimilarity = 0.25F;

class DissolveTest : public testing::Test {
 protected:
  // Adds a picture whose only face has `similarity` to the creator's.
  bool is_shown(float similarity, const Box& face = kFace) {
    FrameMask frame{.face_version = face_version};
    if (similarity >= kMinMatchSimilarity) {
      frame.mask.shown_faces.push_back({.outline = face, .face = face, .similarity = similarity});
    } else {
      frame.mask.strangers.push_back(face);
      (similarity < kMaxDissimilarSimilarity ? frame.dissimilar_faces : frame.similar_faces).push_back(face);
    }
    const SequenceNumber sequence{picture_count++};
    std::ignore = history.expect_boxes(kStream, sequence);
    history.record_mask(kStream, sequence, kSize, frame, true);
    return !history.add_held_regions(kStream, sequence, kSize, frame).shown_faces.empty();
  }

  int count_shown_pictures(float similarity, int count) {
    int shown_count = 0;
    for (int index = 0; index < count; ++index) {
      shown_count += is_shown(similarity) ? 1 : 0;
    }
    return shown_count;
  }

  // A blend that the recognizer matches until the stranger has 63% of it.
  static float compute_similarity(float stranger_share) {
    return 0.8F * (1 - stranger_share * stranger_share);
  }

  RegionHistory history;
  FaceVersion face_version{1};
  std::uint64_t picture_count = 0;
};

TEST_F(DissolveTest, BlendIsHiddenFromItsMiddleInBothDirections) {
  for (const int length : {3, 5, 10, 30, 60}) {
    count_shown_pictures(0, 40);
    for (int step = length; step >= 0; --step) {
      const float share = static_cast<float>(step) / static_cast<float>(length);
      EXPECT_FALSE(is_shown(compute_similarity(share)) && share >= 0.5F) << length << ", " << step;
    }
    EXPECT_GE(count_shown_pictures(0.8F, 40), 30);
    for (int step = 0; step <= length; ++step) {
      const float share = static_cast<float>(step) / static_cast<float>(length);
      EXPECT_FALSE(is_shown(compute_similarity(share)) && share >= 0.5F) << length << ", " << step;
    }
  }
}

TEST_F(DissolveTest, TurnedHeadIsShownOnceItRestsOrTurnsBack) {
  EXPECT_EQ(count_shown_pictures(0.8F, 20), 20);
  EXPECT_TRUE(is_shown(0.72F));
  EXPECT_EQ(count_shown_pictures(0.6F, 20), 10);
  EXPECT_FALSE(is_shown(0.4F));
  EXPECT_TRUE(is_shown(0.8F));
}

TEST_F(DissolveTest, LateBlendThatMatchesAgainIsNoNewPose) {
  count_shown_pictures(0.8F, 20);
  count_shown_pictures(0.4F, 15);
  EXPECT_FALSE(is_shown(0.5F));
}

TEST_F(DissolveTest, CreatorIsShownAtOnceAfterACutOrAnOcclusion) {
  count_shown_pictures(0.1F, 5);
  EXPECT_EQ(count_shown_pictures(0.6F, 40), 40);
}

TEST_F(DissolveTest, FirstMatchIsShownAfterADistantFaceOrAStrangerElsewhere) {
  EXPECT_FALSE(is_shown(0.1F, move_box(kFace, 400, 0)));
  const Box distant_face{500, 200, 40, 50};
  EXPECT_FALSE(is_shown(0.1F, distant_face));
  EXPECT_TRUE(is_shown(0.5F, distant_face));
}

TEST_F(DissolveTest, SimilaritiesToAnEarlierRegistrationDoNotCount) {
  for (const float earlier_similarity : {0.0F, 0.9F}) {
    count_shown_pictures(earlier_similarity, 20);
    face_version = FaceVersion{to_integer(face_version) + 1};
    EXPECT_TRUE(is_shown(0.6F));
  }
}

}  // namespace
}  // namespace privacy_relay
