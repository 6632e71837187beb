#pragma once

#include <array>
#include <string>

#include "foundation/process/system_call.h"

namespace privacy_relay {

struct Pipe {
  // Throws std::system_error.
  Pipe() {
    std::array<int, 2> ends{};
    check_system_call(pipe2(ends.data(), O_CLOEXEC), "pipe2");
    reader = FileDescriptor(ends[0]);
    writer = FileDescriptor(ends[1]);
  }

  FileDescriptor reader;
  FileDescriptor writer;
};

// Invokes `on_line` with each line, without its newline, until every writer has closed the pipe.
void read_lines(const FileDescriptor& reader, const auto& on_line) {
  std::array<char, 4096> buffer{};
  std::string text;
  for (ssize_t size = 0; (size = TEMP_FAILURE_RETRY(read(reader.get(), buffer.data(), buffer.size()))) > 0;) {
    text.append(buffer.data(), static_cast<std::size_t>(size));
    for (std::size_t end = 0; (end = text.find('\n')) != std::string::npos; text.erase(0, end + 1)) {
      on_line(text.substr(0, end));
    }
  }
}

}  // namespace privacy_relay
