// Arbitrary bytes as a picture, and as a worker's regions for a picture of an arbitrary size.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstdlib>

#include "content/detect/decoy_band.h"
#include "content/picture/drawing.h"
#include "content/picture/mask.h"

namespace privacy_relay {
namespace {

void fuzz_regions(ByteView bytes, PictureSize size, std::uint64_t secret) {
  const Buffer input = create_picture(
      {.size = size}, [](const MutablePictureView& picture) { fill_picture(picture, kBlack); });
  const PictureSize scene_size = limit_picture_size(size, 36);
  const DecoyPattern pattern = select_decoy_pattern(secret % 3 == 0 ? get_sface_model() : get_dlib_model(),
                                                    secret, SequenceNumber{secret});
  const Buffer payload = create_payload(
      scene_size, pattern, SearchMode::kUpright,
      [&](const MutablePictureView& scene) { scale_picture(view_picture(input.view()), scene); });
  Mask mask{.shows_scene = secret % 2 == 0};
  if (std::optional<Regions> regions = decode_regions(bytes, 1)) {
    if (to_string_view(bytes) != encode_regions(*regions)) {
      std::abort();
    }
    (void)remove_decoys(*regions, scene_size, pattern);
    for (const Box& face : regions->faces) {
      mask.strangers.push_back(scale_box(face, scene_size, size));
      mask.hidden_boxes.push_back(get_head_box(mask.strangers.back()));
    }
    const FaceModel model{"fuzz/1", 1, 1};
    (void)identify_creator(model, *regions, encode_reference(model, {{0}}), view_picture(payload.view()));
    for (const FaceDescription& candidate : regions->candidates) {
      mask.shown_faces.push_back({scale_box(candidate.outline, scene_size, size)});
    }
  }
  if (!validate_picture(payload.view()) || !validate_picture(apply_mask(input.view(), mask).view())) {
    std::abort();
  }
}

}  // namespace
}  // namespace privacy_relay

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace privacy_relay;
  if (parse_picture_header({data, size})) {
    (void)apply_mask({data, size}, {});
  }
  FuzzedDataProvider provider(data, size);
  const int width = 2 * provider.ConsumeIntegralInRange(1, 128);
  const int height = 2 * provider.ConsumeIntegralInRange(1, 128);
  const auto secret = provider.ConsumeIntegral<std::uint8_t>();
  fuzz_regions(provider.ConsumeRemainingBytes<std::uint8_t>(), {width, height}, secret);
  return 0;
}
