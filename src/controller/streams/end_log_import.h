#pragma once

#include "controller/streams/stream_records.h"
#include "protocol/admission.pb.h"

namespace privacy_relay::controller {

// Moves the ends and openings that release 0.3.0 and earlier kept under "controller/stream-ends" into the
// stream records. It then deletes those keys, and that release's list of live streams, which the relays have
// too.
class EndLogImport {
 public:
  // `unstored_openings` is RecordedState.unstored_replacements.
  EndLogImport(Runtime& runtime, store::Store& store, StreamRecords& records,
               const std::string& unstored_openings);

  [[nodiscard]] bool is_complete() const { return is_complete_; }

 private:
  void read_page();
  void import_page(const std::vector<store::StoreEntry>& entries);
  void finish_update();
  void retry_later();

  Runtime& runtime_;
  store::Store& store_;
  StreamRecords& records_;
  wire::StreamEnds unstored_openings_;
  std::string last_key_;  // Of the page that is being imported. Empty if it has no key.
  std::size_t pending_update_count_ = 0;
  bool has_failed_ = false;
  bool is_complete_ = false;
  std::unique_ptr<Timer> timer_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace privacy_relay::controller
