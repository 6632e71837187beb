// Checks P1, P2 and P4 on the output of one stream, from what was planted in its input.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "app/bench/creator_history.h"
#include "app/bench/frame_generator.h"
#include "app/bench/load_statistics.h"

namespace privacy_relay::bench {

// One frame as a subscriber received it.
struct ObservedFrame {
  std::uint64_t sequence = 0;
  std::optional<BlackReason> black_reason;
  Dimensions dimensions;  // Of a black frame.
  ByteView payload;
};

enum class ContentVerdict : std::uint8_t { kCorrect, kWrong, kStaleReference };

// Creates the input frames of one stream and records which face version each of them requires.
class PlantedStream {
 public:
  // `history` must outlive this object. With `has_viewers`, the last expected output is cached for them.
  PlantedStream(FrameGenerator generator, const CreatorHistory& history, bool has_viewers = false)
      : generator_(generator), history_(history), has_viewers_(has_viewers) {}

  // Returns the next frame. The caller must publish it before another write is acknowledged.
  [[nodiscard]] Buffer create_next_frame();
  [[nodiscard]] std::uint64_t get_frame_count() const { return frame_count_; }
  [[nodiscard]] ContentVerdict check_content(const ObservedFrame& frame) const;

 private:
  // Consecutive frames that were created under the same acknowledged write.
  struct Segment {
    std::uint64_t first_sequence = 0;
    std::uint32_t acknowledged_write_index = 0;
    std::vector<Identity> identities;
  };

  struct ExpectedOutput {
    std::uint64_t sequence = 0;
    std::uint32_t write_index = 0;
    Buffer content;
  };

  [[nodiscard]] Buffer get_expected_output(std::uint64_t sequence, const Segment& segment,
                                           std::uint32_t write_index) const;

  FrameGenerator generator_;
  const CreatorHistory& history_;
  bool has_viewers_;
  mutable std::optional<ExpectedOutput> cached_output_;
  std::vector<Segment> segments_;
  std::uint64_t frame_count_ = 0;
};

// Checks what one subscriber receives.
class OutputChecker {
 public:
  OutputChecker(const PlantedStream& stream, Violations& violations, std::uint64_t first_sequence = 0)
      : stream_(stream), violations_(violations), next_sequence_(first_sequence) {}

  // Counts the violations of `frame`. Returns whether it advanced get_next_sequence().
  bool check_frame(const ObservedFrame& frame);
  // Counts a frame that the client library withheld because its connection was at `expected_sequence`.
  void check_rejected_frame(const ObservedFrame& frame, std::uint64_t expected_sequence);
  // Counts the published frames that never arrived as missing. For a subscriber that read to the end.
  void check_completeness();
  [[nodiscard]] std::uint64_t get_next_sequence() const { return next_sequence_; }

 private:
  void check_content(const ObservedFrame& frame);

  const PlantedStream& stream_;
  Violations& violations_;
  std::uint64_t next_sequence_;
  std::set<std::uint64_t> skipped_sequences_;  // Counted as missing until they arrive out of order.
};

}  // namespace privacy_relay::bench
