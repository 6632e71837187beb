#include "relay/audit/handover_sender.h"

#include <fmt/format.h>

#include "client/api/failover_http_client.h"
#include "foundation/http/send_calls.h"
#include "relay/audit/evidence.h"
#include "relay/audit/http_messages.h"

namespace privacy_relay::audit {
namespace {

// The first request is empty, so that an unreachable relay costs little time. A later one may await a sync.
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kRequestTimeout = 10s;
constexpr std::size_t kRequestsPerCoverage = 256;

}  // namespace

HandoverSender::HandoverSender(EventLoop& loop, std::string relay_name, std::vector<Archive*> archives,
                               std::function<bool()> is_cancelled)
    : loop_(loop),
      relay_name_(std::move(relay_name)),
      archives_(std::move(archives)),
      is_cancelled_(std::move(is_cancelled)),
      client_(loop, Role::kRelay) {}

std::size_t HandoverSender::send_archives(const std::string& address) {
  address_ = address;
  receiver_id_ = 0;
  Handover request;
  send_request(request);
  std::size_t block_count = 0;
  for (Archive* archive : archives_) {
    Archive::Cursor cursor;
    for (std::size_t request_count = 1; !cursor.is_at_end; ++request_count) {
      archive->read_older_blocks(cursor, kMaxMessageBodyBytes, request);
      block_count += request.items_size();
      send_request(request);
      if (cursor.is_at_end || request_count % kRequestsPerCoverage == 0) {
        send_coverage(*archive, archive->find_complete_time(cursor));
      }
    }
  }
  return block_count;
}

void HandoverSender::send_coverage(Archive& archive, std::uint64_t first_time) {
  Query query;
  query.set_last_unix_nanoseconds(kUnboundedTime);
  std::vector<Interval> intervals = archive.list_copy_coverage(query);
  for (Interval& interval : archive.list_coverage()) {
    interval.set_relay_name(relay_name_);
    intervals.push_back(std::move(interval));
  }
  Handover request;
  std::size_t request_bytes = 0;
  for (Interval& interval : intervals) {
    // See Archive::add_coverage() for the unbounded ones.
    if (interval.last_unix_nanoseconds() >= first_time &&
        interval.last_unix_nanoseconds() != kUnboundedTime) {
      interval.set_first_unix_nanoseconds(std::max(interval.first_unix_nanoseconds(), first_time));
      request_bytes += interval.ByteSizeLong();
      *request.add_coverage() = std::move(interval);
    }
    if (request_bytes > kMaxMessageBodyBytes / 2) {
      send_request(request);
      request_bytes = 0;
    }
  }
  request.set_requires_sync(true);
  send_request(request);
}

// Clears `request`.
void HandoverSender::send_request(Handover& request) {
  if (is_cancelled_()) {
    throw std::runtime_error("the relay was told to exit at once");
  }
  request.set_receiver_id(receiver_id_);
  const Duration timeout = receiver_id_ == 0 ? kProbeTimeout : kRequestTimeout;
  const HttpResult result =
      send_calls(loop_, client_, {make_call(address_, kHandoverPath, request, timeout)})[0];
  Handover response;
  if (!parse_response(result, response)) {
    throw std::runtime_error(describe_http_error(result));
  }
  receiver_id_ = response.receiver_id();
  request.Clear();
}

}  // namespace privacy_relay::audit
