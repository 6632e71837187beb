#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "relay/audit/evidence.h"

namespace privacy_relay::audit {

// The answer to one query, merged from any number of archives.
class Report {
 public:
  Report(Query query, std::optional<SealKey> key);

  // `holder` names the relay or file that supplied it.
  void add_evidence(const Evidence& evidence, const std::string& holder);
  // For a record of release 0.2.0, which has no chain, verifier, transform version or regions.
  void add_segment_record(const Record& record, const std::string& log_name);

  [[nodiscard]] const Query& get_query() const { return query_; }
  // The query, extended by kContextPeriod at both ends.
  [[nodiscard]] const Query& get_context_query() const { return context_query_; }
  // Of the earliest frame, which may be in the context, or kUnboundedTime.
  [[nodiscard]] std::uint64_t get_first_record_time() const;
  // One JSON object for each frame, in order of time.
  [[nodiscard]] std::vector<std::string> format_frames() const;
  // By stream and sequence number. `on_frame` gets every relay's record of one frame, the earliest first. A
  // frame belongs to the period of that one.
  void visit_frames(const std::function<void(std::span<const Record* const>)>& on_frame) const;

  struct Summary {
    std::size_t frame_count = 0;
    std::string period;  // From the first frame to the last.
    std::size_t black_count = 0;
    std::size_t unchanged_count = 0;      // Verified frames in which the transform found nothing to change.
    std::size_t scene_count = 0;          // Pictures that showed their scene.
    std::size_t revealed_face_count = 0;  // Pictures that showed a matched face.
    float max_distance = 0;               // Of those matches.
    std::size_t unsealed_count = 0;
    std::uint64_t missing_count = 0;             // Sequence numbers without a record, between those with one.
    std::set<std::string> incomplete_log_names;  // See StreamTimeline::list_incomplete_logs().
    bool has_unrecorded_relay = false;           // See StreamTimeline::has_unrecorded_relay().
    bool is_period_covered = false;              // StreamTimeline::spans_period() holds for one stream.
    std::vector<std::string> alterations;
  };
  [[nodiscard]] Summary summarize_frames() const;

 private:
  struct Frame {
    Record record;
    std::string verifier;  // Empty for release 0.2.0.
    Integrity integrity = Integrity::kUnsealed;
  };
  // Stream ID, sequence number, log name and chain ID.
  using FrameKey = std::tuple<std::uint64_t, std::uint64_t, std::string, std::uint64_t>;

  void add_frame(Frame frame, const std::string& log_name, std::uint64_t chain_id);
  void check_continuity(Summary& summary) const;

  Query query_;
  Query context_query_;
  std::optional<SealKey> key_;
  std::map<FrameKey, Frame> frames_;  // Those that match context_query_.
  std::map<FrameKey, Frame> events_;  // Likewise. Their keys have the time instead of the sequence number.
  std::vector<std::string> alterations_;
};

// Returns the reasons why the records do not show that every frame was verified or black.
[[nodiscard]] std::vector<std::string> list_unconfirmed_reasons(
    const Report::Summary& summary, const std::vector<std::string>& incomplete_sources);

}  // namespace privacy_relay::audit
