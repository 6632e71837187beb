// Finds the frames that may have been emitted without a record, from the records around them.
#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "relay/audit/audit.pb.h"

namespace privacy_relay::audit {

// The frames and events of one stream within kContextPeriod of a query's period.
class StreamTimeline {
 public:
  // `record` must outlive this object.
  void add_record(const Record& record, const std::string& log_name, std::uint64_t chain_id, bool is_sealed);

  // The logs that have records of the stream, and may have lost others of the period.
  [[nodiscard]] std::vector<std::string> list_incomplete_logs(const Query& query) const;
  // Whether a handover or a hedged frame shows that a relay served the stream, and that relay has no record
  // of it.
  [[nodiscard]] bool has_unrecorded_relay(const Query& query) const;
  // The unsealed records that are not frames of the period, but on which list_incomplete_logs() depends.
  [[nodiscard]] std::size_t count_unsealed_boundaries(const Query& query) const;
  // Whether the records show which relay had the publisher at each time of the period, so that no other log
  // can have a frame of it.
  [[nodiscard]] bool spans_period(const Query& query) const;

 private:
  struct Entry {
    const Record* record = nullptr;
    bool is_sealed = false;
  };
  using Chain = std::multimap<std::uint64_t, Entry>;  // By time.

  [[nodiscard]] static bool has_gap(const Chain& chain, const Query& query);
  [[nodiscard]] bool has_unknown_epoch(const Query& query) const;

  std::map<std::pair<std::string, std::uint64_t>, Chain> chains_;  // By log name and chain ID.
  std::vector<const Record*> records_;
  // Hedged frames are in no chain. The coverage of their relay's archive shows that none is missing.
  bool has_hedged_frame_ = false;
};

}  // namespace privacy_relay::audit
