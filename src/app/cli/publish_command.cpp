#include <exception>
#include <fstream>
#include <utility>

#include "app/cli/command.h"
#include "app/cli/progress.h"
#include "app/cli/stream_client.h"
#include "client/stream/publisher.h"
#include "client/stream/synthetic_source.h"
#include "content/frame/picture.h"
#include "content/transform/stand_in.h"
#include "foundation/base/environment_reference.h"
#include "foundation/net/loop_core.h"
#include "media/video/frame_pacer.h"
#include "media/video/frame_source.h"

namespace privacy_relay {
namespace {

struct PublishFlags {
  StreamClientFlags client;
  std::string zone;
  std::string input;
  int max_height = 720;
  bool is_creator_only = false;
  SyntheticScene scene;
  std::filesystem::path face_path;
  std::uint64_t max_frame_count = UINT64_MAX;
  std::uint64_t bytes_per_second = 0;
};

class PublishJob : private PublisherHandler {
 public:
  explicit PublishJob(const PublishFlags& flags)
      : flags_(flags),
        client_(flags.client, Action::kPublish),
        timer_(client_.loop.create_timer([this] { publish_due_frame(); })) {
    if (!flags.input.empty()) {
      reader_.emplace(flags.input, VideoInputOptions{flags.max_height, flags.client.frames_per_second,
                                                     flags.client.ca_path, flags.is_creator_only});
    } else if (get_tile_count(flags.scene.dimensions) > kMaxTileCount) {
      throw std::invalid_argument(fmt::format("--columns times --rows is {}, above the maximum of {} tiles",
                                              get_tile_count(flags.scene.dimensions), kMaxTileCount));
    } else if (!flags.face_path.empty()) {
      flags_.scene.reference_face.resize(kIdentityBytes);
      if (!std::ifstream(flags.face_path, std::ios::binary)
               .read(flags_.scene.reference_face.data(), kIdentityBytes)) {
        throw std::invalid_argument(
            fmt::format("cannot read {} bytes from --face {}", kIdentityBytes, flags.face_path.string()));
      }
    }
  }

  void run() {
    client_.handle_termination([this] { end_stream(); });
    timer_->arm_at(client_.loop.now());
    client_.loop.run();
    if (frame_count_ > 0) {
      print_progress("published {} frames\n", frame_count_);
    }
    if (!failure_.empty()) {
      throw std::runtime_error(failure_);
    }
  }

 private:
  void on_opened() override {
    print_progress("publishing stream {}\n", publisher_->get_placement().stream_id());
    is_open_ = true;
    timer_->arm_at(client_.loop.now());
  }

  void on_moved(const wire::RelayEndpoint& relay, Epoch epoch) override {
    print_progress("moved to {} with epoch {}\n", relay.address(), to_integer(epoch));
  }

  void on_congested(double bytes_per_second) override {
    print_progress("the uplink carries only {:.0f} bytes/s, so some frames are black; lower the bit rate\n",
                   bytes_per_second);
  }

  void on_relay_unreachable(const std::string& address, const std::string& cause) override {
    print_progress("cannot reach relay {}: {}; retrying\n", address, cause);
  }

  void on_finished(const std::optional<wire::Error>& error) override {
    failure_ = error ? format_error(*error) : failure_;
    client_.loop.stop();
  }

  // Passes the available frames to the pacer. Returns false if no frame will follow them.
  [[nodiscard]] bool read_frames() {
    while (failure_.empty() && !(reader_ && reader_->is_at_end())) {
      if (pacer_ && pacer_->is_full(client_.loop.now())) {
        return true;
      }
      std::optional<Buffer> frame;
      try {
        frame = reader_ ? reader_->read_frame() : create_synthetic_frame(flags_.scene, frame_count_);
      } catch (const std::runtime_error& error) {
        failure_ = error.what();  // The frames before it are still completed.
        return false;
      }
      if (frame) {
        if (!pacer_) {
          request_admission(*frame);
        }
        pacer_->push_frame(std::move(*frame));
      } else if (!reader_->is_at_end()) {
        await_input();
        return true;
      }
    }
    return false;
  }

  // A pipe holds 64 KiB, so a timer would limit the input to that much per period. The watcher is created on
  // demand because epoll refuses regular files, which never get here.
  void await_input() {
    if (!input_watcher_) {
      input_watcher_.emplace(client_.loop.get_core().poller, reader_->get_descriptor(), EV_READ, [this] {
        input_watcher_->set_enabled(false);
        publish_due_frame();
      });
    }
    input_watcher_->set_enabled(true);
  }

  void publish_due_frame() {
    if (is_ending_) {
      return;
    }
    if (frame_count_ == flags_.max_frame_count || (!read_frames() && (!pacer_ || pacer_->is_empty()))) {
      failure_ = failure_.empty() && frame_count_ == 0 ? "the input contains no frame" : failure_;
      end_stream();
    } else if (is_open_ && !pacer_->is_empty()) {
      const TimePoint now = client_.loop.now();
      if (std::optional<Buffer> frame = pacer_->pop_frame(now)) {
        publisher_->publish_frame(std::move(*frame));
        ++frame_count_;
      }
      timer_->arm_at(std::max(now, pacer_->get_retry_time()));
    }
  }

