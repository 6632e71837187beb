#include "content/picture/mask.h"

#include <gtest/gtest.h>

#include "content/picture/drawing.h"
#include "content/transform/seeded_random.h"

namespace privacy_relay {
namespace {

constexpr PictureSize kSize = {320, 180};

// Noise in which no sample is near the mean, so that a copied sample differs from every obscured one.
Buffer create_noise(PictureSize size = kSize) {
  SeededRandom random(1);
  return create_picture({.size = size, .timestamp = 7s, .duration = 40ms},
                        [&](const MutablePictureView& picture) {
                          for (const auto& plane : picture.planes) {
                            std::generate_n(plane.data, plane.width * plane.height,
                                            [&] { return random.generate_below(2) * 255; });
                          }
                        });
}

// Returns the share of the samples in `box`, of all planes, that `mask` copies from the input.
double measure_visible_share(const Mask& mask, const Box& box) {
  const Buffer input = create_noise();
  const Buffer output = apply_mask(input.view(), mask);
  const PictureView before = view_picture(input.view()).crop(box);
  const PictureView after = view_picture(output.view()).crop(box);
  double equal_count = 0;
  for (std::size_t index = 0; index < before.planes.size(); ++index) {
    for (int y = 0; y < before.planes[index].height; ++y) {
      for (int x = 0; x < before.planes[index].width; ++x) {
        equal_count += before.planes[index].get_row(y)[x] == after.planes[index].get_row(y)[x] ? 1 : 0;
      }
    }
  }
  return equal_count / (1.5 * before.get_size().width * before.get_size().height);
}

TEST(MaskTest, DefaultShowsNothing) {
  EXPECT_EQ(measure_visible_share({}, {0, 0, 320, 180}), 0);
}

TEST(MaskTest, OnlyTheCreatorsEllipseIsVisible) {
  const Mask mask{.shown_faces = {{.outline = {100, 40, 80, 100}}}};
  EXPECT_EQ(measure_visible_share(mask, {116, 60, 48, 60}), 1);
  EXPECT_NEAR(measure_visible_share(mask, mask.shown_faces[0].outline), std::numbers::pi / 4, 0.01);
  EXPECT_NEAR(measure_visible_share(mask, {0, 0, 320, 180}) * 320 * 180,
              measure_visible_share(mask, mask.shown_faces[0].outline) * 80 * 100, 0.01);
}

TEST(MaskTest, CoverDoesNotDependOnThePixelsBelowIt) {
  const Mask mask{.shows_scene = true, .hidden_boxes = {{100, 40, 80, 100}}};
  const Buffer first = create_noise();
  const Buffer second =
      create_picture(parse_picture_header(first.view()).value(), [&](const MutablePictureView& picture) {
        scale_picture(view_picture(first.view()), picture);
        for (const Box& box : {Box{100, 60, 80, 60}, {120, 40, 40, 100}, {106, 46, 68, 88}}) {
          fill_picture(picture.crop(box), kGray);
        }
      });
  EXPECT_EQ(to_string_view(apply_mask(first.view(), mask).view()),
            to_string_view(apply_mask(second.view(), mask).view()));
}

TEST(MaskTest, StrangerInsideTheCreatorsEllipseStaysHidden) {
  const Box stranger{131, 81, 19, 19};
  const Mask mask{.shown_faces = {{.outline = {100, 40, 80, 100}}}, .strangers = {stranger}};
  EXPECT_EQ(measure_visible_share(mask, stranger), 0);
  EXPECT_EQ(measure_visible_share(mask, {120, 60, 40, 20}), 1);
}

TEST(MaskTest, HeldStrangerIsExcludedFromOnlyItsOwnEllipse) {
  const Box first{40, 60, 40, 40};
  const Box second{200, 60, 40, 40};
  const Mask mask{.shown_faces = {{.outline = add_margin(first, 0.5), .held_strangers = {first, second}},
                                  {.outline = add_margin(second, 0.5)}}};
  EXPECT_EQ(measure_visible_share(mask, first), 0);
  EXPECT_EQ(measure_visible_share(mask, second), 1);
}

TEST(MaskTest, BoxesAreHiddenUpToTheEdgesOfTheScene) {
  const Box first{-11, -11, 40, 40};
  const Box second{301, 161, 90, 90};
  const Mask mask{.shows_scene = true,
                  .hidden_boxes = {add_margin(first, 0.1), add_margin(second, 0.1), {999, 0, 9, 9}}};
  EXPECT_EQ(measure_visible_share(mask, first), 0);
  EXPECT_EQ(measure_visible_share(mask, second), 0);
  EXPECT_EQ(measure_visible_share(mask, {36, 0, 254, 180}), 1);
}

TEST(MaskTest, OutputHasTheHeaderOfTheInputAtAnySize) {
  for (const PictureSize size : {PictureSize{2, 2}, {4096, 2}, {2, 4096}, {6, 10}, {1080, 1920}}) {
    const Buffer output =
        apply_mask(create_noise(size).view(), {.shown_faces = {{.outline = {-5, -5, 50, 50}}}});
    const PictureHeader header = validate_picture(output.view()).value();
    EXPECT_EQ(header.size, size);
    EXPECT_EQ(header.timestamp, 7s);
    EXPECT_EQ(header.duration, 40ms);
  }
}

TEST(DrawingTest, SizeIsLimitedByArea) {
  EXPECT_EQ(limit_picture_size({1280, 720}, 360), (PictureSize{640, 360}));
  EXPECT_EQ(limit_picture_size({1080, 1920}, 720), (PictureSize{720, 1280}));
  EXPECT_EQ(limit_picture_size({1000, 1000}, 360), (PictureSize{480, 480}));
  EXPECT_EQ(limit_picture_size({301, 1}, 360), (PictureSize{300, 2}));
  EXPECT_EQ(limit_picture_size({16384, 8}, 1080), (PictureSize{4096, 2}));
}

}  // namespace
}  // namespace privacy_relay
