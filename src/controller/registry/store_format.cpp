#include "controller/registry/store_format.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

namespace privacy_relay::registry {
namespace {

store::StoreTransaction::Put encode_value(RecordCipher& cipher, const std::string& key,
                                          const google::protobuf::MessageLite& proto) {
  return {key, cipher.encrypt_value(key, proto.SerializeAsString())};
}

}  // namespace

std::string get_head_key() {
  return "registry/0/head";
}

std::string get_log_key(std::uint64_t first_revision) {
  return fmt::format("registry/0/log/{:016x}", first_revision);
}

std::string get_record_key(CreatorId creator) {
  return fmt::format("{}{:016x}", kRecordPrefix, to_integer(creator));
}

std::optional<CreatorId> parse_record_key(std::string_view key) {
  std::uint64_t id = 0;
  return key.starts_with(kRecordPrefix) &&
                 absl::SimpleHexAtoi(std::string(key.substr(kRecordPrefix.size())), &id)
             ? std::optional(CreatorId{id})
             : std::nullopt;
}

std::string get_outbox_key(std::uint64_t revision) {
  return fmt::format("events/outbox/{:016x}", revision);
}

std::string get_history_key(std::uint64_t history_id) {
  return fmt::format("{}{:016x}", kHistoryPrefix, history_id);
}

std::string get_restores_key() {
  return fmt::format("{}restores", kHistoryPrefix);
}

std::string get_barrier_key(std::size_t controller_index) {
  return fmt::format("registry/0/barrier/{}", controller_index);
}

std::string get_lease_key(std::size_t controller_index) {
  return fmt::format("registry/lease/{}", controller_index);
}

std::string get_controllers_key() {
  return "registry/controllers";
}

std::string get_groups_key(std::size_t controller_index) {
  return fmt::format("registry/groups/{}", controller_index);
}

std::string get_initial_overrides_key() {
  return "controller/overrides";
}

wire::LogPosition get_end_position(const wire::LogBatch& batch) {
  wire::LogPosition position;
  position.set_revision(batch.records().empty() ? batch.previous().revision()
                                                : get_record_revision(*batch.records().rbegin()));
  position.set_batch_id(batch.batch_id());
  position.set_history_id(batch.history_id());
  return position;
}

std::vector<store::StoreTransaction::Put> encode_batch(RecordCipher& cipher, const wire::LogBatch& batch) {
  std::vector<store::StoreTransaction::Put> puts;
  for (const wire::FaceRecord& record : batch.records()) {
    if (record.version() != 0) {
      puts.push_back(encode_value(cipher, get_record_key(CreatorId{record.creator_id()}), record));
    }
  }
  puts.push_back(encode_value(cipher, get_log_key(batch.previous().revision() + 1), batch));
  puts.push_back({get_history_key(batch.history_id()), std::to_string(get_end_position(batch).revision())});
  wire::StoredHead head;
  head.set_format_version(kStoredFormatVersion);
  head.set_encrypted_position(encode_value(cipher, get_head_key(), get_end_position(batch)).value);
  puts.push_back({get_head_key(), head.SerializeAsString()});
  return puts;
}

std::vector<store::StoreRange> list_erased_keys(const wire::LogBatch& batch) {
  std::vector<store::StoreRange> keys;
  for (const wire::FaceRecord& record : batch.records()) {
    if (record.version() == 0) {
      keys.push_back({get_record_key(CreatorId{record.creator_id()})});
    }
  }
  return keys;
}

std::optional<wire::LogPosition> decode_head(RecordCipher& cipher, const store::StoreEntry& entry,
                                             std::string& error) {
  wire::StoredHead head;
  if (!head.ParseFromString(entry.value) || head.format_version() != kStoredFormatVersion) {
    error = fmt::format("the stored registry has format version {}, expected {}", head.format_version(),
                        kStoredFormatVersion);
    return std::nullopt;
  }
  auto position = decode_value<wire::LogPosition>(cipher, entry.key, head.encrypted_position());
  if (!position) {
    error = "the stored registry cannot be decrypted with this controller's face key";
  }
  return position;
}

}  // namespace privacy_relay::registry
