// Prints the CPU time of each verification step on one core, for frames of 49 tiles (12,556 bytes).
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <vector>

#include "content/frame/frame.h"
#include "content/transform/known_frame.h"
#include "content/verify/create_verifiers.h"

namespace privacy_relay {
namespace {

constexpr int kRoundCount = 9;
constexpr std::size_t kCallsPerRound = 8192;

struct Sample {
  Buffer input;
  verify::Verification verification;
  Buffer output;
};

template <typename Step>
void measure_step(std::string_view name, std::vector<Sample>& samples, Step step) {
  std::vector<double> microseconds;
  for (int round = 0; round < kRoundCount; ++round) {
    const auto start_time = std::chrono::steady_clock::now();
    for (std::size_t index = 0; index < kCallsPerRound; ++index) {
      if (!step(samples[index % samples.size()])) {
        throw std::runtime_error(fmt::format("step \"{}\" returned a wrong result", name));
      }
    }
    microseconds.push_back(to_seconds(std::chrono::steady_clock::now() - start_time) * 1e6 / kCallsPerRound);
  }
  std::ranges::sort(microseconds);
  fmt::print("  {:<28} minimum {:6.2f} us, median {:6.2f} us\n", name, microseconds.front(),
             microseconds[kRoundCount / 2]);
}

void measure_verifier(VerifierKind kind, const std::string& transform_name, std::size_t sample_count) {
  fmt::print("{} with {}, {} frames in turn\n", kind == VerifierKind::kChecker ? "checker" : "witness",
             transform_name, sample_count);
  const Transform transform = Transform::load(transform_name);
  const auto verifier = std::move(verify::create_verifiers(kind, {transform_name}).front());
  const auto face = std::make_shared<Face>(Face{.reference = transform.create_reference(1)});
  const LoadedFace loaded_face = transform.load_face(face->reference);
  const auto process_sample = [&](Sample& sample) {
    return transform.process_frame(loaded_face.get(), sample.verification.payload.view(),
                                   sample.output.mutable_view());
  };
  std::vector<Sample> samples(sample_count);
  std::uint64_t seed = 0;
  for (Sample& sample : samples) {
    sample.input = create_known_frame(transform, {7, 7}, face->reference, ++seed).input;
    sample.verification = verifier->prepare_frame({}, {}, sample.input, face, ++seed);
    sample.output = Buffer::allocate(sample.verification.payload.size());
    process_sample(sample);
  }
  // The witness verifier releases no frame before a canary has passed.
  verify::Verification canary = verifier->prepare_canary({}, {}, face, ++seed);
  (void)verifier->verify_result(canary, {canary.binding, canary.expected_output});
  measure_step("relay: validate input", samples,
               [](Sample& sample) { return validate_frame(sample.input.view()).has_value(); });
  measure_step("relay: prepare frame", samples, [&](Sample& sample) {
    return !verifier->prepare_frame({}, {}, sample.input, face, ++seed).payload.empty();
  });
  measure_step("relay: verify results", samples, [&](Sample& sample) {
    verify::Verification& state = sample.verification;
    state.votes.clear();
    if (verifier->verify_result(state, {state.binding, sample.output, {1, 1}}).frame) {
      return true;
    }
    state.record_own_canary(1);
    return verifier->verify_result(state, {state.binding, sample.output, {2, 2}}).frame ||
           verifier->release_frame(state, {}, true);
  });
  measure_step("relay: prepare canary", samples, [&](Sample& /*sample*/) {
    return !verifier->prepare_canary({}, {}, face, ++seed).payload.empty();
  });
  measure_step("worker: process frame", samples, process_sample);
}

}  // namespace
}  // namespace privacy_relay

int main() {
  using namespace privacy_relay;
  try {
    // The frames of the first count fit in the L2 cache, and those of the second in no cache.
    for (const std::size_t sample_count : {8, 4096}) {
      measure_verifier(VerifierKind::kChecker, "stand-in", sample_count);
      measure_verifier(VerifierKind::kWitness, "stand-in", sample_count);
      measure_verifier(VerifierKind::kWitness, OPAQUE_PLUGIN_PATH, sample_count);
    }
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "verifier-cost: {}\n", error.what());
    return 1;
  }
}
