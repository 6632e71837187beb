#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "controller/status.h"

namespace privacy_relay::controller {
class Controller;
}

namespace privacy_relay::controller::overview {

// One line of the page's list of streams.
struct StreamRow {
  std::string stream_id;
  std::string creator_id;
  std::string primary_name;
  std::string_view state;
  std::string_view state_text;  // Also shows a force-black, which `state` does not.
};

// Returns the stream of the creator `search`, and then the oldest with `search` in a text of their row.
[[nodiscard]] std::vector<StreamRow> find_stream_rows(Controller& controller,
                                                      const std::vector<RelaySummary>& relays,
                                                      const std::string& search);

}  // namespace privacy_relay::controller::overview
