#include "relay/stream/subscription_table.h"

#include <fmt/format.h>

#include "protocol/codec.h"
#include "protocol/pool_parameters.h"
#include "protocol/stream_token.h"

namespace privacy_relay::relay {
namespace {

constexpr std::uint32_t kMaxSubscriptionsPerRelay = 100'000;
constexpr double kMinMessageCapacity = 75'000;
constexpr double kEgressBytesPerMessage = 8000;
// A stream's viewers leave this fraction of their own message rate free, for the viewers of other streams.
constexpr double kFreeMessageRatio = 1.0 / 9;
// An eighth of the connections is left for publishers and for each stream's first subscriber.
constexpr std::size_t kReservedConnectionDivisor = 8;
constexpr std::uint32_t kCapacityRetryMilliseconds = 1000;
// A stream's viewers leave this fraction of their own egress free, for the viewers of other streams.
constexpr double kFreeEgressRatio = 1.0 / 9;

wire::Error make_capacity_error(const std::string& cause) {
  wire::Error error = make_error(wire::NO_CAPACITY, cause);
  error.set_retry_after_ms(kCapacityRetryMilliseconds);
  return error;
}

// Small frames cost CPU time rather than bandwidth. An operator who raises the egress has provided for both.
double get_message_capacity(const RelayConfig& config) {
  return std::max(kMinMessageCapacity, config.max_egress_bytes_per_second / kEgressBytesPerMessage);
}

}  // namespace

void fill_egress_report(const RelayContext& context, StreamTable& streams, wire::RelayLoad& load) {
  load.mutable_egress_capacity()->set_bytes_per_second(context.options.config.max_egress_bytes_per_second);
  load.mutable_egress_capacity()->set_messages_per_second(get_message_capacity(context.options.config));
  load.mutable_reserved_egress()->set_bytes_per_second(context.reserved_egress_bytes_per_second);
  load.mutable_reserved_egress()->set_messages_per_second(context.reserved_messages_per_second);
  load.clear_stream_egress();
  for (auto& [id, stream] : streams.get_streams()) {
    const auto viewer_count = static_cast<double>(stream.get_fanout().get_receiver_count());
    if (viewer_count > 1) {
      const wire::Assignment& assignment = stream.get_assignment();
      wire::StreamEgress& egress = *load.add_stream_egress();
      egress.set_stream_id(to_integer(id));
      egress.mutable_rates()->set_bytes_per_second((1 + kFreeEgressRatio) * viewer_count *
                                                   assignment.bytes_per_second());
      egress.mutable_rates()->set_messages_per_second((1 + kFreeMessageRatio) * viewer_count *
                                                      get_message_rate(assignment.frames_per_second()));
    }
  }
}

SubscriptionTable::~SubscriptionTable() {
  while (!subscriptions_.empty()) {
    erase_subscription(subscriptions_.begin());
  }
  if (charged_stream_ && --context_.viewer_connection_counts[*charged_stream_] == 0) {
    context_.viewer_connection_counts.erase(*charged_stream_);
  }
}

bool SubscriptionTable::subscribe(const wire::Subscribe& request) {
  unsubscribe(request.subscription_id());
  const auto refuse = [&](wire::Error error) {
    error.set_stream_id(request.stream_id());
    egress_.send_failure(request.subscription_id(), error);
  };
  Stream* stream = streams_.find_stream(StreamId{request.stream_id()});
  const auto denial =
      context_.authorizer.find_denial(request.token(), Action::kSubscribe, CreatorId{request.creator_id()});
  // A stream token can be checked only against its stream. An expired token still pays for the refusal.
  const bool is_stream_token_unchecked = !request.stream_token().empty() && stream == nullptr;
  if (!identifies_client(denial) && is_stream_token_unchecked) {
    refuse(make_unknown_stream_error(request.stream_id(), request.creator_id()));
    return false;
  }
  if (denial && !is_stream_token_unchecked &&
      (stream == nullptr ||
       !is_same_stream_token(stream->get_assignment().subscribe_token(), request.stream_token()))) {
    refuse(make_error(wire::UNAUTHORIZED, *denial));
    return false;
  }
  const std::uint64_t quota_key = !identifies_client(denial)
                                      ? get_quota_key(request.stream_token(), request.stream_id())
                                      : get_quota_key(request.token(), request.creator_id());
  const TimePoint now = context_.runtime.now();
  // Viewers repeat their watches until a restarted standby has the stream, and need their quota afterwards.
  RateLimiter& quota = context_.subscribe_quotas.get_limiter(stream == nullptr ? ~quota_key : quota_key, now);
  if (!quota.has_tokens(now)) {
    refuse(make_capacity_error("the token has sent too many Subscribe requests for this creator"));
    return false;
  }
  const std::optional<wire::Error> error = find_refusal(request, stream, quota_key);
  if (error) {
    refuse(*error);
  }
  quota.consume_tokens(1, error ? 0 : add_subscription(request, *stream, quota_key));
  return true;
}

std::size_t SubscriptionTable::add_subscription(const wire::Subscribe& request, Stream& stream,
                                                std::uint64_t quota_key) {
  StreamSubscription& subscription = subscriptions_[request.subscription_id()];
  subscription = {.egress = &egress_,
                  .cursor = {.stream = StreamId{request.stream_id()},
                             .subscription_id = request.subscription_id(),
                             .accepts_hedged_frames = request.accepts_hedged_frames()},
                  .is_watch = request.is_watch(),
                  .quota_key = quota_key};
  ++context_.subscription_count;
  if (!charged_stream_) {
    charged_stream_ = subscription.cursor.stream;
    ++context_.viewer_connection_counts[*charged_stream_];
  }
  if (!request.is_watch()) {
    ++context_.receiver_count;
    subscription.reserved_messages_per_second = get_message_rate(stream.get_assignment().frames_per_second());
    context_.reserved_messages_per_second += subscription.reserved_messages_per_second;
    subscription.reserved_bytes_per_second = stream.get_assignment().bytes_per_second();
    context_.reserved_egress_bytes_per_second += subscription.reserved_bytes_per_second;
    egress_.add_subscribed_rate(subscription.reserved_bytes_per_second);
    if (request.has_first_sequence()) {
      subscription.cursor.next_sequence = SequenceNumber{request.first_sequence()};
    } else if (stream.has_started_within(request.wait_ms())) {
      subscription.cursor.next_sequence = SequenceNumber{};
    }
  } else if (request.accepts_hedged_frames()) {
    subscription.cursor.next_hedged_sequence = stream.get_window().get_emitted_end();
  }
  const EgressCost cost = stream.get_fanout().add_subscription(subscription);
  const RelayConfig& config = context_.options.config;
  const auto bytes_per_message =
      static_cast<std::size_t>(config.max_egress_bytes_per_second / get_message_capacity(config));
  return std::max(cost.payload_bytes, cost.message_count * bytes_per_message);
}

std::optional<wire::Error> SubscriptionTable::find_refusal(const wire::Subscribe& request, Stream* stream,
                                                           std::uint64_t quota_key) const {
  if (stream == nullptr || stream->get_assignment().placement().creator_id() != request.creator_id()) {
    return make_unknown_stream_error(request.stream_id(), request.creator_id());
  }
  const Fanout& fanout = stream->get_fanout();
  // Admission has reserved one subscription for each stream, so viewers of other streams cannot displace it.
  if (!request.is_watch() && !fanout.has_receiver()) {
    return std::nullopt;
  }
  if (std::optional<wire::Error> error = find_connection_refusal(StreamId{request.stream_id()})) {
    return error;
  }
  if (std::optional<wire::Error> error = find_message_rate_refusal(request, *stream)) {
    return error;
  }
  const double capacity =
      context_.options.config.max_egress_bytes_per_second * (request.is_resume() ? kResumeHeadroom : 1);
  const double demand =
      context_.reserved_egress_bytes_per_second + stream->get_assignment().bytes_per_second();
  const std::uint32_t token_limit = context_.options.config.max_subscriptions_per_token;
  if (fanout.count_subscriptions(quota_key) >= token_limit) {
    return make_capacity_error(fmt::format(
        "the token has relay.max_subscriptions_per_token = {} subscriptions to this stream", token_limit));
  }
  // A stream may take no more than it leaves free, so its viewers' tokens together cannot fill the relay.
  if (context_.subscription_count + fanout.get_subscription_count() >= kMaxSubscriptionsPerRelay) {
    return make_capacity_error(
        fmt::format("the stream has its share of the relay's {} subscriptions", kMaxSubscriptionsPerRelay));
  }
  const double reserve = kFreeEgressRatio * static_cast<double>(fanout.get_receiver_count()) *
                         stream->get_assignment().bytes_per_second();
  if (!request.is_watch() && demand > capacity - reserve) {
    return make_capacity_error(fmt::format(
        "egress would be {:.0f} bytes/s, above the relay's capacity of {:.0f} less {:.0f} for other streams",
        demand, capacity, reserve));
  }
  return std::nullopt;
}

std::optional<wire::Error> SubscriptionTable::find_message_rate_refusal(const wire::Subscribe& request,
                                                                        Stream& stream) const {
  const double capacity =
      get_message_capacity(context_.options.config) * (request.is_resume() ? kResumeHeadroom : 1);
  const double rate = get_message_rate(stream.get_assignment().frames_per_second());
  const double stream_demand = rate * static_cast<double>(stream.get_fanout().get_receiver_count());
  if (request.is_watch() ||
      context_.reserved_messages_per_second + rate + kFreeMessageRatio * stream_demand <= capacity) {
    return std::nullopt;
  }
  return make_capacity_error(
      fmt::format("the stream's viewers have their share, {:.0f}, of the relay's {:.0f} messages/s",
                  stream_demand, capacity));
}

// At the limit of connections the newest one is evicted, which may be an admitted publisher's.
std::optional<wire::Error> SubscriptionTable::find_connection_refusal(StreamId stream) const {
  const auto entry = context_.viewer_connection_counts.find(stream);
  if (charged_stream_ || entry == context_.viewer_connection_counts.end()) {
    return std::nullopt;
  }
  const std::size_t limit = context_.options.max_connection_count;
  if (context_.authenticated_connection_count + entry->second < limit - limit / kReservedConnectionDivisor) {
    return std::nullopt;
  }
  return make_capacity_error(
      fmt::format("the stream's viewers have their share, {}, of the relay's {} client connections",
                  entry->second, limit));
}

bool SubscriptionTable::unsubscribe(std::uint32_t subscription_id) {
  const auto entry = subscriptions_.find(subscription_id);
  if (entry == subscriptions_.end()) {
    return false;
  }
  erase_subscription(entry);
  return true;
}

void SubscriptionTable::tear_down() {
  for (; !subscriptions_.empty() && context_.teardown_budget > 0; --context_.teardown_budget) {
    erase_subscription(subscriptions_.begin());
  }
}

void SubscriptionTable::sweep() {
  egress_.sweep();
  for (auto entry = subscriptions_.begin(); entry != subscriptions_.end();) {
    entry = entry->second.fanout == nullptr || entry->second.cursor.has_failed ? erase_subscription(entry)
                                                                               : std::next(entry);
  }
}

SubscriptionTable::Entry SubscriptionTable::erase_subscription(Entry entry) {
  StreamSubscription& subscription = entry->second;
  if (subscription.fanout != nullptr) {
    subscription.fanout->remove_subscription(subscription);
  }
  --context_.subscription_count;
  context_.receiver_count -= subscription.is_watch ? 0 : 1;
  context_.reserved_messages_per_second -= subscription.reserved_messages_per_second;
  context_.reserved_egress_bytes_per_second -= subscription.reserved_bytes_per_second;
  egress_.add_subscribed_rate(-subscription.reserved_bytes_per_second);
  return subscriptions_.erase(entry);
}

}  // namespace privacy_relay::relay
