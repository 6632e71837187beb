#include "controller/registry/key_scanner.h"

#include <algorithm>

namespace privacy_relay::registry {
namespace {

constexpr std::int64_t kEntriesPerRead = 500;

}  // namespace

store::StoreRange make_prefix_range(std::string_view prefix) {
  store::StoreRange range{.begin_key = std::string(prefix), .end_key = std::string(prefix)};
  ++range.end_key.back();
  return range;
}

KeyScanner::KeyScanner(std::string_view prefix, const std::string& begin_key, const std::string& end_key)
    : next_key_(begin_key.empty() ? std::string(prefix) : begin_key),
      end_key_(end_key.empty() ? make_prefix_range(prefix).end_key : end_key),
      min_prefix_size_(prefix.size()),
      prefix_size_(prefix.size()) {}

store::StoreRange KeyScanner::get_range() const {
  return {.begin_key = next_key_,
          .end_key = std::min(end_key_, make_prefix_range(next_key_.substr(0, prefix_size_)).end_key),
          .limit = kEntriesPerRead};
}

void KeyScanner::advance(const std::vector<store::StoreEntry>& entries) {
  if (std::ssize(entries) == kEntriesPerRead) {
    prefix_size_ =
        std::ranges::mismatch(entries.front().key, entries.back().key).in1 - entries.front().key.begin();
    next_key_ = entries.back().key + '\0';
  } else {
    next_key_ = get_range().end_key;
    prefix_size_ = std::max(prefix_size_ - 1, min_prefix_size_);
  }
}

}  // namespace privacy_relay::registry
