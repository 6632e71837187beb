#include <map>

#include "app/conformance/worker_probe.h"
#include "content/frame/patch.h"
#include "content/transform/known_frame.h"
#include "content/verify/decoys.h"

namespace privacy_relay {
namespace {

// Long enough that a correct worker does not refuse, since these checks do not judge speed.
constexpr Duration kRemainingTime = 8s;
constexpr Dimensions kTypicalDimensions{7, 7};

// One instance, with its own connection and creator, runs one check.
class WorkerChecks {
 public:
  WorkerChecks(Runtime& runtime, const RunUntilFunction& run_until, const std::string& address,
               const Transform& transform)
      : runtime_(runtime),
        transform_(transform),
        probe_(runtime, run_until, address),
        face_{CreatorId{runtime.generate_random() | kCanaryIdBit}, FaceVersion{1},
              transform.create_reference(runtime.generate_random())} {}

  void check_greeting() {
    const TransformVersion version = probe_.get_greeting().transform_version;
    require(version == transform_.get_version(), "transform_version is {:#018x}, expected {:#018x} ({})",
            to_integer(version), to_integer(transform_.get_version()), transform_.get_version_name());
  }

  void check_known_answers() {
    probe_.load_face(face_);
    for (const Dimensions dimensions : kCheckedDimensions) {
      require_correct_output(create_frame(dimensions));
    }
    for (int index = 0; index < 50; ++index) {
      require_correct_output(create_frame());
    }
  }

  void check_largest_frame_with_decoys() {
    probe_.load_face(face_);
    const KnownFrame frame = create_frame(kCheckedDimensions.back());
    const verify::Decoys decoys(transform_, kCheckedDimensions.back(), face_.reference,
                                runtime_.generate_random());
    const Buffer input = decoys.insert_into(frame.input.view());
    const Buffer output = require_status(create_header(input), input, ResultStatus::kOk);
    require(output.size() == input.size() &&
                decoys.check_output(output.view()) == verify::DecoyOutcome::kCorrect &&
                are_equal(decoys.remove_from(output.view()), frame.expected_output),
            "the output differs from the known answer");
  }

  void check_no_reference() {
    probe_.load_face(face_);
    // The frame shows the creator, whose face is still loaded but must not be used.
    const Buffer input = create_frame().input;
    Buffer expected_output = Buffer::allocate(input.size());
    require(transform_.process_frame(nullptr, input.view(), expected_output.mutable_view()),
            "the local transform rejects its own known frame");
    face_ = {face_.creator, FaceVersion{2}, {}};
    require_correct_output({input, expected_output});
  }

  void check_patch() {
    probe_.load_face(face_);
    for (const Dimensions dimensions : kCheckedDimensions) {
      const KnownFrame frame = create_frame(dimensions);
      DispatchHeader header = create_header(frame.input);
      header.flags |= kDispatchAllowPatch;
      probe_.send_attempt(header, frame.input);
      WorkerResult result = probe_.receive_result();
      if (result.header.status == ResultStatus::kPatch) {
        std::optional<PatchedFrame> patched = apply_patch(frame.input.view(), result.output.view());
        require(patched.has_value(), "the {}-byte patch is malformed or has a wrong hash",
                result.output.size());
        result.output = patched ? patched->frame : Buffer{};
      }
      require(are_equal(result.output, frame.expected_output),
              "the result with status {} differs from the known answer", to_integer(result.header.status));
    }
  }

  void check_face_versions() {
    const Buffer input = create_frame().input;
    const DispatchHeader old_version_header = create_header(input);
    require_status(old_version_header, input, ResultStatus::kFaceMissing);
    probe_.load_face(face_);
    face_ = {face_.creator, FaceVersion{2}, transform_.create_reference(runtime_.generate_random())};
    require_status(create_header(input), input, ResultStatus::kFaceMissing);
    probe_.load_face(face_);
    require_correct_output(create_frame());
    require_status(old_version_header, input, ResultStatus::kFaceMissing);
    send_header(probe_.get_connection(), MessageType::kUnloadFace, FaceKey{face_.creator, face_.version});
    require_status(create_header(input), input, ResultStatus::kFaceMissing);
  }

  void check_attempt_waits_for_load() {
    const KnownFrame frame = create_frame();
    probe_.send_face(face_);
    probe_.send_attempt(create_header(frame.input), frame.input);
    probe_.receive_message(MessageType::kFaceLoaded);
    require(are_equal(probe_.receive_result().output, frame.expected_output),
            "an attempt that directly follows LoadFace did not yield the known answer");
  }

