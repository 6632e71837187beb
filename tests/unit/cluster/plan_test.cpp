#include "app/cluster/plan.h"

#include <gtest/gtest.h>

#include <set>

#include "foundation/base/address.h"

namespace privacy_relay {
namespace {

std::multiset<std::string> list_addresses(const ClusterPlan& plan) {
  std::multiset<std::string> addresses;
  for (const NodePlan& node : plan.nodes) {
    addresses.insert(node.http_address);
    const HostPort first = parse_address(node.address);
    for (std::uint32_t offset = 0; offset < (node.role == Role::kRelay ? plan.config.relay.thread_count : 1);
         ++offset) {
      addresses.insert(format_address({first.host, static_cast<std::uint16_t>(first.port + offset)}));
    }
  }
  for (const StoreAddresses& store : plan.config.stores) {
    addresses.insert(store.peer_address);
  }
  return addresses;
}

bool has_duplicates(const std::multiset<std::string>& addresses) {
  return std::adjacent_find(addresses.begin(), addresses.end()) != addresses.end();
}

TEST(PlanTest, FixedPortsAreDeterministicAndDistinct) {
  const ClusterOptions options{.directory = "cluster",
                               .config = {.relay = {.thread_count = 4}},
                               .worker_count = 50,
                               .hosts = {"127.0.0.1", "127.0.0.2", "127.0.0.1"},
                               .base_port = 9'000};
  const ClusterPlan plan = plan_cluster(options);
  EXPECT_EQ(plan.nodes.size(), 58);
  EXPECT_FALSE(has_duplicates(list_addresses(plan)));
  EXPECT_EQ(list_addresses(plan), list_addresses(plan_cluster(options)));
}

TEST(PlanTest, ConcurrentPlansShareNoPort) {
  const ClusterOptions options{.directory = "cluster", .worker_count = 100};
  const ClusterPlan first = plan_cluster(options);
  const ClusterPlan second = plan_cluster(options);
  std::multiset<std::string> addresses = list_addresses(first);
  addresses.merge(list_addresses(second));
  EXPECT_FALSE(has_duplicates(addresses));
}

TEST(PlanTest, RefusesPortsAbove65535) {
  EXPECT_THROW(static_cast<void>(plan_cluster({.directory = "cluster", .base_port = 65'530})),
               std::runtime_error);
}

}  // namespace
}  // namespace privacy_relay
