#include "verify/region_verifier.h"

#include "base/mix_bits.h"
#include "detect/canary_scene.h"
#include "picture/drawing.h"

namespace privacy_relay::verify {
namespace {

constexpr std::uint32_t kQuorumSize = 2;
// Outlines of one face differ only by rounding. With less overlap than this, they are of different faces.
constexpr double kMinCreatorOverlap = 0.5;

// Returns the creator's outline in each result, or no outline if one of them dissents.
std::vector<Box> list_agreed_outlines(const std::vector<std::optional<FaceDescription>>& creators) {
  std::vector<Box> outlines;
  for (const std::optional<FaceDescription>& creator : creators) {
    if (!creator || compute_overlap(creators.front()->outline, creator->outline) < kMinCreatorOverlap) {
      return {};
    }
    outlines.push_back(creator->outline);
  }
  return outlines;
}

ChangedRegions list_changed_regions(const Mask& mask, PictureSize size) {
  const Box picture{0, 0, size.width, size.height};
  ChangedRegions regions;
  for (const Box& hidden : mask.shows_scene ? mask.hidden_boxes : std::vector{picture}) {
    if (const Box box = intersect_boxes(hidden, picture); box.get_area() > 0) {
      regions.add_rectangle({static_cast<std::uint16_t>(box.left), static_cast<std::uint16_t>(box.top),
                             static_cast<std::uint16_t>(box.get_right()),
                             static_cast<std::uint16_t>(box.get_bottom())});
    }
  }
  return regions;
}

}  // namespace

RegionVerifier::RegionVerifier(Detector& detector, const VideoConfig& config)
    : model_(detector.get_model()),
      version_(model_.get_version()),
      policy_(config.policy),
      detection_height_(static_cast<int>(config.detection_height)),
      canary_reference_(CanaryScene::enroll_creator(detector)) {}

Verification RegionVerifier::prepare_frame(StreamId stream, SequenceNumber sequence, Buffer input,
                                           FacePointer face, std::uint64_t secret_seed) {
  decoy_secret_ = decoy_secret_.value_or(secret_seed);
  const std::uint64_t stream_secret = mix_bits(*decoy_secret_ ^ to_integer(stream));
  const PictureView picture = view_picture(input.view());
  const auto draw_scene = [&](const MutablePictureView& canvas) {
    scale_picture(picture, canvas.crop(get_scene_box(picture.get_size())));
  };
  Verification verification =
      bind_payload(stream, sequence,
                   create_payload(get_canvas_size(picture.get_size(), detection_height_),
                                  select_decoy_pattern(stream_secret, sequence), draw_scene),
                   std::move(face));
  verification.input_hash = compute_hash(input.view());
  verification.input = std::move(input);
  verification.secret_seed = stream_secret;
  return verification;
}

Demand RegionVerifier::get_demand(const Verification& verification) const {
  return {.result_count = verification.votes.empty() ? kQuorumSize : 1, .quorum_size = kQuorumSize};
}

Verdict RegionVerifier::verify_result(Verification& verification, const AttemptResult& result) {
  if (result.binding != verification.binding || !check_result(verification, result.output)) {
    return reject_result(result);
  }
  verification.votes.push_back({.source = result.source, .output = result.output});
  if (result.source.failure_domain_hash == verification.votes.front().source.failure_domain_hash) {
    return {};
  }
  // Egress sees the hash of the published picture, not that of the payload.
  Binding binding = verification.binding;
  binding.input_hash = verification.input_hash;
  const Mask mask = compute_mask(verification);
  const ByteView input = verification.input.view();
  return {.frame = accept_output(binding, apply_mask(input, mask),
                                 list_changed_regions(mask, view_picture(input).get_size()))};
}

Verification RegionVerifier::prepare_canary(StreamId stream, SequenceNumber sequence, FacePointer face,
                                            std::uint64_t secret_seed) {
  Verification canary = bind_payload(
      stream, sequence,
      CanaryScene(detection_height_, secret_seed, policy_ == MaskingPolicy::kStrangers).draw_payload(),
      std::move(face));
  canary.secret_seed = secret_seed;
  return canary;
}

bool RegionVerifier::is_canary_correct(const Verification& canary, const Binding& claimed,
                                       const Buffer& output) const {
  const std::optional<Regions> regions = decode_regions(output.view(), model_.embedding_length);
  return claimed == canary.binding && regions &&
         CanaryScene(detection_height_, canary.secret_seed, policy_ == MaskingPolicy::kStrangers)
             .is_correct(*regions, canary.payload.view(), model_, canary.face->reference);
}

Box RegionVerifier::get_scene_box(PictureSize input_size) const {
  const PictureSize canvas = get_canvas_size(input_size, detection_height_);
  const double factor =
      std::min({1.0, 1.0 * canvas.width / input_size.width, 1.0 * canvas.height / input_size.height});
  const auto scale_side = [factor](int side) {
    return 2 * std::max(1, static_cast<int>(std::lround(side * factor / 2)));
  };
  return {0, 0, scale_side(input_size.width), scale_side(input_size.height)};
}

std::optional<Regions> RegionVerifier::check_result(const Verification& verification,
                                                    const Buffer& output) const {
  std::optional<Regions> regions = decode_regions(output.view(), model_.embedding_length);
  const DecoyPattern pattern = select_decoy_pattern(verification.secret_seed, verification.binding.sequence);
  const PictureSize canvas =
      get_canvas_size(view_picture(verification.input.view()).get_size(), detection_height_);
  return regions && remove_decoys(*regions, canvas, pattern) ? regions : std::nullopt;
}

Mask RegionVerifier::compute_mask(const Verification& verification) {
  const PictureSize size = parse_picture_header(verification.input.view()).value().size;
  const PictureView scene = view_picture(verification.payload.view()).crop(get_scene_box(size));
  const auto scale_to_input = [&](const Box& box) { return scale_box(box, scene.get_size(), size); };
  std::vector<Regions> results;
  std::vector<std::optional<FaceDescription>> creators;
  for (const Vote& vote : verification.votes) {
    results.push_back(check_result(verification, vote.output).value());
    creators.push_back(identify_creator(model_, results.back(), verification.face->reference, scene));
  }
  Mask mask{.shows_scene = policy_ == MaskingPolicy::kStrangers};
  std::ranges::transform(list_agreed_outlines(creators), std::back_inserter(mask.creator_outlines),
                         scale_to_input);
  std::vector<Box> heads;
  for (std::size_t index = 0; index < results.size(); ++index) {
    mask.shows_scene = mask.shows_scene && !results[index].is_truncated;
    for (const Box& face : results[index].faces) {
      const bool is_creator = !mask.creator_outlines.empty() && face == creators[index]->face;
      if (!is_creator && std::ranges::count(mask.strangers, scale_to_input(face)) == 0) {
        mask.strangers.push_back(scale_to_input(face));
        heads.push_back(get_head_box(mask.strangers.back()));
      }
    }
  }
  if (mask.shows_scene) {
    mask.hidden_boxes = history_.extend_boxes(verification.binding.stream, size, std::move(heads));
  }
  return mask;
}

}  // namespace privacy_relay::verify
