// The index of a block by creator. A query for one creator then hashes and transfers a small part of each
// block, and the seal still proves that this part is complete. See journal/interface-timing.md.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "relay/audit/audit.pb.h"

namespace privacy_relay::audit {

// One record or event, in the order of a block's serialized Records.
struct RecordField {
  std::uint64_t creator_id = 0;
  std::size_t byte_count = 0;
};

// Sorts `records` by bucket and puts the index in front. Returns the hash of the index.
[[nodiscard]] std::string add_bucket_index(std::string& records, std::span<const RecordField> fields);

// Returns the index and the bucket of `creator_id`. Returns nullopt if `records` has no readable index. The
// result is not verified.
[[nodiscard]] std::optional<std::string> create_excerpt(std::string_view records, std::uint64_t creator_id);
// True if `excerpt` has exactly the index that `header` names, and the bucket of `creator_id`.
[[nodiscard]] bool verify_excerpt(std::string_view excerpt, const BlockHeader& header,
                                  std::uint64_t creator_id);

}  // namespace privacy_relay::audit
