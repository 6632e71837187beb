// An online copy of the store, and its restore (docs/backup.md). Functions throw std::runtime_error.
#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "protocol/registry.pb.h"
#include "registry/record_cipher.h"
#include "store/store.h"

namespace privacy_relay::backup {

// Blocks, retries, and throws instead of returning an error. Its results never go back in revision.
using TransactionExecutor = std::function<store::StoreResult(const store::StoreTransaction&)>;

struct BackupSummary {
  std::uint64_t revision = 0;  // The backup has every write up to this one, and possibly later ones.
  std::uint64_t record_count = 0;
};

// Replaces `path` once the copy is complete. Faces stay encrypted.
BackupSummary write_backup(const TransactionExecutor& execute, registry::RecordCipher& cipher,
                           const std::filesystem::path& path);

// Checks that every record of the backup is intact and can be decrypted.
[[nodiscard]] BackupSummary verify_backup(registry::RecordCipher& cipher, const std::filesystem::path& path);

// Invokes `on_entries` with every key and value of the backup, in batches that fit one transaction.
void read_backup(const std::filesystem::path& path,
                 const std::function<void(std::vector<store::StoreTransaction::Put>)>& on_entries);

// Throws if `value` cannot be decrypted.
[[nodiscard]] wire::FaceRecord decode_face_record(registry::RecordCipher& cipher, const std::string& key,
                                                  const std::string& value);
// Throws if `value` has another format or cannot be decrypted.
[[nodiscard]] std::uint64_t decode_head_revision(registry::RecordCipher& cipher, const std::string& value);

}  // namespace privacy_relay::backup
