#include "app/bench/creator_history.h"

#include <cstring>

#include "app/bench/random.h"

namespace privacy_relay::bench {
namespace {

constexpr std::size_t kReferenceBytes = 512;

}  // namespace

void CreatorHistory::fill_reference(std::uint32_t write_index, MutableByteView bytes) const {
  Random random{seed_, kIdentityPurpose, to_integer(creator_), write_index};
  for (std::size_t offset = 0; offset < bytes.size(); offset += sizeof(std::uint64_t)) {
    const std::uint64_t word = random.generate_word();
    std::memcpy(&bytes[offset], &word, sizeof(word));
  }
}

std::optional<Identity> CreatorHistory::get_identity(std::uint32_t write_index) const {
  if (is_deletion_[write_index]) {
    return std::nullopt;
  }
  Identity identity{};
  fill_reference(write_index, identity);
  return identity;
}

std::string CreatorHistory::get_reference(std::uint32_t write_index) const {
  if (is_deletion_[write_index]) {
    return {};
  }
  std::array<std::uint8_t, kReferenceBytes> reference{};
  fill_reference(write_index, reference);
  return std::string(to_string_view(reference));
}

std::vector<Identity> CreatorHistory::get_recent_identities(std::uint32_t write_index) const {
  std::vector<Identity> identities;
  for (std::uint32_t end_index = write_index + 1; end_index > 0 && identities.size() < 2; --end_index) {
    if (const std::optional<Identity> identity = get_identity(end_index - 1)) {
      identities.push_back(*identity);
    }
  }
  return identities;
}

}  // namespace privacy_relay::bench
