// Real controllers, workers and dispatchers on the simulated network.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <deque>
#include <map>

#include "content/frame/frame.h"
#include "controller/controller.h"
#include "protocol/codec.h"
#include "relay/dispatch/dispatcher.h"
#include "support/memory_store.h"
#include "support/permissive_authorizer.h"
#include "support/simulated_network.h"
#include "unit/dispatch/faulty_verifier.h"
#include "worker/worker.h"

namespace privacy_relay::dispatch {

// The frame shows one stranger.
inline Buffer create_stranger_frame(std::uint64_t seed) {
  std::string tiles(2 * kTileBytes, static_cast<char>(seed));
  tiles.replace(0, 24,
                std::string("\xff"
                            "FACE\0\xff\0",
                            8) +
                    std::string(16, 'b'));
  return encode_frame({2, 1}, to_bytes(tiles));
}

// The dispatcher of a relay, with its links.
struct TestRelay {
  TestRelay(SimulatedRuntime& host, const Config& config, const Metrics& relay_metrics)
      : node(host),
        metrics(relay_metrics),
        controller_links(host, config.get_controller_addresses(), create_hello(host)),
        relay_links(host, host.get_name() + ":1"),
        listener(host.listen(relay_links.get_own_address(),
                             [this](auto connection) { relay_links.add_connection(std::move(connection)); })),
        dispatcher(create_dispatcher(host, controller_links, relay_links, host.get_name(),
                                     create_faulty_verifiers(config, should_corrupt_expected_output),
                                     metrics)) {}

  static Message create_hello(SimulatedRuntime& host) {
    wire::RelayHello hello;
    hello.mutable_endpoint()->set_address(host.get_name() + ":1");
    hello.mutable_endpoint()->set_node_name(host.get_name());
    hello.set_incarnation(host.generate_random());
    hello.set_max_frames_per_second(1e6);
    hello.set_max_bytes_per_second(1e12);
    return {MessageType::kRelayHello, serialize_proto(hello)};
  }

  [[nodiscard]] double get_gauge(const std::string& name) const {
    return metrics.add_gauge(name, "").Value();
  }
  [[nodiscard]] double count_canaries(const std::string& outcome) const {
    return metrics.add_counter("canaries_total", "", {{"outcome", outcome}}).Value();
  }

  SimulatedRuntime& node;
  Metrics metrics;
  ControllerLinks controller_links;
  RelayLinks relay_links;
  std::unique_ptr<Listener> listener;
  std::function<bool()> should_corrupt_expected_output;
  std::unique_ptr<Dispatcher> dispatcher;
};

class WorkerClusterTest : public testing::Test {
 protected:
  static constexpr std::size_t kControllerCount = 3;

  struct TestController {
    SimulatedRuntime* node;
    std::unique_ptr<store::Store> store;
    std::unique_ptr<controller::Controller> controller;
  };

  struct TestWorker {
    SimulatedRuntime* node;
    std::unique_ptr<worker::Worker> worker;
    wire::WorkerHello hello;
  };

  WorkerClusterTest() {
    spdlog::set_level(spdlog::level::err);
    for (std::size_t index = 0; index < kControllerCount; ++index) {
      const std::string name = "controller-" + std::to_string(index);
      config.controllers.push_back({.address = name + ":1"});
      controllers.push_back({&network.add_node(name, Role::kController, index * 1000s)});
    }
  }

  // Also restarts a controller that was killed.
  void start_controller(std::size_t index) {
    TestController& entry = controllers[index];
    if (!entry.node->is_running()) {
      entry.node->restart();
    }
    entry.store = store_.create_client(*entry.node);
    entry.controller = std::make_unique<controller::Controller>(
        *entry.node, *entry.store, authorizer_, config,
        controller::ControllerOptions{
            .index = index, .ticket_key = "ticket key", .face_key = std::string(32, 'k')},
        Metrics());
  }

  void kill_controller(std::size_t index) {
    controllers[index].node->kill();
    controllers[index].controller.reset();
    controllers[index].store.reset();
  }

  void start_nodes(std::size_t worker_count, std::size_t domain_count) {
    for (std::size_t index = 0; index < kControllerCount; ++index) {
      start_controller(index);
    }
    for (std::size_t index = 0; index < worker_count; ++index) {
      add_worker("domain-" + std::to_string(index % domain_count));
    }
  }

  virtual void configure_worker(worker::WorkerOptions& /*options*/) {}

  void add_worker(const std::string& failure_domain) {
    worker::WorkerOptions options;
    options.name = "worker-" + std::to_string(workers.size());
    options.listen_address = options.name + ":1";
    options.failure_domain = failure_domain;
    options.controller_addresses = config.get_controller_addresses();
    options.config = {.slot_count = 8, .service_median = 13ms, .service_p99 = 26ms, .reference_load = 20ms};
    configure_worker(options);
    SimulatedRuntime& node = network.add_node(options.name, Role::kWorker);
    TestWorker& added = workers.emplace_back(
        TestWorker{&node, std::make_unique<worker::Worker>(node, options, worker_metrics_), {}});
    added.hello.set_name(options.name);
    added.hello.set_address(options.listen_address);
    added.hello.set_incarnation(added.worker->get_incarnation());
    added.hello.set_transform_version(to_integer(options.transform.get_version()));
  }

  [[nodiscard]] std::uint64_t count_real_frames(std::size_t worker_index) const {
    return workers[worker_index].worker->get_statistics().real_frame_count;
  }

  [[nodiscard]] std::uint64_t count_all_real_frames() const {
    std::uint64_t total = 0;
    for (std::size_t index = 0; index < workers.size(); ++index) {
      total += count_real_frames(index);
    }
    return total;
  }

  [[nodiscard]] double count_quarantines(const TestRelay& relay, std::size_t worker_index) const {
    return relay.metrics
        .add_counter("worker_quarantines_total", "", {{"worker", workers[worker_index].hello.name()}})
        .Value();
  }

  [[nodiscard]] double count_all_quarantines(const TestRelay& relay) const {
    double total = 0;
    for (std::size_t index = 0; index < workers.size(); ++index) {
      total += count_quarantines(relay, index);
    }
    return total;
  }

  SimulatedNetwork network;
  Config config;

 private:
  MemoryStoreBackend store_{network.add_node("store", Role::kStore)};
  PermissiveAuthorizer authorizer_;
  Metrics worker_metrics_;

 protected:
  std::vector<TestController> controllers;
  std::vector<TestWorker> workers;
};

}  // namespace privacy_relay::dispatch
