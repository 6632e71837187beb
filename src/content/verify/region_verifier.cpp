#include "content/verify/region_verifier.h"

#include "content/detect/canary_scene.h"
#include "content/detect/compressed_payload.h"
#include "content/picture/drawing.h"
#include "content/thumbnail/thumbnail.h"
#include "foundation/base/mix_bits.h"
#include "protocol/expiry_clock.h"

namespace privacy_relay::verify {

struct PictureState {
  PayloadLayout layout;
  std::optional<ThumbnailHeader> thumbnail;  // Empty for a raw picture.
  std::shared_ptr<void> pending_token;       // Of a raw picture, from RegionHistory::expect_boxes().
};

namespace {

constexpr std::uint32_t kQuorumSize = 2;
// The canary that follows each frame has the same faces as a periodic one, in the smallest scene.
constexpr int kHoldCanaryHeight = 180;
// For the raw pictures that an event loop admits, at about two embeddings each.
constexpr std::size_t kRecognitionThreadCount = 4;

bool is_canary(const Verification& verification) {
  return !verification.picture && !verification.payload.empty();
}

// Only the ellipses of the candidates can be shown then, and the gateway has searched those itself.
bool has_gateway_result(const Verification& verification) {
  const PictureState* picture = verification.picture.get();
  return picture != nullptr && picture->thumbnail && picture->thumbnail->own_faces &&
         !picture->layout.may_show_scene;
}

bool has_quorum(const Verification& verification) {
  return std::ranges::any_of(verification.votes, [&](const Vote& vote) {
    return has_gateway_result(verification) ||
           vote.source.failure_domain_hash != verification.votes.front().source.failure_domain_hash;
  });
}

// Workers that skip faces still find the decoys. Only a canary shows that a list of faces is complete.
bool needs_own_canary(const Verification& verification) {
  return verification.picture && verification.picture->layout.may_show_scene &&
         std::ranges::none_of(verification.votes, &Vote::has_canary);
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

std::shared_ptr<const Disclosure> describe_disclosure(const Mask& mask,
                                                      const std::vector<PersonMatch>& matches) {
  Disclosure disclosure{.shows_scene = mask.shows_scene};
  for (const ShownFace& shown : mask.shown_faces) {
    const PersonMatch& match = *std::ranges::find(matches, shown.person_key, get_person_key);
    disclosure.faces.push_back({shown.outline, match.guest_id, match.distance});
  }
  return std::make_shared<Disclosure>(std::move(disclosure));
}

Recognition match_registered_persons(const FaceModel* model, std::span<const FaceDescription> candidates,
                                     const Face& face) {
  using WallTime = std::chrono::system_clock::time_point;
  if (model == nullptr) {
    return {};
  }
  return match_persons(*model, candidates, face.reference,
                       face.expiry_clock ? WallTime(face.expiry_clock->get_wall_time()) : WallTime::max());
}

}  // namespace

RegionVerifier::RegionVerifier(Detector& detector, const VideoConfig& config,
                               std::shared_ptr<RegionHistory> history)
    : model_(detector.get_model()),
      version_(model_.get_version()),
      policy_(config.policy),
      detection_height_(static_cast<int>(config.detection_height)),
      compresses_canaries_(model_.get_id() == get_sface_model().get_id()),
      history_(std::move(history)),
      recognition_pool_(detector.get_plugin(), config.model_directory,
                        model_.embedding_length > 0 ? kRecognitionThreadCount : 0) {
  // A test of the model.
  std::ignore = CanaryScene::enroll_creator(detector);
}

Verification RegionVerifier::prepare_frame(StreamId stream, SequenceNumber sequence, Buffer input,
                                           FacePointer face, std::uint64_t secret_seed) {
  const bool is_scene_permitted = policy_ == MaskingPolicy::kStrangers;
  PictureState state;
  Buffer payload;
  if (std::optional<Thumbnail> thumbnail = decode_thumbnail(input)) {
    const ThumbnailHeader& header = state.thumbnail.emplace(std::move(thumbnail->header));
    state.layout = {header.size, header.detection_height, header.decoy_pattern,
                    is_scene_permitted && !header.is_creator_only};
    payload = std::move(thumbnail->payload);
    compresses_canaries_ = true;
  } else {
    decoy_secret_ = decoy_secret_.value_or(secret_seed);
    const PictureHeader header = parse_picture_header(input.view()).value();
    const PayloadLayout& layout =
        state.layout = {header.size, detection_height_,
                        select_decoy_pattern(model_, mix_bits(*decoy_secret_ ^ to_integer(stream)), sequence),
                        is_scene_permitted && !header.is_creator_only};
    payload =
        create_payload(get_canvas_size(header.size, detection_height_), layout.decoy_pattern,
                       select_search_mode(layout.may_show_scene), [&](const MutablePictureView& canvas) {
                         scale_picture(view_picture(input.view()), canvas.crop(layout.get_scene_box()));
                       });
    state.pending_token = history_->expect_boxes(stream, sequence);
  }
  Verification verification = bind_payload(stream, sequence, std::move(payload), std::move(face));
  verification.input_hash = compute_hash(input.view());
  verification.input = std::move(input);
  verification.picture = std::make_shared<PictureState>(std::move(state));
  return verification;
}

Demand RegionVerifier::get_demand(const Verification& verification) const {
  if (is_canary(verification)) {
    return {.result_count = verification.votes.empty() ? 1U : 0U};
  }
  const std::uint32_t quorum_size = kQuorumSize - (has_gateway_result(verification) ? 1 : 0);
  const std::uint32_t domain_count =
      has_quorum(verification) ? quorum_size : std::min<std::size_t>(verification.votes.size(), 1);
  return {.result_count = quorum_size - domain_count,
          .quorum_size = quorum_size,
          .needs_own_canary = needs_own_canary(verification)};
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
  const bool is_raw_picture = !is_canary(verification) && !verification.picture->thumbnail;
  if (is_raw_picture) {
    start_recognition(verification);
  }
  if (is_raw_picture && !has_quorum(verification)) {
    const PayloadLayout& layout = verification.picture->layout;
    history_->record_first_faces(verification.binding.stream, verification.binding.sequence,
                                 layout.picture_size,
                                 build_frame_mask(layout, list_results(verification), {}, {}).mask.strangers);
  }
  return {.frame = release_frame(verification, result.start_time, false)};
}

std::optional<VerifiedFrame> RegionVerifier::release_frame(const Verification& verification,
                                                           TimePoint /*now*/, bool is_near_deadline) {
  if (!has_quorum(verification)) {
    return std::nullopt;
  }
  return verification.picture->thumbnail ? release_mask(verification, is_near_deadline)
                                         : release_picture(verification, is_near_deadline);
}

std::optional<VerifiedFrame> RegionVerifier::release_picture(const Verification& verification,
                                                             bool is_near_deadline) {
  // Near the deadline, an unfinished recognition only hides the creator.
  if (verification.recognition && !verification.recognition->is_done() && !is_near_deadline) {
    return std::nullopt;
  }
  const StreamId stream = verification.binding.stream;
  const SequenceNumber sequence = verification.binding.sequence;
  const PayloadLayout& layout = verification.picture->layout;
  const Recognition recognition = match_own_recognition(verification);
  const FrameMask frame =
      build_frame_mask(layout, list_results(verification), recognition, verification.face->version);
  history_->record_mask(stream, sequence, layout.picture_size, frame, !needs_own_canary(verification));
  const bool needs_history = layout.may_show_scene || !frame.mask.shown_faces.empty();
  if (needs_history && !is_near_deadline && history_->has_pending_picture(stream, sequence)) {
    return std::nullopt;
  }
  const Mask mask = history_->add_held_regions(stream, sequence, layout.picture_size, frame);
  return accept_masked_output(verification, apply_mask(verification.input.view(), mask), mask,
                              recognition.matches);
}

std::optional<VerifiedFrame> RegionVerifier::release_mask(const Verification& verification,
                                                          bool is_near_deadline) const {
  PayloadLayout layout = verification.picture->layout;
  if (needs_own_canary(verification)) {
    if (!is_near_deadline) {
      return std::nullopt;
    }
    layout.may_show_scene = false;
  }
  const ThumbnailHeader& thumbnail = verification.picture->thumbnail.value();
  const std::string& reference = verification.face->reference;
  const Recognition recognition = match_registered_persons(model_.find_model(thumbnail.model_id),
                                                           thumbnail.candidates, *verification.face);
  const BoundMask bound{.stream = verification.binding.stream,
                        .sequence = verification.binding.sequence,
                        .input_hash = verification.input_hash,
                        .regions = build_frame_mask(layout, list_results(verification), recognition,
                                                    verification.face->version),
                        .model_id = decode_reference(reference).value_or(FaceReference()).model_id};
  return accept_masked_output(verification, encode_mask(bound), bound.regions.mask, recognition.matches);
}

VerifiedFrame RegionVerifier::accept_masked_output(const Verification& verification, Buffer output,
                                                   const Mask& mask,
                                                   const std::vector<PersonMatch>& matches) {
  // Egress sees the hash of the published frame, not that of the payload.
  Binding binding = verification.binding;
  binding.input_hash = verification.input_hash;
  return accept_output(binding, std::move(output),
                       list_changed_regions(mask, verification.picture->layout.picture_size), std::nullopt,
                       describe_disclosure(mask, matches));
}

Verification RegionVerifier::prepare_canary(StreamId stream, SequenceNumber sequence, FacePointer face,
                                            std::uint64_t secret_seed) {
  return bind_canary(stream, sequence, std::move(face), secret_seed,
                     select_search_mode(policy_ == MaskingPolicy::kStrangers), detection_height_);
}

Verification RegionVerifier::prepare_hold_canary(StreamId stream, SequenceNumber sequence, FacePointer face,
                                                 std::uint64_t secret_seed) {
  return bind_canary(stream, sequence, std::move(face), secret_seed, SearchMode::kUprightWithoutCandidates,
                     kHoldCanaryHeight);
}

Verification RegionVerifier::bind_canary(StreamId stream, SequenceNumber sequence, FacePointer face,
                                         std::uint64_t secret_seed, SearchMode mode, int height) const {
  Buffer scene =
      CanaryScene(model_, height, secret_seed, policy_ == MaskingPolicy::kStrangers).draw_payload(mode);
  Verification canary = bind_payload(
      stream, sequence, compresses_canaries_ ? compress_payload(scene.view()) : scene, std::move(face));
  canary.input = std::move(scene);
  canary.secret_seed = secret_seed;
  return canary;
}

bool RegionVerifier::is_canary_correct(const Verification& canary, const Binding& claimed,
                                       const Buffer& output) const {
  const std::optional<Regions> regions = decode_regions(output.view(), model_.embedding_length);
  const bool is_small = view_scene(canary.input.view()).get_size().height == kHoldCanaryHeight;
  return claimed == canary.binding && regions &&
         CanaryScene(model_, is_small ? kHoldCanaryHeight : detection_height_, canary.secret_seed,
                     policy_ == MaskingPolicy::kStrangers)
             .is_correct(*regions, canary.input.view(), model_, {});
}

std::optional<Regions> RegionVerifier::check_result(const Verification& verification,
                                                    const Buffer& output) const {
  std::optional<Regions> regions = decode_regions(output.view(), model_.embedding_length);
  const PayloadLayout& layout = verification.picture->layout;
  const PictureSize canvas = get_canvas_size(layout.picture_size, layout.detection_height);
  return regions && remove_decoys(*regions, canvas, layout.decoy_pattern) ? regions : std::nullopt;
}

std::vector<Regions> RegionVerifier::list_results(const Verification& verification) const {
  std::vector<Regions> results;
  for (const Vote& vote : verification.votes) {
    results.push_back(check_result(verification, vote.output).value());
  }
  if (has_gateway_result(verification)) {
    results.push_back({.faces = verification.picture->thumbnail.value().own_faces.value()});
  }
  return results;
}

void RegionVerifier::start_recognition(Verification& verification) {
  const std::optional<FaceReference> reference = decode_reference(verification.face->reference);
  std::vector<Box> faces;
  for (const Regions& regions : list_results(verification)) {
    faces.insert(faces.end(), regions.faces.begin(), regions.faces.end());
  }
  // One stranger may be larger than the registered persons.
  faces = select_candidate_faces(std::move(faces),
                                 std::min(kMaxShownCount, reference ? reference->persons.size() + 1 : 0));
  const bool is_started = verification.recognition &&
                          std::ranges::is_permutation(verification.recognition->faces, faces, is_same_face);
  if (reference && !faces.empty() && model_.embedding_length > 0 && !is_started) {
    verification.recognition =
        recognition_pool_.start_job(verification.payload.view(), std::move(faces), reference->model_id);
  }
}

Recognition RegionVerifier::match_own_recognition(const Verification& verification) const {
  const RecognitionJob* job = verification.recognition.get();
  if (job == nullptr || !job->is_done()) {
    return {};
  }
  std::vector<FaceDescription> candidates;
  std::ranges::copy_if(job->results, std::back_inserter(candidates), is_outline_on_face);
  const FaceModel* model = model_.find_model(job->model_id);
  Recognition recognition = match_registered_persons(model, candidates, *verification.face);
  const PictureView scene =
      view_picture(verification.payload.view()).crop(verification.picture->layout.get_scene_box());
  std::erase_if(recognition.matches, [&](const PersonMatch& match) {
    return !is_face_identifiable(*model, match.outline, scene);
  });
  return recognition;
}

}  // namespace privacy_relay::verify
