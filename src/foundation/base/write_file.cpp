#include "foundation/base/write_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <system_error>

#include "foundation/base/file_descriptor.h"

namespace privacy_relay {
namespace {

bool inherit_owner(int file, int directory, const std::filesystem::path& file_name) {
  struct stat status {};
  return geteuid() != 0 || ((fstatat(directory, file_name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0 ||
                             fstat(directory, &status) == 0) &&
                            fchown(file, status.st_uid, status.st_gid) == 0);
}

}  // namespace

void write_private_file(const std::filesystem::path& path, const std::string& content, FileOwner owner) {
  const std::filesystem::path target = std::filesystem::weakly_canonical(path);
  if (std::filesystem::is_other(target)) {
    throw std::system_error(EINVAL, std::generic_category(),
                            fmt::format("{} is not a regular file", path.string()));
  }
  std::string temporary_path = target.string() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  const FileDescriptor directory(open(target.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!file || write(file.get(), content.data(), content.size()) != std::ssize(content) ||
      (owner == FileOwner::kInherited && !inherit_owner(file.get(), directory.get(), target.filename())) ||
      fsync(file.get()) != 0 || rename(temporary_path.c_str(), target.c_str()) != 0 ||
      fsync(directory.get()) != 0) {
    const int error_number = errno;
    unlink(temporary_path.c_str());
    throw std::system_error(error_number, std::generic_category(),
                            fmt::format("cannot write {}", path.string()));
  }
}

}  // namespace privacy_relay
