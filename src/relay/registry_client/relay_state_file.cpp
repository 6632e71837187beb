#include "relay/registry_client/relay_state_file.h"

#include <spdlog/spdlog.h>

#include <future>
#include <map>

#include "foundation/base/lock_file.h"
#include "foundation/base/read_file.h"
#include "foundation/base/types.h"
#include "foundation/base/write_file.h"
#include "protocol/relay_identity.h"

namespace privacy_relay::directory {
namespace {

using Status = wire::DirectOverrideStatus;

constexpr std::size_t kMaxFileBytes = std::size_t{16} << 20U;
// A controller treats an older identity like a relay that has crashed.
constexpr int kMaxPreviousIdentityCount = 8;
constexpr const char* kDirectoryName = "direct-overrides";

wire::StoredRelayState read_state(const std::filesystem::path& path) {
  wire::StoredRelayState state;
  if (!state.ParseFromString(read_file(path, kMaxFileBytes)) || state.relay_address().empty()) {
    throw std::runtime_error(fmt::format("{} does not hold a StoredRelayState", path.string()));
  }
  return state;
}

std::map<std::string, std::filesystem::path> list_paths_by_address(
    const std::filesystem::path& state_directory) {
  std::map<std::string, std::filesystem::path> paths;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(state_directory / kDirectoryName, error)) {
    try {
      paths.emplace(read_state(entry.path()).relay_address(), entry.path());
    } catch (const std::runtime_error& read_error) {
      spdlog::debug("{}", read_error.what());
    }
  }
  return paths;
}

class LockedStateFile : public RelayStateFile {
 public:
  LockedStateFile(std::filesystem::path path, const std::string& relay_address, std::uint64_t new_disk_id)
      : path_(std::move(path)) {
    try {
      acquire_lock();
    } catch (const std::system_error& error) {
      spdlog::error("{}", error.what());
    }
    load_state(new_disk_id);
    replaced_process_ids_ = state_.replaced_process_ids();
    // The lock proves that the previous process has exited, unless the directory is a copy.
    const bool has_previous_process_exited =
        lock_.descriptor && !state_.relay_address().empty() && !may_be_copy(relay_address);
    auto& previous_identities = *state_.mutable_previous_identities();
    if (!has_previous_process_exited) {
      previous_identities.Clear();
    } else if (state_.relay_address() != relay_address) {
      previous_identities.Add(format_relay_identity(state_.disk_id(), state_.relay_address()));
      previous_identities.DeleteSubrange(0,
                                         std::max(previous_identities.size() - kMaxPreviousIdentityCount, 0));
    }
    if (!has_previous_process_exited || state_.relay_address() != relay_address) {
      state_.set_relay_address(relay_address);
      state_.set_disk_id(new_disk_id);
    }
    // The identity is on the disk before a controller can learn it.
    start_write(state_.list());
    finish_write();
    if (has_write_failed_) {
      previous_identities.Clear();  // The next process could still use the last one.
    }
  }

  [[nodiscard]] const wire::StoredRelayState& get_initial_state() const override { return state_; }

  Status::Storage store_overrides(const wire::DirectOverrideList& list) override {
    if (write_.valid() && write_.wait_for(0s) == std::future_status::ready) {
      finish_write();
    }
    if (!write_.valid()) {
      if (!has_write_failed_ && !has_new_process_ids_ && list.SerializeAsString() == written_list_) {
        return Status::STORAGE_DURABLE;
      }
      try {
        start_write(list);
      } catch (const std::system_error& error) {  // No thread can be started.
        record_write_failure(error);
      }
    }
    return has_write_failed_ ? Status::STORAGE_FAILED : Status::STORAGE_PENDING;
  }

  void set_replaced_process_ids(const ProcessIds& ids) override {
    replaced_process_ids_ = ids;
    has_new_process_ids_ = true;
  }

 private:
  [[nodiscard]] bool may_be_copy(const std::string& relay_address) const {
    if (state_.lock_creation_time() != 0) {
      return state_.lock_creation_time() != lock_.creation_time || state_.lock_inode() != lock_.inode;
    }
    // The file of an earlier release cannot exclude a copy. An upgrade keeps the identity only at its
    // address.
    return state_.relay_address() != relay_address ||
           (state_.lock_inode() != lock_.inode && state_.lock_inode() != 0);
  }

  void acquire_lock() { lock_ = acquire_lock_file(path_.string() + ".lock"); }

  void load_state(std::uint64_t new_disk_id) {
    std::error_code ignored_error;
    try {
      if (std::filesystem::exists(path_, ignored_error)) {
        state_ = read_state(path_);
      }
    } catch (const std::system_error& error) {
      spdlog::error("{}; joining as a new relay", error.what());
      read_error_ = std::current_exception();
    } catch (const std::runtime_error& error) {
      spdlog::error("{}; joining as a new relay", error.what());
      if (lock_.descriptor) {
        std::filesystem::rename(path_, fmt::format("{}.damaged-{:016x}", path_.string(), new_disk_id),
                                ignored_error);
      }
    }
  }

  void start_write(const wire::DirectOverrideList& list) {
    written_list_ = list.SerializeAsString();
    has_new_process_ids_ = false;
    write_ = std::async(std::launch::async, [this, list, ids = replaced_process_ids_] {
      if (read_error_) {
        std::rethrow_exception(read_error_);
      }
      if (!lock_.descriptor) {
        acquire_lock();
      }
      wire::StoredRelayState state = state_;
      state.set_lock_inode(lock_.inode);
      state.set_lock_creation_time(lock_.creation_time);
      *state.mutable_list() = list;
      *state.mutable_replaced_process_ids() = ids;
      write_private_file(path_, state.SerializeAsString());
    });
  }

  void finish_write() {
    try {
      write_.get();
      has_write_failed_ = false;
    } catch (const std::system_error& error) {
      record_write_failure(error);
    }
  }

  void record_write_failure(const std::system_error& error) {
    if (!std::exchange(has_write_failed_, true)) {
      spdlog::error("force-black cannot succeed without controllers: {}", error.what());
    }
  }

  std::filesystem::path path_;
  wire::StoredRelayState state_;
  std::exception_ptr read_error_;  // The file may be intact and hold an override, so no write replaces it.
  LockFile lock_;                  // After the constructor, only the running write accesses it.
  std::string written_list_;       // Of the last write that was started.
  ProcessIds replaced_process_ids_;
  bool has_new_process_ids_ = false;  // Since the last write was started.
  bool has_write_failed_ = false;
  std::future<void> write_;  // Its destructor waits for the write.
};

}  // namespace

std::shared_ptr<RelayStateFile> open_relay_state_file(const std::filesystem::path& state_directory,
                                                      const std::string& name,
                                                      const std::string& relay_address,
                                                      std::uint64_t new_disk_id) {
  std::filesystem::path path = state_directory / kDirectoryName / name;
  // A relay that was renamed keeps its file.
  if (std::error_code error; !std::filesystem::exists(path, error)) {
    path = list_paths_by_address(state_directory).emplace(relay_address, path).first->second;
  }
  return std::make_shared<LockedStateFile>(path, relay_address, new_disk_id);
}

std::vector<std::string> list_local_relay_addresses(const std::filesystem::path& state_directory) {
  std::vector<std::string> addresses;
  for (const auto& [address, path] : list_paths_by_address(state_directory)) {
    addresses.push_back(address);
  }
  return addresses;
}

}  // namespace privacy_relay::directory
