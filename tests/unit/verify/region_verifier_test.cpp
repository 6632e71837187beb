#include "content/verify/region_verifier.h"

#include <gmock/gmock.h>

#include "app/conformance/detector_checks.h"
#include "content/detect/compressed_payload.h"
#include "content/detect/portraits.h"
#include "content/thumbnail/thumbnail.h"
#include "protocol/codec.h"
#include "protocol/expiry_clock.h"
#include "relay/stream/egress.h"
#include "support/recording_peer.h"
#include "support/simulated_network.h"
#include "worker/region_processor.h"
// Last, because RelayHealth::kGray would shadow its kGray.
#include "content/picture/drawing.h"

namespace privacy_relay::verify {
namespace {

using testing::ElementsAre;

// In the pixels of the 640 x 360 scene. The input has twice that size.
constexpr Box kCreatorFace = {100, 100, 100, 100};
constexpr Box kStrangerFace = {400, 100, 100, 100};
constexpr ResultSource kFirstSource{1, 10};
constexpr ResultSource kSecondSource{2, 20};
constexpr ResultSource kSourceInFirstDomain{3, 10};

// It reports `FaceCount` faces in any picture without reading it.
template <int FaceCount>
constexpr PrivacyRelayDetector kBlindDetector = {
    .abi_version = PRIVACY_RELAY_DETECTOR_ABI_VERSION,
    .create_instance = [](const char*, PrivacyRelayModelInfo* info, char*, std::size_t) -> void* {
      *info = {"blind/1", 2, 0.5F};
      return info;
    },
    .destroy_instance = [](void*) {},
    .detect_faces =
        [](void*, PrivacyRelayPicture, PrivacyRelayBox* boxes, std::int32_t) {
          std::fill_n(boxes, FaceCount, PrivacyRelayBox{0, 0, 80, 80});
          return FaceCount;
        },
    .compute_embedding =
        [](void*, PrivacyRelayPicture, PrivacyRelayBox box, float* embedding, PrivacyRelayBox* outline) {
          std::fill_n(embedding, 2, box.left == kStrangerFace.left ? 3.0F : 1.0F);
          *outline = box;
          return true;
        }};

class RegionVerifierTest : public testing::Test {
 protected:
  RegionVerifierTest() { use_policy(MaskingPolicy::kCreatorOnly); }

  void use_policy(MaskingPolicy policy) {
    verifier.emplace(detector, VideoConfig{.policy = policy});
    frame_count = 0;
    prepare_frame();
    for (int count = 0; policy == MaskingPolicy::kStrangers && count < 10; ++count) {
      EXPECT_FALSE(complete_frame(omit_stranger(), omit_stranger())[2])
          << "the first scenes must be obscured";
    }
  }

  void prepare_frame() {
    verification = verifier->prepare_frame(StreamId{3}, SequenceNumber{frame_count++}, input, face, 99);
  }

  // The regions that a correct worker returns for the current payload.
  [[nodiscard]] Regions find_correct_regions() const {
    const Buffer payload = decompress_payload(verification.payload.view()).value_or(verification.payload);
    Regions regions{
        .faces = {kStrangerFace, kCreatorFace},
        .candidates = {{kStrangerFace, kStrangerFace, {3, 3}}, {kCreatorFace, kCreatorFace, {1.1F, 1}}}};
    for (int left = 0; left < 636; left += 106) {
      const Box slot{left, 374, 106, 106};
      if (compute_mean_color(view_picture(payload.view()).crop(add_margin(slot, -0.2))) != kGray) {
        regions.faces.push_back(get_portrait_face(slot));
      }
    }
    return regions;
  }

  [[nodiscard]] Regions omit_stranger() const {
    Regions regions = find_correct_regions();
    regions.faces.erase(regions.faces.begin());
    regions.candidates.erase(regions.candidates.begin());
    return regions;
  }

  // An empty `box` omits the creator's face.
  [[nodiscard]] Regions move_creator(const Box& box) const {
    Regions regions{.faces = find_correct_regions().faces};
    regions.faces[1] = box;
    std::erase(regions.faces, Box{});
    return regions;
  }

  Verdict submit_result(const Regions& regions, const ResultSource& source) {
    Verdict verdict = verifier->verify_result(
        verification, {verification.binding, Buffer::copy_from(to_bytes(encode_regions(regions))), source});
    while (verification.recognition && !verification.recognition->is_done()) {
      std::this_thread::yield();
    }
    if (verification.recognition && !verdict.frame && verdict.wrong_worker_incarnations.empty()) {
      verdict.frame = verifier->release_frame(verification, {}, false);
    }
    return verdict;
  }

  [[nodiscard]] bool is_visible(int x, int y) const {
    return view_picture(output.view()).planes[0].get_row(2 * y)[2 * x] == 0;
  }

