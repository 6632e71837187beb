#include "store/supervisor/eraser.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <ctime>
#include <stdexcept>

#include "foundation/base/backoff.h"
#include "store/supervisor/erasure_space.h"
#include "store/supervisor/file_shredder.h"
#include "store/supervisor/member_directory.h"
#include "store/supervisor/stoppable_sleep.h"

namespace privacy_relay::store_supervisor {
namespace {

namespace fs = std::filesystem;

constexpr const char* kErasureKey = "supervisor/erasure";
constexpr Duration kPollPeriod = 500ms;
constexpr Duration kRetryDelay = 5s;
// etcd deletes old log segments every 30 s.
constexpr Duration kPurgeTimeout = 90s;
// The number of entries before a snapshot that etcd keeps in memory and would send to a new member.
constexpr std::size_t kCatchUpEntryCount = 5000;
constexpr std::size_t kConcurrentWriteCount = 8;

std::vector<fs::path> list_files(const fs::path& directory, const auto& is_selected) {
  std::vector<fs::path> paths;
  std::copy_if(fs::directory_iterator(directory), {}, std::back_inserter(paths), is_selected);
  return paths;
}

std::optional<std::uint64_t> find_database_inode(const fs::path& replica_path) {
  struct stat status {};
  return stat((replica_path / "member" / "snap" / "db").c_str(), &status) == 0 ? std::optional(status.st_ino)
                                                                               : std::nullopt;
}

}  // namespace

Eraser::Eraser(EventLoop& loop, MemberOptions options, fs::path replica_path)
    : loop_(loop),
      options_(std::move(options)),
      replica_path_(std::move(replica_path)),
      client_(loop, options_.stores),
      erasure_time_(read_erasure_time(replica_path_)),
      database_inode_(find_database_inode(replica_path_)),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

void Eraser::run(const std::stop_token& stop_token) {
  for (Duration delay = kPollPeriod; !stop_token.stop_requested();) {
    try {
      // The delay is random, so that two members that both failed to lock do not collide again.
      sleep_unless_stopped(stop_token, delay + Duration(loop_.generate_random() % kPollPeriod.count()));
      delay = kPollPeriod;
      link_replica_files(replica_path_);
      shred_deleted_files(replica_path_);
      detect_snapshot();
      // A time in the future, after a step of the wall clock, is due too.
      const bool is_due = std::abs(std::time(nullptr) - erasure_time_) >= options_.erasure_period.count();
      if (is_due) {
        check_free_space();
        if (try_lock_erasure(stop_token)) {
          run_round(stop_token);
        }
      }
    } catch (const std::exception& error) {
      spdlog::log(stop_token.stop_requested() ? spdlog::level::debug : spdlog::level::warn,
                  "deleted values were not erased: {}", error.what());
      delay = kRetryDelay;
    }
    is_erasing_ = false;
  }
}

// The snapshot includes the leader's free pages, whose last erasure may be a whole period old.
bool Eraser::detect_snapshot() {
  const std::optional<std::uint64_t> inode = find_database_inode(replica_path_);
  if (inode == database_inode_) {
    return false;
  }
  erasure_time_ = std::min<std::int64_t>(erasure_time_, std::time(nullptr) - options_.erasure_period.count());
  write_erasure_time(replica_path_, erasure_time_);
  database_inode_ = inode;
  return true;
}

void Eraser::check_free_space() {
  const std::optional<store::EtcdStatus> etcd = client_.get_etcd_status(options_.index);
  if (!etcd) {
    throw std::runtime_error("etcd does not answer");
  }
  const std::uint64_t required_bytes = get_erasure_space_bytes(etcd->used_database_bytes);
  if (const std::uint64_t free_bytes = fs::space(replica_path_).available; free_bytes < required_bytes) {
    throw std::runtime_error(fmt::format("an erasure needs {} bytes of free disk space, and {} has {}",
                                         required_bytes, replica_path_.string(), free_bytes));
  }
  const std::vector<std::optional<MemberStatus>> statuses = client_.get_supervisor_statuses();
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    if (statuses[index].value_or(MemberStatus()).lacks_padding_space) {
      throw std::runtime_error(fmt::format("an erasure needs {} bytes of free disk space on member {} too",
                                           kPaddingSpaceBytes, index));
    }
  }
}

