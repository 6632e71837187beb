#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/admission.pb.h"
#include "relay/stream/stream_table.h"

namespace privacy_relay::relay {

// Finds the streams that this relay is the primary of, and whose output has stopped.
class IdleStreams {
 public:
  // Replaces `load.idle_stream_ids`. Call it about once a second.
  void fill_load(StreamTable& table, const std::string& own_address, TimePoint now, wire::RelayLoad& load) {
    load.clear_idle_stream_ids();
    const auto previous_outputs = std::exchange(last_outputs_, {});
    for (const auto& [id, stream] : table.get_streams()) {
      if (stream.is_released() || stream.get_assignment().placement().primary().address() != own_address) {
        continue;
      }
      const auto previous = previous_outputs.find(id);
      if (previous == previous_outputs.end() || previous->second.end != stream.get_emitted_end()) {
        last_outputs_[id] = {stream.get_emitted_end(), now};
        continue;
      }
      last_outputs_.insert(*previous);
      if (now - previous->second.time >= kMinIdleDuration) {
        load.add_idle_stream_ids(to_integer(id));
      }
    }
  }

 private:
  static constexpr Duration kMinIdleDuration = 2s;

  struct Output {
    SequenceNumber end{};
    TimePoint time;
  };

  absl::flat_hash_map<StreamId, Output> last_outputs_;
};

}  // namespace privacy_relay::relay
