// When a lease that only its group renews counts. Random schedules rarely reach these cases.
#include "relay/registry_client/lease_set.h"

#include <gtest/gtest.h>

#include "support/simulated_network.h"

namespace privacy_relay::registry {
namespace {

// Controllers 1 and 2 of 3 have granted leases of one second, which their group has renewed for ten.
class LeaseSetTest : public testing::Test {
 protected:
  LeaseSetTest() {
    grant_lease(1, {"a", "b"});
    grant_lease(2, {"a", "b"});
    wire::GroupLeaseGrant grant;
    grant.set_request_time(node_.now().time_since_epoch().count());
    grant.mutable_durations_ms()->Resize(3, 10'000);
    leases_.get_group_lease().apply_grant("a", grant);
    leases_.get_group_lease().apply_grant("b", grant);
    leases_.update_expiry();
    network_.run_for(2s);
  }

  void grant_lease(std::uint32_t index, const std::vector<std::string>& members, Duration age = {}) {
    wire::LeaseGrant grant;
    grant.set_request_time((node_.now() - age).time_since_epoch().count());
    grant.set_duration_ms(1000);
    grant.mutable_delegation()->set_controller_index(index);
    grant.mutable_delegation()->set_serial(++serial_);
    grant.mutable_delegation()->set_duration_ms(60'000);
    *grant.mutable_delegation()->mutable_members() = {members.begin(), members.end()};
    leases_.apply_grant(index, grant);
  }

  [[nodiscard]] bool has_lease() const { return node_.now() < leases_.get_expiry(); }

  SimulatedNetwork network_;
  SimulatedRuntime& node_ = network_.add_node("relay", Role::kRelay);
  directory::LeaseSet leases_{node_, 3};
  std::uint64_t serial_ = 0;
};

TEST_F(LeaseSetTest, DelegationCountsOnlyWhileItsSessionCoversEveryFace) {
  leases_.add_face({true, true, false});
  EXPECT_FALSE(has_lease());
  leases_.remove_uncovered_face(2);
  EXPECT_TRUE(has_lease());
}

TEST_F(LeaseSetTest, DelegationOfAClosedSessionDoesNotCoverALaterFace) {
  leases_.close_session(2, 1);
  EXPECT_TRUE(has_lease());
  leases_.add_face({true, true, false});
  EXPECT_FALSE(has_lease());
}

TEST_F(LeaseSetTest, ClosingASessionDoesNotReviveADelegationThatMissedAFace) {
  leases_.add_face({true, true, false});
  leases_.close_session(2, 1);
  EXPECT_FALSE(has_lease());
}

TEST_F(LeaseSetTest, SerialIsNotPresentedBeforeTheSessionCoversEveryFace) {
  leases_.close_session(2, 1);
  grant_lease(2, {"a", "b"});
  EXPECT_EQ(leases_.get_group_lease().make_request().serials(2), 2);
}

TEST_F(LeaseSetTest, DelayedGrantDoesNotReplaceTheGroup) {
  grant_lease(2, {"c", "d"}, 2s);
  EXPECT_TRUE(has_lease());
}

}  // namespace
}  // namespace privacy_relay::registry
