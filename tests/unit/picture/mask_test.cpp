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

// Returns the output after `box` of the input has been mirrored, which keeps the mean of every area around
// it.
Buffer apply_mask_after_mirroring(const Mask& mask, const Box& box) {
  const Buffer noise = create_noise();
  const Buffer input =
      create_picture(parse_picture_header(noise.view()).value(), [&](const MutablePictureView& picture) {
        scale_picture(view_picture(noise.view()), picture);
        for (const auto& plane : picture.crop(box).planes) {
          for (int y = 0; y < plane.height; ++y) {
            std::ranges::reverse(plane.get_row(y));
          }
        }
      });
  return apply_mask(input.view(), mask);
}

// True if the output depends on the detail in `box`, which must lie in one cell of each grid.
bool has_effect(const Mask& mask, const Box& box) {
  return to_string_view(apply_mask_after_mirroring(mask, box).view()) !=
         to_string_view(apply_mask(create_noise().view(), mask).view());
}

TEST(MaskTest, OnlyTheCreatorsEllipseHasDetail) {
  const Box outline{100, 40, 80, 100};
  const Mask mask{.shown_faces = {{.outline = outline}}};
  EXPECT_EQ(measure_visible_share(mask, {116, 60, 48, 60}), 1);
  EXPECT_LT(measure_visible_share(mask, outline), std::numbers::pi / 4);
  // The cells around the face have 8 and 24 pixels, and those of the scene 40 x 36.
  for (int index = 0; index < 40 * 15; ++index) {
    const Box box{index % 40 * 8, index / 40 * 12, 8, 12};
    if (intersect_boxes(box, outline).get_area() == 0 && index % 3 == 0) {
      EXPECT_FALSE(has_effect(mask, box)) << box.left << ", " << box.top;
    }
  }
}

TEST(MaskTest, NeckHasSmallerCellsThanTheSceneUnlessAStrangerIsThere) {
  // It spans two cells of the neck, and lies in one of the scene.
  const Box neck{120, 148, 40, 16};
  Mask mask{.shown_faces = {{.outline = {100, 10, 80, 100}}}};
  EXPECT_TRUE(has_effect(mask, neck));
  mask.strangers.push_back({110, 130, 60, 60});
  const auto get_color = [&](const Buffer& output) {
    return compute_mean_color(view_picture(output.view()).crop({120, 148, 8, 16}));
  };
  EXPECT_EQ(get_color(apply_mask_after_mirroring(mask, neck)),
            get_color(apply_mask(create_noise().view(), {})));
}

// A face that is missed there can be much larger than the creator's.
TEST(MaskTest, ShouldersHaveAtMostSixCellsAcross) {
  const Mask mask{.shown_faces = {{.outline = {132, 20, 36, 50}}}};
  for (const int left : {96, 120, 144, 168}) {
    EXPECT_FALSE(has_effect(mask, {left + (left == 144 ? 16 : 0), 112, left == 144 ? 8 : 24, 32})) << left;
  }
  EXPECT_TRUE(has_effect(mask, {128, 112, 32, 32}));
}

TEST(MaskTest, CoverDependsOnlyOnTheMeansOfAtMostSixCellsAcross) {
  // The small cover alone would have cells of 8 pixels, and the large one has 16.
  const Mask mask{.shows_scene = true, .hidden_boxes = {{120, 60, 30, 30}, {96, 32, 96, 112}}};
  for (int left = 96; left < 192; left += 16) {
    EXPECT_FALSE(has_effect(mask, {left, 56, 16, 64})) << left;
  }
  EXPECT_TRUE(has_effect(mask, {128, 56, 32, 64}));
  EXPECT_TRUE(has_effect(mask, {80, 60, 8, 60}));
}

TEST(MaskTest, HeldCoverOfALargeFaceBesideTheCreatorGetsNoFinerCells) {
  const Mask mask{.shows_scene = true,
                  .hidden_boxes = {{120, 0, 180, 180}},
                  .shown_faces = {{.outline = {80, 60, 48, 60}}}};
  // It lies in one cell of 16 pixels and in one of the scene's 40, and spans two of 8.
  EXPECT_FALSE(has_effect(mask, {160, 80, 16, 16}));
}

TEST(MaskTest, StrangerInsideTheCreatorsEllipseStaysHidden) {
  const Box stranger{131, 81, 19, 19};
  const Mask mask{.shown_faces = {{.outline = {100, 40, 80, 100}}}, .strangers = {stranger}};
  EXPECT_EQ(measure_visible_share(mask, stranger), 0);
  EXPECT_EQ(measure_visible_share(mask, {120, 56, 40, 20}), 1);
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
  EXPECT_EQ(measure_visible_share(mask, {42, 0, 240, 180}), 1);
}

TEST(MaskTest, OutputHasTheHeaderOfTheInputAtAnySize) {
  for (const PictureSize size :
       {PictureSize{2, 2}, {4096, 2}, {2, 4096}, {4096, 18}, {18, 4096}, {6, 10}, {1080, 1920}}) {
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
