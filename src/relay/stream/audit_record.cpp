#include "relay/stream/audit_record.h"

#include <array>
#include <utility>

#include "relay/audit/evidence.h"

namespace privacy_relay::relay {
namespace {

void record_disclosure(const verify::Disclosure& disclosure, audit::Disclosure& message) {
  message.set_shows_scene(disclosure.shows_scene);
  for (const auto& [outline, guest_id, distance] : disclosure.faces) {
    audit::RevealedFace& face = *message.add_faces();
    for (const int edge : {outline.left, outline.top, outline.get_right(), outline.get_bottom()}) {
      face.add_outline(std::max(edge, 0));
    }
    face.set_guest_id(guest_id);
    face.set_distance(distance);
  }
}

}  // namespace

void append_audit_record(audit::Sink& sink, StreamId stream, CreatorId creator, const OutputSlot& slot) {
  // The message is reused, so that its strings and lists need no allocation for each frame.
  thread_local audit::Record record;
  record.Clear();
  record.set_stream_id(to_integer(stream));
  record.set_creator_id(to_integer(creator));
  record.set_sequence(to_integer(slot.sequence));
  record.set_delay_microseconds(to_wire_microseconds(slot.emission_time - slot.arrival_time));
  record.set_column_count(slot.dimensions.column_count);
  record.set_row_count(slot.dimensions.row_count);
  record.set_is_hedged(slot.is_hedged);
  if (const auto* black = std::get_if<verify::BlackFrame>(&slot.output)) {
    record.set_black_reason(to_integer(black->reason));
  } else {
    const auto& frame = std::get<verify::VerifiedFrame>(slot.output);
    const std::array hashes = {frame.get_binding().input_hash, frame.get_output_hash()};
    record.mutable_hashes()->assign(reinterpret_cast<const char*>(hashes.data()), sizeof(hashes));
    record.set_face_version(to_integer(frame.get_binding().face_version));
    record.set_transform_version(to_integer(frame.get_binding().transform_version));
    record.set_worker_names(slot.worker_names);
    for (const verify::ChangedRegions::Rectangle& region : frame.get_changed_regions().get_rectangles()) {
      for (const std::uint16_t edge : {region.left, region.top, region.right, region.bottom}) {
        record.add_regions(edge);
      }
    }
    if (const verify::Disclosure* disclosure = frame.get_disclosure()) {
      record_disclosure(*disclosure, *record.mutable_disclosure());
    }
  }
  sink.append_record(record);
}

void AuditEventWriter::record_open(Epoch epoch, SequenceNumber next_sequence, TimePoint now) {
  epoch_ = epoch;
  is_open_ = true;
  heartbeat_time_ = now + audit::kHeartbeatPeriod;
  append_event(audit::EVENT_OPENED, next_sequence);
}

void AuditEventWriter::record_heartbeat_if_due(SequenceNumber next_sequence, TimePoint now) {
  if (is_open_ && now >= heartbeat_time_) {
    heartbeat_time_ = now + audit::kHeartbeatPeriod;
    append_event(audit::EVENT_HEARTBEAT, next_sequence);
  }
}

void AuditEventWriter::record_close(audit::Event event, SequenceNumber next_sequence) {
  if (std::exchange(is_open_, false)) {
    append_event(event, next_sequence);
  }
}

void AuditEventWriter::append_event(audit::Event event, SequenceNumber next_sequence) {
  if (sink_ == nullptr) {
    return;
  }
  audit::Record record;
  record.set_stream_id(to_integer(stream_));
  record.set_creator_id(to_integer(creator_));
  record.set_sequence(to_integer(next_sequence));
  record.set_event(event);
  record.set_epoch(to_integer(epoch_));
  sink_->append_event(record);
}

}  // namespace privacy_relay::relay