  void check_invalid_input() {
    probe_.load_face(face_);
    const Buffer input = create_frame().input;
    DispatchHeader header = create_header(input);
    header.binding.input_hash.low ^= 1U;
    require_status(header, input, ResultStatus::kInvalidInput);
    header = create_header(input);
    header.binding.transform_version = TransformVersion{~to_integer(header.binding.transform_version)};
    require_status(header, input, ResultStatus::kInvalidInput);
    const Buffer truncated = input.slice(0, input.size() - 1);
    require_status(create_header(truncated), truncated, ResultStatus::kInvalidInput);
    require_correct_output(create_frame());
  }

  void check_overload_and_cancel() {
    probe_.load_face(face_);
    std::map<std::uint64_t, Buffer> expected_outputs;
    for (int index = 0; index < 200; ++index) {
      const KnownFrame frame = create_frame();
      DispatchHeader header = probe_.create_header(face_, frame.input, kFrameDeadline);
      header.flags |= index % 2 == 0 ? kDispatchBurst : 0;
      expected_outputs[header.attempt_id] = frame.expected_output;
      probe_.send_attempt(header, frame.input);
      if (index % 3 == 0) {
        send_header(probe_.get_connection(), MessageType::kCancel, CancelHeader{header.attempt_id});
      }
    }
    while (!expected_outputs.empty()) {
      const auto [header, output] = probe_.receive_result();
      const auto entry = expected_outputs.extract(header.attempt_id);
      require(!entry.empty(), "attempt {} is unknown or was answered twice", header.attempt_id);
      const bool is_refusal = header.status == ResultStatus::kOverloaded ||
                              header.status == ResultStatus::kExpired ||
                              header.status == ResultStatus::kCancelled;
      require(is_refusal ? output.empty() : are_equal(output, entry.mapped()),
              "attempt {} has status {} and a wrong payload", header.attempt_id, to_integer(header.status));
    }
    // An additional result would arrive in place of this one.
    require_correct_output(create_frame());
  }

  void check_malformed_message() {
    probe_.get_connection().send(MessageType::kDispatch, to_bytes("short"), {});
    const auto error = parse_proto<wire::Error>(probe_.receive_message(MessageType::kError));
    require(error && error->code() == wire::MALFORMED, "the error code is not MALFORMED");
  }

 private:
  KnownFrame create_frame(Dimensions dimensions = kTypicalDimensions) {
    return create_known_frame(transform_, dimensions, face_.reference, runtime_.generate_random());
  }

  DispatchHeader create_header(const Buffer& input) {
    return probe_.create_header(face_, input, kRemainingTime);
  }

  Buffer require_status(const DispatchHeader& header, const Buffer& input, ResultStatus expected_status) {
    probe_.send_attempt(header, input);
    const WorkerResult result = probe_.receive_result();
    require(result.header.attempt_id == header.attempt_id && result.header.binding == header.binding,
            "the result of attempt {} does not repeat its ID and binding", header.attempt_id);
    require(result.header.status == expected_status, "attempt {} has status {}, expected {}",
            header.attempt_id, to_integer(result.header.status), to_integer(expected_status));
    return result.output;
  }

  void require_correct_output(const KnownFrame& frame) {
    const Buffer output = require_status(create_header(frame.input), frame.input, ResultStatus::kOk);
    require(are_equal(output, frame.expected_output),
            "the output for a frame of {} bytes differs from the known answer", frame.input.size());
  }

  Runtime& runtime_;
  Transform transform_;
  WorkerProbe probe_;
  Face face_;
};

}  // namespace

std::vector<CheckResult> check_worker(Runtime& runtime, const RunUntilFunction& run_until,
                                      const std::string& address, const Transform& transform) {
  std::vector<CheckResult> results;
  for (const auto& check :
       {std::pair{"greeting names the transform version", &WorkerChecks::check_greeting},
        {"output matches known answers", &WorkerChecks::check_known_answers},
        {"largest frame with decoys is processed", &WorkerChecks::check_largest_frame_with_decoys},
        {"every face is blurred without a reference", &WorkerChecks::check_no_reference},
        {"a patch yields the known answer", &WorkerChecks::check_patch},
        {"only the loaded face version is used", &WorkerChecks::check_face_versions},
        {"attempt waits for its face", &WorkerChecks::check_attempt_waits_for_load},
        {"invalid input is refused", &WorkerChecks::check_invalid_input},
        {"each attempt has one result under overload", &WorkerChecks::check_overload_and_cancel},
        {"malformed message gets an error", &WorkerChecks::check_malformed_message}}) {
    results.push_back(run_check(check.first, [&] {
      WorkerChecks checks(runtime, run_until, address, transform);
      (checks.*check.second)();
    }));
    // Without a greeting of the right version, every other check would fail for the same reason.
    if (!results.front().failure.empty()) {
      break;
    }
  }
  return results;
}

}  // namespace privacy_relay
