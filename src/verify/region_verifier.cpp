#include "verify/region_verifier.h"

#include "base/mix_bits.h"
#include "detect/canary_scene.h"
#include "picture/drawing.h"

namespace privacy_relay::verify {
namespace {

constexpr std::uint32_t kQuorumSize = 2;
// Outlines of one face differ only by rounding. With less overlap than this, they are of different faces.
constexpr double kMinCreatorOverlap = 0.5;

// Returns the part of the creator's outline that every result shares, or nullopt if one of them dissents.
std::optional<Box> find_agreed_creator(const std::vector<Regions>& results) {
  std::optional<Box> agreed;
  for (const Regions& regions : results) {
    if (!regions.creator) {
      return std::nullopt;
    }
    const Box& outline = regions.creator->description.outline;
    if (agreed && compute_overlap(*agreed, outline) < kMinCreatorOverlap) {
      return std::nullopt;
    }
    agreed = intersect_boxes(agreed.value_or(outline), outline);
  }
  return agreed;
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
  Verification verification = bind_payload(
      stream, sequence,
      create_payload(
          get_scene_size(input), select_decoy_pattern(stream_secret, sequence),
          [&](const MutablePictureView& scene) { scale_picture(view_picture(input.view()), scene); }),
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
      stream, sequence, CanaryScene(detection_height_, secret_seed).draw_payload(), std::move(face));
  canary.secret_seed = secret_seed;
  return canary;
}

bool RegionVerifier::is_canary_correct(const Verification& canary, const Binding& claimed,
                                       const Buffer& output) const {
  const std::optional<Regions> regions = decode_result(output, *canary.face);
  return claimed == canary.binding && regions &&
         CanaryScene(detection_height_, canary.secret_seed)
             .is_correct(*regions, !canary.face->reference.empty());
}

PictureSize RegionVerifier::get_scene_size(const Buffer& input) const {
  return limit_picture_size(parse_picture_header(input.view()).value().size, detection_height_);
}

std::optional<Regions> RegionVerifier::decode_result(const Buffer& output, const Face& face) const {
  std::optional<Regions> regions = decode_regions(output.view(), model_.embedding_length);
  if (regions && regions->creator &&
      !model_.is_same_person(regions->creator->description.embedding,
                             model_.decode_reference(face.reference).value_or(Embedding()))) {
    return std::nullopt;
  }
  return regions;
}

std::optional<Regions> RegionVerifier::check_result(const Verification& verification,
                                                    const Buffer& output) const {
  std::optional<Regions> regions = decode_result(output, *verification.face);
  const DecoyPattern pattern = select_decoy_pattern(verification.secret_seed, verification.binding.sequence);
  return regions && remove_decoys(*regions, get_scene_size(verification.input), pattern) ? regions
                                                                                         : std::nullopt;
}

Mask RegionVerifier::compute_mask(const Verification& verification) {
  const PictureSize size = parse_picture_header(verification.input.view()).value().size;
  const auto scale_to_input = [&](const Box& box) {
    return scale_box(box, get_scene_size(verification.input), size);
  };
  std::vector<Regions> results;
  for (const Vote& vote : verification.votes) {
    results.push_back(check_result(verification, vote.output).value());
  }
  Mask mask{.shows_scene = policy_ == MaskingPolicy::kStrangers};
  if (const std::optional<Box> creator = find_agreed_creator(results)) {
    mask.creator = scale_to_input(*creator);
  }
  std::vector<Box> heads;
  for (const Regions& regions : results) {
    mask.shows_scene = mask.shows_scene && !regions.is_truncated;
    for (std::size_t index = 0; index < regions.faces.size(); ++index) {
      if (!mask.creator || index != regions.creator->face_index) {
        mask.strangers.push_back(scale_to_input(regions.faces[index]));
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
