#include "gateway/embedding_schedule.h"

#include <gmock/gmock.h>

namespace privacy_relay::gateway {
namespace {

constexpr Box kCreator{100, 100, 100, 100};
constexpr Box kStranger{400, 100, 100, 100};

class EmbeddingScheduleTest : public testing::Test {
 protected:
  bool is_selected(const Box& face, const FaceHint& hint) {
    schedule.apply_hint(hint, timestamp += 40ms);
    return std::ranges::count(schedule.select_tracks(timestamp), face, &FaceTrack::face) > 0;
  }

  // Returns in how many of the next 25 pictures, 40 ms apart, `face` is examined.
  int count_selections(const Box& face, const FaceHint& hint) {
    int count = 0;
    for (int index = 0; index < 25; ++index) {
      count += is_selected(face, hint) ? 1 : 0;
    }
    return count;
  }

  EmbeddingSchedule schedule;
  EmbeddingSchedule::Timestamp timestamp{};
};

TEST_F(EmbeddingScheduleTest, OnlyAFaceThatWasSimilarLatelyIsExaminedInEveryPicture) {
  const FaceHint hint{.faces = {kCreator, kStranger}, .similar_count = 1};
  EXPECT_EQ(count_selections(kStranger, hint), 4);
  EXPECT_EQ(count_selections(kCreator, hint), 25);
  EXPECT_EQ(count_selections(kCreator, {.faces = {kCreator}}), 25);
  EXPECT_NEAR(count_selections(kCreator, {.faces = {kCreator}}), 12.5, 0.5);
}

TEST_F(EmbeddingScheduleTest, TwinIsExaminedInEveryPictureSoThatBothStayHidden) {
  EXPECT_EQ(count_selections(kStranger, {.faces = {kCreator, kStranger}, .similar_count = 2}), 25);
}

TEST_F(EmbeddingScheduleTest, SimilarFaceKeepsItsPriorityWhileItWalksOrIsMissed) {
  ASSERT_TRUE(is_selected(kCreator, {.faces = {kCreator}, .similar_count = 1}));
  Box face = kCreator;
  for (int index = 0; index < 10; ++index) {
    face = move_box(face, 40, 0);
    EXPECT_TRUE(is_selected(face, {.faces = {face}})) << index;
  }
  EXPECT_TRUE(is_selected(face, {}));
}

TEST_F(EmbeddingScheduleTest, EachFaceOfACrowdIsExaminedInTurn) {
  const FaceHint hint{
      .faces = {kCreator, kStranger, move_box(kCreator, 0, 200), move_box(kStranger, 0, 200)}};
  for (const Box& face : hint.faces) {
    EXPECT_NEAR(count_selections(face, hint), 3.5, 0.5);
  }
}

TEST(FaceHintTest, SimilarFacesPrecedeLargerStrangers) {
  BoundMask mask{.regions = {.similar_faces = {kCreator}}};
  for (int index = 1; index <= 5; ++index) {
    mask.regions.mask.strangers.push_back({300 * index, 0, 100 + index, 100});
  }
  const FaceHint hint = create_face_hint(mask, {1920, 1080});
  EXPECT_EQ(hint.similar_count, 1U);
  EXPECT_THAT(hint.faces, testing::ElementsAre(kCreator, Box{1500, 0, 105, 100}, Box{1200, 0, 104, 100},
                                               Box{900, 0, 103, 100}));
}

}  // namespace
}  // namespace privacy_relay::gateway
