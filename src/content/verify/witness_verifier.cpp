#include "content/verify/witness_verifier.h"

#include <algorithm>

namespace privacy_relay::verify {
namespace {

// A stream that is forgotten at this limit counts as one more fault.
constexpr std::size_t kMaxCrossTileStreamCount = 4096;

bool has_discrepancy(const Verification& verification, Discrepancy::State state) {
  return verification.discrepancy && verification.discrepancy->state == state;
}

bool is_canary(const Verification& verification) {
  return !verification.expected_output.empty();
}

}  // namespace

std::uint32_t WitnessVerifier::predict_raised_quorum_size() const {
  const std::uint32_t quorum_size = monitor_.predict_quorum_size();
  return quorum_size > FaultMonitor::kMinQuorumSize ? quorum_size : 0;
}

// Without a checker, only the intact copy exposes a transform that looks across tiles.
bool WitnessVerifier::can_verify_frame(ByteView input) const {
  return get_transform().has_checker() ||
         Decoys::has_intact_copy(get_transform(), parse_dimensions(input).value());
}

Verification WitnessVerifier::prepare_frame(StreamId stream, SequenceNumber sequence, Buffer input,
                                            FacePointer face, std::uint64_t secret_seed) {
  const Decoys decoys(get_transform(), parse_dimensions(input.view()).value(), face->reference, secret_seed);
  Verification verification =
      bind_payload(stream, sequence, decoys.insert_into(input.view()), std::move(face));
  verification.input_hash = compute_hash(input.view());
  verification.input = std::move(input);
  verification.secret_seed = secret_seed;
  verification.start_index = monitor_.get_result_count();
  return verification;
}

// The shape of the other frames that this verifier dispatches.
Dimensions WitnessVerifier::get_canary_dimensions(Dimensions dimensions) const {
  return Decoys::has_intact_copy(get_transform(), dimensions)
             ? dimensions
             : Dimensions{static_cast<std::uint16_t>(get_tile_count(dimensions)), 1};
}

Decoys WitnessVerifier::create_decoys(const Verification& verification) const {
  return {get_transform(), parse_dimensions(verification.input.view()).value(), verification.face->reference,
          verification.secret_seed};
}

Demand WitnessVerifier::get_demand(const Verification& verification) const {
  if (is_canary(verification)) {
    return {.result_count = verification.votes.empty() ? 1U : 0U};
  }
  const Tally tally = count_votes(verification);
  if (has_discrepancy(verification, Discrepancy::State::kInputFault)) {
    return {0, tally.quorum_size};
  }
  if (has_discrepancy(verification, Discrepancy::State::kUnjudged)) {
    return {1, tally.quorum_size};
  }
  if (tally.quorum_size == FaultMonitor::kNoSafeQuorum) {
    // The frame will be black. Its first results still measure the fault rate.
    const auto vote_count = std::min<std::uint32_t>(verification.votes.size(), FaultMonitor::kMinQuorumSize);
    // Only results end an episode, so the frame gets further ones if other frames have supplied few.
    if (vote_count == FaultMonitor::kMinQuorumSize &&
        monitor_.get_result_count() - verification.start_index < 2 * FaultMonitor::kMaxQuorumSize) {
      return {FaultMonitor::kMaxQuorumSize, FaultMonitor::kMaxQuorumSize};
    }
    return {FaultMonitor::kMinQuorumSize - vote_count, FaultMonitor::kMinQuorumSize};
  }
  return {tally.missing_count, tally.quorum_size, !tally.has_canary,
          !tally.has_canary && requires_own_canary(verification)};
}

// A fault may begin on only some workers, so a canary on one worker is no evidence about another. A checker
// rejects every wrong result by itself, unless a subtle fault has shown that it is incomplete.
bool WitnessVerifier::requires_own_canary(const Verification& verification) const {
  return !get_transform().has_checker() || monitor_.has_recent_fault(verification.start_index);
}

// The vote of a worker that has since been wrong on another frame still dissents, but confirms nothing.
WitnessVerifier::Tally WitnessVerifier::count_votes(const Verification& verification) const {
  const std::uint32_t quorum_size = monitor_.get_quorum_size(verification.start_index);
  Tally best{quorum_size, verification.votes.empty() ? quorum_size : UINT32_MAX};
  for (std::size_t group = 0; group < verification.votes.size(); ++group) {
    if (verification.votes[group].group != group) {
      continue;
    }
    Tally tally{.quorum_size = quorum_size, .group = static_cast<std::uint8_t>(group)};
    auto missing_count = static_cast<int>(quorum_size);
    std::optional<std::uint64_t> first_domain;
    bool has_two_domains = false;
    for (const Vote& vote : verification.votes) {
      if (vote.group != group) {
        ++missing_count;
      } else if (!monitor_.has_fault_since(vote.source, verification.start_index)) {
        --missing_count;
        first_domain = first_domain.value_or(vote.source.failure_domain_hash);
        has_two_domains |= first_domain != vote.source.failure_domain_hash;
        tally.start_time = std::min(tally.start_time, vote.start_time);
        tally.has_canary |= vote.has_canary;
      }
    }
    tally.has_canary |= !requires_own_canary(verification) && onset_guard_.has_canary_after(tally.start_time);
    tally.missing_count = std::max(missing_count, has_two_domains ? 0 : 1);
    best = tally.missing_count < best.missing_count ? tally : best;
  }
  return best;
}

// Workers that skip random tiles rarely return equal bytes. Without this rule, one stream whose faces span
// tiles would raise the quorum of all.
Verdict WitnessVerifier::verify_result(Verification& verification, const AttemptResult& result) {
  std::optional<Discrepancy>& discrepancy = verification.discrepancy;
  if (discrepancy && verification.votes.empty() && result.binding == verification.binding &&
      result.source.failure_domain_hash != discrepancy->source.failure_domain_hash &&
      to_string_view(result.output.view()) == to_string_view(discrepancy->output.view())) {
    discrepancy->state = Discrepancy::State::kInputFault;
    if (cross_tile_streams_.size() == kMaxCrossTileStreamCount) {
      cross_tile_streams_.clear();
    }
    cross_tile_streams_.insert(verification.binding.stream);
  }
  if (has_discrepancy(verification, Discrepancy::State::kInputFault)) {
    return {};
  }
  if (!has_discrepancy(verification, Discrepancy::State::kUnjudged)) {
    return judge_result(verification, result);
  }
  const ResultSource source = discrepancy.value().source;
  discrepancy.value().state = Discrepancy::State::kWorkerFault;
  monitor_.record_fault(source);
  Verdict verdict = judge_result(verification, result);
  verdict.wrong_worker_incarnations.push_back(source.worker_incarnation);
  return verdict;
}

Verdict WitnessVerifier::judge_result(Verification& verification, const AttemptResult& result) {
  if (result.binding != verification.binding) {
    return reject_result(result);
  }
  // An output that equals a vote has passed the checks below.
  const auto* equal_vote = std::ranges::find_if(verification.votes, [&](const Vote& vote) {
    return to_string_view(vote.output.view()) == to_string_view(result.output.view());
  });
  const auto group = static_cast<std::uint8_t>(equal_vote - verification.votes.begin());
  if (equal_vote != verification.votes.end() && !is_canary(verification)) {
    monitor_.record_result();
    return add_vote(verification, result, group);
  }
  // The faults that these checks find never leak, whatever their rate, so FaultMonitor ignores them.
  if (!has_valid_format(verification.payload, result.output) ||
      (get_transform().has_checker() && !is_postcondition_met(verification, result.output))) {
    return reject_result(result);
  }
  if (is_canary(verification)) {
    return verify_canary(verification, result);
  }
  const DecoyOutcome outcome = create_decoys(verification).check_output(result.output.view());
  if (outcome == DecoyOutcome::kSystematicFault) {
    return reject_result(result);
  }
  monitor_.record_result();
  if (outcome == DecoyOutcome::kCopiesDiffer && !verification.discrepancy && verification.votes.empty()) {
    Discrepancy& discrepancy = verification.discrepancy.emplace(Discrepancy{result.source, result.output});
    if (cross_tile_streams_.contains(verification.binding.stream)) {
      return {};
    }
    discrepancy.state = Discrepancy::State::kWorkerFault;
  }
  if (outcome != DecoyOutcome::kCorrect) {
    monitor_.record_fault(result.source);
    return reject_result(result);
  }
  return add_vote(verification, result, group);
}

Verdict WitnessVerifier::verify_canary(Verification& canary, const AttemptResult& result) {
  monitor_.record_result();
  if (!is_canary_correct(canary, result.binding, result.output)) {
    monitor_.record_fault(result.source);
    return reject_result(result);
  }
  canary.votes.push_back({result.source, result.start_time, result.output});
  onset_guard_.record_passed_canary(result.start_time);
  return {};
}

Verdict WitnessVerifier::add_vote(Verification& verification, const AttemptResult& result,
                                  std::uint8_t group) {
  auto& votes = verification.votes;
  if (std::ranges::any_of(votes, [&](const Vote& vote) {
        return vote.source.worker_incarnation == result.source.worker_incarnation;
      })) {
    return {};
  }
  if (group == votes.size() && !votes.empty()) {
    monitor_.record_disagreement(votes.front().source, result.source);
  }
  const bool was_confirmed = count_votes(verification).is_confirmed();
  votes.push_back({result.source, result.start_time, result.output, group});

  const Tally tally = count_votes(verification);
  if (!tally.is_confirmed()) {
    return {};
  }
  if (!was_confirmed) {
    onset_guard_.record_confirmed_frame(tally.start_time);
  }
  Verdict verdict;
  for (Vote& vote : votes) {
    if (vote.group != tally.group && !std::exchange(vote.is_outvoted, true)) {
      monitor_.record_fault(vote.source);
      verdict.wrong_worker_incarnations.push_back(vote.source.worker_incarnation);
    }
  }
  return verdict;
}

// Later frames can all be on correct workers, so they replace a shared canary, but never the frame's own.
bool WitnessVerifier::is_held(const Verification& verification, const Tally& tally, TimePoint now,
                              bool is_near_deadline) const {
  const bool has_later_frames = onset_guard_.has_frames_after(tally.start_time);
  if (!tally.has_canary) {
    return !has_later_frames || requires_own_canary(verification);
  }
  return !has_later_frames && !is_near_deadline && !OnsetGuard::has_hold_expired(tally.start_time, now);
}

std::optional<VerifiedFrame> WitnessVerifier::release_frame(const Verification& verification, TimePoint now,
                                                            bool is_near_deadline) {
  const Tally tally = count_votes(verification);
  if (!tally.is_confirmed() || is_held(verification, tally, now, is_near_deadline)) {
    return std::nullopt;
  }
  // Egress sees the hash of the published frame, not that of the frame with decoys.
  Binding binding = verification.binding;
  binding.input_hash = verification.input_hash;
  Buffer output = create_decoys(verification).remove_from(verification.votes[tally.group].output.view());
  // In one row, a checker that looks across tiles has seen no whole face.
  if (get_transform().has_checker() && !get_transform().is_built_in() &&
      !get_transform().check_tiles(verification.face->reference, verification.input.view(), output.view())) {
    return std::nullopt;
  }
  const ChangedRegions regions = ChangedRegions::compare_tiles(verification.input.view(), output.view());
  return accept_output(binding, std::move(output), regions);
}

}  // namespace privacy_relay::verify
