// Passes a clip through a gateway's, a relay's and a worker's code in one process, without a deadline, so
// that the output does not depend on the host's load. It prints a line of JSON for each frame. Usage:
//   video_replay DETECTOR MODEL_DIRECTORY POLICY INPUT picture|stripes OUTPUT [PHOTOGRAPH...]
// With `stripes`, the masks are applied to vertical stripes, which show exactly what they let through.
// If PRIVACY_RELAY_REPLAY_FAULTY_WORKER is set, workers omit every stranger, so only the gateway can find
// one.
#include <iostream>
#include <nlohmann/json.hpp>

#include "content/detect/compressed_payload.h"
#include "content/picture/drawing.h"
#include "content/verify/region_verifier.h"
#include "foundation/base/system_clock.h"
#include "gateway/mask_gate.h"
#include "gateway/thumbnail_builder.h"
#include "media/codec/decoder.h"
#include "media/video/codec_process.h"
#include "worker/region_processor.h"

namespace privacy_relay {
namespace {

using Json = nlohmann::json;

constexpr StreamId kStream{1};
// A mask directs the gateway's search in the pictures that are at least this much later.
constexpr auto kMaskDelay = 40ms;

Json to_json(const std::vector<Box>& boxes) {
  Json list = Json::array();
  for (const Box& box : boxes) {
    list.push_back({box.left, box.top, box.width, box.height});
  }
  return list;
}

Buffer draw_stripes(const PictureHeader& header) {
  return create_picture(header, [&](const MutablePictureView& picture) {
    fill_picture(picture, {64, 128, 128});
    for (int left = 0; left < header.size.width; left += 8) {
      fill_picture(picture.crop({left, 0, 4, header.size.height}), {192, 128, 128});
    }
  });
}

class Replay {
 public:
  Replay(const std::string& detector, const VideoConfig& config, const std::string& output_path,
         std::span<const std::string> photograph_paths)
      : config_(config),
        embedder_(Detector::load_plugin(detector), config.model_directory),
        builder_(embedder_, static_cast<int>(config.detection_height), 0x9E37'79B9'7F4A'7C15),
        verifier_(embedder_.get_detector(), config),
        processor_(worker::create_region_processor(embedder_.get_detector().get_plugin(), config, 1)),
        encoder_(CodecProcess::start_gateway_encoder({"file:" + output_path}, false)) {
    for (const std::string& path : photograph_paths) {
      decode_video({"file:" + path, 1080, 1}, [this](const Buffer& photograph) {
        enrolled_.push_back(embedder_.get_detector().enroll_face(photograph.view()));
      });
    }
    const FaceModel& model = embedder_.get_detector().get_model();
    face_ = std::make_shared<Face>(
        Face{.reference = enrolled_.empty() ? "" : encode_reference(model, enrolled_)});
  }

  void process_picture(bool has_stripes, const Buffer& picture) {
    const PictureHeader header = parse_picture_header(picture.view()).value();
    const SequenceNumber sequence{frame_count_++};
    std::vector<gateway::FaceHint> hints;
    for (; !hints_.empty() && hints_.front().first <= header.timestamp; hints_.pop_front()) {
      hints.push_back(hints_.front().second);
    }
    line_ = Json::object();
    const Buffer thumbnail = Buffer::copy_from(to_bytes(measure_stage(
        "gateway", [&] { return builder_.build_thumbnail(picture.view(), config_.policy, hints); })));
    describe_thumbnail(thumbnail);
    const std::optional<BoundMask> mask = request_mask(sequence, thumbnail);
    if (mask) {
      hints_.emplace_back(header.timestamp + kMaskDelay, gateway::create_face_hint(*mask, header.size));
      line_["strangers"] = to_json(mask->regions.mask.strangers);
    }
    // The encoder's process compares the frame's deadline with the real clock.
    const TimePoint now(read_clock(CLOCK_BOOTTIME) + 1h);
    const Buffer source = has_stripes ? draw_stripes(header) : picture;
    gate_.add_frame(sequence, {{source.view().begin(), source.view().end()}, {}},
                    compute_hash(thumbnail.view()), now);
    gate_.resolve_frame(sequence, mask, now);
    const gateway::EncoderInput frame = gate_.pop_frame(now).value();
    if (!measure_stage("masking", [&] { return frame.write_to_encoder(encoder_->get_descriptor(), now); })) {
      throw std::runtime_error(encoder_->describe_failure("encoder"));
    }
    line_["is_black"] = frame.is_black();
    std::vector<Box> outlines;
    std::ranges::transform(frame.get_mask().value_or(Mask()).shown_faces, std::back_inserter(outlines),
                           &ShownFace::outline);
    line_["shown"] = to_json(outlines);
    std::cout << line_ << '\n';
  }

  void finish() {
    if (const std::string failure = encoder_->describe_failure("encoder"); !failure.empty()) {
      throw std::runtime_error(failure);
    }
  }

 private:
  template <typename Function>
  std::invoke_result_t<Function> measure_stage(const char* name, Function run_stage) {
    const auto start_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
    auto result = run_stage();
    line_["cpu_ms"][name] = 1e3 * to_seconds(read_clock(CLOCK_THREAD_CPUTIME_ID) - start_time);
    return result;
  }

  void describe_thumbnail(const Buffer& thumbnail) {
    line_["thumbnail_bytes"] = thumbnail.size();
    line_["candidates"] = Json::array();
    const FaceModel& model = embedder_.get_detector().get_model();
    const ThumbnailHeader header = decode_thumbnail(thumbnail).value().header;
    for (const FaceDescription& candidate : header.candidates) {
      line_["candidates"].push_back({{"face", to_json({candidate.face})[0]},
                                     {"distance", model.compute_distance(candidate.embedding, enrolled_)}});
    }
  }

  // Keeps only the decoys and the faces that confirm the gateway's candidates.
  static Buffer omit_strangers(const Buffer& output, const Buffer& compressed_payload,
                               const Buffer& thumbnail) {
    Regions regions = decode_regions(output.view(), 0).value();
    const Buffer payload = decompress_payload(compressed_payload.view()).value();
    const std::vector<FaceDescription> candidates = decode_thumbnail(thumbnail).value().header.candidates;
    std::erase_if(regions.faces, [&](const Box& face) {
      return !candidates.empty() && !is_in_decoy_band(face, payload.view()) &&
             std::ranges::none_of(candidates, std::bind_front(is_same_face, face), &FaceDescription::face);
    });
    return Buffer::copy_from(to_bytes(encode_regions(regions)));
  }

  // Correct workers return equal results, so one serves as that of both failure domains.
  std::optional<BoundMask> request_mask(SequenceNumber sequence, const Buffer& thumbnail) {
    verify::Verification verification = verifier_.prepare_frame(kStream, sequence, thumbnail, face_, 1);
    Buffer output = Buffer::allocate(kMaxRegionsBytes);
    const std::optional<std::size_t> byte_count = measure_stage("worker", [&] {
      return processor_->process_frame(nullptr, verification.payload.view(), output.mutable_view());
    });
    output = output.slice(0, byte_count.value());
    if (is_worker_faulty_) {
      output = omit_strangers(output, verification.payload, thumbnail);
    }
    for (const std::uint64_t worker : {1, 2}) {
      std::ignore = verifier_.verify_result(verification, {verification.binding, output, {worker, worker}});
    }
    verification.record_own_canary(1);
    const std::optional<verify::VerifiedFrame> frame = verifier_.release_frame(verification, {}, false);
    return frame ? decode_mask(frame->get_payload().view()) : std::nullopt;
  }

  VideoConfig config_;
  bool is_worker_faulty_ = std::getenv("PRIVACY_RELAY_REPLAY_FAULTY_WORKER") != nullptr;
  FaceEmbedder embedder_;
  gateway::ThumbnailBuilder builder_;
  verify::RegionVerifier verifier_;
  std::shared_ptr<const worker::FrameProcessor> processor_;
  gateway::MaskGate gate_{kStream};
  std::unique_ptr<CodecProcess> encoder_;
  std::vector<Embedding> enrolled_;
  FacePointer face_;
  std::deque<std::pair<std::chrono::microseconds, gateway::FaceHint>> hints_;
  std::uint64_t frame_count_ = 0;
  Json line_;
};

void replay_clip(const std::vector<std::string>& arguments) {
  VideoConfig config{.policy = arguments.at(2) == "strangers" ? MaskingPolicy::kStrangers
                                                              : MaskingPolicy::kCreatorOnly};
  config.model_directory = arguments.at(1);
  Replay replay(arguments.at(0), config, arguments.at(5), std::span(arguments).subspan(6));
  decode_video({"file:" + arguments.at(3), 720, 30},
               std::bind_front(&Replay::process_picture, &replay, arguments.at(4) == "stripes"));
  replay.finish();
}

}  // namespace
}  // namespace privacy_relay

int main(int argument_count, char** arguments) {
  av_log_set_level(AV_LOG_ERROR);
  privacy_relay::replay_clip({arguments + 1, arguments + argument_count});
}
