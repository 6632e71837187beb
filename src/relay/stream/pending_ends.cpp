#include "relay/stream/pending_ends.h"

#include <utility>

#include "protocol/codec.h"

namespace privacy_relay::relay {
namespace {

constexpr Duration kResendPeriod = 500ms;

}  // namespace

PendingEnds::PendingEnds(Runtime& runtime, ControllerLinks& links, std::optional<EndFile> file,
                         std::function<void(StreamId)> on_stored)
    : links_(links),
      file_(std::move(file)),
      on_stored_(std::move(on_stored)),
      resend_timer_(runtime, kResendPeriod, [this] { resend_ends(); }) {
  links_.add_observer(*this);
  const wire::StreamEnds saved = file_ ? file_->read_ends() : wire::StreamEnds{};
  file_content_ = saved.SerializeAsString();
  for (const wire::StreamEnd& end : saved.ends()) {
    overdue_ends_[StreamId{end.stream_id()}] = end;
  }
}

void PendingEnds::add_end(const wire::StreamEnd& end) {
  new_ends_[StreamId{end.stream_id()}] = end;
  wire::StreamEnds message;
  *message.add_ends() = end;
  links_.broadcast(MessageType::kStreamEnds, message);
}

void PendingEnds::remove_ends(const std::function<bool(CreatorId)>& should_remove) {
  for (auto* ends : {&overdue_ends_, &new_ends_}) {
    std::erase_if(*ends,
                  [&](const auto& entry) { return should_remove(CreatorId{entry.second.creator_id()}); });
  }
}

// Until it has them, the controller would send new subscribers to those streams.
void PendingEnds::on_link_up(std::size_t controller_index) {
  wire::StreamEnds message;
  for (const auto* ends : {&overdue_ends_, &new_ends_}) {
    for (const auto& [id, end] : *ends) {
      *message.add_ends() = end;
    }
  }
  if (!message.ends().empty()) {
    links_.send(controller_index, MessageType::kStreamEnds, message);
  }
}

void PendingEnds::on_link_message(std::size_t /*controller_index*/, const Message& message) {
  const auto end =
      message.type == MessageType::kStreamEnd ? parse_proto<wire::StreamEnd>(message) : std::nullopt;
  if (!end) {
    return;
  }
  const StreamId stream{end->stream_id()};
  new_ends_.erase(stream);
  overdue_ends_.erase(stream);
  on_stored_(stream);
}

void PendingEnds::resend_ends() {
  wire::StreamEnds message;
  for (const auto& [id, end] : overdue_ends_) {
    *message.add_ends() = end;
  }
  if (!overdue_ends_.empty()) {
    links_.broadcast(MessageType::kStreamEnds, message);
  }
  if (std::string content = message.SerializeAsString();
      file_ && content != file_content_ && file_->start_write(message)) {
    file_content_ = std::move(content);
  }
  overdue_ends_.merge(std::exchange(new_ends_, {}));
}

}  // namespace privacy_relay::relay
