// Three registries and their relays on the simulated network and the memory store.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <optional>

#include "controller/overrides.h"
#include "controller/registry/registry.h"
#include "relay/registry_client/face_directory.h"
#include "support/memory_state_file.h"
#include "support/memory_store.h"
#include "support/simulated_network.h"

namespace privacy_relay::registry {

inline constexpr CreatorId kAlice{1};
inline constexpr CreatorId kBob{2};
inline constexpr Duration kLease = 4s;

// Returns a valid reference face that starts with `name`.
std::string make_reference(const std::string& name);

// The part of a controller that the registry depends on.
class RegistryController : public ConnectionHandler {
 public:
  RegistryController(SimulatedRuntime& runtime, MemoryStoreBackend& backend,
                     RegistryOptions registry_options);
  void kill();
  void start();

  SimulatedRuntime& node;
  RegistryOptions options;
  Metrics metrics;
  bool is_store_reachable = true;
  std::unique_ptr<store::Store> store;
  std::unique_ptr<Registry> registry;
  std::unique_ptr<controller::Overrides> overrides;
  // Further parts of the process, which `create_extension` adds at each start.
  std::function<std::shared_ptr<void>()> create_extension;
  std::shared_ptr<void> extension;

 private:
  void on_message(Connection& connection, const Message& message) override;
  void on_closed(Connection& connection, const std::string& reason) override;

  MemoryStoreBackend& backend_;
  std::vector<std::unique_ptr<Connection>> connections_;
  std::unique_ptr<Listener> listener_;
};

// The part of a relay that holds leases. It listens on port 1 of its host.
class SubscribingRelay {
 public:
  SubscribingRelay(SimulatedRuntime& runtime, std::vector<std::string> controller_addresses,
                   directory::FaceDirectoryOptions directory_options);
  void kill();
  void start();
  // Stops like a drained relay.
  void leave_cluster(SimulatedNetwork& network);
  void subscribe(CreatorId creator);
  void unsubscribe(CreatorId creator);
  [[nodiscard]] std::string get_identity() const;
  [[nodiscard]] bool is_alive() const { return process_ != nullptr; }
  [[nodiscard]] bool has_lease() const {
    return process_ && process_->directory->has_quorum_lease(node.now());
  }
  [[nodiscard]] bool is_lease_ending() const { return process_->directory->is_lease_ending(node.now()); }
  // The face that a frame ingested now would use. Null means that the frame waits or is black.
  [[nodiscard]] FacePointer get_usable_face(CreatorId creator) const;
  // The usable face's reference, or "black".
  [[nodiscard]] std::string get_reference(CreatorId creator) const;
  [[nodiscard]] const OverrideSet& get_overrides() const { return process_->directory->get_overrides(); }

  SimulatedRuntime& node;
  directory::FaceDirectoryOptions options;

 private:
  struct Process {
    Process(SimulatedRuntime& runtime, const std::vector<std::string>& controller_addresses,
            const directory::FaceDirectoryOptions& options);

    Metrics metrics;
    ControllerLinks links;
    RelayLinks relay_links;
    std::unique_ptr<directory::FaceDirectory> directory;
    std::unique_ptr<Listener> listener;
    std::map<CreatorId, FacePointer> faces;
    std::map<CreatorId, std::unique_ptr<directory::FaceSubscription>> subscriptions;
  };

  std::vector<std::string> controller_addresses_;
  std::unique_ptr<Process> process_;
};

// A relay with its own node name and failure domain.
[[nodiscard]] directory::FaceDirectoryOptions make_directory_options(const std::string& name,
                                                                     std::uint64_t disk_id = 1);

class RegistryCluster {
 public:
  using PendingResult = std::shared_ptr<std::optional<FaceResult>>;

  explicit RegistryCluster(std::uint64_t seed = 1, RegistryOptions options = {});
  // One cell of several. Its hosts' names start with that of the cell.
  RegistryCluster(SimulatedNetwork& shared_network, RegistryOptions options);

  // Starts a relay on a new host, and returns at once.
  SubscribingRelay& start_relay(const std::vector<CreatorId>& creators,
                                const directory::FaceDirectoryOptions& options);
  // Returns after the relay has a lease and the faces of `creators`.
  SubscribingRelay& add_relay(const std::vector<CreatorId>& creators = {});
  SubscribingRelay& add_relay(const std::vector<CreatorId>& creators,
                              const directory::FaceDirectoryOptions& options);
  // Adds relays that each subscribe to `creators`, and returns after their lease groups have formed.
  void add_relays(std::size_t count, const std::vector<CreatorId>& creators);
  void partition_from_controllers(const SubscribingRelay& relay);
  void kill_controllers();
  void start_controllers();
  // On a majority of the controllers.
  void forget_lost_relays();
  // Runs for `duration`. Returns false as soon as a live relay's lease is ending.
  [[nodiscard]] bool keeps_all_leases(Duration duration);
  void restart_controller(std::size_t index);
  [[nodiscard]] RegistryStatus get_status(std::size_t index) const;

  [[nodiscard]] PendingResult start_write(std::size_t controller_index, FaceWrite write);
  FaceResult wait_for_result(const PendingResult& result);
  FaceResult execute_write(std::size_t controller_index, FaceWrite write);
  FaceResult execute_read(std::size_t controller_index, CreatorId creator);
  // Replaces the version that the previous call returned, and expects an acknowledgment.
  FaceVersion replace_face(std::size_t controller_index, CreatorId creator, const std::string& reference);
  controller::Overrides::Outcome change_override(std::size_t controller_index,
                                                 controller::Overrides::Change change);
  [[nodiscard]] std::vector<store::StoreEntry> read_store_entries(const std::string& key_prefix);

  std::unique_ptr<SimulatedNetwork> own_network;
  SimulatedNetwork& network;
  std::string host_prefix;
  MemoryStoreBackend backend;
  std::vector<std::string> addresses = {host_prefix + "controller-0:1", host_prefix + "controller-1:1",
                                        host_prefix + "controller-2:1"};
  std::deque<RegistryController> controllers;
  std::deque<SubscribingRelay> relays;

 private:
  void add_controllers(RegistryOptions options);

  std::map<CreatorId, FaceVersion> versions_;
};

class RegistryTest : public testing::Test, public RegistryCluster {};

}  // namespace privacy_relay::registry
