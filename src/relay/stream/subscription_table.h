#pragma once

#include <map>

#include "relay/stream/stream_table.h"

namespace privacy_relay::relay {

// Sets the egress capacity, its reservations and the streams' shares.
void fill_egress_report(const RelayContext& context, StreamTable& streams, wire::RelayLoad& load);

// The subscriptions of one connection, and their share of the relay's egress capacity.
class SubscriptionTable {
 public:
  SubscriptionTable(RelayContext& context, StreamTable& streams, Connection& connection)
      : context_(context), streams_(streams), egress_(context.metrics, connection) {}
  SubscriptionTable(const SubscriptionTable&) = delete;
  SubscriptionTable& operator=(const SubscriptionTable&) = delete;
  ~SubscriptionTable();

  // Answers with a SubscriptionUpdate. A refusal affects no other subscription. Returns false if no
  // token's quota has paid for the request.
  [[nodiscard]] bool subscribe(const wire::Subscribe& request);
  // Returns false if there is no such subscription.
  bool unsubscribe(std::uint32_t subscription_id);
  // Removes subscriptions while RelayContext::teardown_budget lasts.
  void tear_down();
  void sweep();

  [[nodiscard]] bool empty() const { return subscriptions_.empty(); }
  [[nodiscard]] bool is_slow() const { return egress_.is_slow(); }

 private:
  using Entry = std::map<std::uint32_t, StreamSubscription>::iterator;

  [[nodiscard]] std::optional<wire::Error> find_refusal(const wire::Subscribe& request, Stream* stream,
                                                        std::uint64_t quota_key) const;
  [[nodiscard]] std::optional<wire::Error> find_connection_refusal(StreamId stream) const;
  [[nodiscard]] std::optional<wire::Error> find_message_rate_refusal(const wire::Subscribe& request,
                                                                     Stream& stream) const;
  // Returns the cost of the retained output that it has sent, in bytes of egress.
  [[nodiscard]] std::size_t add_subscription(const wire::Subscribe& request, Stream& stream,
                                             std::uint64_t quota_key);
  Entry erase_subscription(Entry entry);

  RelayContext& context_;
  StreamTable& streams_;
  Egress egress_;
  std::map<std::uint32_t, StreamSubscription> subscriptions_;
  std::optional<StreamId>
      charged_stream_;  // Of the first subscription. See RelayContext::viewer_connection_counts.
};

}  // namespace privacy_relay::relay
