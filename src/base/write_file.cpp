#include "base/write_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstdlib>
#include <system_error>

#include "base/file_descriptor.h"

namespace privacy_relay {

void write_private_file(const std::filesystem::path& path, const std::string& content) {
  const std::filesystem::path target = std::filesystem::weakly_canonical(path);
  if (std::filesystem::is_other(target)) {
    throw std::system_error(EINVAL, std::generic_category(),
                            fmt::format("{} is not a regular file", path.string()));
  }
  std::string temporary_path = target.string() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  const FileDescriptor directory(open(target.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!file || write(file.get(), content.data(), content.size()) != std::ssize(content) ||
      fsync(file.get()) != 0 || rename(temporary_path.c_str(), target.c_str()) != 0 ||
      fsync(directory.get()) != 0) {
    const int error_number = errno;
    unlink(temporary_path.c_str());
    throw std::system_error(error_number, std::generic_category(),
                            fmt::format("cannot write {}", path.string()));
  }
}

}  // namespace privacy_relay
