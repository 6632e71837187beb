#pragma once

#include <deque>

#include "app/conformance/check.h"
#include "foundation/base/face.h"
#include "protocol/codec.h"
#include "protocol/worker_messages.h"

namespace privacy_relay {

struct WorkerResult {
  ResultHeader header;
  Buffer output;
};

// A synchronous relay-side connection to one worker. Methods throw std::runtime_error if the worker does
// not send the expected message in time.
class WorkerProbe : private ConnectionHandler {
 public:
  // Waits for the greeting.
  WorkerProbe(Runtime& runtime, RunUntilFunction run_until, const std::string& address);

  [[nodiscard]] const WorkerGreeting& get_greeting() const { return greeting_; }
  [[nodiscard]] Connection& get_connection() { return *connection_; }

  void send_face(const Face& face);
  // Sends the face and waits for kFaceLoaded.
  void load_face(const Face& face);
  // Returns a correct header with a new attempt ID.
  [[nodiscard]] DispatchHeader create_header(const Face& face, const Buffer& input, Duration remaining_time);
  void send_attempt(const DispatchHeader& header, const Buffer& input);
  [[nodiscard]] WorkerResult receive_result();
  // Returns the next message, which must have `type`.
  Message receive_message(MessageType type);
  [[nodiscard]] bool has_message() const { return !messages_.empty(); }

 private:
  void on_message(Connection& connection, const Message& message) override;
  void on_closed(Connection& connection, const std::string& reason) override;

  template <WireHeader Header>
  static Header require_header(const Message& message) {
    const std::optional<Header> header = parse_header<Header>(message);
    require(header.has_value(), "message type {:#06x} has {} bytes, expected at least {}",
            to_integer(message.type), message.body.size(), sizeof(Header));
    return *header;
  }

  RunUntilFunction run_until_;
  std::unique_ptr<Connection> connection_;
  std::deque<Message> messages_;
  std::optional<std::string> close_reason_;
  WorkerGreeting greeting_;
  std::uint64_t attempt_count_ = 0;
};

}  // namespace privacy_relay
