#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "controller/registry/local_record.h"
#include "controller/registry/registry.h"
#include "protocol/process_ids.h"
#include "protocol/registry.pb.h"
#include "protocol/runtime.h"
#include "store/client/store.h"

namespace privacy_relay::registry {

// True if the writer of `record` had written or loaded `ancestor`, or a successor of it.
[[nodiscard]] bool is_successor(const wire::StoredLeaseGroups& record,
                                const wire::StoredLeaseGroups& ancestor);

// One controller's record of its lease groups in the store.
class StoredGroups {
 public:
  // `on_read` receives the record of the previous process, which is empty if there was none. It runs again,
  // with the union of both, if the store later has a record that this process has neither written nor loaded.
  // It must call set_record(). `on_stored` runs whenever is_stored() has become true. The copy in the
  // local record, if there is one, replaces an older record in the store.
  StoredGroups(Runtime& runtime, store::Store& store, const RegistryOptions& options,
               std::function<void(const wire::StoredLeaseGroups&)> on_read, std::function<void()> on_stored);

  // Must be called for each change. The store is read and written only while it is verified.
  void set_store_verified(bool is_verified);
  // Writes `record`, and retries until it is stored or replaced. Requires that `on_read` has been invoked.
  void set_record(wire::StoredLeaseGroups record);
  // Reads the stored record, which may set get_refusal().
  void check_record();
  // Advances get_confirmation_time(), if the store answers.
  void confirm_record();
  // The store had this process's record at this time or later.
  [[nodiscard]] TimePoint get_confirmation_time() const { return confirmation_time_; }
  // Not empty once a later process with another disk has written the record. Nothing is written after that.
  [[nodiscard]] const std::string& get_refusal() const { return refusal_; }
  // True if the store has the record of the last set_record(), and no other write of this process can commit.
  [[nodiscard]] bool is_stored() const { return record_ && !is_writing_ && !needs_read_; }
  [[nodiscard]] std::uint64_t get_process_id() const { return process_id_; }
  // From the other controllers' records. Each write reads them, so a roster admits no relay without them.
  [[nodiscard]] const ProcessIds& get_peer_replaced_ids() const { return peer_replaced_ids_; }

 private:
  void read_peer_records(const store::StoreResult& result);
  void write_value();
  void on_result(const store::StoreResult& result, std::uint64_t write_count, TimePoint request_time);
  void detect_replacement(const wire::StoredLeaseGroups& stored);
  void load_record(const wire::StoredLeaseGroups& stored);

  Runtime& runtime_;
  store::Store& store_;
  std::string key_;
  std::vector<store::StoreRange> reads_;  // key_, then the other controllers' keys.
  std::string barrier_key_;
  ProcessIds peer_replaced_ids_;
  LocalRecord* local_record_;
  std::function<void(const wire::StoredLeaseGroups&)> on_read_;
  std::function<void()> on_stored_;
  std::uint64_t process_id_;
  wire::StoredLeaseGroups loaded_record_;  // The newest one of another process.
  std::optional<wire::StoredLeaseGroups> record_;
  std::int64_t key_revision_ = 0;
  bool is_store_verified_ = false;
  bool needs_read_ = true;  // key_revision_ may be from another store.
  bool is_writing_ = false;
  bool is_checking_ = false;
  bool is_confirming_ = false;
  TimePoint confirmation_time_ = TimePoint::min();
  std::string refusal_;
  std::unique_ptr<Timer> retry_timer_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace privacy_relay::registry
