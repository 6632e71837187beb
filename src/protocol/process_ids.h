#pragma once

#include <google/protobuf/repeated_field.h>

#include <algorithm>
#include <cstdint>

namespace privacy_relay {

// Values of StoredLeaseGroups.process_id, oldest first.
using ProcessIds = google::protobuf::RepeatedField<std::uint64_t>;

// For each controller index.
inline constexpr int kMaxReplacedProcessCount = 8;

// Appends those of `new_ids` that `ids` lacks, and keeps the last `max_count`. Returns false if there is
// none.
inline bool append_process_ids(ProcessIds& ids, const ProcessIds& new_ids, int max_count) {
  const int previous_count = ids.size();
  for (const std::uint64_t id : new_ids) {
    if (id != 0 && std::ranges::count(ids, id) == 0) {
      ids.Add(id);
    }
  }
  const bool has_new_id = ids.size() > previous_count;
  ids.erase(ids.begin(), ids.begin() + std::max(ids.size() - max_count, 0));
  return has_new_id;
}

}  // namespace privacy_relay
