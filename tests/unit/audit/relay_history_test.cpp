#include "relay/audit/relay_history.h"

#include <gmock/gmock.h>

#include "foundation/base/write_file.h"
#include "relay/audit/evidence.h"
#include "support/temporary_directory.h"

namespace privacy_relay::audit {
namespace {

class RelayHistoryTest : public testing::Test {
 protected:
  RelayHistoryTest() { restart_controller(); }

  void restart_controller() { history_.emplace(path_, 1h); }

  static RelayAddress create_request(std::uint64_t disk_id, bool has_stopped = false) {
    RelayAddress request;
    request.set_name("relay");
    request.set_disk_id(disk_id);
    request.set_start_unix_nanoseconds(read_unix_nanoseconds());
    request.set_has_stopped(has_stopped);
    request.set_stop_unix_nanoseconds(has_stopped ? read_unix_nanoseconds() : 0);
    return request;
  }

  [[nodiscard]] bool is_name_shared(std::uint64_t time = read_unix_nanoseconds()) const {
    return std::ranges::any_of(history_->get_list().relays(0).overlaps(), [time](const Interval& overlap) {
      return overlap.first_unix_nanoseconds() <= time && time <= overlap.last_unix_nanoseconds();
    });
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "history";
  std::optional<RelayHistory> history_;
};

TEST_F(RelayHistoryTest, RelayThatOnlyRequestedLeasesSharesTheNameWithItsSuccessor) {
  for (const std::uint64_t disk_id : {0, 1}) {
    history_.reset();
    std::filesystem::remove(path_);
    restart_controller();
    history_->record_lease_request("relay", disk_id, "first");
    EXPECT_FALSE(is_name_shared());
    history_->record_request(create_request(2));
    EXPECT_TRUE(is_name_shared());
    restart_controller();
    EXPECT_TRUE(is_name_shared());
    EXPECT_FALSE(is_name_shared(read_unix_nanoseconds() + 2h / 1ns));
  }
}

TEST_F(RelayHistoryTest, RelayThatReconnectsAfterARestartOfTheControllerHasNoDowntime) {
  history_->set_earlier_leases_ended(1);
  history_->record_request(create_request(1));
  restart_controller();
  history_->record_connection("relay", true);
  // The only one begins when the lease of the last contact ends.
  const RelayAddress relay = history_->get_list().relays(0);
  ASSERT_EQ(relay.downtimes_size(), 1);
  EXPECT_GE(relay.downtimes(0).first_unix_nanoseconds(), relay.contact_unix_nanoseconds() + 1h / 1ns);
}

TEST_F(RelayHistoryTest, EventLoopsRestartsAndGracefulReplacementsShareNothing) {
  for (std::uint64_t disk_id = 1; disk_id < 300; ++disk_id) {
    for (const char* identity : {"first loop", "second loop", "restarted at another address"}) {
      history_->record_lease_request("relay", disk_id, identity);
    }
    history_->record_request(create_request(disk_id, true));
  }
  EXPECT_THAT(history_->get_list().relays(0).overlaps(), testing::IsEmpty());
}

TEST_F(RelayHistoryTest, UpgradeOnTheSameDiskAttributesTheEarlierLeases) {
  history_->record_lease_request("relay", 0, "identity");
  history_->record_request(create_request(1));
  const std::uint64_t time = read_unix_nanoseconds();
  EXPECT_TRUE(is_name_shared(time));
  history_->record_lease_request("relay", 1, "identity");
  EXPECT_FALSE(is_name_shared(time));
}

TEST_F(RelayHistoryTest, OverlapOutlastsItsHolders) {
  history_->record_lease_request("relay", 1, "first");
  history_->record_lease_request("relay", 2, "second");
  const std::uint64_t time = read_unix_nanoseconds();
  for (std::uint64_t disk_id = 1; disk_id < 300; ++disk_id) {
    history_->record_request(create_request(disk_id, true));
  }
  EXPECT_TRUE(is_name_shared(time));
  EXPECT_FALSE(is_name_shared());
}

TEST_F(RelayHistoryTest, LastRequestInAFileOfThePreviousReleaseBecomesAHolder) {
  for (const bool has_stopped : {false, true}) {
    history_.reset();
    RelayList list;
    list.set_start_unix_nanoseconds(1);
    list.add_relays()->set_name("relay");
    *list.mutable_relays(0)->mutable_last_request() = create_request(1, has_stopped);
    write_private_file(path_, list.SerializeAsString());
    restart_controller();
    history_->record_lease_request("relay", 2, "second");
    EXPECT_EQ(is_name_shared(), !has_stopped);
  }
}

}  // namespace
}  // namespace privacy_relay::audit
