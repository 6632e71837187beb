#include "foundation/net/send_queue.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

namespace privacy_relay {
namespace {

// The viewers of a stream queue the same payload, which is copied here once for all of them.
struct Staging {
  struct Fragment {
    const std::uint8_t* source = nullptr;
    std::size_t size = 0;
    std::size_t offset = 0;
    bool operator==(const Fragment&) const = default;
  };

  // Each push clears it. So a fragment that equals it was already queued during that copy, and has the same
  // content.
  Fragment largest_fragment;
  std::array<std::uint8_t, SendQueue::kMaxTakenBytes> bytes{};
};

constinit thread_local Staging staging;

}  // namespace

void SendQueue::push_message(MessageType type, ByteView head, const Buffer& payload) {
  const MessageHeader header{.body_bytes = static_cast<std::uint32_t>(head.size() + payload.size()),
                             .type = type};
  Buffer prefix = Buffer::allocate(sizeof(header) + head.size());
  std::memcpy(prefix.mutable_view().data(), &header, sizeof(header));
  std::copy(head.begin(), head.end(), prefix.mutable_view().begin() + sizeof(header));
  push_bytes(std::move(prefix));
  push_bytes(payload);
}

void SendQueue::push_bytes(Buffer bytes) {
  if (!bytes.empty()) {
    staging.largest_fragment = {};
    byte_count_ += bytes.size();
    segments_.push_back(std::move(bytes));
  }
}

ByteView SendQueue::take_bytes(std::size_t byte_count) {
  const Staging::Fragment previous = std::exchange(staging.largest_fragment, {});
  for (std::size_t offset = 0; offset < byte_count;) {
    const ByteView source = get_front().first(std::min(get_front().size(), byte_count - offset));
    const Staging::Fragment fragment{source.data(), source.size(), offset};
    if (fragment != previous) {
      // GCC 12 compiles std::ranges::copy() of constant bytes to a loop over single bytes.
      std::memcpy(&staging.bytes[offset], source.data(), source.size());
    }
    if (fragment.size > staging.largest_fragment.size) {
      staging.largest_fragment = fragment;
    }
    offset += source.size();
    consume(source.size());
  }
  return ByteView(staging.bytes).first(byte_count);
}

std::size_t SendQueue::count_record_bytes(std::size_t max_bytes) const {
  if (byte_count_ <= max_bytes) {
    return byte_count_;
  }
  std::size_t byte_count = get_front().size();
  std::size_t header_bytes = byte_count;
  std::size_t index = first_index_ + 1;
  for (; byte_count < max_bytes && byte_count + segments_[index].size() <= max_bytes; ++index) {
    header_bytes = segments_[index].size();
    byte_count += header_bytes;
  }
  // The segment before a payload is its header.
  const bool ends_before_message = byte_count < max_bytes && byte_count - header_bytes >= max_bytes / 4 &&
                                   header_bytes + segments_[index].size() <= max_bytes;
  return ends_before_message ? byte_count - header_bytes : max_bytes;
}

void SendQueue::consume(std::size_t byte_count) {
  byte_count_ -= byte_count;
  first_offset_ += byte_count;
  if (first_offset_ < segments_[first_index_].size()) {
    return;
  }
  segments_[first_index_++] = {};
  first_offset_ = 0;
  // Compacting at half keeps the cost constant per segment, and the capacity is reused.
  if (2 * first_index_ >= segments_.size()) {
    segments_.erase(segments_.begin(), segments_.begin() + static_cast<std::ptrdiff_t>(first_index_));
    first_index_ = 0;
  }
}

}  // namespace privacy_relay
