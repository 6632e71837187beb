#include "relay/stream/placement_reporter.h"

namespace privacy_relay::relay {

void PlacementReporter::set_placement(const wire::Placement& placement) {
  const auto [position, is_new] = entries_.try_emplace(StreamId{placement.stream_id()});
  wire::PlacementReport::Entry& entry = position->second;
  if (is_new || entry.generation() != placement.generation()) {
    entry.set_stream_id(placement.stream_id());
    entry.set_creator_id(placement.creator_id());
    entry.set_generation(placement.generation());
    entry.set_placement(placement.SerializeAsString());
    broadcast_entry(entry);
  }
}

void PlacementReporter::remove_placement(StreamId id) {
  if (auto node = entries_.extract(id)) {
    node.mapped().clear_placement();
    broadcast_entry(node.mapped());
  }
}

void PlacementReporter::on_link_message(std::size_t controller_index, const Message& message) {
  if (message.type != MessageType::kPlacementReportRequest) {
    return;
  }
  controller_indexes_.insert(controller_index);
  wire::PlacementReport report;
  for (const auto& [id, entry] : entries_) {
    *report.add_entries() = entry;
  }
  links_.send(controller_index, MessageType::kPlacementReport, report);
}

void PlacementReporter::broadcast_entry(const wire::PlacementReport::Entry& entry) {
  wire::PlacementReport report;
  *report.add_entries() = entry;
  for (const std::size_t index : controller_indexes_) {
    links_.send(index, MessageType::kPlacementReport, report);
  }
}

}  // namespace privacy_relay::relay
