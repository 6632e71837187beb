#pragma once

#include <functional>
#include <map>

#include "protocol/admission.pb.h"
#include "protocol/controller_links.h"

namespace privacy_relay {

// Owns the ends of this relay's streams until the store holds them, by repeating them to every controller.
class PendingEnds : private ControllerLinks::Observer {
 public:
  PendingEnds(Runtime& runtime, ControllerLinks& links, std::function<void(StreamId)> on_stored);

  void add_end(const wire::StreamEnd& end);

 private:
  void on_link_message(std::size_t controller_index, const Message& message) override;
  void resend_ends();

  ControllerLinks& links_;
  std::function<void(StreamId)> on_stored_;
  std::map<StreamId, wire::StreamEnd> ends_;
  PeriodicTimer resend_timer_;
};

}  // namespace privacy_relay
