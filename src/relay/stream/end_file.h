#pragma once

#include <filesystem>
#include <future>

#include "protocol/admission.pb.h"

namespace privacy_relay::relay {

// Keeps a relay's unconfirmed stream ends across a restart of its process. Failures are only logged: no
// publisher is told of an end because of this file.
class EndFile {
 public:
  explicit EndFile(std::filesystem::path path) : path_(std::move(path)) {}

  [[nodiscard]] wire::StreamEnds read_ends() const;
  // Replaces the file on another thread. Returns false, and does nothing, while the previous write runs
  // or if no thread can be started.
  [[nodiscard]] bool start_write(const wire::StreamEnds& ends);

 private:
  std::filesystem::path path_;
  std::future<void> write_;  // Its destructor waits for the write.
};

}  // namespace privacy_relay::relay
