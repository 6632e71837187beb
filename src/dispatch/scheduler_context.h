#pragma once

#include "dispatch/canary_prober.h"
#include "dispatch/hedge_policy.h"
#include "dispatch/result_accumulator.h"

namespace privacy_relay {

struct AttemptCounters {
  explicit AttemptCounters(const Metrics& metrics);

  prometheus::Counter& first_attempts;
  prometheus::Counter& hedges;
  prometheus::Counter& retries;
  prometheus::Counter& hold_canaries;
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
  HealthView& health;
  CanaryProber& prober;
  AttemptCounters counters;
  HedgeTiming timing;
  PoolWaitEstimate pool_wait;
  ResultAccumulator results;
};

}  // namespace privacy_relay
