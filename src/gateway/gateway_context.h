#pragma once

#include "client/stream/shared_connections.h"
#include "client/stream/subscriber.h"
#include "foundation/net/event_loop.h"
#include "foundation/security/tokens.h"
#include "gateway/input_stage.h"

namespace privacy_relay::gateway {

// What the streams of one gateway share.
struct GatewayContext {
  GatewayContext(EventLoop& event_loop, const Config& cluster_config, const TokenAuthority& token_authority,
                 const Metrics& metrics)
      : loop(event_loop),
        config(cluster_config),
        tokens(token_authority),
        verified_frames(add_frame_counter(metrics, "verified")),
        black_frames(add_frame_counter(metrics, "black")),
        dropped_frames(add_frame_counter(metrics, "dropped")),
        mask_delay(metrics.add_histogram("gateway_mask_delay_seconds",
                                         "Time from the publication of a thumbnail to its verified mask.",
                                         {0.01, 0.02, 0.03, 0.04, 0.06, 0.08, 0.1, 0.12, 0.14})),
        thumbnail_bytes(
            metrics.add_counter("gateway_thumbnail_bytes_total", "Bytes of published thumbnails.")) {}

  // The gateway has checked the phone's token, and uses its own, which cannot expire in mid-stream.
  [[nodiscard]] TokenProvider create_token_provider(Action action) const {
    return [this, action](CreatorId creator) { return tokens.issue_token(action, creator); };
  }

  EventLoop& loop;
  const Config& config;
  const TokenAuthority& tokens;
  prometheus::Counter& verified_frames;
  prometheus::Counter& black_frames;
  prometheus::Counter& dropped_frames;
  prometheus::Histogram& mask_delay;
  prometheus::Counter& thumbnail_bytes;
  EmbedderPool embedders{config};
  ControllerSession controllers{loop, config.get_cell_addresses()};
  SharedConnections relay_connections{loop};
  Subscriber subscriber{loop, controllers, create_token_provider(Action::kSubscribe)};

 private:
  static prometheus::Counter& add_frame_counter(const Metrics& metrics, const std::string& outcome) {
    return metrics.add_counter("gateway_frames_total", "Decoded frames.", {{"outcome", outcome}});
  }
};

}  // namespace privacy_relay::gateway
