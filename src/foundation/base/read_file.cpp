#include "foundation/base/read_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <memory>
#include <system_error>

namespace privacy_relay {
namespace {

std::string read_stream(std::FILE* stream, const std::string& name, std::size_t max_bytes) {
  std::string content;
  std::array<char, BUFSIZ> chunk{};
  while (stream != nullptr && content.size() <= max_bytes && std::feof(stream) == 0 &&
         std::ferror(stream) == 0) {
    const std::size_t byte_count = std::min(chunk.size(), max_bytes + 1 - content.size());
    content.append(chunk.data(), std::fread(chunk.data(), 1, byte_count, stream));
  }
  if (stream == nullptr || std::ferror(stream) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot read " + name);
  }
  if (content.size() > max_bytes) {
    throw std::runtime_error(fmt::format("{} is longer than {} bytes", name, max_bytes));
  }
  return content;
}

}  // namespace

std::string read_file(const std::filesystem::path& path, std::size_t max_bytes) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::fopen(path.c_str(), "rbe"), std::fclose);
  return read_stream(file.get(), path.string(), max_bytes);
}

// /dev/stdin cannot be opened if it is a socket, or another user's pipe as under sudo.
std::string read_standard_input(std::size_t max_bytes) {
  return read_stream(stdin, "standard input", max_bytes);
}

}  // namespace privacy_relay
