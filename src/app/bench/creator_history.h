// What the load generator wrote to the face registry for one creator: the ground truth for P4.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "foundation/base/types.h"

namespace privacy_relay::bench {

using Identity = std::array<std::uint8_t, 16>;

// Creators are numbered from 0 in the order of their write rank.
[[nodiscard]] constexpr CreatorId get_creator_id(std::uint32_t creator_index) {
  return CreatorId{creator_index + std::uint64_t{1}};
}

// Write 0 is the registration before the load starts. A write begins only after the previous one is
// acknowledged, so write indexes are in version order.
class CreatorHistory {
 public:
  CreatorHistory(std::uint64_t seed, CreatorId creator) : seed_(seed), creator_(creator) {}

  void begin_write(bool is_deletion) { is_deletion_.push_back(is_deletion); }
  void acknowledge_write() { acknowledged_index_ = get_last_index(); }

  [[nodiscard]] std::uint32_t get_acknowledged_index() const { return acknowledged_index_; }
  // The newest write that may have taken effect.
  [[nodiscard]] std::uint32_t get_last_index() const {
    return static_cast<std::uint32_t>(is_deletion_.size() - 1);
  }

  // Returns the identity that write `write_index` registers, or nullopt for a deletion.
  [[nodiscard]] std::optional<Identity> get_identity(std::uint32_t write_index) const;
  // Returns the reference face of write `write_index`, or an empty string for a deletion.
  [[nodiscard]] std::string get_reference(std::uint32_t write_index) const;
  // Returns the identities of the last two registrations up to write `write_index`, newest first.
  [[nodiscard]] std::vector<Identity> get_recent_identities(std::uint32_t write_index) const;

 private:
  void fill_reference(std::uint32_t write_index, MutableByteView bytes) const;

  std::uint64_t seed_;
  CreatorId creator_;
  std::vector<bool> is_deletion_{false};
  std::uint32_t acknowledged_index_ = 0;
};

}  // namespace privacy_relay::bench
