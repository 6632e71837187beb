#include "controller/streams/record_changes.h"

#include <gtest/gtest.h>

namespace privacy_relay::controller {
namespace {

TEST(RecordChangesTest, LateEndAddsTheFrameCountAndKeepsTheReportedState) {
  wire::StreamRecord record;
  open_stream(record, StreamId{1}, 0, 1000);
  open_stream(record, StreamId{2}, 0, 2000);
  expire_stream(record, StreamId{2}, 3000);
  open_stream(record, StreamId{3}, 0, 4000);
  for (const auto& [id, expected_name] : {std::pair(1U, "replaced"), {2U, "expired"}, {3U, "ended"}}) {
    wire::StreamEnd end;
    end.set_stream_id(id);
    end.set_end_sequence(44);
    end_stream(record, end, 5000);
    const wire::RecordedStream& stream = *find_recorded_stream(record, StreamId{id});
    EXPECT_EQ(get_state_name(stream), expected_name);
    EXPECT_EQ(stream.frame_count(), 44);
  }
}

}  // namespace
}  // namespace privacy_relay::controller
