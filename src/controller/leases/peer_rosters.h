#pragma once

#include <functional>
#include <memory>

#include "controller/registry/registry.h"

namespace privacy_relay::registry {

// What the other controllers' stored records say about a relay that this controller cannot reach.
class PeerRosters {
 public:
  // `on_read` gets the time at which the read was sent. `options` must outlive this object.
  PeerRosters(Runtime& runtime, store::Store& store, const RegistryOptions& options,
              std::function<void(TimePoint)> on_read)
      : runtime_(runtime), store_(store), options_(options), on_read_(std::move(on_read)) {}

  // Reads the records through consensus, unless a read is in flight.
  void start_read();

  // True if every majority that includes this controller has another one that does not admit `relay`.
  [[nodiscard]] bool is_excluded(const std::string& relay) const;
  // Like is_excluded(), and those controllers have not heard from `relay` since it left.
  [[nodiscard]] bool has_departed(const std::string& relay) const;

 private:
  [[nodiscard]] bool holds_in_every_majority(
      const std::function<bool(const wire::StoredLeaseGroups&)>& predicate) const;

  Runtime& runtime_;
  store::Store& store_;
  const RegistryOptions& options_;
  std::function<void(TimePoint)> on_read_;
  std::vector<wire::StoredLeaseGroups> records_;
  bool is_read_in_flight_ = false;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

// Returns the records of `deployment_id` among the keys that `result` has read.
[[nodiscard]] std::vector<wire::StoredLeaseGroups> parse_group_records(const store::StoreResult& result,
                                                                       const std::string& deployment_id);

}  // namespace privacy_relay::registry
