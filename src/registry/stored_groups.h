#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "protocol/registry.pb.h"
#include "protocol/runtime.h"
#include "store/store.h"

namespace privacy_relay::registry {

// One controller's record of its lease groups in the store.
class StoredGroups {
 public:
  // `on_read` receives the record of the previous process, once. It is empty if there was none.
  // `on_stored` runs whenever is_stored() has become true.
  StoredGroups(Runtime& runtime, store::Store& store, std::size_t controller_index,
               std::function<void(const wire::StoredLeaseGroups&)> on_read, std::function<void()> on_stored);

  // Writes `record`, and retries until it is stored or replaced. Requires that `on_read` has been invoked.
  void set_record(const wire::StoredLeaseGroups& record);
  // True if the store has the record of the last set_record(), and no other write of this process can commit.
  [[nodiscard]] bool is_stored() const { return value_ && !is_writing_; }

 private:
  void write_value();
  void on_result(const store::StoreResult& result, const std::optional<std::string>& written_value);

  Runtime& runtime_;
  store::Store& store_;
  std::string key_;
  std::function<void(const wire::StoredLeaseGroups&)> on_read_;
  std::function<void()> on_stored_;
  std::optional<std::string> value_;
  std::int64_t key_revision_ = 0;
  bool is_writing_ = true;
  std::unique_ptr<Timer> retry_timer_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace privacy_relay::registry
