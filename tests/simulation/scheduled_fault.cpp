#include "simulation/scheduled_fault.h"

#include <fmt/format.h>

namespace privacy_relay::simulation {
namespace {

constexpr auto kActionNames = std::to_array<std::string_view>({"kill",
                                                               "lose_host",
                                                               "drain",
                                                               "replace",
                                                               "reuse_address",
                                                               "add_relay",
                                                               "full_disk",
                                                               "reset_clients",
                                                               "fault",
                                                               "slow_cpu",
                                                               "pause",
                                                               "partition",
                                                               "one_way_partition",
                                                               "reset_connections",
                                                               "latency",
                                                               "gray_link",
                                                               "isolate",
                                                               "store_outage",
                                                               "store_unreliable",
                                                               "split"});
static_assert(kActionNames.size() == kFaultActionCount);

void set_store_unreliable(MemoryStoreFaults& faults, bool is_unreliable) {
  faults = {};
  if (is_unreliable) {
    faults.max_latency = 30ms;
    faults.lost_reply_probability = 0.1;
    faults.late_commit_probability = 0.1;
    faults.stale_read_probability = 0.5;
    faults.lost_notification_probability = 0.5;
  }
}

void begin_host_fault(const ScheduledFault& fault, SimulatedNetwork& network, SimulatedCluster& cluster) {
  switch (fault.action) {
    case FaultAction::kKill:
      return cluster.kill_node(fault.node);
    case FaultAction::kLoseHost:
      return cluster.lose_host(fault.node);
    case FaultAction::kResetClients:
      return fault.host->reset_client_connections(fault.duration);
    case FaultAction::kDrain:
    case FaultAction::kReplace:
      return cluster.drain_node(fault.node);
    case FaultAction::kPause:
      return fault.host->pause();
    case FaultAction::kPartition:
      return network.partition(*fault.host, *fault.peer);
    case FaultAction::kOneWayPartition:
      return network.partition_one_way(*fault.host, *fault.peer);
    default:
      return fault.host->reset_connections();
  }
}

void end_host_fault(const ScheduledFault& fault, SimulatedNetwork& network, SimulatedCluster& cluster) {
  if (fault.action <= FaultAction::kDrain) {
    cluster.restart_node(fault.node);
  } else if (fault.action == FaultAction::kReplace) {
    cluster.replace_node(fault.node);
  } else if (fault.action == FaultAction::kPause) {
    fault.host->resume();
  } else if (fault.peer != nullptr) {
    network.heal(*fault.host, *fault.peer);
  }
}

}  // namespace

std::string format_fault(const ScheduledFault& fault) {
  std::string text(kActionNames.at(to_integer(fault.action)));
  for (const SimulatedRuntime* host : {fault.host, fault.peer}) {
    text += host != nullptr ? " " + host->get_name() : "";
  }
  if (fault.action == FaultAction::kWorkerFault) {
    const worker::Fault& worker_fault = fault.worker_fault;
    text += fmt::format(" mode={} probability={} delay_s={:.3f} period_s={}",
                        worker::kFaultModeNames.at(to_integer(worker_fault.mode)), worker_fault.probability,
                        to_seconds(worker_fault.delay), to_seconds(worker_fault.period));
  } else if (fault.action == FaultAction::kSlowCpu) {
    text += fmt::format(" factor={:.0f}", fault.cpu_slowdown);
  } else if (fault.action == FaultAction::kGrayLink) {
    text += fmt::format(" delay_s={:.3f} loss={:.2f} bytes_per_second={:.0f}", to_seconds(fault.link.delay),
                        fault.link.loss_probability, fault.link.bytes_per_second);
  } else if (fault.action == FaultAction::kLatency) {
    text += fmt::format(" latency_s={:.3f}", to_seconds(fault.latency));
  }
  for (const auto& [sender, receiver] : fault.cut_links) {
    text += fmt::format(" {}>{}", sender->get_name(), receiver->get_name());
  }
  return fmt::format("{} duration_s={:.3f}", text, to_seconds(fault.duration));
}

void apply_fault(const ScheduledFault& fault, bool is_active, SimulatedNetwork& network,
                 SimulatedCluster& cluster) {
  switch (fault.action) {
    case FaultAction::kWorkerFault:
      // With timer jitter, this fault can overlap an adjacent one that kills the worker.
      if (worker::Worker* worker = cluster.get_node(fault.node).worker.get()) {
        worker->set_fault(is_active ? fault.worker_fault : worker::Fault{});
      }
      return;
    case FaultAction::kReuseAddress:
      return is_active ? cluster.reuse_address(fault.node) : cluster.end_address_reuse(fault.node);
    case FaultAction::kAddRelay:
      return is_active ? cluster.add_relay(fault.node) : cluster.remove_added_relay(fault.node);
    case FaultAction::kFullDisk:
      cluster.get_node(fault.node).state_file->is_full = is_active;
      return;
    case FaultAction::kSlowCpu:
      return fault.host->get_processor().set_slowdown(is_active ? fault.cpu_slowdown : 1);
    case FaultAction::kLatency:
      return fault.host->set_extra_latency(is_active ? fault.latency : Duration::zero());
    case FaultAction::kGrayLink:
      return fault.host->set_link_conditions(is_active ? fault.link : LinkConditions{});
    case FaultAction::kIsolate:
      return network.set_isolated(*fault.host, is_active);
    case FaultAction::kStoreOutage:
      cluster.get_store().faults.is_unavailable = is_active;
      return;
    case FaultAction::kSplit:
      for (const auto& [sender, receiver] : fault.cut_links) {
        is_active ? network.partition_one_way(*sender, *receiver) : network.heal(*sender, *receiver);
      }
      return;
    case FaultAction::kStoreUnreliable:
      return set_store_unreliable(cluster.get_store().faults, is_active);
    default:
      return is_active ? begin_host_fault(fault, network, cluster) : end_host_fault(fault, network, cluster);
  }
}

bool is_always_corrupt(const ScheduledFault& fault) {
  return fault.action == FaultAction::kWorkerFault && fault.worker_fault.mode >= worker::FaultMode::kEcho &&
         fault.worker_fault.probability == 1 && fault.worker_fault.period == Duration::zero();
}

}  // namespace privacy_relay::simulation
