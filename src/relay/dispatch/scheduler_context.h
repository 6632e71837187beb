#pragma once

#include "relay/dispatch/hedge_policy.h"
#include "relay/dispatch/verdict_exchange.h"

namespace privacy_relay::dispatch {

struct AttemptCounters {
  explicit AttemptCounters(const Metrics& metrics);

  prometheus::Counter& first_attempts;
  prometheus::Counter& hedges;
  prometheus::Counter& retries;
  prometheus::Counter& hold_canaries;
  prometheus::Counter& late_releases;
  prometheus::Counter& wrong_results;
  prometheus::Counter& refusals;
  prometheus::Counter& timeouts;
  prometheus::Counter& lost_attempts;
  prometheus::Counter& budget_denials;
};

// What FrameScheduler shares with AttemptSender and ResultHandler. Only ResultHandler writes the estimates.
struct SchedulerContext {
  Runtime& runtime;
  WorkerPool& pool;
  VerdictExchange& exchange;
  AttemptCounters counters;
  HedgeTiming timing;
  PoolWaitEstimate pool_wait;
};

}  // namespace privacy_relay::dispatch
