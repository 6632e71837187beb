#pragma once

#include <absl/container/btree_map.h>

#include <set>

#include "protocol/admission.pb.h"
#include "protocol/controller_links.h"

namespace privacy_relay::relay {

// Tells every controller the placements of the streams that this relay serves. See wire::PlacementReport.
class PlacementReporter : private ControllerLinks::Observer {
 public:
  explicit PlacementReporter(ControllerLinks& links) : links_(links) { links.add_observer(*this); }

  // Both send nothing unless they change what the controllers know.
  void set_placement(const wire::Placement& placement);
  void remove_placement(StreamId id);

 private:
  void on_link_down(std::size_t controller_index) override { controller_indexes_.erase(controller_index); }
  void on_link_message(std::size_t controller_index, const Message& message) override;
  void broadcast_entry(const wire::PlacementReport::Entry& entry);

  ControllerLinks& links_;
  std::set<std::size_t> controller_indexes_;  // They have requested reports.
  absl::btree_map<StreamId, wire::PlacementReport::Entry> entries_;
};

}  // namespace privacy_relay::relay
