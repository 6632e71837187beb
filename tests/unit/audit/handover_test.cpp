#include <gmock/gmock.h>

#include "relay/audit/adopted_archive.h"
#include "relay/audit/evidence.h"
#include "support/temporary_directory.h"

namespace privacy_relay::audit {
namespace {

constexpr std::uint64_t kBlockCount = 200;

// Blocks 2n and 2n + 1 both span the times 10n to 10n + 15.
class HandoverTest : public testing::Test {
 protected:
  HandoverTest() {
    for (std::uint64_t index = 0; index < kBlockCount; ++index) {
      BlockHeader header;
      header.set_index(index);
      header.set_first_unix_nanoseconds(index / 2 * 10);
      header.set_last_unix_nanoseconds(index / 2 * 10 + 15);
      Block block;
      block.set_header(header.SerializeAsString());
      block.set_records(std::string(10'000, 'r'));
      source_.add_block(block);
    }
    source_.add_seal("", {0, kBlockCount - 1}, SealKey("secret").create_seal("hash", 1));
  }

  static Handover create_coverage() {
    Handover handover;
    handover.add_coverage()->set_last_unix_nanoseconds(5000);
    return handover;
  }

  TemporaryDirectory directory_;
  Archive source_{directory_.get_path() / "source.sqlite", UINT64_MAX, 0};
  Archive::Cursor cursor_;
};

TEST_F(HandoverTest, EachBlockIsReadOnceAndNoUnreadOneIsAfterTheCompleteTime) {
  std::uint64_t unread_count = kBlockCount;
  while (!cursor_.is_at_end) {
    Handover handover;
    source_.read_older_blocks(cursor_, 35'000, handover);
    EXPECT_LE(handover.ByteSizeLong(), 35'000U);
    for (const Evidence& item : handover.items()) {
      BlockHeader header;
      header.ParseFromString(item.block().header());
      EXPECT_EQ(item.has_seal(), unread_count == kBlockCount);
      EXPECT_EQ(header.index(), --unread_count);
    }
    if (unread_count > 0) {
      EXPECT_GT(source_.find_complete_time(cursor_), (unread_count - 1) / 2 * 10 + 15);
    }
  }
  EXPECT_EQ(unread_count, 0U);
  EXPECT_EQ(source_.find_complete_time(cursor_), 0U);
}

TEST_F(HandoverTest, FullReceiverKeepsTheNewestBlocksAndCoversOnlyThose) {
  Archive receiver(directory_.get_path() / "receiver.sqlite", 1'000'000, 0, Archive::DeletionOrder::kByTime);
  while (!cursor_.is_at_end) {
    Handover handover;
    source_.read_older_blocks(cursor_, 35'000, handover);
    receiver.add_handover(handover);
  }
  receiver.add_handover(create_coverage());
  receiver.add_handover(create_coverage());
  Query query;
  query.set_last_unix_nanoseconds(kUnboundedTime);
  const std::vector<Interval> coverage = receiver.list_copy_coverage(query);
  ASSERT_EQ(coverage.size(), 1U);
  const auto count_covered_blocks = [&](Archive& archive) {
    std::uint64_t count = 0;
    archive.get_database().execute("SELECT 1 FROM blocks WHERE last_time >= ?",
                                   {coverage[0].first_unix_nanoseconds()}, [&](const auto&) { ++count; });
    return count;
  };
  EXPECT_THAT(count_covered_blocks(receiver), testing::AllOf(testing::Gt(30U), testing::Lt(100U)));
  EXPECT_EQ(count_covered_blocks(receiver), count_covered_blocks(source_));
}

TEST_F(HandoverTest, CoverageForAnotherProcessOfTheReceiverIsRefused) {
  const Metrics metrics;
  AdoptedArchive receiver(directory_.get_path() / "receiver.sqlite", 1'000'000, metrics);
  Handover handover = create_coverage();
  handover.set_receiver_id(1);
  EXPECT_EQ(receiver.store_handover(handover).status, 409);
  EXPECT_EQ(receiver.find_archive(), nullptr);
}

}  // namespace
}  // namespace privacy_relay::audit
