#include "gateway/face_tracker.h"

#include <gtest/gtest.h>

#include "content/detect/portraits.h"
#include "content/picture/drawing.h"

namespace privacy_relay::gateway {
namespace {

constexpr Box kTile{60, 40, 160, 160};

// `percentage` of the second portrait is blended into the first.
Buffer draw_scene(const Box& tile, int percentage = 0) {
  const auto draw = [&](Portrait portrait) {
    return create_picture({.size = {320, 240}}, [&](const MutablePictureView& picture) {
      fill_picture(picture, kGray);
      draw_portrait(portrait, picture, tile);
    });
  };
  Buffer scene = draw(Portrait::kFirst);
  const MutableByteView samples = scene.mutable_view().subspan(kPictureHeaderBytes);
  std::ranges::transform(
      samples, draw(Portrait::kSecond).view().subspan(kPictureHeaderBytes), samples.begin(),
      [&](int first, int second) { return (first * (100 - percentage) + second * percentage) / 100; });
  return scene;
}

class FaceTrackerTest : public testing::Test {
 protected:
  bool follow_face(const Box& tile, int percentage = 0) {
    return tracker.follow_face(view_picture(draw_scene(tile, percentage).view()));
  }

  Box face = get_portrait_face(kTile);
  FaceTracker tracker{view_picture(draw_scene(kTile).view()), {face, add_margin(face, 0.1)}};
};

TEST_F(FaceTrackerTest, MovesTheOutlineWithTheFaceForALimitedNumberOfFrames) {
  for (int index = 1; index <= FaceTracker::kMaxReuseCount; ++index) {
    ASSERT_TRUE(follow_face(move_box(kTile, 4 * index, 2 * index)));
    EXPECT_EQ(tracker.get_description().outline, move_box(add_margin(face, 0.1), 4 * index, 2 * index));
  }
  EXPECT_FALSE(tracker.follow_face(view_picture(draw_scene(move_box(kTile, 36, 18)).view())));
}

TEST_F(FaceTrackerTest, CutToAnotherPersonEndsTheReuse) {
  EXPECT_FALSE(follow_face(kTile, 100));
  EXPECT_FALSE(follow_face(kTile));
}

TEST_F(FaceTrackerTest, SlowDissolveEndsTheReuseWithinItsFirstTenth) {
  int percentage = 1;
  while (follow_face(kTile, percentage)) {
    ++percentage;
  }
  EXPECT_GT(percentage, 1);
  EXPECT_LT(percentage, FaceTracker::kMaxReuseCount);
}

TEST_F(FaceTrackerTest, FaceWithoutDetailOrBeyondTheEdgeIsNeverFollowed) {
  const Buffer scene = draw_scene(kTile);
  for (const Box& box : {Box{230, 10, 80, 80}, move_box(face, -200, 0)}) {
    EXPECT_FALSE(FaceTracker(view_picture(scene.view()), {box, box}).follow_face(view_picture(scene.view())));
  }
}

}  // namespace
}  // namespace privacy_relay::gateway
