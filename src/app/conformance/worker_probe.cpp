#include "app/conformance/worker_probe.h"

namespace privacy_relay {
namespace {

constexpr Duration kMessageTimeout = 10s;
constexpr std::size_t kMaxUnreadMessageCount = 4096;

}  // namespace

WorkerProbe::WorkerProbe(Runtime& runtime, RunUntilFunction run_until, const std::string& address)
    : run_until_(std::move(run_until)), connection_(runtime.connect(address, Role::kWorker, *this)) {
  greeting_ = require_header<WorkerGreeting>(receive_message(MessageType::kWorkerGreeting));
}

void WorkerProbe::send_face(const Face& face) {
  send_header(*connection_, MessageType::kLoadFace, FaceKey{face.creator, face.version},
              Buffer::copy_from(to_bytes(face.reference)));
}

void WorkerProbe::load_face(const Face& face) {
  send_face(face);
  require(require_header<FaceKey>(receive_message(MessageType::kFaceLoaded)) ==
              FaceKey{face.creator, face.version},
          "FaceLoaded names another creator or version than LoadFace");
}

DispatchHeader WorkerProbe::create_header(const Face& face, const Buffer& input, Duration remaining_time) {
  ++attempt_count_;
  return {.attempt_id = attempt_count_,
          .binding = {.stream = StreamId{to_integer(face.creator)},
                      .sequence = SequenceNumber{attempt_count_},
                      .input_hash = compute_hash(input.view()),
                      .face_version = face.version,
                      .transform_version = greeting_.transform_version},
          .creator = face.creator,
          .remaining_microseconds = to_wire_microseconds(remaining_time),
          .flags = face.reference.empty() ? kDispatchNoReference : 0};
}

void WorkerProbe::send_attempt(const DispatchHeader& header, const Buffer& input) {
  send_header(*connection_, MessageType::kDispatch, header, input);
}

WorkerResult WorkerProbe::receive_result() {
  const Message message = receive_message(MessageType::kResult);
  return {require_header<ResultHeader>(message), message.body.slice(sizeof(ResultHeader))};
}

Message WorkerProbe::receive_message(MessageType type) {
  run_until_([this] { return has_message() || close_reason_; }, kMessageTimeout);
  require(has_message(), "expected message type {:#06x}: {}", to_integer(type),
          close_reason_.value_or(fmt::format("timeout after {} s", to_seconds(kMessageTimeout))));
  Message message = std::move(messages_.front());
  messages_.pop_front();
  if (message.type == MessageType::kError && type != MessageType::kError) {
    throw std::runtime_error("the worker sent an error: " +
                             parse_proto<wire::Error>(message).value_or(wire::Error()).description());
  }
  require(message.type == type, "received message type {:#06x}, expected {:#06x}", to_integer(message.type),
          to_integer(type));
  return message;
}

void WorkerProbe::on_message(Connection& connection, const Message& message) {
  messages_.push_back(message);
  if (messages_.size() >= kMaxUnreadMessageCount) {
    connection.set_reading_enabled(false);
  }
}

void WorkerProbe::on_closed(Connection& /*connection*/, const std::string& reason) {
  close_reason_ = "the connection closed: " + reason;
}

}  // namespace privacy_relay
