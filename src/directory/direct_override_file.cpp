#include "directory/direct_override_file.h"

#include <spdlog/spdlog.h>

#include "base/read_file.h"
#include "base/types.h"
#include "base/write_file.h"

namespace privacy_relay::directory {
namespace {

constexpr std::size_t kMaxFileBytes = std::size_t{16} << 20U;
constexpr const char* kDirectoryName = "direct-overrides";

wire::StoredDirectOverrides read_stored_overrides(const std::filesystem::path& path) {
  wire::StoredDirectOverrides stored;
  if (!stored.ParseFromString(read_file(path, kMaxFileBytes))) {
    throw std::runtime_error(fmt::format("{} does not hold StoredDirectOverrides", path.string()));
  }
  return stored;
}

}  // namespace

std::vector<std::string> list_local_relay_addresses(const std::filesystem::path& state_directory) {
  std::vector<std::string> addresses;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(state_directory / kDirectoryName, error)) {
    try {
      addresses.push_back(read_stored_overrides(entry.path()).relay_address());
    } catch (const std::runtime_error& read_error) {
      spdlog::debug("{}", read_error.what());
    }
  }
  std::erase(addresses, "");  // Of a temporary file that is being written.
  return addresses;
}

DirectOverrideFile::DirectOverrideFile(const std::filesystem::path& state_directory, const std::string& name,
                                       std::string relay_address)
    : path_(state_directory.empty() ? state_directory : state_directory / kDirectoryName / name),
      relay_address_(std::move(relay_address)) {}

wire::DirectOverrideList DirectOverrideFile::read_list() const {
  return !path_.empty() && std::filesystem::exists(path_) ? read_stored_overrides(path_).list()
                                                          : wire::DirectOverrideList();
}

wire::DirectOverrideStatus::Storage DirectOverrideFile::store_list(const wire::DirectOverrideList& list) {
  if (path_.empty()) {
    return wire::DirectOverrideStatus::STORAGE_NONE;
  }
  if (write_.valid()) {
    if (write_.wait_for(0s) != std::future_status::ready) {
      return wire::DirectOverrideStatus::STORAGE_PENDING;
    }
    try {
      write_.get();
    } catch (const std::system_error& error) {
      spdlog::error("direct overrides will not outlast this process: {}", error.what());
      has_write_failed_ = true;
    }
  }
  wire::StoredDirectOverrides stored;
  stored.set_relay_address(relay_address_);
  *stored.mutable_list() = list;
  if (std::string content = stored.SerializeAsString(); content != content_) {
    content_ = std::move(content);
    has_write_failed_ = false;
    write_ = std::async(std::launch::async, [path = path_, bytes = content_] {
      std::filesystem::create_directories(path.parent_path());
      write_private_file(path, bytes);
    });
    return wire::DirectOverrideStatus::STORAGE_PENDING;
  }
  return has_write_failed_ ? wire::DirectOverrideStatus::STORAGE_NONE
                           : wire::DirectOverrideStatus::STORAGE_DURABLE;
}

}  // namespace privacy_relay::directory
