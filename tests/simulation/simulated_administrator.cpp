#include "simulation/simulated_administrator.h"

#include "controller/overrides.h"

namespace privacy_relay::simulation {
namespace {

constexpr Duration kPollInterval = 200ms;
// The default of `admin force-black --timeout`.
constexpr Duration kCommandTimeout = 15s;

}  // namespace

SimulatedAdministrator::SimulatedAdministrator(SimulatedCluster& cluster)
    : cluster_(cluster),
      host_(cluster.add_host("administrator", Role::kAdmin)),
      poll_timer_(host_, kPollInterval, [this] { poll_request(); }) {}

void SimulatedAdministrator::force_black(CreatorEnvironment& creator) {
  creator_ = &creator;
  creator.may_be_forced = true;
  is_undoing_ = false;
}

void SimulatedAdministrator::force_black_at_relays(CreatorEnvironment& creator) {
  force_black(creator);
  send_direct_override();
}

void SimulatedAdministrator::send_direct_override() {
  wire::DirectOverride request;
  request.set_id(host_.generate_random());
  request.set_creator_id(to_integer(creator_->creator));
  const std::vector<SimulatedNode>& relays = cluster_.get_nodes(NodeKind::kRelay);
  // The administrator's configuration may name only some of the relays.
  std::vector<std::string> addresses(1 + host_.generate_random() % relays.size());
  for (std::string& address : addresses) {
    address = relays[host_.generate_random() % relays.size()].address;
  }
  spdlog::info("sending force-black of creator {} to the relays", to_integer(creator_->creator));
  direct_deadline_ = host_.now() + kCommandTimeout;
  direct_sender_ = std::make_unique<DirectOverrideSender>(host_, addresses, request);
}

void SimulatedAdministrator::undo_override() {
  if (is_forced()) {
    spdlog::info("undoing force-black of creator {}", to_integer(creator_->creator));
    creator_->forced_time.reset();
    is_undoing_ = true;
  }
}

void SimulatedAdministrator::poll_request() {
  if (is_idle() || is_forced()) {
    return;
  }
  if (!direct_sender_) {
    send_change();
  } else if (direct_sender_->is_complete()) {
    direct_sender_.reset();
    finish_change();
  } else if (host_.now() > direct_deadline_) {
    send_direct_override();
  }
}

void SimulatedAdministrator::send_change() {
  SimulatedNode& node = cluster_.get_node(
      {NodeKind::kController, static_cast<std::uint32_t>(host_.generate_random() % bench::kControllerCount)});
  if (!node.controller || !node.runtime->is_running() || !node.controller->get_overrides().get_version()) {
    return;
  }
  // As with the command line, the expected version keeps a delayed attempt from reverting a later change.
  const controller::Overrides::Change change{
      .entry = {wire::OVERRIDE_CREATOR_BLACK, std::to_string(to_integer(creator_->creator))},
      .is_present = !is_undoing_,
      .expected_version = node.controller->get_overrides().get_version()};
  node.controller->get_overrides().apply_change(
      change, [this, index = change_index_](controller::Overrides::Result result) {
        if (result.outcome == controller::Overrides::Outcome::kStored && index == change_index_) {
          finish_change();
        }
      });
}

void SimulatedAdministrator::finish_change() {
  spdlog::info("{} of creator {} succeeded", is_undoing_ ? "the undo" : "force-black",
               to_integer(creator_->creator));
  ++change_index_;
  if (is_undoing_) {
    creator_ = nullptr;
  } else {
    creator_->forced_time = cluster_.get_driver().now();
  }
}

}  // namespace privacy_relay::simulation
