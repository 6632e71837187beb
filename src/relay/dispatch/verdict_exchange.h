#pragma once

#include <map>

#include "protocol/controller_links.h"
#include "protocol/relay_links.h"
#include "protocol/verdict_table.h"
#include "relay/dispatch/worker_pool.h"

namespace privacy_relay::dispatch {

// The relay's side of health.proto. It sends this relay's verdicts to the other relays that may use the
// worker, directly, through the controllers and through that worker, applies theirs, and keeps the directory
// current.
class VerdictExchange : ControllerLinks::Observer, RelayLinks::Observer {
 public:
  VerdictExchange(Runtime& runtime, ControllerLinks& controller_links, RelayLinks& relay_links,
                  const std::string& node_name, WorkerDirectory& directory, WorkerPool& pool);

  // Records that the worker has just failed this relay's canaries.
  void publish_verdict(WorkerLink& link, bool is_binding);
  // For a relay without a known answer. The verdict binds the relays that compute canaries as this one does.
  void publish_conditional_verdict(const WorkerLink& link);
  // Makes that verdict bind every relay.
  void publish_deferred_verdict(const WorkerLink& link, TimePoint failure_time);
  // Applies the known verdicts, which a new link has missed.
  void apply_verdicts(WorkerLink& link);
  // True if another relay process has recently seen the worker fail, or if there is no other relay.
  [[nodiscard]] bool is_failure_confirmed(const WorkerLink& link) const;

 private:
  void on_link_up(std::size_t controller_index) override;
  void on_link_down(std::size_t controller_index) override;
  void on_link_message(std::size_t controller_index, const Message& message) override;
  void on_relay_message(const std::string& sender_address, const Message& message) override;
  void send_verdict(const WorkerLink& link, const VerdictTable::Verdict& verdict);
  [[nodiscard]] std::uint64_t get_canary_fingerprint(verify::Verifier& verifier);
  void receive_verdicts(const VerdictTable::WireVerdicts& verdicts, TimePoint arrival_time);
  void send_reports();
  void send_health_report();
  void send_peer_reports();

  Runtime& runtime_;
  ControllerLinks& controller_links_;
  RelayLinks& relay_links_;
  std::uint64_t source_;
  WorkerDirectory& directory_;
  WorkerPool& pool_;
  VerdictTable own_verdicts_;
  VerdictTable all_verdicts_;
  std::map<TransformVersion, std::uint64_t> canary_fingerprints_;
  // The expiry of each subscription, by the subscriber's address and the worker's incarnation.
  std::map<std::pair<std::string, std::uint64_t>, TimePoint> subscriptions_;
  std::vector<bool> is_report_unanswered_;  // By controller index.
  std::uint64_t tick_count_ = 0;
  PeriodicTimer report_timer_;  // In phase with the relay's load reports, so that both share a write.
};

}  // namespace privacy_relay::dispatch