  std::optional<VerifiedFrame> submit_results(const Regions& first, const Regions& second) {
    EXPECT_FALSE(submit_result(first, kFirstSource).frame);
    verification.record_own_canary(kFirstSource.worker_incarnation);
    return submit_result(second, kSecondSource).frame;
  }

  // Completes the current frame, and returns whether the creator, the stranger and the scene are visible.
  std::array<bool, 3> complete_frame(const Regions& first, const Regions& second) {
    return emit_frame(submit_results(first, second).value());
  }

  std::array<bool, 3> emit_frame(const VerifiedFrame& frame) {
    EXPECT_EQ(frame.get_binding().input_hash, compute_hash(input.view()));
    output = Buffer::copy_from(frame.get_payload().view());
    prepare_frame();
    return {is_visible(150, 150), is_visible(450, 150), is_visible(300, 320)};
  }

  void expect_wrong_result(const Regions& regions) {
    const Verdict verdict = submit_result(regions, kSecondSource);
    EXPECT_FALSE(verdict.frame);
    EXPECT_THAT(verdict.wrong_worker_incarnations, ElementsAre(kSecondSource.worker_incarnation));
  }

  Detector detector{kBlindDetector<1>, {}};
  FacePointer face = std::make_shared<Face>(
      Face{CreatorId{5}, FaceVersion{6}, encode_reference(detector.get_model(), {{1, 1}})});
  // Its even rows are 0, which masking never produces. The stripes of its odd rows make every face sharp.
  Buffer input = create_picture({.size = {1280, 720}}, [](const MutablePictureView& picture) {
    fill_picture(picture, {0, 128, 128});
    for (int y = 1; y < 720; y += 2) {
      std::ranges::fill(picture.planes[0].get_row(y), y % 16 < 8 ? 255 : 99);
    }
  });
  Buffer output;
  std::optional<RegionVerifier> verifier;
  Verification verification;
  std::uint64_t frame_count = 0;
};

class ThumbnailVerifierTest : public RegionVerifierTest {
 protected:
  void prepare_thumbnail() {
    const Buffer payload =
        create_payload({640, 360}, DecoyPattern{5}, SearchMode::kUprightWithoutCandidates,
                       [](const MutablePictureView& scene) { fill_picture(scene, kGray); });
    compressed_payload = compress_payload(payload.view());
    input = Buffer::copy_from(to_bytes(encode_thumbnail(header, compressed_payload.view())));
    prepare_frame();
  }

  BoundMask complete_thumbnail(bool does_first_worker_miss_creator = false) {
    prepare_thumbnail();
    const Regions regions{.faces = find_correct_regions().faces};
    Regions first = regions;
    std::erase(first.faces, does_first_worker_miss_creator ? kCreatorFace : Box{});
    return decode_mask(submit_results(first, regions).value().get_payload().view()).value();
  }

  ThumbnailHeader header{
      .size = {1280, 720},
      .detection_height = 360,
      .decoy_pattern = DecoyPattern{5},
      .model_id = detector.get_model().get_id(),
      .candidates = {{kStrangerFace, kStrangerFace, {3, 3}}, {kCreatorFace, kCreatorFace, {1, 1}}}};
  Buffer compressed_payload;
};

class GuestVerifierTest : public ThumbnailVerifierTest {
 protected:
  // The guest has the face kStrangerFace.
  void register_guest(std::optional<Duration> lifetime) {
    RegisteredPerson guest{.guest_id = "ann", .embeddings = {{3, 3}}};
    if (lifetime) {
      guest.expiry.emplace(std::chrono::ceil<std::chrono::seconds>(clock->get_wall_time() + *lifetime));
    }
    face = std::make_shared<Face>(
        Face{CreatorId{5}, FaceVersion{7},
             encode_reference({detector.get_model().get_id(), {{.embeddings = {{1, 1}}}, guest}}), clock});
    --frame_count;
    prepare_frame();
  }

