// Counts how often a gateway would pass one person's embedding on to another person's face.
// Standard input has aligned photographs of different people, as 250 x 250 YUV 4:2:0 (such as one of each
// person in LFW). Each is followed by dissolves to each of the next kPartnerCount, which at 100% are cuts.
#include <fmt/format.h>

#include <cstdio>
#include <deque>

#include "gateway/face_tracker.h"

int main() {
  using namespace privacy_relay;
  using Samples = std::vector<std::uint8_t>;
  constexpr PictureSize kSize{250, 250};
  constexpr Box kFace{78, 68, 94, 120};
  constexpr std::size_t kPartnerCount = 20;
  constexpr std::array kPercentages = {10, 20, 30, 40, 50, 60, 70, 100};
  std::array<int, kPercentages.size()> followed_counts{};
  int pair_count = 0;
  std::deque<Samples> partners;
  Samples photograph(get_picture_bytes(kSize) - kPictureHeaderBytes);
  Samples blend(photograph.size());
  while (std::fread(photograph.data(), photograph.size(), 1, stdin) == 1) {
    const gateway::FaceTracker recognized(view_samples(ByteView(photograph), kSize), {.face = kFace});
    for (const Samples& partner : partners) {
      ++pair_count;
      for (std::size_t index = 0; index < kPercentages.size(); ++index) {
        const int share = kPercentages[index];
        std::ranges::transform(photograph, partner, blend.begin(), [share](int own, int other) {
          return (own * (100 - share) + other * share) / 100;
        });
        followed_counts[index] +=
            gateway::FaceTracker(recognized).follow_face(view_samples(ByteView(blend), kSize)) ? 1 : 0;
      }
    }
    partners.push_front(photograph);
    partners.resize(std::min(partners.size(), kPartnerCount));
  }
  for (std::size_t index = 0; index < kPercentages.size(); ++index) {
    fmt::print("{}% of another person: followed in {} of {} pairs\n", kPercentages[index],
               followed_counts[index], pair_count);
  }
}
