#include <gmock/gmock.h>

#include "content/detect/detector.h"
#include "content/detect/portraits.h"
#include "content/picture/drawing.h"

namespace privacy_relay {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// Boxes in the lower half of a 640 x 360 photograph are false, and get no outline.
constexpr PrivacyRelayBox kFace = {20, 20, 120, 120};
std::vector<PrivacyRelayBox> reported_boxes;

// Its embedding is the left edge of the box.
constexpr PrivacyRelayDetector kScriptedDetector = {
    .abi_version = PRIVACY_RELAY_DETECTOR_ABI_VERSION,
    .create_instance = [](const char*, PrivacyRelayModelInfo* info, char*, std::size_t) -> void* {
      *info = {"scripted/1", 1, 0.5F};
      return info;
    },
    .destroy_instance = [](void*) {},
    .detect_faces =
        [](void*, PrivacyRelayPicture, PrivacyRelayBox* boxes, std::int32_t) {
          return static_cast<std::int32_t>(std::ranges::copy(reported_boxes, boxes).out - boxes);
        },
    .compute_embedding =
        [](void*, PrivacyRelayPicture picture, PrivacyRelayBox box, float* embedding,
           PrivacyRelayBox* outline) {
          *embedding = static_cast<float>(box.left);
          *outline = box.top < picture.height / 2 ? box : PrivacyRelayBox{};
          return true;
        }};

// The photograph has a portrait around kFace, which has been reduced to `detail_side` pixels and enlarged.
Embedding enroll_boxes(std::vector<PrivacyRelayBox> boxes, int detail_side = 160, int scale = 1) {
  reported_boxes = std::move(boxes);
  const Buffer portrait = create_picture({.size = {detail_side, detail_side}}, [&](const auto& picture) {
    draw_portrait(Portrait::kFirst, picture, {0, 0, detail_side, detail_side});
  });
  const Buffer photograph = create_picture({.size = {640 * scale, 360 * scale}}, [&](const auto& picture) {
    fill_picture(picture, kGray);
    scale_picture(view_picture(portrait.view()), picture.crop({0, 0, 160 * scale, 160 * scale}));
  });
  Detector detector(kScriptedDetector, {});
  return detector.describe_only_face(photograph.view()).embedding;
}

void expect_refusal(const std::vector<PrivacyRelayBox>& boxes, const char* cause, int detail_side = 160) {
  EXPECT_THAT([&] { enroll_boxes(boxes, detail_side); }, ThrowsMessage<std::runtime_error>(HasSubstr(cause)));
}

TEST(EnrollmentTest, FalseBoxesAndDistantBystandersDoNotCount) {
  EXPECT_EQ(enroll_boxes({{300, 200, 150, 150}, kFace, {500, 200, 90, 90}, {400, 20, 50, 50}}),
            Embedding{20});
}

TEST(EnrollmentTest, PhotographNeedsExactlyOneSubject) {
  expect_refusal({}, "shows 0 faces");
  expect_refusal({kFace, {400, 20, 70, 70}}, "shows 2 faces");
  expect_refusal({kFace, {300, 200, 250, 250}}, "in the foreground");
  expect_refusal({kFace, {300, 20, 250, 250}}, "shows 2 faces");
}

TEST(EnrollmentTest, FaceInALargePhotographIsDetectedInAReducedCopy) {
  EXPECT_EQ(enroll_boxes({kFace}, 160, 3), Embedding{60});
}

TEST(EnrollmentTest, SmallOrBlurredFaceIsRefused) {
  expect_refusal({{50, 50, 60, 60}}, "too small or blurred");
  expect_refusal({kFace}, "too small or blurred", 16);
}

}  // namespace
}  // namespace privacy_relay
