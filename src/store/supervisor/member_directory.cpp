#include "store/supervisor/member_directory.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <fstream>
#include <vector>

#include "foundation/process/directory_lock.h"
#include "foundation/process/system_call.h"
#include "store/supervisor/file_shredder.h"

namespace privacy_relay::store_supervisor {
namespace {

namespace fs = std::filesystem;

constexpr const char* kReplicaPrefix = "replica-";
constexpr std::string_view kReservedTermPrefix = "reserved-term-";
constexpr const char* kBootstrapMarker = "bootstrapping";
constexpr const char* kErasureTimeFile = "erasure-time";
// The etcd of a killed supervisor holds the lock while the kernel frees its memory.
constexpr Duration kLockTimeout = 5s;

std::vector<fs::path> list_entries(const fs::path& directory, std::string_view prefix) {
  std::vector<fs::path> paths;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (entry.path().filename().string().starts_with(prefix)) {
      paths.push_back(entry.path());
    }
  }
  return paths;
}

}  // namespace

MemberDirectory::MemberDirectory(const fs::path& path)
    : path_(fs::absolute(path)), lock_(lock_directory(path_, kLockTimeout)) {
  sync_directory(path_ / "..");
}

std::vector<MemberDirectory::Replica> MemberDirectory::read_replicas() const {
  std::vector<Replica> replicas;
  for (const fs::path& path : list_entries(path_, kReplicaPrefix)) {
    if (const std::optional<LogSummary> log = read_log_summary(path)) {
      replicas.push_back({path, *log, read_recovery_history(path, log->last_position)});
    }
  }
  std::ranges::sort(replicas, std::greater{},
                    [](const Replica& replica) { return replica.log.last_position; });
  return replicas;
}

fs::path MemberDirectory::create_replica(std::int64_t erasure_time) const {
  for (unsigned number = 0;; ++number) {
    fs::path path = path_ / (kReplicaPrefix + std::to_string(number));
    if (fs::create_directory(path)) {
      fs::permissions(path, fs::perms::owner_all);
      // etcd 3.4 does not sync these two directory entries.
      fs::create_directory(path / "member");
      fs::permissions(path / "member", fs::perms::owner_all);
      write_erasure_time(path, erasure_time);
      sync_directory(path);
      sync_directory(path_);
      return path;
    }
  }
}

void MemberDirectory::remove_replicas_except(const fs::path& kept_path) const {
  for (const fs::path& path : list_entries(path_, kReplicaPrefix)) {
    if (path != kept_path) {
      // The log goes first and at once: a partly removed replica must not look usable after a crash.
      if (fs::exists(path / "member")) {
        fs::rename(path / "member", path / "removed");
        sync_directory(path);
      }
      shred_directory(path);
    }
  }
}

void MemberDirectory::remove_temporary_databases() const {
  for (const fs::path& replica_path : list_entries(path_, kReplicaPrefix)) {
    if (const fs::path directory = replica_path / "member" / "snap"; fs::exists(directory)) {
      for (const fs::path& path : list_entries(directory, "db.tmp")) {
        overwrite_file(path, 0);
        fs::resize_file(path, 0);  // It may have a link, which would keep its space.
        fs::remove(path);
      }
    }
  }
}

bool MemberDirectory::is_bootstrapping() const {
  return fs::exists(path_ / kBootstrapMarker);
}

void MemberDirectory::set_bootstrapping(bool is_bootstrapping) const {
  if (is_bootstrapping) {
    const FileDescriptor marker = open_file(path_ / kBootstrapMarker, O_WRONLY | O_CREAT);
  } else if (!fs::remove(path_ / kBootstrapMarker)) {
    return;
  }
  sync_directory(path_);
}

std::uint64_t MemberDirectory::get_reserved_term() const {
  std::uint64_t highest_term = 0;
  for (const fs::path& path : list_entries(path_, kReservedTermPrefix)) {
    if (std::uint64_t term = 0;
        absl::SimpleAtoi(path.filename().string().substr(kReservedTermPrefix.size()), &term)) {
      highest_term = std::max(highest_term, term);
    }
  }
  return highest_term;
}

void MemberDirectory::set_reserved_term(std::uint64_t term) const {
  const fs::path marker_path = path_ / (std::string(kReservedTermPrefix) + std::to_string(term));
  if (term != 0) {
    const FileDescriptor marker = open_file(marker_path, O_WRONLY | O_CREAT);
    sync_directory(path_);
  }
  for (const fs::path& path : list_entries(path_, kReservedTermPrefix)) {
    if (path != marker_path) {
      fs::remove(path);
    }
  }
}

std::int64_t read_erasure_time(const fs::path& replica_path) {
  std::int64_t erasure_time = 0;
  std::ifstream(replica_path / kErasureTimeFile) >> erasure_time;
  return erasure_time;
}

// A lost or torn write reads as an earlier time, which only causes an earlier erasure.
void write_erasure_time(const fs::path& replica_path, std::int64_t erasure_time) {
  std::ofstream(replica_path / kErasureTimeFile) << erasure_time << '\n';
}

}  // namespace privacy_relay::store_supervisor
