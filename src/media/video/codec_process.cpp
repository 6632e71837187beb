#include "media/video/codec_process.h"

#include <poll.h>
#include <sys/mman.h>

#include <csignal>

#include "client/stream/frame_reader.h"
#include "content/picture/input_pacing.h"
#include "foundation/base/component_path.h"

namespace privacy_relay {
namespace {

// The most that Linux allows by default. The default of 64 KiB would cost 21 wake-ups for each 720p picture.
constexpr int kPipeBytes = 1 << 20;
// Longer than the codec's own timeout for a network peer.
constexpr Duration kExitTimeout = 15s;
constexpr int kPhotographHeight = 1080;
constexpr Duration kMaxPhotographCpuTime = 5s;
constexpr int kCpuCheckPeriodMilliseconds = 100;

Buffer read_photograph(const CodecProcess& decoder, Duration max_cpu_time) {
  FrameReader reader(decoder.get_pipe_path());
  bool has_pacing = false;
  while (!reader.is_at_end() && decoder.get_cpu_time() < max_cpu_time) {
    pollfd request{.fd = reader.get_descriptor(), .events = POLLIN};
    if (poll(&request, 1, kCpuCheckPeriodMilliseconds) != 1) {
      continue;
    }
    if (InputPacing pacing{}; !std::exchange(has_pacing, true)) {
      std::ignore = read(reader.get_descriptor(), &pacing, 1);
    } else if (std::optional<Buffer> picture = reader.read_frame()) {
      return std::move(*picture);
    }
  }
  throw UndecodablePhotograph("cannot decode the photograph: it is damaged, or has too many pixels");
}

}  // namespace

std::unique_ptr<CodecProcess> CodecProcess::start_decoder(const std::string& url,
                                                          const VideoInputOptions& options) {
  auto codec = std::make_unique<CodecProcess>();
  codec->start_process(
      {.url = url, .descriptor = options.untrusted_descriptor.value_or(STDIN_FILENO)},
      {options.untrusted_descriptor ? "decode-sandboxed" : "decode-paced", "env:PRIVACY_RELAY_CODEC_URL",
       std::to_string(options.max_height), std::to_string(options.max_frames_per_second), options.ca_path,
       options.is_creator_only ? "creator-only" : ""},
      true);
  return codec;
}

std::unique_ptr<CodecProcess> CodecProcess::start_encoder(const std::string& url, const std::string& ca_path,
                                                          bool is_audio_omitted) {
  auto codec = std::make_unique<CodecProcess>();
  codec->start_process(
      {url}, {"encode", "env:PRIVACY_RELAY_CODEC_URL", ca_path, is_audio_omitted ? "no-audio" : ""}, false);
  return codec;
}

std::unique_ptr<CodecProcess> CodecProcess::start_gateway_decoder(const CodecEndpoint& input, int max_height,
                                                                  double max_frames_per_second,
                                                                  bool has_sound) {
  auto codec = std::make_unique<CodecProcess>();
  codec->start_process(input,
                       {"gateway-decode", "env:PRIVACY_RELAY_CODEC_URL", has_sound ? "sound" : "",
                        std::to_string(max_height), std::to_string(max_frames_per_second)},
                       true);
  return codec;
}

std::unique_ptr<CodecProcess> CodecProcess::start_gateway_encoder(const CodecEndpoint& output,
                                                                  bool has_sound) {
  auto codec = std::make_unique<CodecProcess>();
  codec->start_process(output, {"gateway-encode", "env:PRIVACY_RELAY_CODEC_URL", has_sound ? "sound" : ""},
                       false);
  return codec;
}

void CodecProcess::kill_process() const {
  process_.value().send_signal(SIGKILL);
}

std::string CodecProcess::describe_failure(std::string_view name) {
  if (finish()) {
    return {};
  }
  const std::optional<int> exit_code = process_.value().wait_for_exit();
  return !exit_code         ? fmt::format("the {} has not exited within {} s", name, kExitTimeout / 1s)
         : *exit_code > 128 ? fmt::format("the {} was ended by signal {}", name, *exit_code - 128)
                            : fmt::format("the {} has failed, and has logged the cause", name);
}

void CodecProcess::start_process(const CodecEndpoint& endpoint, std::vector<std::string> arguments,
                                 bool is_decoder) {
  Pipe pipe;
  // A smaller pipe still works, so a failure is ignored.
  fcntl(pipe.reader.get(), F_SETPIPE_SZ, kPipeBytes);
  process_.emplace(ChildProcessOptions{
      .executable = get_component_path("privacy-relay-codec"),
      .arguments = std::move(arguments),
      .output_descriptor = is_decoder ? pipe.writer.get() : -1,
      .is_error_output_inherited = true,
      .input_descriptor = is_decoder ? endpoint.descriptor : pipe.reader.get(),
      // libavfilter links OpenBLAS, which would start a thread for each core.
      .additional_environment = {"OPENBLAS_NUM_THREADS=1", "PRIVACY_RELAY_CODEC_URL=" + endpoint.url,
                                 "PRIVACY_RELAY_LOG_PREFIX=" + endpoint.log_prefix}});
  descriptor_ = std::move(is_decoder ? pipe.reader : pipe.writer);
}

std::filesystem::path CodecProcess::get_pipe_path() const {
  return fmt::format("/proc/self/fd/{}", descriptor_.get());
}

bool CodecProcess::finish() {
  descriptor_ = {};
  return process_->wait_for_exit(kExitTimeout) == 0;
}

Buffer decode_photograph(const std::string& location) {
  return read_photograph(
      *CodecProcess::start_decoder(location == "-" ? "pipe:0" : "file:" + location, {kPhotographHeight, 1}),
      Duration::max());
}

Buffer decode_photograph_bytes(std::string_view file) {
  const FileDescriptor memory(memfd_create("photograph", MFD_CLOEXEC));
  if (memory.get() < 0 ||
      std::cmp_not_equal(pwrite(memory.get(), file.data(), file.size(), 0), file.size())) {
    throw std::system_error(errno, std::generic_category(), "cannot copy the photograph for its decoder");
  }
  return read_photograph(*CodecProcess::start_decoder("pipe:0", {.max_height = kPhotographHeight,
                                                                 .max_frames_per_second = 1,
                                                                 .is_creator_only = true,
                                                                 .untrusted_descriptor = memory.get()}),
                         kMaxPhotographCpuTime);
}

}  // namespace privacy_relay