// The flag is published before the others' flags are read, so two members cannot both find none.
bool Eraser::try_lock_erasure(const std::stop_token& stop_token) {
  const auto count_erasing_members = [this] {
    return std::ranges::count_if(client_.get_supervisor_statuses(),
                                 [](const auto& status) { return status && status->is_erasing; });
  };
  if (count_erasing_members() > 0) {
    return false;
  }
  is_erasing_ = true;
  sleep_unless_stopped(stop_token, kPollPeriod);
  return count_erasing_members() == 1;
}

void Eraser::run_round(const std::stop_token& stop_token) {
  const std::int64_t start_time = std::time(nullptr);
  // Once this member has applied the write, its files hold every earlier deletion.
  const std::int64_t revision =
      client_.execute_transactions(options_.index, {.puts = {{kErasureKey, ""}}}, 1);
  const std::vector<fs::path> old_segments = list_files(
      replica_path_ / "member" / "wal", [](const fs::path& path) { return path.extension() == ".wal"; });
  // Files named *.snap hold only the membership. Others are left by an interrupted transfer or
  // defragmentation.
  const fs::path database_directory = replica_path_ / "member" / "snap";
  const std::vector<fs::path> old_database_copies = list_files(database_directory, [](const fs::path& path) {
    return path.filename() != "db" && path.extension() != ".snap";
  });
  link_replica_files(replica_path_);

  client_.compact_history(options_.index, revision);
  // etcd answers no request while it defragments, and controllers use the leader.
  client_.hand_over_leadership(options_.index);
  client_.defragment_database(options_.index);
  database_inode_ = find_database_inode(replica_path_);
  rotate_log(stop_token);
  is_erasing_ = false;

  std::ranges::for_each(old_database_copies, [](const fs::path& path) { fs::remove(path); });
  const TimePoint deadline = loop_.now() + kPurgeTimeout;
  for (const fs::path& path : old_segments) {
    while (fs::exists(path)) {
      if (loop_.now() > deadline) {
        throw std::runtime_error(fmt::format("etcd did not delete {}", path.string()));
      }
      sleep_unless_stopped(stop_token, kPollPeriod);
    }
  }
  shred_deleted_files(replica_path_);
  if (detect_snapshot()) {
    return;
  }
  write_erasure_time(replica_path_, start_time);
  erasure_time_ = start_time;
  spdlog::info("erased the values that were deleted before Unix time {}", start_time);
}

// etcd deletes a segment only once a later one holds a snapshot. A transaction whose condition fails is
// appended to the log and leaves the database unchanged, so such padding fills the segment and causes one.
void Eraser::rotate_log(const std::stop_token& stop_token) {
  const auto append_entries = [&](std::size_t entry_count, std::size_t value_bytes) {
    const store::StoreTransaction padding{.conditions = {{kErasureKey, 0}},
                                          .puts = {{kErasureKey, std::string(value_bytes, '\0')}}};
    for (std::size_t count = 0; count <= entry_count; count += kConcurrentWriteCount) {
      append_padding(padding, stop_token);
    }
  };
  append_entries(kCatchUpEntryCount, kLogSegmentBytes / kCatchUpEntryCount);
  append_entries(kEtcdSnapshotEntryCount + kConcurrentWriteCount, 0);
}

// An election fails some of the thousands of writes. A new round would stall the member by another
// defragmentation.
void Eraser::append_padding(const store::StoreTransaction& padding, const std::stop_token& stop_token) {
  for (Backoff backoff(kPollPeriod, kRetryDelay);;) {
    sleep_unless_stopped(stop_token, {});
    try {
      client_.execute_transactions(options_.index, padding, kConcurrentWriteCount);
      return;
    } catch (const std::exception& error) {
      spdlog::log(stop_token.stop_requested() ? spdlog::level::debug : spdlog::level::warn,
                  "deleted values were not erased yet, because the log's padding failed: {}", error.what());
    }
    is_erasing_ = false;  // The others may still have a quorum.
    sleep_unless_stopped(stop_token, backoff.take_delay());
  }
}

}  // namespace privacy_relay::store_supervisor
