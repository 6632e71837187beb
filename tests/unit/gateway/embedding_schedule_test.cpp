#include "gateway/embedding_schedule.h"

#include <gtest/gtest.h>

namespace privacy_relay::gateway {
namespace {

constexpr Box kCreator{100, 100, 100, 100};
constexpr Box kStranger{400, 100, 100, 100};

class EmbeddingScheduleTest : public testing::Test {
 protected:
  // Returns in how many of the next 25 pictures, 40 ms apart, `face` may get an embedding.
  int count_embeddings(const Box& face, const std::vector<Box>& shown_faces,
                       const std::vector<FaceDescription>& candidates = {}) {
    int count = 0;
    for (int index = 0; index < 25; ++index) {
      schedule.start_picture(timestamp += 40ms, shown_faces);
      count += schedule.needs_embedding(face) ? 1 : 0;
      schedule.finish_picture({"test/1", 1, 1}, candidates);
    }
    return count;
  }

  EmbeddingSchedule schedule;
  EmbeddingSchedule::Timestamp timestamp{};
};

TEST_F(EmbeddingScheduleTest, OnlyAFaceThatWasShownLatelyIsEmbeddedInEveryPicture) {
  EXPECT_EQ(count_embeddings(kStranger, {kCreator}), 4);
  EXPECT_EQ(count_embeddings(kCreator, {kCreator}), 25);
  EXPECT_EQ(count_embeddings(kCreator, {}), 25);
  EXPECT_NEAR(count_embeddings(kCreator, {}), 12.5, 0.5);
}

TEST_F(EmbeddingScheduleTest, SimilarFacesAreEmbeddedInEveryPictureSoThatBothStayHidden) {
  EXPECT_EQ(count_embeddings(kStranger, {kCreator}, {{.embedding = {0}}, {.embedding = {1}}}), 25);
  EXPECT_EQ(count_embeddings(kStranger, {kCreator}, {{.embedding = {0}}, {.embedding = {2}}}), 4);
}

}  // namespace
}  // namespace privacy_relay::gateway
