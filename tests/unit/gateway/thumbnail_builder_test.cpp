#include "gateway/thumbnail_builder.h"

#include <gmock/gmock.h>

#include "content/picture/drawing.h"
#include "content/transform/seeded_random.h"

namespace privacy_relay::gateway {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

constexpr PictureSize kSize{640, 360};
// Face i has this V sample plus i, and an embedding at kRadiansPerFace * i in the first two axes.
constexpr int kFirstFaceColor = 200;
constexpr int kFaceCount = 6;
constexpr float kRadiansPerFace = 0.4F;

int get_face_index(PrivacyRelayPicture picture, int x, int y) {
  return picture.v[y / 2 * (picture.width / 2) + x / 2] - kFirstFaceColor;
}

std::int32_t find_colored_faces(void* /*instance*/, PrivacyRelayPicture picture, PrivacyRelayBox* boxes,
                                std::int32_t /*capacity*/) {
  std::array<std::optional<PrivacyRelayBox>, kFaceCount> faces;
  for (int y = 0; y < picture.height; y += 2) {
    for (int x = 0; x < picture.width; x += 2) {
      if (const int index = get_face_index(picture, x, y); index >= 0 && index < kFaceCount) {
        const PrivacyRelayBox first = faces[index].value_or(PrivacyRelayBox{x, y});
        faces[index] = {first.left, first.top, x + 2 - first.left, y + 2 - first.top};
      }
    }
  }
  std::int32_t count = 0;
  for (const std::optional<PrivacyRelayBox>& face : faces) {
    if (face) {
      boxes[count++] = *face;
    }
  }
  return count;
}

// Its embeddings are compared as SFace's are.
constexpr PrivacyRelayDetector kColorDetector = {
    .abi_version = PRIVACY_RELAY_DETECTOR_ABI_VERSION,
    .create_instance = [](const char*, PrivacyRelayModelInfo* info, char*, std::size_t) -> void* {
      *info = {"sface/2+color/1", 2, 1};
      return info;
    },
    .destroy_instance = [](void*) {},
    .detect_faces = find_colored_faces,
    .compute_embedding =
        [](void*, PrivacyRelayPicture picture, PrivacyRelayBox box, float* embedding,
           PrivacyRelayBox* outline) {
          const float angle =
              kRadiansPerFace * static_cast<float>(get_face_index(picture, box.left, box.top));
          embedding[0] = std::cos(angle);
          embedding[1] = std::sin(angle);
          *outline = box;
          return true;
        }};

class ThumbnailBuilderTest : public testing::Test {
 protected:
  // `faces` has the box of each face index, or an empty one. Their noise changes, so no embedding is reused.
  ThumbnailHeader build_header(const std::vector<Box>& faces, const std::vector<Box>& similar_faces,
                               MaskingPolicy policy = MaskingPolicy::kCreatorOnly) {
    const Buffer picture =
        create_picture({.size = kSize, .timestamp = timestamp += 33ms}, [&](const MutablePictureView& view) {
          fill_picture(view, kGray);
          for (std::size_t index = 0; index < faces.size(); ++index) {
            fill_picture(view.crop(faces[index]),
                         {0, 128, static_cast<std::uint8_t>(kFirstFaceColor + index)});
          }
          std::generate_n(view.planes[0].data, kSize.width * kSize.height,
                          [&] { return random.generate_below(256); });
        });
    const FaceHint hint{kSize, similar_faces, embedder.get_detector().get_model().get_id(),
                        similar_faces.size()};
    const std::string thumbnail = builder.build_thumbnail(picture.view(), policy, {&hint, 1});
    return decode_thumbnail(Buffer::copy_from(to_bytes(thumbnail))).value().header;
  }

  // Returns the angle of the embedding, in face indices, if face `index` is at `box`.
  float measure_embedding(std::size_t index, const Box& box) {
    std::vector<Box> faces(index + 1);
    faces[index] = box;
    const Embedding embedding = build_header(faces, {box}).candidates.at(0).embedding;
    return std::atan2(embedding[1], embedding[0]) / kRadiansPerFace;
  }

  FaceEmbedder embedder{kColorDetector, {}};
  ThumbnailBuilder builder{embedder, kSize.height, 1};
  SeededRandom random{1};
  std::chrono::microseconds timestamp{};
};

TEST_F(ThumbnailBuilderTest, CreatorOnlyThumbnailHasTheFacesAroundEachCandidate) {
  const Box creator{100, 100, 100, 100};
  const std::vector<Box> faces = {creator, {140, 120, 20, 20}, {500, 100, 60, 60}};
  const ThumbnailHeader header = build_header(faces, {creator});
  EXPECT_THAT(header.candidates, ElementsAre(testing::Field(&FaceDescription::face, creator)));
  EXPECT_THAT(header.own_faces.value(), UnorderedElementsAre(creator, faces[1]));
  EXPECT_FALSE(build_header(faces, {creator}, MaskingPolicy::kStrangers).own_faces);
}

TEST_F(ThumbnailBuilderTest, FaceAtTheEdgeOfItsWindowIsACandidateOnlyInTheNextPicture) {
  const Box hint{100, 100, 100, 100};
  const Box creator = move_box(hint, 54, 0);
  EXPECT_TRUE(build_header({creator}, {hint}).candidates.empty());
  EXPECT_EQ(build_header({creator}, {hint}).candidates.size(), 1U);
}

TEST_F(ThumbnailBuilderTest, FourAdjacentFacesAreCandidatesAndEachIsFoundOnce) {
  const std::vector<Box> faces = {
      {100, 100, 80, 80}, {190, 100, 80, 80}, {280, 100, 80, 80}, {370, 100, 80, 80}};
  const ThumbnailHeader header = build_header(faces, faces);
  EXPECT_EQ(header.candidates.size(), 4U);
  EXPECT_THAT(header.own_faces.value(), testing::UnorderedElementsAreArray(faces));
}

TEST_F(ThumbnailBuilderTest, EmbeddingsOfASmallFaceAreAveragedButNotAcrossACut) {
  const Box face{100, 100, 48, 48};
  EXPECT_NEAR(measure_embedding(0, face), 0, 0.01);
  EXPECT_NEAR(measure_embedding(1, face), 0.5, 0.01);
  EXPECT_NEAR(measure_embedding(5, face), 5, 0.01);
}

TEST_F(ThumbnailBuilderTest, EmbeddingsOfALargeFaceAreNotAveraged) {
  const Box face{100, 100, 100, 100};
  EXPECT_NEAR(measure_embedding(0, face), 0, 0.01);
  EXPECT_NEAR(measure_embedding(1, face), 1, 0.01);
}

}  // namespace
}  // namespace privacy_relay::gateway
