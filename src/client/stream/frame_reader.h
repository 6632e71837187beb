#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "content/frame/frame.h"
#include "foundation/base/buffer.h"
#include "foundation/base/file_descriptor.h"

namespace privacy_relay {

// Reads concatenated frames of either format from a file or a pipe without blocking.
class FrameReader {
 public:
  // "-" is standard input. Throws std::system_error if `path` cannot be opened.
  explicit FrameReader(const std::filesystem::path& path);

  // Returns nullopt if no complete frame is available yet, or at the end. Checksums are not verified.
  // Throws std::runtime_error that names the byte offset of an invalid header or a truncated frame.
  [[nodiscard]] std::optional<Buffer> read_frame();
  [[nodiscard]] bool is_at_end() const { return is_at_end_; }
  // It becomes readable when read_frame() can make progress.
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

 private:
  // Continues at `filled_bytes_`, and returns true once `destination` is full.
  [[nodiscard]] bool fill_bytes(MutableByteView destination);

  std::string name_;
  FileDescriptor descriptor_;
  std::array<std::uint8_t, kFrameHeaderBytes> header_{};
  Buffer frame_;  // Empty until the header is complete.
  std::size_t filled_bytes_ = 0;
  std::uint64_t offset_ = 0;  // Of the current frame in the input.
  bool is_at_end_ = false;
};

}  // namespace privacy_relay
