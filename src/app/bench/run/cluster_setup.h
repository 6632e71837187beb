#pragma once

#include "app/bench/run/run_context.h"

namespace privacy_relay::bench {

// These are called before the load. They run the context's loop and throw std::runtime_error on failure.

// Registers every creator of `plan`.
void register_creators(RunContext& context, const LoadPlan& plan);
// Returns once a leader admits streams and sees every relay ready and every worker healthy.
void wait_for_full_capacity(RunContext& context);
// Opens the connections for sampling this host's nodes, so that their handshakes do not delay the load.
void connect_to_local_nodes(RunContext& context);

}  // namespace privacy_relay::bench