  SimulatedNetwork network;
  SimulatedRuntime& runtime = network.add_node("relay", Role::kRelay);
  std::shared_ptr<ExpiryClock> clock = std::make_shared<ExpiryClock>(runtime, 1);
};

TEST_F(GuestVerifierTest, GuestIsShownBesideTheCreatorAndNamedUntilRevoked) {
  const FacePointer host_only = face;
  for (int count = 0; count < 3; ++count) {
    EXPECT_THAT(complete_frame(find_correct_regions(), find_correct_regions()),
                ElementsAre(true, false, false));
  }
  register_guest(std::nullopt);
  const VerifiedFrame frame = submit_results(find_correct_regions(), find_correct_regions()).value();
  EXPECT_THAT(frame.get_disclosure()->faces,
              testing::UnorderedElementsAre(testing::Field(&RevealedFace::guest_id, "ann"),
                                            testing::Field(&RevealedFace::guest_id, "")));
  EXPECT_THAT(emit_frame(frame), ElementsAre(true, true, false));
  EXPECT_THAT(complete_frame(omit_stranger(), find_correct_regions()), ElementsAre(true, false, false));
  face = host_only;
  EXPECT_THAT(complete_frame(find_correct_regions(), find_correct_regions()), ElementsAre(true, true, false));
  EXPECT_THAT(complete_frame(find_correct_regions(), find_correct_regions()),
              ElementsAre(true, false, false));
}

TEST_F(GuestVerifierTest, GuestExpiresByTheLatestOfTheRelaysAndTheControllersClocks) {
  register_guest(60s);
  EXPECT_EQ(complete_thumbnail().regions.mask.shown_faces.size(), 2);
  clock->record_controller_time(0, runtime.now(), runtime.get_wall_time() + 61s);  // The relay's is slow.
  EXPECT_THAT(complete_thumbnail().regions.mask.shown_faces,
              ElementsAre(testing::Field(&ShownFace::person_key, 0)));
  clock->record_controller_time(0, runtime.now(), runtime.get_wall_time() - 1000s);  // The controller's is.
  EXPECT_EQ(complete_thumbnail().regions.mask.shown_faces.size(), 2);
  network.run_for(61s);
  EXPECT_EQ(complete_thumbnail().regions.mask.shown_faces.size(), 1);
}

TEST_F(ThumbnailVerifierTest, MaskIsBoundToTheWholeInputOfWhichWorkersGetOnlyThePayload) {
  const BoundMask mask = complete_thumbnail();
  EXPECT_EQ(to_string_view(verification.payload.view()), to_string_view(compressed_payload.view()));
  EXPECT_EQ(std::tuple(mask.stream, mask.sequence, mask.input_hash),
            std::tuple(StreamId{3}, SequenceNumber{frame_count - 1}, compute_hash(input.view())));
  EXPECT_EQ(mask.model_id, header.model_id);
  EXPECT_THAT(mask.regions.mask.shown_faces,
              ElementsAre(testing::Field(&ShownFace::outline, Box{200, 200, 200, 200})));
  EXPECT_THAT(mask.regions.mask.strangers, ElementsAre(Box{800, 200, 200, 200}));
  EXPECT_FALSE(mask.regions.mask.shows_scene);
}

TEST_F(ThumbnailVerifierTest, CreatorNeedsOneMatchOfTheRegisteredModelAndAFaceFromEachWorker) {
  EXPECT_TRUE(complete_thumbnail(true).regions.mask.shown_faces.empty());
  const ThumbnailHeader correct_header = header;
  header.candidates[0].embedding = {1, 1};
  EXPECT_TRUE(complete_thumbnail().regions.mask.shown_faces.empty());
  header = correct_header;
  header.model_id = RecognitionModelId{1};
  EXPECT_TRUE(complete_thumbnail().regions.mask.shown_faces.empty());
  header = correct_header;
  face = std::make_shared<Face>(Face{CreatorId{5}, FaceVersion{7}, ""});
  EXPECT_TRUE(complete_thumbnail().regions.mask.shown_faces.empty());
}

TEST_F(ThumbnailVerifierTest, GatewaysOwnSearchReplacesOneWorkerUnlessTheSceneMayBeShown) {
  header.own_faces = {kCreatorFace, {120, 120, 20, 20}};
  prepare_thumbnail();
  EXPECT_EQ(verifier->get_demand(verification).result_count, 1U);
  expect_wrong_result({.faces = {kCreatorFace}});
  const VerifiedFrame frame = submit_result(omit_stranger(), kFirstSource).frame.value();
  const FrameMask regions = decode_mask(frame.get_payload().view()).value().regions;
  EXPECT_EQ(regions.mask.shown_faces.size(), 1U);
  EXPECT_THAT(regions.mask.strangers, ElementsAre(Box{240, 240, 40, 40}));
  EXPECT_THAT(regions.similar_faces, ElementsAre(Box{200, 200, 200, 200}));
  EXPECT_THAT(regions.dissimilar_faces, ElementsAre(Box{800, 200, 200, 200}));

  verifier.emplace(detector, VideoConfig{.policy = MaskingPolicy::kStrangers});
  prepare_thumbnail();
  EXPECT_EQ(verifier->get_demand(verification).result_count, 2U);
  EXPECT_FALSE(submit_result(find_correct_regions(), kFirstSource).frame);
  EXPECT_FALSE(verifier->release_frame(verification, {}, true));
}

TEST(DecoyBandTest, SmallDecoysFitOneRowAndSurviveCompression) {
  for (const PictureSize size : {PictureSize{640, 360}, {360, 640}, {138, 414}}) {
    const DecoyPattern pattern = select_decoy_pattern(get_sface_model(), 1, SequenceNumber{});
    const Buffer original =
        create_payload(size, pattern, SearchMode::kAllOrientationsWithoutCandidates,
                       [](const MutablePictureView& scene) { fill_picture(scene, kGray); });
    const Buffer payload = decompress_payload(compress_payload(original.view()).view()).value();
    EXPECT_EQ(view_picture(payload.view()).get_size().height, size.height + 56);
    EXPECT_EQ(view_scene(payload.view()).get_size().height, size.height);
    EXPECT_EQ(get_search_mode(payload.view()), SearchMode::kAllOrientationsWithoutCandidates);
    Regions without_decoys;
    EXPECT_FALSE(remove_decoys(without_decoys, size, pattern));
  }
}

TEST_F(ThumbnailVerifierTest, WorkersEmbeddingsRevealNobodyAndMissingDecoysAreWrong) {
  header.candidates.clear();
  prepare_thumbnail();
  expect_wrong_result({.faces = {kCreatorFace}});
  const VerifiedFrame frame = submit_results(find_correct_regions(), find_correct_regions()).value();
  EXPECT_TRUE(decode_mask(frame.get_payload().view()).value().regions.mask.shown_faces.empty());
}

TEST_F(ThumbnailVerifierTest, SceneNeedsThePolicyOfBothStreamAndClusterAndACanary) {
  use_policy(MaskingPolicy::kStrangers);
  EXPECT_TRUE(complete_thumbnail().regions.mask.shows_scene);
  prepare_thumbnail();
  EXPECT_FALSE(submit_result(find_correct_regions(), kFirstSource).frame);
  EXPECT_FALSE(submit_result(find_correct_regions(), kSecondSource).frame);
  const VerifiedFrame unconfirmed = verifier->release_frame(verification, {}, true).value();
  const FrameMask regions = decode_mask(unconfirmed.get_payload().view()).value().regions;
  EXPECT_FALSE(regions.mask.shows_scene || regions.has_all_covers);
  header.is_creator_only = true;
  EXPECT_FALSE(complete_thumbnail().regions.mask.shows_scene);
}

TEST_F(ThumbnailVerifierTest, OnlyAGatewayGetsTheMaskOfAnOrderedOrHedgedThumbnail) {
  prepare_thumbnail();
  const VerifiedFrame mask = submit_results(find_correct_regions(), find_correct_regions()).value();
  const SequenceNumber sequence = mask.get_binding().sequence;
  for (const Role role : {Role::kGateway, Role::kClient}) {
    for (const bool is_hedged : {false, true}) {
      SimulatedNetwork network;
      RecordingPeer receiver(network.add_node("receiver", role));
      receiver.listen("receiver:1");
      RecordingPeer sender(network.add_node("sender", Role::kRelay));
      relay::RelayMetrics metrics{Metrics()};
      relay::Egress egress(metrics, *sender.connect("receiver:1", role).connection);
      network.run_for(100ms);
      relay::OutputWindow window;
      ASSERT_TRUE(window.append_slot({.sequence = sequence, .output = mask, .is_hedged = is_hedged}));
      ASSERT_NE(window.emit_head_slot({}), nullptr);
      relay::EgressCursor cursor{.stream = StreamId{3}};
      (is_hedged ? cursor.next_hedged_sequence : cursor.next_sequence) = sequence;
      egress.send_frames(cursor, window);
      network.run_for(100ms);
      EXPECT_EQ(std::ranges::count(receiver.get_connections().at(0).messages, MessageType::kOutputFrame,
                                   &Message::type),
                role == Role::kGateway ? 1 : 0)
          << "is_hedged " << is_hedged;
    }
  }
}

TEST_F(ThumbnailVerifierTest, TruncatedThumbnailsAndPayloadsAreInvalid) {
  prepare_thumbnail();
  for (std::size_t size = 0; size <= input.size() - compressed_payload.size(); ++size) {
    EXPECT_FALSE(decode_thumbnail(input.slice(0, size))) << size;
  }
  EXPECT_FALSE(decompress_payload(compressed_payload.view().first(compressed_payload.size() / 2)));
}

TEST_F(RegionVerifierTest, CreatorOnlyPictureObscuresItsSceneAndThoseOfTheNextTen) {
  use_policy(MaskingPolicy::kStrangers);
  const auto set_creator_only = [&](bool is_creator_only) {
    input = Buffer::copy_from(input.view());
    write_picture_header(input.mutable_view(), {.size = {1280, 720}, .is_creator_only = is_creator_only});
    --frame_count;
    prepare_frame();
  };
  EXPECT_THAT(complete_frame(find_correct_regions(), find_correct_regions()), ElementsAre(true, false, true));
  set_creator_only(true);
  EXPECT_THAT(complete_frame(find_correct_regions(), find_correct_regions()),
              ElementsAre(true, false, false));
  EXPECT_FALSE(validate_picture(output.view()).value().is_creator_only);
  set_creator_only(false);
  for (int index = 0; index <= 10; ++index) {
    EXPECT_EQ(complete_frame(find_correct_regions(), find_correct_regions())[2], index == 10) << index;
  }
}

TEST_F(RegionVerifierTest, LateRecognitionHidesTheCreatorInsteadOfBlankingTheFrame) {
  EXPECT_TRUE(submit_results(find_correct_regions(), find_correct_regions()));
  const auto unfinished_job = std::make_shared<RecognitionJob>();
  unfinished_job->faces = verification.recognition->faces;
  unfinished_job->results = verification.recognition->results;
  verification.recognition = unfinished_job;
  EXPECT_FALSE(verifier->release_frame(verification, {}, false));
  EXPECT_THAT(emit_frame(verifier->release_frame(verification, {}, true).value()),
              ElementsAre(false, false, false));
}

TEST_F(RegionVerifierTest, RecognitionStartsAtTheFirstResultAndServesAnEqualSecondOne) {
  EXPECT_FALSE(submit_result(find_correct_regions(), kFirstSource).frame);
  const std::shared_ptr<const RecognitionJob> job = verification.recognition;
  ASSERT_TRUE(job);
  EXPECT_TRUE(submit_result(find_correct_regions(), kSecondSource).frame);
  EXPECT_EQ(verification.recognition, job);
}

TEST_F(RegionVerifierTest, WorkersReceiveOnlyTheReducedSceneAndTheBand) {
  EXPECT_EQ(validate_picture(verification.payload.view()).value().size, (PictureSize{640, 480}));
}

TEST_F(RegionVerifierTest, PolicyDecidesWhetherTheSceneIsVisible) {
  EXPECT_THAT(complete_frame(find_correct_regions(), find_correct_regions()),
              ElementsAre(true, false, false));
  use_policy(MaskingPolicy::kStrangers);
  EXPECT_THAT(complete_frame(find_correct_regions(), find_correct_regions()), ElementsAre(true, false, true));
}

TEST_F(RegionVerifierTest, DisclosureHasTheSceneTheOutlineAndTheRelaysOwnDistance) {
  use_policy(MaskingPolicy::kStrangers);
  face = std::make_shared<Face>(
      Face{CreatorId{5}, FaceVersion{7}, encode_reference(detector.get_model(), {{1.25F, 1}})});
  complete_frame(find_correct_regions(), find_correct_regions());
  const VerifiedFrame frame = submit_results(find_correct_regions(), find_correct_regions()).value();
  EXPECT_TRUE(frame.get_disclosure()->shows_scene);
  EXPECT_THAT(frame.get_disclosure()->faces,
              ElementsAre(testing::FieldsAre(Box{200, 200, 200, 200}, "", 0.25F)));
  use_policy(MaskingPolicy::kCreatorOnly);
  EXPECT_THAT(*submit_results(find_correct_regions(), move_creator({})).value().get_disclosure(),
              testing::FieldsAre(false, testing::IsEmpty()));
}

TEST_F(RegionVerifierTest, ResultsOfOneFailureDomainDoNotSuffice) {
  EXPECT_EQ(verifier->get_demand(verification).result_count, 2U);
  EXPECT_FALSE(submit_result(find_correct_regions(), kFirstSource).frame);
  EXPECT_FALSE(submit_result(find_correct_regions(), kSourceInFirstDomain).frame);
  EXPECT_EQ(verifier->get_demand(verification).result_count, 1U);
  EXPECT_TRUE(submit_result(find_correct_regions(), kSecondSource).frame);
}

TEST_F(RegionVerifierTest, CreatorIsHiddenUnlessBothWorkersNameTheSameFace) {
  for (const MaskingPolicy policy : {MaskingPolicy::kCreatorOnly, MaskingPolicy::kStrangers}) {
    use_policy(policy);
    const bool shows_scene = policy == MaskingPolicy::kStrangers;
    EXPECT_THAT(complete_frame(find_correct_regions(), move_creator({})),
                ElementsAre(false, false, shows_scene));
    EXPECT_THAT(complete_frame(move_creator({140, 100, 100, 100}), find_correct_regions()),
                ElementsAre(false, false, shows_scene));
  }
}

TEST_F(RegionVerifierTest, StrangerThatOneWorkerFindsStaysHiddenForTenMoreFrames) {
  use_policy(MaskingPolicy::kStrangers);
  EXPECT_FALSE(complete_frame(omit_stranger(), find_correct_regions())[1]);
  for (int index = 1; index <= 11; ++index) {
    EXPECT_THAT(complete_frame(omit_stranger(), omit_stranger()), ElementsAre(true, index == 11, true))
        << index;
  }
}

TEST_F(RegionVerifierTest, FrameWaitsForTheCoversOfItsPredecessor) {
  use_policy(MaskingPolicy::kStrangers);
  const Verification earlier = verification;
  prepare_frame();
  EXPECT_FALSE(submit_results(omit_stranger(), omit_stranger()));
  const Verification later = std::exchange(verification, earlier);
  EXPECT_TRUE(submit_results(find_correct_regions(), find_correct_regions()));
  EXPECT_THAT(emit_frame(verifier->release_frame(later, {}, false).value()), ElementsAre(true, false, true));
}

TEST_F(RegionVerifierTest, SceneIsObscuredForTenFramesAfterOneThatFailedOrWasOnAnotherRelay) {
  use_policy(MaskingPolicy::kStrangers);
  for (const int skipped_count : {0, 5}) {
    const Verification unfinished = std::move(verification);
    frame_count += skipped_count;
    prepare_frame();
    EXPECT_FALSE(submit_results(omit_stranger(), omit_stranger()));
    EXPECT_THAT(emit_frame(verifier->release_frame(verification, {}, true).value()),
                ElementsAre(false, false, false));
    for (int index = 2; index <= 11; ++index) {
      EXPECT_THAT(complete_frame(omit_stranger(), omit_stranger()),
                  ElementsAre(skipped_count == 0 || index == 11, index == 11, index == 11))
          << index;
    }
  }
}

TEST_F(RegionVerifierTest, StandbyShowsNothingOfTheHedgedPicturesOfShortStalls) {
  use_policy(MaskingPolicy::kStrangers);
  ASSERT_THAT(complete_frame(find_correct_regions(), find_correct_regions()), ElementsAre(true, false, true));
  // The stranger may have been found in the pictures that only the other relay has seen.
  for (const int unseen_count : {100, 1, 5}) {
    verification = {};
    frame_count += unseen_count;
    prepare_frame();
    std::optional<VerifiedFrame> frame = submit_results(omit_stranger(), omit_stranger());
    for (int index = 0; index < 7; ++index) {
      EXPECT_THAT(emit_frame(frame ? *frame : verifier->release_frame(verification, {}, true).value()),
                  ElementsAre(false, false, false))
          << "picture " << index << " after " << unseen_count << " unseen ones";
      frame = submit_results(omit_stranger(), omit_stranger());
    }
  }
}

TEST_F(RegionVerifierTest, SceneIsObscuredUnlessOneOfItsWorkersPassesALaterCanary) {
  use_policy(MaskingPolicy::kStrangers);
  EXPECT_FALSE(submit_result(omit_stranger(), kFirstSource).frame);
  EXPECT_FALSE(submit_result(omit_stranger(), kSecondSource).frame);
  verification.record_own_canary(kSourceInFirstDomain.worker_incarnation);
  EXPECT_TRUE(verifier->get_demand(verification).needs_own_canary);
  EXPECT_THAT(emit_frame(verifier->release_frame(verification, {}, true).value()),
              ElementsAre(true, false, false));
}

TEST_F(RegionVerifierTest, SurroundingsOfTheCreatorsFaceAreCovered) {
  use_policy(MaskingPolicy::kStrangers);
  EXPECT_THAT(complete_frame(find_correct_regions(), find_correct_regions()), ElementsAre(true, false, true));
  EXPECT_FALSE(is_visible(kCreatorFace.get_right() + 35, 150));
}

TEST_F(RegionVerifierTest, FaceThatExtendsFromTheSceneIntoASlotIsNoDecoy) {
  use_policy(MaskingPolicy::kStrangers);
  for (int left = 0; left < 636; left += 106) {
    Regions regions = find_correct_regions();
    regions.faces.insert(regions.faces.begin(), {left, 350, 106, 120});
    complete_frame(regions, regions);
    EXPECT_TRUE(is_visible(left + 53, 280));
    EXPECT_FALSE(is_visible(left + 53, 355));
  }
}

TEST_F(RegionVerifierTest, SceneIsObscuredIfTheListOfFacesIsFull) {
  use_policy(MaskingPolicy::kStrangers);
  Regions crowd = find_correct_regions();
  crowd.faces.resize(kMaxFaceCount, kStrangerFace);
  EXPECT_THAT(complete_frame(crowd, find_correct_regions()), ElementsAre(true, false, false));
}

TEST_F(RegionVerifierTest, RegionsOfEachOfTheLastSixtyFramesAreWrong) {
  const Regions stale = find_correct_regions();
  for (int age = 1; age <= 60; ++age) {
    prepare_frame();
    expect_wrong_result(stale);
  }
}

TEST_F(RegionVerifierTest, ImplausibleResultsAreWrong) {
  ASSERT_FALSE(submit_result(find_correct_regions(), kFirstSource).frame);
  const std::vector<std::function<void(Regions&)>> changes = {
      [](Regions& regions) { regions = {}; },
      [](Regions& regions) { regions.faces.pop_back(); },
      [](Regions& regions) {
        regions.faces.back() = {0, 0, 640, 480};
      },
      [](Regions& regions) { regions.faces[0].width = 0; },
      [](Regions& regions) { ++regions.candidates[1].face.left; },
      [](Regions& regions) { regions.candidates.push_back(regions.candidates[0]); },
      [](Regions& regions) {
        regions.candidates[1] = {regions.faces[2], regions.faces[2], {1, 1}};
      },
      [](Regions& regions) {
        regions.candidates[1].outline = {0, 0, 640, 360};
      },
      [](Regions& regions) {
        regions.candidates[1].embedding = {NAN, 1};
      },
      [](Regions& regions) { regions.candidates[1].embedding = {1}; }};
  for (const auto& change : changes) {
    Regions regions = find_correct_regions();
    change(regions);
    expect_wrong_result(regions);
  }
  EXPECT_FALSE(
      verifier->verify_result(verification, {verification.binding, verification.payload, kSecondSource})
          .frame);
  Binding other_binding = verification.binding;
  other_binding.face_version = FaceVersion{5};
  const Buffer correct = Buffer::copy_from(to_bytes(encode_regions(find_correct_regions())));
  EXPECT_FALSE(verifier->verify_result(verification, {other_binding, correct, kSecondSource}).frame);
  EXPECT_TRUE(submit_result(find_correct_regions(), kSecondSource).frame);
}

TEST_F(RegionVerifierTest, NobodyIsTheCreatorAfterADeletion) {
  face = std::make_shared<Face>(Face{CreatorId{5}, FaceVersion{7}, ""});
  prepare_frame();
  EXPECT_THAT(complete_frame(find_correct_regions(), find_correct_regions()),
              ElementsAre(false, false, false));
}

TEST_F(RegionVerifierTest, OnlyPixelsInsideTheRelaysEllipseAreVisible) {
  complete_frame(find_correct_regions(), find_correct_regions());
  EXPECT_TRUE(is_visible(105, 150));
  EXPECT_FALSE(is_visible(108, 108));
}

TEST_F(RegionVerifierTest, MatchWithAnOversizedElongatedOrSmallOutlineShowsNothing) {
  for (const Box& box :
       {Box{-1000, -1000, 2640, 2360}, {0, 0, 640, 360}, {0, 100, 640, 100}, {140, 140, 20, 24}}) {
    Regions regions = find_correct_regions();
    regions.faces[1] = box;
    regions.candidates[1] = {box, box, {1, 1}};
    EXPECT_THAT(complete_frame(regions, regions), ElementsAre(false, false, false)) << box.height;
  }
}

TEST_F(RegionVerifierTest, WorkersThatReplayTheCreatorsEmbeddingRevealNothing) {
  Regions regions = find_correct_regions();
  regions.candidates = {{kStrangerFace, kStrangerFace, {1, 1}}};
  EXPECT_THAT(complete_frame(regions, regions), ElementsAre(true, false, false));
  regions = find_correct_regions();
  regions.candidates[1].outline = add_margin(kCreatorFace, 0.15);
  EXPECT_THAT(complete_frame(regions, regions), ElementsAre(true, false, false));
  EXPECT_FALSE(is_visible(kCreatorFace.get_right() + 8, 150));
}

TEST_F(RegionVerifierTest, StrangerInFrontOfTheCreatorStaysHiddenForTenMoreFrames) {
  for (const MaskingPolicy policy : {MaskingPolicy::kCreatorOnly, MaskingPolicy::kStrangers}) {
    use_policy(policy);
    Regions regions = find_correct_regions();
    regions.faces.push_back({170, 130, 40, 40});
    complete_frame(regions, regions);
    for (int index = 1; index <= 11; ++index) {
      EXPECT_TRUE(complete_frame(find_correct_regions(), find_correct_regions())[0]);
      EXPECT_EQ(is_visible(185, 150), index == 11) << index;
    }
  }
}

TEST_F(RegionVerifierTest, FrameWithoutAMatchHoldsItsStrangersButNotTheCreatorsFace) {
  Regions regions = find_correct_regions();
  regions.faces.push_back({170, 130, 40, 40});
  verification.face = std::make_shared<Face>(Face{CreatorId{5}, FaceVersion{6}, ""});
  EXPECT_FALSE(complete_frame(regions, regions)[0]);
  for (int index = 1; index <= 11; ++index) {
    EXPECT_TRUE(complete_frame(find_correct_regions(), find_correct_regions())[0]);
    EXPECT_EQ(is_visible(185, 150), index == 11) << index;
  }
}

TEST_F(RegionVerifierTest, StrangerInTheOnlyResultOfAFailedFrameStaysHiddenForTenMoreFrames) {
  for (const MaskingPolicy policy : {MaskingPolicy::kCreatorOnly, MaskingPolicy::kStrangers}) {
    use_policy(policy);
    Regions regions = find_correct_regions();
    regions.faces.push_back({170, 130, 40, 40});
    EXPECT_FALSE(submit_result(regions, kFirstSource).frame);
    prepare_frame();
    for (int index = 1; index <= 11; ++index) {
      EXPECT_TRUE(complete_frame(find_correct_regions(), find_correct_regions())[0]);
      EXPECT_EQ(is_visible(185, 150), index == 11) << index;
    }
  }
}

TEST_F(RegionVerifierTest, FailedFrameNeitherDelaysTheNextNorHidesItsCreator) {
  for (const MaskingPolicy policy : {MaskingPolicy::kCreatorOnly, MaskingPolicy::kStrangers}) {
    use_policy(policy);
    prepare_frame();
    EXPECT_THAT(complete_frame(omit_stranger(), omit_stranger()), ElementsAre(true, false, false));
  }
}

TEST_F(RegionVerifierTest, NobodyIsVisibleIfTwoFacesMatch) {
  // The detector gives every other position the creator's embedding. One worker's silence about it is no
  // help.
  Regions regions{.faces = find_correct_regions().faces};
  regions.faces[0].left += 2;
  EXPECT_THAT(complete_frame(omit_stranger(), regions), ElementsAre(false, false, false));
}

TEST_F(RegionVerifierTest, FaceWithoutDetailIsNeitherEnrolledNorMatched) {
  input = create_picture({.size = {1280, 720}}, [](const MutablePictureView& picture) {
    fill_picture(picture, {0, 128, 128});
    for (int y = 1; y < 720; y += 2) {
      std::ranges::fill(picture.planes[0].get_row(y), 255);
    }
  });
  prepare_frame();
  EXPECT_THAT(complete_frame(find_correct_regions(), find_correct_regions()),
              ElementsAre(false, false, false));
  EXPECT_THAT([&] { (void)detector.enroll_face(verification.payload.view()); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("too small or blurred")));
}

TEST_F(RegionVerifierTest, PayloadHasAboutTheSameSizeForAnyInput) {
  const auto expected_bytes = static_cast<double>(verification.payload.size());
  for (const PictureSize size : {PictureSize{2, 2}, {320, 180}, {720, 1280}, {4096, 2}, {2, 4096}}) {
    input = create_picture({.size = size},
                           [](const MutablePictureView& picture) { fill_picture(picture, kGray); });
    prepare_frame();
    EXPECT_NEAR(static_cast<double>(verification.payload.size()) / expected_bytes, 1, 0.12) << size.width;
  }
}

TEST_F(RegionVerifierTest, WorkerComputesNoEmbeddingSoACrowdTakesNoLonger) {
  static std::size_t embedding_count = 0;
  for (PrivacyRelayDetector plugin : {kBlindDetector<0>, kBlindDetector<1>, kBlindDetector<9>}) {
    embedding_count = 0;
    plugin.compute_embedding = [](auto... arguments) {
      ++embedding_count;
      return kBlindDetector<0>.compute_embedding(arguments...);
    };
    Detector counting_detector(plugin, {});
    EXPECT_TRUE(find_regions(counting_detector, verification.payload.view()));
    EXPECT_EQ(embedding_count, 0U);
  }
}

TEST(RegionProcessorTest, EachSlotHasProcessedAPictureBeforeItsFirstCanary) {
  static std::vector<int> widths;
  widths.clear();
  PrivacyRelayDetector plugin = kBlindDetector<0>;
  plugin.detect_faces = [](void*, PrivacyRelayPicture picture, PrivacyRelayBox*, std::int32_t) {
    widths.push_back(picture.width);
    return 0;
  };
  std::ignore = worker::create_region_processor(plugin, {.detection_height = 180}, 3);
  EXPECT_THAT(widths, testing::Contains(320).Times(3));
}

TEST(DetectorConformanceTest, DetectorThatIgnoresThePictureFailsEveryCheck) {
  for (const PrivacyRelayDetector* plugin : {&kBlindDetector<0>, &kBlindDetector<1>}) {
    Detector detector(*plugin, {});
    const std::vector<CheckResult> results = check_detector(detector, 1, true);
    ASSERT_EQ(results.size(), 4U);
    for (const CheckResult& result : results) {
      EXPECT_NE(result.failure, "") << result.name;
    }
  }
}

}  // namespace
}  // namespace privacy_relay::verify
