#pragma once

#include <absl/container/btree_map.h>

#include <span>
#include <vector>

#include "foundation/base/types.h"
#include "protocol/health.pb.h"

namespace privacy_relay {

inline constexpr Duration kHealthReportPeriod = 400ms;
// From a wrong canary until the first canary that counts toward readmission. It exceeds the two report
// periods that a verdict can take through a controller by 0.8 s.
inline constexpr Duration kQuarantineDuration = 1600ms;

// The recent failed canaries of each worker. Applying a verdict again changes nothing.
class VerdictTable {
 public:
  using WireVerdicts = google::protobuf::RepeatedPtrField<wire::Verdict>;

  struct Verdict {
    std::uint64_t source = 0;
    bool is_binding = false;
    TimePoint time;
    std::uint64_t canary_fingerprint = 0;  // See wire::Verdict.
  };

  void add_verdict(std::uint64_t worker_incarnation, const Verdict& verdict);
  // The time in transit is unknown, so a verdict can only appear newer than it is.
  void apply_verdicts(const WireVerdicts& verdicts, TimePoint arrival_time);
  void remove_expired_verdicts(TimePoint now);

  [[nodiscard]] std::span<const Verdict> get_verdicts(std::uint64_t worker_incarnation) const;
  // The end of the quarantine that binding verdicts impose, or TimePoint::min().
  [[nodiscard]] TimePoint get_release_time(std::uint64_t worker_incarnation) const;
  void append_verdicts(std::uint64_t worker_incarnation, TimePoint now, WireVerdicts& output) const;
  [[nodiscard]] std::vector<std::uint64_t> list_workers() const;

 private:
  absl::btree_map<std::uint64_t, std::vector<Verdict>> verdicts_;  // By worker incarnation.
};

}  // namespace privacy_relay
