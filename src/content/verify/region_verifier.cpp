#include "content/verify/region_verifier.h"

#include <numeric>

#include "content/detect/canary_scene.h"
#include "content/picture/drawing.h"
#include "foundation/base/mix_bits.h"

namespace privacy_relay::verify {
namespace {

constexpr std::uint32_t kQuorumSize = 2;
// Outlines of one face differ only by rounding. With less overlap than this, they are of different faces.
constexpr double kMinCreatorOverlap = 0.5;
// For the 200 pictures a second that an event loop admits, at 15 ms each.
constexpr std::size_t kRecognitionThreadCount = 4;

bool is_canary(const Verification& verification) {
  return verification.input.empty() && !verification.payload.empty();
}

bool has_quorum(const Verification& verification) {
  return std::ranges::any_of(verification.votes, [&](const Vote& vote) {
    return vote.source.failure_domain_hash != verification.votes.front().source.failure_domain_hash;
  });
}

SearchMode select_search_mode(MaskingPolicy policy) {
  return policy == MaskingPolicy::kStrangers ? SearchMode::kAllOrientations : SearchMode::kUpright;
}

bool has_own_canary(const Verification& verification) {
  return std::ranges::any_of(verification.votes, &Vote::has_canary);
}

// Returns the creator's outline in each result, or no outline if one of them dissents.
std::vector<Box> list_agreed_outlines(const std::vector<std::optional<CreatorMatch>>& creators) {
  std::vector<Box> outlines;
  for (const std::optional<CreatorMatch>& creator : creators) {
    if (!creator || compute_overlap(creators.front()->outline, creator->outline) < kMinCreatorOverlap) {
      return {};
    }
    outlines.push_back(creator->outline);
  }
  return outlines;
}

std::optional<CreatorMatch> find_same_candidate(const Regions& regions,
                                                const std::optional<CreatorMatch>& match) {
  for (const FaceDescription& candidate : regions.candidates) {
    if (match && compute_overlap(candidate.face, match->face) >= kMinCreatorOverlap) {
      return CreatorMatch{candidate, match->distance};
    }
  }
  return std::nullopt;
}

// Holding any other stranger would hide a creator who moves to where that stranger was.
std::vector<Box> list_strangers_in_front(const Mask& mask) {
  std::vector<Box> strangers;
  std::ranges::copy_if(mask.strangers, std::back_inserter(strangers), [&](const Box& face) {
    return mask.creator_outlines.empty() ||
           2 * intersect_boxes(face, mask.creator_outlines.front()).get_area() > face.get_area();
  });
  return strangers;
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

std::shared_ptr<const Disclosure> describe_disclosure(const Mask& mask, float distance) {
  Disclosure disclosure{.shows_scene = mask.shows_scene};
  if (!mask.creator_outlines.empty()) {
    const std::vector<Box>& outlines = mask.creator_outlines;
    disclosure.faces.push_back(
        {.outline = std::accumulate(outlines.begin(), outlines.end(), outlines.front(), intersect_boxes),
         .distance = distance});
  }
  return std::make_shared<Disclosure>(std::move(disclosure));
}

}  // namespace

RegionVerifier::RegionVerifier(Detector& detector, const VideoConfig& config,
                               std::shared_ptr<RegionHistory> history)
    : model_(detector.get_model()),
      version_(model_.get_version()),
      policy_(config.policy),
      detection_height_(static_cast<int>(config.detection_height)),
      canary_reference_(CanaryScene::enroll_creator(detector)),
      history_(std::move(history)),
      recognition_pool_(detector.get_plugin(), config.model_directory,
                        model_.embedding_length > 0 ? kRecognitionThreadCount : 0) {}

Verification RegionVerifier::prepare_frame(StreamId stream, SequenceNumber sequence, Buffer input,
                                           FacePointer face, std::uint64_t secret_seed) {
  decoy_secret_ = decoy_secret_.value_or(secret_seed);
  const std::uint64_t stream_secret = mix_bits(*decoy_secret_ ^ to_integer(stream));
  const PictureView picture = view_picture(input.view());
  const MaskingPolicy policy =
      parse_picture_header(input.view()).value().is_creator_only ? MaskingPolicy::kCreatorOnly : policy_;
  const auto draw_scene = [&](const MutablePictureView& canvas) {
    scale_picture(picture, canvas.crop(get_scene_box(picture.get_size())));
  };
  Verification verification = bind_payload(
      stream, sequence,
      create_payload(get_canvas_size(picture.get_size(), detection_height_),
                     select_decoy_pattern(stream_secret, sequence), select_search_mode(policy), draw_scene),
      std::move(face));
  verification.input_hash = compute_hash(input.view());
  verification.input = std::move(input);
  verification.secret_seed = stream_secret;
  verification.may_show_scene = policy == MaskingPolicy::kStrangers;
  verification.pending_token = history_->expect_boxes(stream, sequence);
  return verification;
}

Demand RegionVerifier::get_demand(const Verification& verification) const {
  if (is_canary(verification)) {
    return {.result_count = verification.votes.empty() ? 1U : 0U};
  }
  const std::uint32_t domain_count =
      has_quorum(verification) ? kQuorumSize : std::min<std::size_t>(verification.votes.size(), 1);
  return {.result_count = kQuorumSize - domain_count,
          .quorum_size = kQuorumSize,
          .needs_own_canary = verification.may_show_scene && !has_own_canary(verification)};
}

Verdict RegionVerifier::verify_result(Verification& verification, const AttemptResult& result) {
  const bool is_correct =
      is_canary(verification)
          ? is_canary_correct(verification, result.binding, result.output)
          : result.binding == verification.binding && check_result(verification, result.output);
  if (!is_correct) {
    return reject_result(result);
  }
  verification.votes.push_back({.source = result.source, .output = result.output});
  if (verification.votes.size() == 1 && !is_canary(verification)) {
    start_recognition(verification, check_result(verification, result.output).value());
  }
  if (!has_quorum(verification) && !is_canary(verification)) {
    history_->record_first_faces(verification.binding.stream, verification.binding.sequence,
                                 view_picture(verification.input.view()).get_size(),
                                 list_faces(verification));
  }
  return {.frame = release_frame(verification, result.start_time, false)};
}

std::optional<VerifiedFrame> RegionVerifier::release_frame(const Verification& verification,
                                                           TimePoint /*now*/, bool is_near_deadline) {
  // Near the deadline, an unfinished recognition only hides the creator.
  if (!has_quorum(verification) ||
      (verification.recognition && !verification.recognition->is_done && !is_near_deadline)) {
    return std::nullopt;
  }
  Binding binding = verification.binding;
  const ByteView input = verification.input.view();
  const PictureSize size = view_picture(input).get_size();
  auto [mask, creator] = compute_mask(verification);
  const Box& creator_face = creator.face;
  // Workers that skip faces still find the decoys. Only a canary shows that a list of faces is complete.
  history_->record_boxes(binding.stream, binding.sequence,
                         {size, mask.hidden_boxes, list_strangers_in_front(mask),
                          !mask.creator_outlines.empty(), creator_face, verification.may_show_scene},
                         !verification.may_show_scene || has_own_canary(verification));
  const bool needs_history = verification.may_show_scene || !mask.creator_outlines.empty();
  if (needs_history && !is_near_deadline && history_->has_pending_picture(binding.stream, binding.sequence)) {
    return std::nullopt;
  }
  if (history_->has_unknown_strangers(binding.stream, binding.sequence)) {
    mask.creator_outlines.clear();
  }
  if (needs_history) {
    history_->abandon_pending_pictures(binding.stream, binding.sequence);
  }
  std::ranges::copy(history_->list_held_strangers(binding.stream, binding.sequence, size, creator_face),
                    std::back_inserter(mask.strangers));
  if (verification.may_show_scene) {
    std::optional<std::vector<Box>> held_boxes =
        history_->list_held_boxes(binding.stream, binding.sequence, size);
    mask.shows_scene = mask.shows_scene && held_boxes;
    mask.hidden_boxes = mask.shows_scene ? std::move(*held_boxes) : std::vector<Box>();
  }
  // Egress sees the hash of the published picture, not that of the payload.
  binding.input_hash = verification.input_hash;
  return accept_output(binding, apply_mask(input, mask), list_changed_regions(mask, size), std::nullopt,
                       describe_disclosure(mask, creator.distance));
}

Verification RegionVerifier::prepare_canary(StreamId stream, SequenceNumber sequence, FacePointer face,
                                            std::uint64_t secret_seed) {
  return bind_canary(stream, sequence, std::move(face), secret_seed, select_search_mode(policy_));
}

Verification RegionVerifier::prepare_hold_canary(StreamId stream, SequenceNumber sequence, FacePointer face,
                                                 std::uint64_t secret_seed) {
  // Without a reference, only the boxes of a result are judged.
  face = std::make_shared<Face>(Face{face->creator, face->version, ""});
  return bind_canary(stream, sequence, std::move(face), secret_seed, SearchMode::kUprightWithoutCandidates);
}

Verification RegionVerifier::bind_canary(StreamId stream, SequenceNumber sequence, FacePointer face,
                                         std::uint64_t secret_seed, SearchMode mode) const {
  Verification canary = bind_payload(
      stream, sequence,
      CanaryScene(detection_height_, secret_seed, policy_ == MaskingPolicy::kStrangers).draw_payload(mode),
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

std::vector<Box> RegionVerifier::list_faces(const Verification& verification) const {
  const PictureSize size = view_picture(verification.input.view()).get_size();
  const Box scene = get_scene_box(size);
  std::vector<Box> faces;
  for (const Vote& vote : verification.votes) {
    const Regions regions = check_result(verification, vote.output).value();
    for (const Box& face : regions.faces) {
      faces.push_back(scale_box(face, {scene.width, scene.height}, size));
    }
  }
  return faces;
}

std::optional<CreatorMatch> RegionVerifier::find_creator(const Verification& verification,
                                                         const Regions& regions,
                                                         const FaceModel& model) const {
  const Box scene_box = get_scene_box(view_picture(verification.input.view()).get_size());
  return identify_creator(model, regions, verification.face->reference,
                          view_picture(verification.payload.view()).crop(scene_box));
}

const FaceModel& RegionVerifier::get_reference_model(const Verification& verification) const {
  const std::optional<FaceReference> reference = decode_reference(verification.face->reference);
  const FaceModel* model = reference ? model_.find_model(reference->model_id) : nullptr;
  return model != nullptr ? *model : model_;
}

void RegionVerifier::start_recognition(Verification& verification, const Regions& regions) {
  const FaceModel& model = get_reference_model(verification);
  std::vector<Box> faces;
  if (&model != &model_) {
    std::ranges::transform(regions.candidates, std::back_inserter(faces), &FaceDescription::face);
  } else if (const std::optional<CreatorMatch> creator = find_creator(verification, regions, model_)) {
    faces.push_back(creator->face);
  }
  if (!faces.empty()) {
    verification.recognition =
        recognition_pool_.start_job(verification.payload.view(), std::move(faces), model.get_id());
  }
}

std::pair<Mask, CreatorMatch> RegionVerifier::compute_mask(const Verification& verification) const {
  const PictureSize size = parse_picture_header(verification.input.view()).value().size;
  const PictureView scene = view_picture(verification.payload.view()).crop(get_scene_box(size));
  const auto scale_to_input = [&](const Box& box) { return scale_box(box, scene.get_size(), size); };
  // Cooperating workers can return the creator's embedding for any box, so the relay's own result must agree
  // too.
  Regions own_regions;
  if (verification.recognition && verification.recognition->is_done) {
    own_regions.candidates = verification.recognition->results;
  }
  const FaceModel& reference_model = get_reference_model(verification);
  const std::optional<CreatorMatch> own_match = find_creator(verification, own_regions, reference_model);
  std::vector<Regions> results;
  std::vector<std::optional<CreatorMatch>> creators;
  for (const Vote& vote : verification.votes) {
    results.push_back(check_result(verification, vote.output).value());
    // Workers' embeddings say nothing about a face that is registered with another model.
    creators.push_back(&reference_model == &model_ ? find_creator(verification, results.back(), model_)
                                                   : find_same_candidate(results.back(), own_match));
  }
  creators.push_back(own_match);
  Mask mask{.shows_scene = verification.may_show_scene};
  std::ranges::transform(list_agreed_outlines(creators), std::back_inserter(mask.creator_outlines),
                         scale_to_input);
  const auto add_unique = [](std::vector<Box>& boxes, const Box& box) {
    if (std::ranges::count(boxes, box) == 0) {
      boxes.push_back(box);
    }
  };
  for (std::size_t index = 0; index < results.size(); ++index) {
    mask.shows_scene = mask.shows_scene && !results[index].is_truncated;
    for (const Box& face : results[index].faces) {
      if (mask.creator_outlines.empty() || face != creators[index]->face) {
        add_unique(mask.strangers, scale_to_input(face));
      }
      // The creator's head is covered too, around the ellipse, because the detector misses a face that it
      // half hides.
      if (verification.may_show_scene) {
        add_unique(mask.hidden_boxes, get_head_box(scale_to_input(face)));
      }
    }
  }
  CreatorMatch creator = own_match.value_or(CreatorMatch());
  creator.face = creators.front() ? scale_to_input(creators.front().value().face) : Box{};
  return {mask, creator};
}

}  // namespace privacy_relay::verify
