#pragma once

#include <unistd.h>

#include <stdexcept>
#include <string>

#include "foundation/base/buffer.h"
#include "foundation/process/child_process.h"
#include "foundation/process/pipe.h"

namespace privacy_relay {

[[nodiscard]] inline bool is_codec_url(const std::string& location) {
  return location.find("://") != std::string::npos || location.starts_with("pipe:");
}

// The prefix keeps libav from reading a colon in a file name as a protocol.
[[nodiscard]] inline std::string to_codec_url(const std::string& location) {
  return is_codec_url(location) ? location : "file:" + location;
}

// See DecoderOptions.
struct VideoInputOptions {
  int max_height = 0;
  double max_frames_per_second = 0;
  std::string ca_path;
  bool is_creator_only = false;
  // If set, the URL must be pipe:0. The decoder reads this descriptor, and can open nothing else.
  std::optional<int> untrusted_descriptor;
};

// What a codec process reads or writes.
struct CodecEndpoint {
  std::string url;                // It may hold a password, so it is passed in the environment.
  std::string log_prefix;         // For each line that the process logs.
  int descriptor = STDIN_FILENO;  // A decoder's standard input. -1 is /dev/null.
};

// A privacy-relay-codec process, and a pipe that carries its pictures. It prints its own errors.
class CodecProcess {
 public:
  // Both throw std::runtime_error if the process cannot be started. An empty `ca_path` selects the system's
  // certificate authorities. The decoder writes the byte of an InputPacing before its first picture.
  [[nodiscard]] static std::unique_ptr<CodecProcess> start_decoder(const std::string& url,
                                                                   const VideoInputOptions& options);
  [[nodiscard]] static std::unique_ptr<CodecProcess> start_encoder(const std::string& url,
                                                                   const std::string& ca_path,
                                                                   bool is_audio_omitted);

  // The pipes of these two carry the records of codec_record.h.
  [[nodiscard]] static std::unique_ptr<CodecProcess> start_gateway_decoder(const CodecEndpoint& input,
                                                                           int max_height,
                                                                           double max_frames_per_second,
                                                                           bool has_sound);
  [[nodiscard]] static std::unique_ptr<CodecProcess> start_gateway_encoder(const CodecEndpoint& output,
                                                                           bool has_sound);

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] Duration get_cpu_time() const { return process_.value().get_cpu_time(); }
  // Thread-safe. A blocked read or write of the pipe then returns.
  void kill_process() const;
  // Like finish(), but returns how the process called `name` has failed, or an empty string.
  [[nodiscard]] std::string describe_failure(std::string_view name);

  // Opening this path gives the decoder's output or the encoder's input.
  [[nodiscard]] std::filesystem::path get_pipe_path() const;
  // Closes the pipe, which the caller must have closed too, and waits for the exit. Returns true for success.
  [[nodiscard]] bool finish();

 private:
  void start_process(const CodecEndpoint& endpoint, std::vector<std::string> arguments, bool is_decoder);

  FileDescriptor descriptor_;
  std::optional<ChildProcess> process_;
};

struct UndecodablePhotograph : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Returns the image or the first frame at `location` as a picture. Throws UndecodablePhotograph if it has
// none.
[[nodiscard]] Buffer decode_photograph(const std::string& location);
// The same for the content of a file, which is written to no file system. The decoder gets 5 s of CPU time.
[[nodiscard]] Buffer decode_photograph_bytes(std::string_view file);

}  // namespace privacy_relay
