// An online copy of the store, and its restore (docs/guides/backup.md). Functions throw std::runtime_error.
#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "controller/registry/record_cipher.h"
#include "controller/registry/store_history.h"
#include "protocol/registry.pb.h"
#include "store/client/store.h"

namespace privacy_relay::backup {

// Blocks, retries, and throws instead of returning an error. Its results never go back in revision.
using TransactionExecutor = std::function<store::StoreResult(const store::StoreTransaction&)>;

struct BackupSummary {
  registry::StoreHistory history;  // The backup has every write up to its head, and possibly later ones.
  std::uint64_t record_count = 0;
  wire::FaceRecord overrides;
};

// Replaces `path` once the copy is complete. Faces stay encrypted. Refuses a store that lacks one of
// `required_positions`, or the content of the backup that `path` already has.
BackupSummary write_backup(const TransactionExecutor& execute, registry::RecordCipher& cipher,
                           const std::filesystem::path& path,
                           const std::vector<wire::LogPosition>& required_positions = {});

// Checks that every entry of the backup is intact, and that every record can be decrypted.
[[nodiscard]] BackupSummary verify_backup(registry::RecordCipher& cipher, const std::filesystem::path& path);

// Invokes `on_entries` with every key and value of the backup, in batches that fit one transaction.
void read_backup(const std::filesystem::path& path,
                 const std::function<void(std::vector<store::StoreTransaction::Put>)>& on_entries);

// Throws if `value` cannot be decrypted.
[[nodiscard]] wire::FaceRecord decode_face_record(registry::RecordCipher& cipher, const std::string& key,
                                                  const std::string& value);
// Throws if the head has another format or cannot be decrypted.
[[nodiscard]] registry::StoreHistory read_store_history(const TransactionExecutor& execute,
                                                        registry::RecordCipher& cipher);

}  // namespace privacy_relay::backup
