#pragma once

#include <nlohmann/json_fwd.hpp>

#include "relay/audit/sources.h"

namespace privacy_relay::audit {

// Condenses the reports of consecutive windows into intervals of frames with one outcome.
class PeriodReport {
 public:
  // The period of `report` must follow that of the previous call.
  void add_window(const Report& report, const SourceErrors& errors);

  [[nodiscard]] std::size_t get_interval_count() const { return intervals_.size(); }
  // The fields of the schema Audit in docs/openapi.yaml, from is_confirmed on.
  [[nodiscard]] nlohmann::ordered_json describe_frames() const;

 private:
  struct FrameInterval {
    std::uint64_t stream_id = 0;
    std::uint64_t first_sequence = 0;
    std::uint64_t frame_count = 0;
    std::uint64_t first_time = 0;
    std::uint64_t last_time = 0;
    std::optional<std::uint32_t> black_reason;
    bool shows_scene = false;
    bool lacks_disclosure = false;  // It is no picture, or its record is from 02fe6bb or earlier.
    std::map<std::string, float> max_distances;  // By guest ID, which is empty for the creator.
  };
  struct UnconfirmedPeriod {
    std::uint64_t first_time = 0;
    std::uint64_t last_time = 0;
    std::vector<std::string> reasons;
  };

  void add_frame(std::span<const Record* const> copies);

  std::vector<FrameInterval> intervals_;
  std::vector<UnconfirmedPeriod> unconfirmed_periods_;
};

}  // namespace privacy_relay::audit
