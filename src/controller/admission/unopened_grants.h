#pragma once

#include <absl/container/btree_map.h>

#include "controller/admission/admitted_streams.h"
#include "controller/streams/stream_records.h"

namespace privacy_relay::controller {

// Finds out whether a released grant was opened after all, and stores the result in a record that has closed
// it with is_opening_unknown. A lookup passes over the stream only once every relay has confirmed that it was
// not.
class UnopenedGrants {
 public:
  UnopenedGrants(const Runtime& runtime, StreamRecords& records, std::function<bool()> is_sole_leader)
      : runtime_(runtime), records_(records), is_sole_leader_(std::move(is_sole_leader)) {}

  // Call it before the release of a stream that no relay has reported as opened.
  void add_grant(const AdmittedStream& stream);
  // Call it for a stream that is admitted again.
  void remove_grant(StreamId id) { grants_.erase(id); }
  void record_confirmation(const std::string& relay_address, const wire::ReleaseConfirmation& confirmation);
  // Call it after the creator's record has changed.
  void write_results(const wire::StreamRecord& record);
  // Call it periodically. It repeats failed writes, and discards the grants that no record waits for.
  void check_grants();

 private:
  struct Grant {
    CreatorId creator{};
    TimePoint release_time;
    std::vector<std::string> unconfirmed_relays;  // Addresses.
    bool was_opened = false;
    bool is_awaited = false;  // Its record has is_opening_unknown.
    bool is_writing = false;
  };

  void write_result(StreamId id, Grant& grant, const wire::StreamRecord& record);

  const Runtime& runtime_;
  StreamRecords& records_;
  std::function<bool()> is_sole_leader_;
  absl::btree_map<StreamId, Grant> grants_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace privacy_relay::controller
