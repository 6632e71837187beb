#include "app/cluster/port_reservation.h"

#include <gtest/gtest.h>

#include <stdexcept>

namespace privacy_relay {
namespace {

TEST(PortReservation, SelectsPortsAboveALowEphemeralRange) {
  EXPECT_GT(PortReservation(10, {.first = 16'384, .last = 32'768}).get_base_port(), 32'768);
}

TEST(PortReservation, SkipsARangeThatEndsInsideTheEphemeralRange) {
  EXPECT_GT(PortReservation(10, {.first = 16'393, .last = 30'000}).get_base_port(), 30'000);
}

TEST(PortReservation, UsesEphemeralPortsIfThereAreNoOthers) {
  EXPECT_GE(PortReservation(10, {.first = 1024, .last = 65'535}).get_base_port(), 16'384);
}

TEST(PortReservation, RefusesMorePortsThanExist) {
  EXPECT_THROW(PortReservation(50'000, {}), std::runtime_error);
}

TEST(PortReservation, ReadsTheEphemeralRangeOfTheHost) {
  const PortRange range = read_ephemeral_ports();
  EXPECT_GT(range.first, 0);
  EXPECT_GE(range.last, range.first);
}

}  // namespace
}  // namespace privacy_relay
