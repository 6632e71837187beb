#include "content/detect/face_reference.h"

#include <gmock/gmock.h>

#include "content/frame/frame.h"
#include "protocol/face_request.h"

namespace privacy_relay {
namespace {

using std::chrono::sys_seconds;

const FaceModel kModel{"first/1", 2, 0.5F};
constexpr sys_seconds kNow{1'800'000'000s};

// A unit vector of SFace's length, at `radians` in the plane of its first two axes.
Embedding create_direction(float radians) {
  Embedding embedding(get_sface_model().embedding_length);
  embedding[0] = std::cos(radians);
  embedding[1] = std::sin(radians);
  return embedding;
}

TEST(FaceReferenceTest, OnePhotographKeepsTheFormatOfEarlierReleases) {
  const std::uint64_t hash = compute_hash(to_bytes("first/1")).low;
  const std::string bytes =
      "EMB1" + std::string(reinterpret_cast<const char*>(&hash), 8) + std::string(8, '\0');
  EXPECT_EQ(encode_reference(kModel, {{0, 0}}), bytes);
  const FaceReference reference = decode_reference(bytes).value();
  EXPECT_TRUE(match_face(kModel, {0, 0}, reference, kNow));
  EXPECT_TRUE(match_face({"first/1+other/1", 2, 0.5F}, {0, 0}, reference, kNow));
  EXPECT_FALSE(match_face({"first/2", 2, 0.5F}, {0, 0}, reference, kNow));
}

TEST(FaceReferenceTest, MatchNamesTheNearestPersonUntilTheExpiry) {
  const FaceReference stored{
      kModel.get_id(),
      {{.embeddings = {{0, 0}, {5, 5}}}, {.guest_id = "guest", .expiry = kNow, .embeddings = {{0.5F, 0}}}}};
  const FaceReference reference = decode_reference(encode_reference(stored)).value();
  EXPECT_EQ(reference, stored);
  EXPECT_THAT(match_face(kModel, {5, 5.25F}, reference, kNow).value(), testing::FieldsAre("", 0.25F));
  EXPECT_THAT(match_face(kModel, {0.375F, 0}, reference, kNow - 1s).value(),
              testing::FieldsAre("guest", 0.125F));
  EXPECT_FALSE(match_face(kModel, {0.375F, 0}, reference, kNow)) << "an expired guest is not the creator";
  for (const Embedding& face : {Embedding{2.5F, 2.5F}, {NAN, 0}, {0}, {0, 0, 0}}) {
    EXPECT_FALSE(match_face(kModel, face, reference, kNow));
  }
}

TEST(FaceReferenceTest, SfaceMatchesTheMeanDirectionOfThePhotographs) {
  const FaceModel& model = get_sface_model();
  const std::vector photographs = {create_direction(-0.5F), create_direction(0.5F)};
  EXPECT_NEAR(model.compute_distance(create_direction(0), photographs), 0, 1e-6);
  const FaceReference zero_vector{model.get_id(), {{.embeddings = {Embedding(model.embedding_length)}}}};
  EXPECT_FALSE(match_face(model, create_direction(0), zero_vector, kNow));
}

Embedding join_views(float sharp_radians, float distant_radians) {
  Embedding views = create_direction(sharp_radians);
  std::ranges::copy(create_direction(distant_radians), std::back_inserter(views));
  return views;
}

TEST(FaceReferenceTest, SfaceMatchesTheNearerOfTwoStoredViews) {
  const FaceModel& model = get_sface_model();
  const FaceReference reference =
      decode_reference(encode_reference(model, {join_views(-0.1F, 2.9F), join_views(0.1F, 3.1F)})).value();
  for (const float radians : {0.0F, 3.0F}) {
    EXPECT_NEAR(match_face(model, create_direction(radians), reference, kNow).value().distance, 0, 1e-4);
  }
  EXPECT_FALSE(match_face(model, create_direction(1.2F), reference, kNow));
  EXPECT_TRUE(resembles_anyone(model, create_direction(1.2F), reference));
  EXPECT_FALSE(resembles_anyone(model, create_direction(1.5F), reference));
}

TEST(FaceReferenceTest, PhotographsOfDifferentPersonsAreFound) {
  EXPECT_FALSE(kModel.find_different_persons(std::vector<Embedding>{{0, 0}, {0.55F, 0}}));
  EXPECT_THAT(kModel.find_different_persons(std::vector<Embedding>{{0.5F, 0}, {0, 0}, {1, 0}}),
              testing::Optional(testing::Pair(1, 2)));
}

TEST(FaceReferenceTest, SixPersonsWithFivePhotographsFitTheRegistry) {
  const RegisteredPerson person{std::string(64, 'g'), kNow,
                                std::vector(kMaxPhotographCount, join_views(1, 2))};
  EXPECT_LE(encode_reference({get_sface_model().get_id(), std::vector(6, person)}).size(),
            kMaxReferenceBytes);
}

TEST(FaceReferenceTest, MalformedReferencesAreRefused) {
  const std::string bytes = encode_reference(kModel, {{0, 0}, {1, 1}});
  ASSERT_TRUE(decode_reference(bytes));
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode_reference(bytes.substr(0, size))) << size;
  }
  EXPECT_FALSE(decode_reference("EMB1" + std::string(13, 'x')));
  EXPECT_FALSE(decode_reference(encode_reference(kModel, {})));
  EXPECT_FALSE(
      decode_reference(encode_reference(kModel, std::vector(kMaxPhotographCount + 1, Embedding(2)))));
}

}  // namespace
}  // namespace privacy_relay
