#include "relay/stream/stream_reports.h"

#include "protocol/stream_report.pb.h"
#include "relay/stream/stream_table.h"

namespace privacy_relay::relay {

void count_emission(const OutputSlot& slot, StreamCounters& counters) {
  const auto* verified = std::get_if<verify::VerifiedFrame>(&slot.output);
  if (slot.is_hedged) {
    counters.hedged_count += verified != nullptr ? 1 : 0;
    return;
  }
  if (verified == nullptr) {
    ++counters.black_counts.at(to_integer(std::get<verify::BlackFrame>(slot.output).reason));
    return;
  }
  ++counters.verified_count;
  if (const verify::Disclosure* disclosure = verified->get_disclosure()) {
    const auto is_creator = [](const verify::RevealedFace& face) { return face.guest_id.empty(); };
    counters.creator_hidden_count += std::ranges::none_of(disclosure->faces, is_creator) ? 1 : 0;
    counters.guest_shown_count += std::ranges::all_of(disclosure->faces, is_creator) ? 0 : 1;
  }
}

std::string encode_stream_reports(StreamTable& table) {
  wire::StreamReports list;
  for (const auto& [id, stream] : table.get_streams()) {
    const FramePipeline& pipeline = stream.get_pipeline();
    if (pipeline.get_counters() != StreamCounters{}) {
      wire::StreamReport& report = *list.add_reports();
      report.set_stream_id(to_integer(id));
      report.set_creator_id(stream.get_assignment().placement().creator_id());
      report.set_counter_id(pipeline.get_creation_time().time_since_epoch().count());
      write_counters(pipeline.get_counters(), report);
    }
  }
  return list.SerializeAsString();
}

}  // namespace privacy_relay::relay
