#include "gateway/face_tracker.h"

#include <libyuv/scale.h>

#include <numeric>

namespace privacy_relay::gateway {
namespace {

constexpr float kMinCorrelation = 0.98F;
// In luma steps. A tenth of a dissolve changes the local means by more, also where the details still
// correlate.
constexpr float kMaxMeanChange = 1;
constexpr int kMeanRadius = 2;
// In luma steps. Below it a patch is mostly noise.
constexpr float kMinDeviation = 2;
// The first step of the search is this fraction of the face's width, which is about one sample of the patch.
constexpr int kFirstStepDivisor = 24;
constexpr int kMaxMovesPerStep = 4;

}  // namespace

FaceTracker::FaceTracker(const PictureView& picture, FaceDescription description)
    : description_(std::move(description)), recognized_patch_(extract_patch(picture, description_.face)) {}

FaceTracker::Patch FaceTracker::extract_patch(const PictureView& picture, const Box& face) {
  constexpr int kPaddedSide = kPatchSide + 2 * kMeanRadius;
  const auto& luma = picture.planes[0];
  Patch patch{};
  if (face.get_area() <= 0 || !contains_box({0, 0, luma.width, luma.height}, face)) {
    return patch;
  }
  std::array<std::uint8_t, std::size_t{kPaddedSide} * kPaddedSide> samples{};
  libyuv::ScalePlane(&luma.get_row(face.top)[face.left], luma.stride, face.width, face.height, samples.data(),
                     kPaddedSide, kPaddedSide, kPaddedSide, libyuv::kFilterBox);
  constexpr int kWindowSide = 2 * kMeanRadius + 1;
  for (int y = 0; y < kPatchSide; ++y) {
    for (int x = 0; x < kPatchSide; ++x) {
      int sum = 0;
      for (int row = y; row < y + kWindowSide; ++row) {
        sum = std::accumulate(&samples[row * kPaddedSide + x], &samples[row * kPaddedSide + x] + kWindowSide,
                              sum);
      }
      const float mean = static_cast<float>(sum) / (kWindowSide * kWindowSide);
      patch.local_means[y * kPatchSide + x] = mean;
      patch.details[y * kPatchSide + x] =
          static_cast<float>(samples[(y + kMeanRadius) * kPaddedSide + x + kMeanRadius]) - mean;
    }
  }
  auto& details = patch.details;
  const float norm = std::sqrt(std::inner_product(details.begin(), details.end(), details.begin(), 0.0F));
  const float factor = norm >= kMinDeviation * kPatchSide ? 1 / norm : 0;
  std::ranges::transform(details, details.begin(), [factor](float value) { return value * factor; });
  return patch;
}

bool FaceTracker::follow_face(const PictureView& picture) {
  if (++reuse_count_ > kMaxReuseCount) {
    return false;
  }
  const auto correlate = [&](const Box& face) {
    const Patch patch = extract_patch(picture, face);
    return std::inner_product(patch.details.begin(), patch.details.end(), recognized_patch_.details.begin(),
                              0.0F);
  };
  Box best = description_.face;
  float best_correlation = correlate(best);
  for (int step = std::max(1, best.width / kFirstStepDivisor); step > 0; step /= 2) {
    for (int move_count = 0; move_count < kMaxMovesPerStep; ++move_count) {
      const Box center = best;
      for (const auto& [left, top] : {std::pair(-step, 0), {step, 0}, {0, -step}, {0, step}}) {
        const Box moved = move_box(center, left, top);
        if (const float correlation = correlate(moved); correlation > best_correlation) {
          best = moved;
          best_correlation = correlation;
        }
      }
      if (best == center) {
        break;
      }
    }
  }
  const auto means = extract_patch(picture, best).local_means;
  const float change_sum =
      std::inner_product(means.begin(), means.end(), recognized_patch_.local_means.begin(), 0.0F, std::plus(),
                         [](float mean, float recognized_mean) { return std::abs(mean - recognized_mean); });
  if (best_correlation < kMinCorrelation || change_sum > kMaxMeanChange * means.size()) {
    reuse_count_ = kMaxReuseCount;
    return false;
  }
  const Box previous = std::exchange(description_.face, best);
  description_.outline = move_box(description_.outline, best.left - previous.left, best.top - previous.top);
  return true;
}

}  // namespace privacy_relay::gateway
