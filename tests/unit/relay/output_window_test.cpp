#include "relay/stream/output_window.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>

namespace privacy_relay::relay {
namespace {

RC_GTEST_PROP(OutputWindowTest, MatchesAnOrderedMap, ()) {
  OutputWindow window;
  std::map<std::uint64_t, bool> is_resolved;  // By sequence number.
  std::uint64_t next_sequence = 0;
  for (int step = *rc::gen::inRange(0, 300); step > 0; --step) {
    if (*rc::gen::arbitrary<bool>()) {
      next_sequence += *rc::gen::element(0, 0, 0, 1, 7);
      RC_ASSERT(window.append_slot({.sequence = SequenceNumber{next_sequence}}));
      is_resolved[next_sequence++] = false;
    }
    const std::uint64_t sequence = *rc::gen::inRange<std::uint64_t>(0, next_sequence + 2);
    OutputSlot* slot = window.find_unresolved_slot(SequenceNumber{sequence});
    RC_ASSERT((slot != nullptr) == (is_resolved.contains(sequence) && !is_resolved[sequence]));
    if (slot != nullptr) {
      slot->output = verify::BlackFrame{};
      is_resolved[sequence] = true;
    }
    while (window.emit_head_slot({}) != nullptr) {
    }
    const auto head =
        std::find_if(is_resolved.begin(), is_resolved.end(), [](const auto& entry) { return !entry.second; });
    const std::uint64_t emitted_end = head == is_resolved.end() ? next_sequence : head->first;
    RC_ASSERT(to_integer(window.get_emitted_end()) == emitted_end);
    const OutputSlot* emitted = window.find_emitted_slot(SequenceNumber{sequence});
    const auto expected = is_resolved.lower_bound(sequence);
    RC_ASSERT((emitted != nullptr) == (expected != is_resolved.end() && expected->first < emitted_end));
    if (emitted != nullptr) {
      RC_ASSERT(to_integer(emitted->sequence) == expected->first);
    }
  }
}

TEST(OutputWindowTest, FullWindowEvictsOnlyEmittedSlots) {
  OutputWindow window;
  for (std::uint64_t sequence = 0; sequence < OutputWindow::kMaxSlotCount; ++sequence) {
    ASSERT_TRUE(window.append_slot({.sequence = SequenceNumber{sequence}}));
  }
  EXPECT_FALSE(window.append_slot({.sequence = window.get_next_sequence()}));
  window.get_head_slot()->output = verify::BlackFrame{};
  ASSERT_NE(window.emit_head_slot({}), nullptr);
  EXPECT_TRUE(window.append_slot({.sequence = window.get_next_sequence()}));
  EXPECT_EQ(window.find_emitted_slot(SequenceNumber{0}), nullptr);
  EXPECT_EQ(window.get_next_sequence(), SequenceNumber{OutputWindow::kMaxSlotCount + 2});
}

}  // namespace
}  // namespace privacy_relay::relay
