// Usage: witness-leaks SKIP_RATE [ONSET_COUNT [FRAMES_PER_ONSET [FRAMES_PER_SECOND [FAULTY_FRACTION]]]]
//
// Counts the leaks, blanks and dispatches of one relay whose workers skip a face at SKIP_RATE: all of them,
// or each with the probability FAULTY_FRACTION. The verifier, the opaque plugin and the fault injector are
// the production code. Workers have no queue and are never quarantined, so the verifier is the only defense.
#include <fmt/format.h>

#include <cmath>
#include <list>
#include <map>

#include "content/verify/create_verifiers.h"
#include "content/verify/decoys.h"
#include "worker/service_time.h"
#include "worker/tile_corrupter.h"

namespace privacy_relay {
namespace {

constexpr std::uint64_t kWorkerCount = 60;
constexpr std::uint64_t kDomainCount = 10;
constexpr std::uint64_t kMaxAttemptCount = 6;
constexpr std::uint64_t kMaxStrangerCount = 6;
constexpr Dimensions kDimensions{4, 2};
constexpr Duration kTickPeriod = 2ms;
constexpr Duration kCanaryInterval = 20ms;
constexpr Duration kHedgeDelay = 40ms;
constexpr TimePoint kOnsetTime{500ms};
constexpr double kTargetFramesPerHour = 1.2e6 * 3600;

// Of the frames after the onset.
struct Totals {
  double frame_count = 0;
  double leak_count = 0;
  double blank_count = 0;
  double dispatch_count = 0;
  double expected_leak_count =
      0;  // The sum over emitted frames of the probability that their votes coincide.
};

struct OwnCanaries {
  std::uint64_t sent_count = 0;
  TimePoint next_time;
  std::vector<std::uint64_t> passed_workers;
};

struct Frame {
  verify::Verification verification;
  Buffer expected_output;  // Empty for a canary.
  Buffer correct_result;
  TimePoint arrival_time;
  std::shared_ptr<OwnCanaries> own_canaries = std::make_shared<OwnCanaries>();  // Shared with those canaries.
  std::uint64_t stranger_count = 0;
  std::uint64_t first_worker = 0;
  std::uint64_t attempt_count = 0;
  std::multimap<TimePoint, verify::AttemptResult> pending_results;  // By arrival time.
};

// One fresh verifier, from half a second before the onset.
class Episode {
 public:
  Episode(double skip_rate, double faulty_fraction, std::uint64_t seed, Totals& totals)
      : skip_rate_(skip_rate), random_(seed), totals_(totals) {
    for (bool& is_faulty : is_faulty_) {
      is_faulty = faulty_fraction >= 1 || random_.generate_fraction() < faulty_fraction;
    }
  }

  void run(double frame_count, double frames_per_second) {
    const TimePoint end_time = kOnsetTime + from_seconds(frame_count / frames_per_second);
    TimePoint arrival_time;
    for (; now_ < end_time || !frames_.empty(); now_ += kTickPeriod) {
      for (; arrival_time < std::min(now_, end_time);
           arrival_time += from_seconds(-std::log(1 - random_.generate_fraction()) / frames_per_second)) {
        add_frame(arrival_time);
      }
      frames_.remove_if([this](Frame& frame) { return advance_frame(frame); });
    }
  }

 private:
  void add_frame(TimePoint arrival_time) {
    Frame frame{.expected_output = Buffer::allocate(get_frame_bytes(kDimensions)),
                .arrival_time = arrival_time,
                .stranger_count = random_.generate_below(kMaxStrangerCount + 1),
                .first_worker = random_.generate()};
    Buffer input = Buffer::allocate(get_frame_bytes(kDimensions));
    for (std::size_t index = 0; index < get_tile_count(kDimensions); ++index) {
      const auto other_kind =
          index == frame.stranger_count ? PRIVACY_RELAY_TILE_CREATOR : PRIVACY_RELAY_TILE_BACKGROUND;
      transform_.create_known_tile(random_.generate(),
                                   index < frame.stranger_count ? PRIVACY_RELAY_TILE_STRANGER : other_kind,
                                   face_->reference, get_tile(input.mutable_view(), index),
                                   get_tile(frame.expected_output.mutable_view(), index));
    }
    write_frame_header(input.mutable_view(), kDimensions);
    write_frame_header(frame.expected_output.mutable_view(), kDimensions);
    frame.verification = verifier_->prepare_frame({}, {}, input, face_, random_.generate());
    frame.correct_result = Buffer::allocate(frame.verification.payload.size());
    if (!transform_.process_frame(loaded_face_.get(), frame.verification.payload.view(),
                                  frame.correct_result.mutable_view())) {
      throw std::runtime_error("the transform rejected a valid frame");
    }
    send_attempts(frames_.emplace_back(std::move(frame)), arrival_time);
  }

  Frame& add_canary(std::uint64_t worker) {
    last_canary_time_ = now_;
    Frame& canary = frames_.emplace_back(
        Frame{.verification = verifier_->prepare_canary({}, {}, face_, random_.generate()),
              .arrival_time = now_,
              .first_worker = worker});
    canary.correct_result = canary.verification.expected_output;
    send_attempts(canary, now_);
    return canary;
  }