  void request_admission(const Buffer& first_frame) {
    const std::optional<PictureHeader> picture = parse_picture_header(first_frame.view());
    PublisherOptions options{.creator = client_.creator,
                             .frames_per_second = flags_.client.frames_per_second,
                             .get_token = client_.get_token,
                             .format = picture ? FrameFormat::kPicture : FrameFormat::kSynthetic};
    if (picture && picture->duration > 0s) {
      // The duration is rounded to microseconds, which would make 30 frames/s 30.0003.
      options.frames_per_second = std::max(0.01, std::round(100 / to_seconds(picture->duration)) / 100);
    }
    // A phone may raise its resolution in mid-stream, up to --max-height.
    const std::size_t frame_bytes = reader_ && reader_->is_video()
                                        ? get_picture_bytes({flags_.max_height * 16 / 9, flags_.max_height})
                                        : first_frame.size();
    options.zone = flags_.zone;
    options.end_timeout = 20s;  // A person or a script waits for the command.
    options.bytes_per_second = flags_.bytes_per_second > 0
                                   ? static_cast<double>(flags_.bytes_per_second)
                                   : std::max(options.bytes_per_second,
                                              options.frames_per_second * static_cast<double>(frame_bytes));
    pacer_.emplace(options.frames_per_second, options.bytes_per_second,
                   reader_ ? reader_->get_pacing() : InputPacing::kRecording, client_.loop.now());
    publisher_ = std::make_unique<Publisher>(client_.loop, client_.controllers, options,
                                             static_cast<PublisherHandler&>(*this));
  }

  // A second signal stops without waiting for the relay.
  void end_stream() {
    if (std::exchange(is_ending_, true)) {
      failure_ = "interrupted before the relay confirmed the end of the stream";
      client_.loop.stop();
    } else if (publisher_) {
      publisher_->finish();
    } else {
      client_.loop.stop();
    }
  }

  PublishFlags flags_;
  StreamClient client_;
  std::unique_ptr<Timer> timer_;
  std::optional<FrameSource> reader_;
  std::optional<Watcher> input_watcher_;
  std::optional<FramePacer> pacer_;
  std::unique_ptr<Publisher> publisher_;
  std::uint64_t frame_count_ = 0;
  bool is_open_ = false;
  bool is_ending_ = false;
  std::string failure_;
};

void add_publish_command(CLI::App& app) {
  const auto flags = std::make_shared<PublishFlags>();
  CLI::App& command = *app.add_subcommand("publish", "Publish a stream of frames");
  add_stream_client_flags(command, flags->client);
  CLI::Option_group& source = *command.add_option_group("Source");
  source
      .add_option(
          "--input", flags->input,
          "A video file or URL, or a file of concatenated frames. Standard input is '-' for frames and "
          "'pipe:0' for video. env:NAME reads the value from the environment")
      ->transform(resolve_environment_reference)
      ->type_name("FILE|URL");
  CLI::Option* synthetic = source.add_flag("--synthetic")->description("Generate a scene with moving faces");
  source.require_option(1);
  command.get_option("--fps")->description("Frames per second. For video it is the maximum");
  command
      .add_option("--max-height", flags->max_height,
                  "Video is reduced to the area of a 16:9 picture this high")
      ->capture_default_str()
      ->check(CLI::Range(18, 1080));
  command
      .add_flag("--creator-only", flags->is_creator_only,
                "Mask the video with the policy creator_only, whatever the cluster permits")
      ->excludes(synthetic);
  command.add_option("--zone", flags->zone, "Prefer a relay of this zone, and stay in its worker pool");
  command.add_option("--frames", flags->max_frame_count, "End the stream after this many frames")
      ->check(CLI::Range(std::int64_t{1}, INT64_MAX).description(""));
  command
      .add_option("--bytes-per-second", flags->bytes_per_second,
                  "Declared rate. Default: the first frame's size times --fps, and at least 375000")
      ->check(CLI::Range(std::int64_t{1}, INT64_MAX).description(""));
  const CLI::Range side_range(1, static_cast<int>(kMaxTileCount));
  command.add_option("--columns", flags->scene.dimensions.column_count, "Width of the scene in tiles")
      ->capture_default_str()
      ->check(side_range)
      ->needs(synthetic);
  command.add_option("--rows", flags->scene.dimensions.row_count, "Height of the scene in tiles")
      ->capture_default_str()
      ->check(side_range)
      ->needs(synthetic);
  command.add_option("--strangers", flags->scene.stranger_count, "Strangers in the scene")
      ->capture_default_str()
      ->needs(synthetic);
  command.add_option("--face", flags->face_path, "The creator's reference face, to show in the scene")
      ->check(CLI::ExistingFile)
      ->needs(synthetic);
  command.callback([flags] { PublishJob(*flags).run(); });
}

const CommandRegistration kRegistration("publish", add_publish_command);

}  // namespace
}  // namespace privacy_relay
