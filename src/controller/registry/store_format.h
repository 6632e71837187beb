// The registry's keys and values in the store. The "0" in "registry/0/" is a shard number: each shard
// would have its own head, log and records.
#pragma once

#include <optional>
#include <string>

#include "controller/registry/record_cipher.h"
#include "protocol/registry.pb.h"
#include "store/client/store.h"

namespace privacy_relay::registry {

inline constexpr std::uint32_t kStoredFormatVersion = 1;
inline constexpr std::string_view kRecordPrefix = "registry/0/face/";
// Below "controller/", because the `backup` of every release copies those keys.
inline constexpr std::string_view kHistoryPrefix = "controller/history/";

[[nodiscard]] std::string get_head_key();
// The key of the batch that starts at `first_revision`. Keys sort by revision.
[[nodiscard]] std::string get_log_key(std::uint64_t first_revision);
[[nodiscard]] std::string get_record_key(CreatorId creator);
[[nodiscard]] std::optional<CreatorId> parse_record_key(std::string_view key);
// The events of the batch that ends at `revision`. Keys sort by revision.
[[nodiscard]] std::string get_outbox_key(std::uint64_t revision);
// The last revision of that history, in decimal.
[[nodiscard]] std::string get_history_key(std::uint64_t history_id);
// The RestoreList.
[[nodiscard]] std::string get_restores_key();
// Written only to force a read through consensus.
[[nodiscard]] std::string get_barrier_key(std::size_t controller_index);
// The longest unexpired lease that the controller may have granted, in decimal milliseconds.
[[nodiscard]] std::string get_lease_key(std::size_t controller_index);
// The StoredControllers.
[[nodiscard]] std::string get_controllers_key();
// The controller's StoredLeaseGroups.
[[nodiscard]] std::string get_groups_key(std::size_t controller_index);
// The OverrideList that release 0.2.0 wrote, in plaintext. It is version 0 of the record kOverridesRecordId.
[[nodiscard]] std::string get_initial_overrides_key();

// The revision of the log that has written `record`.
[[nodiscard]] inline std::uint64_t get_record_revision(const wire::FaceRecord& record) {
  return record.revision() != 0 ? record.revision() : record.version();
}
[[nodiscard]] wire::LogPosition get_end_position(const wire::LogBatch& batch);

// Returns the puts that commit `batch`: its records, its log entry, its history and, last, the new head.
[[nodiscard]] std::vector<store::StoreTransaction::Put> encode_batch(RecordCipher& cipher,
                                                                     const wire::LogBatch& batch);

// The deletions that belong to those puts.
[[nodiscard]] std::vector<store::StoreRange> list_erased_keys(const wire::LogBatch& batch);

// Returns nullopt and sets `error` if the format version or the encryption key differs.
[[nodiscard]] std::optional<wire::LogPosition> decode_head(RecordCipher& cipher,
                                                           const store::StoreEntry& entry,
                                                           std::string& error);

template <typename Proto>
[[nodiscard]] std::optional<Proto> decode_value(RecordCipher& cipher, const std::string& key,
                                                const std::string& value) {
  const std::optional<std::string> plaintext = cipher.decrypt_value(key, value);
  Proto proto;
  if (!plaintext || !proto.ParseFromString(*plaintext)) {
    return std::nullopt;
  }
  return proto;
}

}  // namespace privacy_relay::registry
