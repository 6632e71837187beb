#include "registry/stored_groups.h"

#include <spdlog/spdlog.h>

#include "registry/guarded_store_call.h"
#include "registry/store_format.h"

namespace privacy_relay::registry {
namespace {

constexpr Duration kRetryDelay = 50ms;

}  // namespace

StoredGroups::StoredGroups(Runtime& runtime, store::Store& store, std::size_t controller_index,
                           std::function<void(const wire::StoredLeaseGroups&)> on_read,
                           std::function<void()> on_stored)
    : runtime_(runtime),
      store_(store),
      key_(get_groups_key(controller_index)),
      on_read_(std::move(on_read)),
      on_stored_(std::move(on_stored)),
      retry_timer_(runtime.create_timer([this] { write_value(); })) {
  write_value();
}

void StoredGroups::set_record(const wire::StoredLeaseGroups& record) {
  std::string value = record.SerializeAsString();
  if (value != value_) {
    value_ = std::move(value);
    if (!std::exchange(is_writing_, true)) {
      write_value();
    }
  }
}

// The first transaction creates an empty record unless there is one, which makes it a read through consensus.
// The condition of each later one keeps a delayed write from replacing a newer record.
void StoredGroups::write_value() {
  execute_guarded(store_, lifetime_,
                  {.conditions = {{key_, key_revision_}},
                   .puts = {{key_, value_.value_or("")}},
                   .reads = {{.begin_key = key_}}},
                  [this, value = value_](const store::StoreResult& result) { on_result(result, value); });
}

void StoredGroups::on_result(const store::StoreResult& result,
                             const std::optional<std::string>& written_value) {
  if (!result.error.empty()) {
    retry_timer_->arm_at(runtime_.now() + kRetryDelay);
    return;
  }
  const store::StoreEntry entry = result.ranges[0].empty() ? store::StoreEntry() : result.ranges[0].front();
  if (!value_) {
    wire::StoredLeaseGroups record;
    if (!record.ParseFromString(entry.value)) {
      spdlog::critical("the store key {} does not hold StoredLeaseGroups; this controller confirms no write",
                       key_);
      return;
    }
    on_read_(record);
  }
  key_revision_ = entry.modification_revision;
  if (result.conditions_held && written_value == value_) {
    is_writing_ = false;
    on_stored_();
  } else {
    write_value();
  }
}

}  // namespace privacy_relay::registry
