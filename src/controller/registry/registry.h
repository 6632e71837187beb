// The controller side of the face registry (P4). docs/design/registry.md describes the protocol.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "controller/registry/local_record.h"
#include "foundation/base/metrics.h"
#include "protocol/direct_overrides.h"
#include "protocol/face_request.h"
#include "protocol/registry.pb.h"
#include "protocol/runtime.h"
#include "protocol/shard_table.h"
#include "store/client/store.h"

namespace privacy_relay::registry {

// Returns the events that a write causes, in a form that can be concatenated. `previous` may be null.
using EventEncoder = std::string (*)(const wire::FaceRecord* previous, const wire::FaceRecord& next,
                                     std::uint64_t time_ms);

struct RegistryOptions {
  std::vector<std::string> controller_addresses;  // Wire protocol addresses of all controllers.
  std::size_t controller_index = 0;               // This controller's index in controller_addresses.
  Duration lease = 4s;
  Duration max_outage = 180s;  // How long a lease group may renew a lease without this controller.
  std::string deployment_id;   // Lease groups and rosters stored under another ID are ignored.
  std::string face_key;        // Secret bytes, equal on all controllers.
  // Bounds the cached faces of creators that no relay subscribes to.
  std::size_t max_idle_cache_bytes = std::size_t{64} << 20U;
  LocalRecord* local_record = nullptr;  // Optional. It must outlive the registry.
  // The earlier address of this controller, at which an operator has stopped it for good.
  std::string replaced_address;
  // Every earlier process with this ID has exited. With 0, that is assumed of all earlier processes.
  std::uint64_t disk_id = 0;
  std::uint64_t recorded_term = 0;       // See RegistryHello.
  EventEncoder encode_events = nullptr;  // If set, each batch commits its events under get_outbox_key().
  CellId cell{};
  bool has_other_cells = false;  // See decode_shard_table().
};

// Records of different IDs that a move copies into the cell, with their versions. Those of a shard that is
// not ARRIVING are ignored.
struct RecordTransfer {
  // Of the incoming move. Without one, the records have only their IDs, and are erased if their shard is
  // FOREIGN.
  std::optional<std::uint64_t> token;
  std::vector<wire::FaceRecord> records;
};

struct RegistryStatus {
  bool is_ready = false;  // Has read the head of the log from the store, so it grants leases.
  std::string alarm;      // Not empty while the store's content is refused: rolled back or unreadable.
  std::uint64_t revision = 0;
  std::size_t leased_relay_count = 0;
  std::vector<std::string> waits;  // What delays writes or new relays on this controller, and why.
  // Since this time, no lease of this controller's earlier processes has counted.
  std::optional<TimePoint> earlier_leases_end_time;
  TimePoint verification_time;  // `alarm` describes the store as it was at this time, or later.

  [[nodiscard]] bool is_store_verified() const { return is_ready && alarm.empty(); }
};

// Every callback is invoked exactly once within a bounded time, never from inside the method that received
// it, and never after destruction. Store keys start with "registry/".
class Registry {
 public:
  Registry(Runtime& runtime, store::Store& store, const RegistryOptions& options, const Metrics& metrics);
  Registry(const Registry&) = delete;
  Registry& operator=(const Registry&) = delete;
  ~Registry();

  // Takes every MessageGroup::kRegistry message of an accepted connection, and checks the peer's role.
  // Returns false if it has refused the message; the caller should then close the connection.
  bool on_message(Connection& connection, const Message& message);
  // Must be called before any accepted connection is destroyed. Ignores unknown connections.
  void on_closed(Connection& connection);

  void write_face(FaceWrite write, FaceResultCallback on_result);
  // `creator` may be kOverridesRecordId.
  void read_face(CreatorId creator, FaceResultCallback on_result);

  // Brings the creator's face into memory, from where relays can get it during a store outage. Admission
  // waits for it and refuses the stream if `is_loaded` is false; otherwise the stream could start black.
  // It takes no store access if the face is cached, and gives up after one second.
  void load_face(CreatorId creator, std::function<void(bool is_loaded)> on_done);

