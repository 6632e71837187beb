#pragma once

#include <functional>
#include <map>
#include <optional>

#include "foundation/base/types.h"
#include "protocol/admission.pb.h"
#include "protocol/controller_links.h"
#include "relay/stream/end_file.h"

namespace privacy_relay::relay {

// Owns the ends of this relay's streams until the store holds them, by repeating them to every controller.
class PendingEnds : private ControllerLinks::Observer {
 public:
  // `file` receives the ends that the store has not confirmed promptly.
  PendingEnds(Runtime& runtime, ControllerLinks& links, std::optional<EndFile> file,
              std::function<void(StreamId)> on_stored);

  void add_end(const wire::StreamEnd& end);
  // For the ends that the store will never accept.
  void remove_ends(const std::function<bool(CreatorId)>& should_remove);

 private:
  void on_link_up(std::size_t controller_index) override;
  void on_link_message(std::size_t controller_index, const Message& message) override;
  void resend_ends();

  ControllerLinks& links_;
  std::optional<EndFile> file_;
  std::function<void(StreamId)> on_stored_;
  std::map<StreamId, wire::StreamEnd> new_ends_;      // Since the last resend.
  std::map<StreamId, wire::StreamEnd> overdue_ends_;  // The older ones.
  std::string file_content_;
  PeriodicTimer resend_timer_;
};

}  // namespace privacy_relay::relay
