#include "relay/stream/stream_permit.h"

#include "protocol/stream_record.h"

namespace privacy_relay::relay {

StreamPermit::StreamPermit(const wire::Assignment& assignment, std::function<void()> on_change)
    : awaits_record_(assignment.awaits_record()),
      stream_(StreamId{assignment.placement().stream_id()}),
      creator_(CreatorId{assignment.placement().creator_id()}),
      on_change_(std::move(on_change)) {}

void StreamPermit::subscribe(directory::FaceDirectory& directory) {
  subscription_ = directory.subscribe(get_stream_record_id(creator_),
                                      [this](const FacePointer& content) { apply_record(content); });
}

void StreamPermit::unsubscribe() {
  subscription_.reset();
  has_record_ = false;
}

void StreamPermit::apply_record(const FacePointer& content) {
  const std::optional<wire::StreamRecord> record =
      content ? decode_stream_record(creator_, content->reference) : std::nullopt;
  has_record_ = record.has_value();
  if (record && is_stream_closed(*record, stream_)) {
    release_reason_ = privacy_relay::get_release_reason(*record, stream_);
  }
  if (subscription_) {
    on_change_();
  }
}

}  // namespace privacy_relay::relay
