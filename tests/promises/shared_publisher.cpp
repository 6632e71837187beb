// A user of the client library that publishes many streams over shared connections. See shared_publisher.py.
// Usage: shared-publisher KEY_DIRECTORY CONTROLLER_ADDRESS...
//
// Standard input is a listening socket, on which each connection is one stream. Its messages start with their
// size as a u32. The first is "CREATOR FRAMES_PER_SECOND BYTES_PER_SECOND TOKEN", and the others are frames.
// The responses are the lines that `privacy-relay publish` prints.
#include <sys/socket.h>
#include <unistd.h>

#include <iostream>
#include <sstream>
#include <thread>

#include "client/stream/publisher.h"
#include "foundation/net/event_loop.h"

namespace {

using namespace privacy_relay;

std::optional<std::string> read_message(int descriptor) {
  std::uint32_t size = 0;
  if (recv(descriptor, &size, sizeof(size), MSG_WAITALL) != sizeof(size)) {
    return std::nullopt;
  }
  std::string message(size, '\0');
  if (recv(descriptor, message.data(), size, MSG_WAITALL) != size) {
    return std::nullopt;
  }
  return message;
}

PublisherOptions parse_options(const std::string& message, SharedConnections& connections) {
  PublisherOptions options;
  std::uint64_t creator = 0;
  std::string token;
  std::istringstream(message) >> creator >> options.frames_per_second >> options.bytes_per_second >> token;
  options.creator = CreatorId{creator};
  options.get_token = [token](CreatorId) { return token; };
  options.shared_connections = &connections;
  return options;
}

// It closes its socket and deletes itself once both its input and its Publisher have ended.
class Stream : public PublisherHandler {
 public:
  explicit Stream(int descriptor) : descriptor_(descriptor) {}
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream() override { close(descriptor_); }

  void start(EventLoop& loop, ControllerSession& controllers, PublisherOptions options) {
    publisher_ = std::make_unique<Publisher>(loop, controllers, std::move(options), *this);
  }

  // As in `publish`, frame 0 waits for the opening.
  void publish_frame(const std::string& frame) {
    Buffer buffer = Buffer::copy_from(to_bytes(frame));
    if (!is_open_) {
      first_frame_ = std::move(buffer);
    } else if (publisher_) {
      publisher_->publish_frame(std::move(buffer));
    }
  }

  void finish() {
    is_input_finished_ = true;
    if (publisher_) {
      publisher_->finish();
    } else {
      delete this;
    }
  }

 private:
  void on_opened() override {
    write_line("publishing stream " + std::to_string(publisher_->get_placement().stream_id()));
    is_open_ = true;
    if (!first_frame_.empty()) {
      publisher_->publish_frame(std::move(first_frame_));
    }
  }

  void on_finished(const std::optional<wire::Error>& error) override {
    write_line(error ? wire::ErrorCode_Name(error->code()) + ": " + error->description()
                     : "the end is stored");
    publisher_.reset();
    if (is_input_finished_) {
      delete this;
    }
  }

  void write_line(const std::string& text) const {
    const std::string line = text + '\n';
    send(descriptor_, line.data(), line.size(), MSG_NOSIGNAL);
  }

  int descriptor_;
  std::unique_ptr<Publisher> publisher_;
  Buffer first_frame_;
  bool is_open_ = false;
  bool is_input_finished_ = false;
};

void read_stream(EventLoop& loop, ControllerSession& controllers, SharedConnections& connections,
                 int descriptor) {
  auto* stream = new Stream(descriptor);
  loop.post([&, stream, options = parse_options(read_message(descriptor).value_or(""), connections)] {
    stream->start(loop, controllers, options);
  });
  while (auto frame = read_message(descriptor)) {
    loop.post([stream, frame = std::move(*frame)] { stream->publish_frame(frame); });
  }
  loop.post([stream] { stream->finish(); });
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count < 3) {
    std::cerr << "usage: shared-publisher KEY_DIRECTORY CONTROLLER_ADDRESS...\n";
    return 2;
  }
  EventLoop loop(arguments[1], Role::kClient);
  ControllerSession controllers(loop, {arguments + 2, arguments + argument_count});
  SharedConnections connections(loop);
  std::thread([&] {
    for (int descriptor = 0; (descriptor = accept(STDIN_FILENO, nullptr, nullptr)) >= 0;) {
      std::thread([&, descriptor] { read_stream(loop, controllers, connections, descriptor); }).detach();
    }
  }).detach();
  loop.run();
}