  // These two take an ID from get_stream_record_id(). A read that is not linearizable is like load_face().
  void read_stream_record(CreatorId record_id, bool is_linearizable, FaceResultCallback on_result);
  // Unlike write_face(), it completes at the commit, and does not wait for the leases of restarted
  // controllers.
  void write_stream_record(FaceWrite write, FaceResultCallback on_result);
  // Returns null unless the record is in memory. The pointer is valid until the next non-const call.
  [[nodiscard]] const wire::FaceRecord* find_record(CreatorId record_id) const;
  // True if every relay that uses the record has `version` or a later one, or has lost its lease.
  [[nodiscard]] bool is_confirmed(CreatorId record_id, FaceVersion version) const;
  // is_confirmed() holds for every write up to this revision. A restarted controller confirms nothing for a
  // while, so the leader passes the value on through the store.
  [[nodiscard]] std::uint64_t get_settled_revision() const;
  void raise_settled_revision(std::uint64_t revision);
  // Of the store that had the shard at that time. Empty if there was none.
  [[nodiscard]] wire::InheritedRestore get_last_restore(ShardId shard) const;
  [[nodiscard]] bool was_restored() const;
  // `on_step` gets the stream records that have changed or been loaded, and the faces that have been deleted,
  // whenever is_confirmed() may have changed.
  void set_stream_observer(std::function<void(const std::vector<CreatorId>& record_ids)> on_step);

  // Null until the record is loaded. Its reference is a serialized OverrideList.
  [[nodiscard]] const wire::FaceRecord* find_override_record() const;
  // The direct overrides that relays have reported and that the record does not include.
  [[nodiscard]] const DirectOverrides& get_direct_overrides() const;
  // `on_change` runs after either of the above has changed.
  void set_override_observer(std::function<void()> on_change);
  // False if the admitted relays may hold a direct override that none has been able to report.
  [[nodiscard]] bool has_relay_overrides() const;
  // True once get_direct_overrides() or the record has each direct override that succeeded before `time`.
  [[nodiscard]] bool has_relay_overrides_until(TimePoint time) const;
  // True once those two have each direct override that succeeded before a relay applied `version` of the
  // record.
  [[nodiscard]] bool has_relay_overrides_at(std::uint64_t version) const;
  // Like write_face(). Every relay subscribes to the record, so the acknowledgment covers all of them.
  void write_overrides(const wire::OverrideList& list, FaceVersion expected_version,
                       FaceResultCallback on_result);

  // Lets new relays join although no earlier one answers, once the earlier leases have ended. They need this
  // from a majority of controllers. Returns false, and does nothing, if an admitted relay answers or the
  // roster has not been read.
  [[nodiscard]] bool forget_lost_relays();

  // `on_term` gets the recorded_term of each other controller's first connection.
  void set_term_observer(std::function<void(std::uint64_t)> on_term);
  // For each lease request, `on_request` gets the first one of that session, which has the relay's identity.
  void set_lease_request_observer(std::function<void(const wire::LeaseRequest&)> on_request);
  // True if this controller has an alarm while another one confirms writes.
  [[nodiscard]] bool has_local_alarm() const;
  [[nodiscard]] bool has_alarm() const;
  [[nodiscard]] CellId get_cell() const;
  // `on_change` runs after the table has changed, before any request continues.
  void set_shard_observer(std::function<void()> on_change);
  // Completes once a majority of controllers has confirmed the batch.
  void transfer_records(RecordTransfer transfer, FaceResultCallback on_result);
  // These two are null until they have been read from the store, and may lack recent changes.
  [[nodiscard]] const ShardTable* find_shard_table() const;
  [[nodiscard]] const ShardMap* find_shard_map() const;
  // Returns why requests for the creator are refused, if the table is known and says so.
  [[nodiscard]] std::optional<std::string> find_shard_denial(CreatorId creator) const;
  [[nodiscard]] std::uint64_t get_revision() const;
  [[nodiscard]] RegistryStatus get_status() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace privacy_relay::registry
