#include "store_supervisor/member_directory.h"

#include <fstream>
#include <vector>

#include "process/directory_lock.h"
#include "process/system_call.h"
#include "store_supervisor/file_shredder.h"

namespace privacy_relay::store_supervisor {
namespace {

namespace fs = std::filesystem;

constexpr const char* kReplicaPrefix = "replica-";
constexpr const char* kBootstrapMarker = "bootstrapping";
constexpr const char* kErasureTimeFile = "erasure-time";
// The etcd of a killed supervisor holds the lock while the kernel frees its memory.
constexpr Duration kLockTimeout = 5s;

std::vector<fs::path> list_replicas(const fs::path& directory) {
  std::vector<fs::path> paths;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (entry.path().filename().string().starts_with(kReplicaPrefix)) {
      paths.push_back(entry.path());
    }
  }
  return paths;
}

void sync_directory(const fs::path& path) {
  check_system_call(fsync(open_file(path, O_RDONLY | O_DIRECTORY).get()), "fsync " + path.string());
}

}  // namespace

MemberDirectory::MemberDirectory(const fs::path& path)
    : path_(fs::absolute(path)), lock_(lock_directory(path_, kLockTimeout)) {
  sync_directory(path_ / "..");
}

std::optional<MemberDirectory::Replica> MemberDirectory::find_most_recent_replica() const {
  std::optional<Replica> most_recent;
  for (const fs::path& path : list_replicas(path_)) {
    const std::optional<LogSummary> log = read_log_summary(path);
    if (log && (!most_recent || log->last_position > most_recent->log.last_position)) {
      most_recent = Replica{path, *log};
    }
  }
  return most_recent;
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
  for (const fs::path& path : list_replicas(path_)) {
    if (path != kept_path) {
      // The log goes first and at once: a partly removed replica must not look usable after a crash.
      if (fs::exists(path / "member")) {
        fs::rename(path / "member", path / "removed");
        sync_directory(path);
      }
      FileShredder shredder;
      shredder.track_files(path);
      fs::remove_all(path);
      shredder.shred_deleted_files();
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
