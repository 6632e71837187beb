#include "unit/registry/registry_fixture.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/relay_identity.h"

namespace privacy_relay::registry {

std::string make_reference(const std::string& name) {
  return fmt::format("{:.<32}", name);
}

RegistryController::RegistryController(SimulatedRuntime& runtime, MemoryStoreBackend& backend,
                                       RegistryOptions registry_options)
    : node(runtime), options(std::move(registry_options)), backend_(backend) {
  start();
}

void RegistryController::kill() {
  node.kill();
  extension.reset();
  overrides.reset();
  registry.reset();
  store.reset();
  listener_.reset();
  connections_.clear();
}

void RegistryController::start() {
  if (!node.is_running()) {
    node.restart();
  }
  store = backend_.create_client(node, [this] { return is_store_reachable; });
  registry = std::make_unique<Registry>(node, *store, options, metrics);
  overrides = std::make_unique<controller::Overrides>(node, *store, *registry, [] {});
  extension = create_extension ? create_extension() : nullptr;
  listener_ = node.listen(options.controller_addresses[options.controller_index],
                          [this](std::unique_ptr<Connection> connection) {
                            connection->set_handler(*this);
                            connections_.push_back(std::move(connection));
                          });
}

void RegistryController::on_message(Connection& connection, const Message& message) {
  if (get_message_group(message.type) == MessageGroup::kRegistry) {
    registry->on_message(connection, message);
  }
}

void RegistryController::on_closed(Connection& connection, const std::string& /*reason*/) {
  registry->on_closed(connection);
  std::erase_if(connections_, [&](const auto& candidate) { return candidate.get() == &connection; });
}

directory::FaceDirectoryOptions make_directory_options(const std::string& name, std::uint64_t disk_id) {
  directory::FaceDirectoryOptions options;
  options.endpoint.set_address(name + ":1");
  options.endpoint.set_node_name(name);
  options.endpoint.set_failure_domain(name);
  options.state_file = std::make_shared<MemoryStateFile>(options.endpoint.address(), disk_id);
  return options;
}

SubscribingRelay::Process::Process(SimulatedRuntime& runtime,
                                   const std::vector<std::string>& controller_addresses,
                                   const directory::FaceDirectoryOptions& options)
    : links(runtime, controller_addresses, {MessageType::kRelayHello, {}}),
      relay_links(runtime, options.endpoint.address()),
      directory(directory::create_face_directory(runtime, links, relay_links, options, metrics)),
      listener(runtime.listen(runtime.get_name() + ":1", [this](std::unique_ptr<Connection> connection) {
        if (connection->get_peer_role() == Role::kAdmin) {
          directory->add_admin_connection(std::move(connection));
        } else {
          relay_links.add_connection(std::move(connection));
        }
      })) {}

SubscribingRelay::SubscribingRelay(SimulatedRuntime& runtime, std::vector<std::string> controller_addresses,
                                   directory::FaceDirectoryOptions directory_options)
    : node(runtime),
      options(std::move(directory_options)),
      controller_addresses_(std::move(controller_addresses)) {
  start();
}

void SubscribingRelay::kill() {
  node.kill();
  process_.reset();
}

void SubscribingRelay::start() {
  if (!node.is_running()) {
    node.restart();
  }
  process_ = std::make_unique<Process>(node, controller_addresses_, options);
}

void SubscribingRelay::leave_cluster(SimulatedNetwork& network) {
  EXPECT_TRUE(network.run_until([this] { return process_->directory->leave_cluster(); }, 2s));
  kill();
}

std::string SubscribingRelay::get_identity() const {
  return format_relay_identity(options.state_file->get_initial_state().disk_id(), options.endpoint.address());
}

void SubscribingRelay::subscribe(CreatorId creator) {
  process_->subscriptions[creator] = process_->directory->subscribe(
      creator, [this, creator](FacePointer face) { process_->faces[creator] = std::move(face); });
}

void SubscribingRelay::unsubscribe(CreatorId creator) {
  process_->subscriptions.erase(creator);
  process_->faces.erase(creator);
}

FacePointer SubscribingRelay::get_usable_face(CreatorId creator) const {
  const bool is_visible =
      has_lease() && process_->faces.contains(creator) && !get_overrides().is_forced_black(creator);
  return is_visible ? process_->faces.at(creator) : nullptr;
}

std::string SubscribingRelay::get_reference(CreatorId creator) const {
  const FacePointer face = get_usable_face(creator);
  return face ? face->reference : "black";
}

RegistryCluster::RegistryCluster(std::uint64_t seed, RegistryOptions options)
    : own_network(std::make_unique<SimulatedNetwork>(seed)),
      network(*own_network),
      backend(network.add_node("store", Role::kStore)) {
  add_controllers(std::move(options));
}

RegistryCluster::RegistryCluster(SimulatedNetwork& shared_network, RegistryOptions options)
    : network(shared_network),
      host_prefix(get_cell_name(options.cell) + "-"),
      backend(network.add_node(host_prefix + "store", Role::kStore)) {
  add_controllers(std::move(options));
}

void RegistryCluster::add_controllers(RegistryOptions options) {
  options.controller_addresses = addresses;
  options.face_key = "test face key";
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    options.controller_index = index;
    const Duration clock_offset = static_cast<int>(index) * 1000s;
    controllers.emplace_back(
        network.add_node(fmt::format("{}controller-{}", host_prefix, index), Role::kController, clock_offset),
        backend, options);
  }
  network.run_for(100ms);
}

