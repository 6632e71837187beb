#include "simulation/quarantine_checker.h"

#include "protocol/codec.h"
#include "protocol/worker_messages.h"

namespace privacy_relay::simulation {
namespace {

constexpr Duration kMaxQuarantineDelay = 2s;

bool is_canary(const DispatchHeader& header) {
  return is_canary_id(header.binding.stream);
}

}  // namespace

void QuarantineChecker::set_corrupt(const SimulatedRuntime& worker, bool is_corrupt) {
  if (is_corrupt) {
    corrupt_workers_.try_emplace(worker.get_index());
  } else {
    corrupt_workers_.erase(worker.get_index());
  }
}

void QuarantineChecker::observe_send(const SimulatedRuntime& sender, const SimulatedRuntime& receiver,
                                     const Message& message) {
  const auto entry = corrupt_workers_.find(receiver.get_index());
  if (message.type != MessageType::kDispatch || entry == corrupt_workers_.end()) {
    return;
  }
  CorruptWorker& worker = entry->second;
  const auto header = parse_header<DispatchHeader>(message).value_or(DispatchHeader{});
  if (is_canary(header)) {
    worker.canaries.emplace(sender.get_index(), header.attempt_id);
  } else {
    check_delay(sender, receiver, network_.now(), "was sent");
  }
}

void QuarantineChecker::check_delay(const SimulatedRuntime& relay, const SimulatedRuntime& worker,
                                    TimePoint time, std::string_view event) {
  const auto entry = corrupt_workers_.find(worker.get_index());
  if (entry == corrupt_workers_.end()) {
    return;
  }
  const Duration delay = time - entry->second.failure_time.value_or(time);
  if (delay > kMaxQuarantineDelay) {
    violations_.record_violation(Property::kQuarantine,
                                 fmt::format("{} {} a frame of {} {:.3f} s after it failed a canary",
                                             worker.get_name(), event, relay.get_name(), to_seconds(delay)));
  }
}

void QuarantineChecker::observe_delivery(const SimulatedRuntime& sender, const SimulatedRuntime& receiver,
                                         const Message& message) {
  if (message.type == MessageType::kDispatch &&
      !is_canary(parse_header<DispatchHeader>(message).value_or(DispatchHeader{}))) {
    check_delay(sender, receiver, network_.get_message_arrival_time(), "received");
  }
  const auto entry = corrupt_workers_.find(sender.get_index());
  if (message.type != MessageType::kResult || entry == corrupt_workers_.end() || entry->second.failure_time) {
    return;
  }
  const auto header = parse_header<ResultHeader>(message).value_or(ResultHeader{});
  if (header.status == ResultStatus::kOk &&
      entry->second.canaries.contains({receiver.get_index(), header.attempt_id})) {
    spdlog::info("{} received a corrupt canary result from {}", receiver.get_name(), sender.get_name());
    entry->second.failure_time = network_.now();
    ++failed_worker_count_;
  }
}

}  // namespace privacy_relay::simulation
