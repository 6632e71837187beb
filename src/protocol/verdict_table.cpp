#include "protocol/verdict_table.h"

#include <algorithm>

namespace privacy_relay {
namespace {

// The limit of P3. After it, every relay that uses the worker has a newer canary of its own.
constexpr Duration kVerdictRetention = 2s;

}  // namespace

void VerdictTable::add_verdict(std::uint64_t worker_incarnation, const Verdict& verdict) {
  std::vector<Verdict>& verdicts = verdicts_[worker_incarnation];
  const auto previous = std::ranges::find_if(verdicts, [&](const Verdict& other) {
    return other.source == verdict.source && other.is_binding == verdict.is_binding &&
           other.canary_fingerprint == verdict.canary_fingerprint;
  });
  if (previous == verdicts.end()) {
    verdicts.push_back(verdict);
  } else {
    previous->time = std::max(previous->time, verdict.time);
  }
}

void VerdictTable::apply_verdicts(const WireVerdicts& verdicts, TimePoint arrival_time) {
  for (const wire::Verdict& verdict : verdicts) {
    add_verdict(
        verdict.worker_incarnation(),
        {verdict.source(), verdict.is_binding(),
         arrival_time - std::chrono::microseconds(verdict.age_microseconds()), verdict.canary_fingerprint()});
  }
}

void VerdictTable::remove_expired_verdicts(TimePoint now) {
  for (auto entry = verdicts_.begin(); entry != verdicts_.end();) {
    std::erase_if(entry->second,
                  [&](const Verdict& verdict) { return now - verdict.time > kVerdictRetention; });
    entry = entry->second.empty() ? verdicts_.erase(entry) : std::next(entry);
  }
}

std::span<const VerdictTable::Verdict> VerdictTable::get_verdicts(std::uint64_t worker_incarnation) const {
  const auto entry = verdicts_.find(worker_incarnation);
  return entry == verdicts_.end() ? std::span<const Verdict>() : entry->second;
}

TimePoint VerdictTable::get_release_time(std::uint64_t worker_incarnation) const {
  TimePoint release_time = TimePoint::min();
  for (const Verdict& verdict : get_verdicts(worker_incarnation)) {
    if (verdict.is_binding) {
      release_time = std::max(release_time, verdict.time + kQuarantineDuration);
    }
  }
  return release_time;
}

void VerdictTable::append_verdicts(std::uint64_t worker_incarnation, TimePoint now,
                                   WireVerdicts& output) const {
  for (const Verdict& verdict : get_verdicts(worker_incarnation)) {
    wire::Verdict& encoded = *output.Add();
    encoded.set_worker_incarnation(worker_incarnation);
    encoded.set_source(verdict.source);
    encoded.set_age_microseconds(to_wire_microseconds(now - verdict.time));
    encoded.set_is_binding(verdict.is_binding);
    encoded.set_canary_fingerprint(verdict.canary_fingerprint);
  }
}

std::vector<std::uint64_t> VerdictTable::list_workers() const {
  std::vector<std::uint64_t> incarnations;
  for (const auto& [incarnation, verdicts] : verdicts_) {
    incarnations.push_back(incarnation);
  }
  return incarnations;
}

}  // namespace privacy_relay
