#include "foundation/process/directory_lock.h"

#include <sys/file.h>

#include <stdexcept>
#include <thread>

#include "foundation/process/system_call.h"

namespace privacy_relay {

FileDescriptor lock_directory(const std::filesystem::path& directory, Duration timeout) {
  if (std::filesystem::create_directories(directory)) {
    std::filesystem::permissions(directory, std::filesystem::perms::owner_all);
  }
  FileDescriptor descriptor = open_file(directory, O_RDONLY | O_DIRECTORY);
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0) {
    if (std::chrono::steady_clock::now() >= deadline) {
      throw std::runtime_error("directory " + directory.string() + " is in use by another process");
    }
    std::this_thread::sleep_for(2ms);
  }
  return descriptor;
}

}  // namespace privacy_relay