SubscribingRelay& RegistryCluster::add_relay(const std::vector<CreatorId>& creators) {
  return add_relay(creators, make_directory_options(fmt::format("{}relay-{}", host_prefix, relays.size())));
}

SubscribingRelay& RegistryCluster::start_relay(const std::vector<CreatorId>& creators,
                                               const directory::FaceDirectoryOptions& options) {
  const Duration clock_offset = static_cast<int>(relays.size() + 1) * 77s;
  SubscribingRelay& relay = relays.emplace_back(
      network.add_node(fmt::format("{}relay-{}", host_prefix, relays.size()), Role::kRelay, clock_offset),
      addresses,
      directory::FaceDirectoryOptions{options.endpoint, options.state_file, controllers[0].options.cell});
  for (const CreatorId creator : creators) {
    relay.subscribe(creator);
  }
  return relay;
}

SubscribingRelay& RegistryCluster::add_relay(const std::vector<CreatorId>& creators,
                                             const directory::FaceDirectoryOptions& options) {
  SubscribingRelay& relay = start_relay(creators, options);
  const auto has_face = [&](CreatorId creator) { return relay.get_usable_face(creator) != nullptr; };
  EXPECT_TRUE(
      network.run_until([&] { return relay.has_lease() && std::ranges::all_of(creators, has_face); }, 1s));
  network.run_for(10ms);
  return relay;
}

void RegistryCluster::add_relays(std::size_t count, const std::vector<CreatorId>& creators) {
  for (std::size_t index = 0; index < count; ++index) {
    add_relay(creators);
  }
  network.run_for(2 * controllers[0].options.lease);
}

void RegistryCluster::partition_from_controllers(const SubscribingRelay& relay) {
  for (const RegistryController& controller : controllers) {
    network.partition(controller.node, relay.node);
  }
}

void RegistryCluster::kill_controllers() {
  std::ranges::for_each(controllers, &RegistryController::kill);
}

void RegistryCluster::start_controllers() {
  std::ranges::for_each(controllers, &RegistryController::start);
}

void RegistryCluster::forget_lost_relays() {
  EXPECT_TRUE(controllers[0].registry->forget_lost_relays());
  EXPECT_TRUE(controllers[1].registry->forget_lost_relays());
}

bool RegistryCluster::keeps_all_leases(Duration duration) {
  const auto is_black = [](const SubscribingRelay& relay) {
    return relay.is_alive() && (!relay.has_lease() || relay.is_lease_ending());
  };
  return !network.run_until([&] { return std::ranges::any_of(relays, is_black); }, duration);
}

controller::Overrides::Outcome RegistryCluster::change_override(std::size_t controller_index,
                                                                controller::Overrides::Change change) {
  const auto outcome = std::make_shared<std::optional<controller::Overrides::Outcome>>();
  controllers[controller_index].overrides->apply_change(
      std::move(change), [outcome](auto result) { *outcome = result.outcome; });
  EXPECT_TRUE(network.run_until([&] { return outcome->has_value(); }, 60s));
  return outcome->value_or(controller::Overrides::Outcome::kUnavailable);
}

void RegistryCluster::restart_controller(std::size_t index) {
  controllers[index].kill();
  controllers[index].start();
}

RegistryStatus RegistryCluster::get_status(std::size_t index) const {
  return controllers[index].registry->get_status();
}

RegistryCluster::PendingResult RegistryCluster::start_write(std::size_t controller_index, FaceWrite write) {
  auto pending = std::make_shared<std::optional<FaceResult>>();
  controllers[controller_index].registry->write_face(
      std::move(write), [pending](FaceResult result) { *pending = std::move(result); });
  return pending;
}

FaceResult RegistryCluster::wait_for_result(const PendingResult& result) {
  EXPECT_TRUE(network.run_until([&] { return result->has_value(); }, 60s));
  return result->value_or(FaceResult{});
}

FaceResult RegistryCluster::execute_write(std::size_t controller_index, FaceWrite write) {
  return wait_for_result(start_write(controller_index, std::move(write)));
}

FaceResult RegistryCluster::execute_read(std::size_t controller_index, CreatorId creator) {
  auto pending = std::make_shared<std::optional<FaceResult>>();
  controllers[controller_index].registry->read_face(
      creator, [pending](FaceResult result) { *pending = std::move(result); });
  return wait_for_result(pending);
}

FaceVersion RegistryCluster::replace_face(std::size_t controller_index, CreatorId creator,
                                          const std::string& reference) {
  const FaceResult result =
      execute_write(controller_index, {creator, reference, versions_[creator], "replace"});
  EXPECT_EQ(result.status, FaceStatus::kOk) << result.error;
  versions_[creator] = result.version;
  return result.version;
}

std::vector<store::StoreEntry> RegistryCluster::read_store_entries(const std::string& key_prefix) {
  return backend.apply_transaction({.reads = {{key_prefix, key_prefix + "\x7f"}}}).ranges.at(0);
}

}  // namespace privacy_relay::registry