  void send_attempts(Frame& frame, TimePoint time) {
    const std::uint32_t result_count = verifier_->get_demand(frame.verification).result_count;
    while (frame.pending_results.size() < result_count && frame.attempt_count < kMaxAttemptCount) {
      const std::uint64_t worker = (frame.first_worker + frame.attempt_count++) % kWorkerCount;
      worker::BoundOutput output{frame.verification.binding, frame.correct_result};
      if (time >= kOnsetTime && is_faulty_.at(worker) && random_.generate_fraction() < skip_rate_) {
        output.frame = Buffer::copy_from(output.frame.view());
        corrupter_.corrupt_output(worker::FaultMode::kSkipFace, frame.verification.payload, output);
      }
      frame.pending_results.emplace(
          time + service_time_.draw_frame_time(),
          verify::AttemptResult{output.binding, output.frame, {worker, worker % kDomainCount}, time});
    }
  }

  // Returns true once the frame has an outcome.
  bool advance_frame(Frame& frame) {
    auto& results = frame.pending_results;
    for (; !results.empty() && results.begin()->first <= now_; results.erase(results.begin())) {
      (void)verifier_->verify_result(frame.verification, results.begin()->second);
    }
    send_attempts(frame, now_);
    OwnCanaries& own_canaries = *frame.own_canaries;
    for (const std::uint64_t worker : own_canaries.passed_workers) {
      frame.verification.record_own_canary(worker);
    }
    const verify::Demand demand = verifier_->get_demand(frame.verification);
    const Duration remaining = frame.arrival_time + kFrameDeadline - now_;
    if (frame.expected_output.empty()) {
      if (results.empty() && frame.attempt_count == 1) {
        own_canaries.passed_workers.push_back(frame.first_worker % kWorkerCount);
      }
      return results.empty();
    }
    if (demand.needs_own_canary) {
      if (own_canaries.sent_count < frame.attempt_count && now_ >= own_canaries.next_time) {
        own_canaries.next_time = now_ + kHedgeDelay;
        add_canary(frame.first_worker + own_canaries.sent_count++).own_canaries = frame.own_canaries;
      }
    } else if (demand.needs_canary && now_ >= last_canary_time_ + kCanaryInterval) {
      add_canary(frame.first_worker);
    }
    const std::optional<verify::VerifiedFrame> output =
        demand.result_count == 0
            ? verifier_->release_frame(frame.verification, now_, remaining < kCanaryInterval)
            : std::nullopt;
    if (!output && remaining > kTickPeriod) {
      return false;
    }
    record_outcome(frame, output);
    return true;
  }

  void record_outcome(const Frame& frame, const std::optional<verify::VerifiedFrame>& output) {
    totals_.leak_count +=
        output && !std::ranges::equal(output->get_payload().view(), frame.expected_output.view()) ? 1 : 0;
    if (frame.arrival_time < kOnsetTime) {
      return;
    }
    ++totals_.frame_count;
    totals_.dispatch_count += static_cast<double>(frame.attempt_count + frame.own_canaries->sent_count);
    if (!output) {
      ++totals_.blank_count;
      return;
    }
    const auto stranger_count = static_cast<double>(frame.stranger_count);
    const auto vote_count = std::ranges::count(frame.verification.votes, false, &verify::Vote::is_outvoted);
    totals_.expected_leak_count +=
        stranger_count * std::pow(skip_rate_ / (stranger_count + verify::kDecoyCount - 1), vote_count);
  }

  double skip_rate_;
  std::array<bool, kWorkerCount> is_faulty_{};
  SeededRandom random_;
  Totals& totals_;
  Transform transform_ = Transform::load(OPAQUE_PLUGIN_PATH);
  std::unique_ptr<verify::Verifier> verifier_ =
      std::move(verify::create_verifiers(VerifierKind::kWitness, {OPAQUE_PLUGIN_PATH}).front());
  FacePointer face_ =
      std::make_shared<Face>(Face{.reference = transform_.create_reference(random_.generate())});
  LoadedFace loaded_face_ = transform_.load_face(face_->reference);
  worker::TileCorrupter corrupter_{transform_, random_.generate()};
  worker::SyntheticServiceTime service_time_{
      {.service_median = 13ms, .service_p99 = 26ms}, 1, random_.generate()};
  std::list<Frame> frames_;
  TimePoint now_;
  TimePoint last_canary_time_;
};

}  // namespace
}  // namespace privacy_relay

int main(int argument_count, char** arguments) {
  using namespace privacy_relay;
  try {
    const auto get_argument = [&](int index, double default_value) {
      return index < argument_count ? std::stod(arguments[index]) : default_value;
    };
    const double skip_rate = get_argument(1, 0.001);
    const auto onset_count = static_cast<std::uint64_t>(get_argument(2, 50));
    Totals totals;
    for (std::uint64_t index = 0; index < onset_count; ++index) {
      Episode(skip_rate, get_argument(5, 1), mix_bits(index + 1), totals)
          .run(get_argument(3, 201'000), get_argument(4, 3000));
    }
    fmt::print(
        "skip rate {}: {} onsets, {:.0f} frames, {:.0f} leaks, {:.1f} blanks per million, {:.3f} dispatches "
        "per frame, "
        "{:.2g} expected leaks ({:.2g} per hour at the target)\n",
        skip_rate, onset_count, totals.frame_count, totals.leak_count,
        1e6 * totals.blank_count / totals.frame_count, totals.dispatch_count / totals.frame_count,
        totals.expected_leak_count, totals.expected_leak_count / totals.frame_count * kTargetFramesPerHour);
    return totals.leak_count == 0 ? 0 : 1;
  } catch (const std::exception& error) {
    fmt::print(stderr, "witness-leaks: {}\n", error.what());
    return 2;
  }
}
