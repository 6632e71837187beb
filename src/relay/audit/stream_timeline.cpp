#include "relay/audit/stream_timeline.h"

#include <algorithm>
#include <set>

#include "foundation/base/types.h"
#include "relay/audit/evidence.h"

namespace privacy_relay::audit {
namespace {

// The relays of two consecutive epochs can both emit frames for this long.
constexpr std::uint64_t kHandoverNanoseconds = 1s / 1ns;

bool is_closing_event(const Record& record) {
  return record.event() == EVENT_CLOSED || record.event() == EVENT_ENDED || record.event() == EVENT_MOVED;
}

// Earlier releases recorded no events.
bool is_first_frame(const Record& record) {
  return record.event() == EVENT_NONE && record.sequence() == 0;
}

// Whether the relay can have emitted no frame between the two records. `previous` may be null.
bool are_consecutive(const Record* previous, const Record& next) {
  if (previous == nullptr || is_closing_event(*previous)) {
    return next.event() == EVENT_OPENED || is_first_frame(next);
  }
  return next.sequence() == previous->sequence() + (previous->event() == EVENT_NONE ? 1 : 0);
}

// False at either end of the context, where the other relay's event of a handover may be just outside it.
bool is_handover_near_period(const Record& event, const Query& query) {
  const std::uint64_t handover_end = event.unix_nanoseconds() + kHandoverNanoseconds;
  if (event.event() == EVENT_OPENED) {
    return handover_end >= query.first_unix_nanoseconds();
  }
  return (event.event() == EVENT_CLOSED || event.event() == EVENT_MOVED) &&
         handover_end < query.last_unix_nanoseconds() + kContextPeriod / 1ns;
}

}  // namespace

void StreamTimeline::add_record(const Record& record, const std::string& log_name, std::uint64_t chain_id,
                                bool is_sealed) {
  if (record.is_hedged()) {
    has_hedged_frame_ = true;
    return;
  }
  chains_[{log_name, chain_id}].emplace(record.unix_nanoseconds(), Entry{&record, is_sealed});
  records_.push_back(&record);
}

std::vector<std::string> StreamTimeline::list_incomplete_logs(const Query& query) const {
  std::vector<std::string> log_names;
  for (const auto& [key, chain] : chains_) {
    if (has_gap(chain, query)) {
      log_names.push_back(key.first);
    }
  }
  return log_names;
}

bool StreamTimeline::has_gap(const Chain& chain, const Query& query) {
  const Record* previous = nullptr;
  for (const auto& [time, entry] : chain) {
    if (time >= query.first_unix_nanoseconds() && !are_consecutive(previous, *entry.record)) {
      return true;
    }
    if (time > query.last_unix_nanoseconds()) {
      return false;
    }
    previous = entry.record;
  }
  return previous == nullptr || !is_closing_event(*previous);
}

std::size_t StreamTimeline::count_unsealed_boundaries(const Query& query) const {
  std::size_t count = 0;
  for (const auto& [key, chain] : chains_) {
    // The first record after the period, or else the last one.
    const auto next = chain.upper_bound(query.last_unix_nanoseconds());
    const Entry& entry = next != chain.end() ? next->second : chain.rbegin()->second;
    count += !entry.is_sealed && (next != chain.end() || is_closing_event(*entry.record)) ? 1 : 0;
  }
  return count;
}

bool StreamTimeline::spans_period(const Query& query) const {
  // A creator may have another stream before and after this one. A replaced stream still emits the frames
  // that it has ingested.
  const bool is_only_stream = query.has_stream_id();
  const std::uint64_t overlap = is_only_stream ? 0 : kFrameDeadline / 1ns;
  const auto covers_start = [&](const Record* record) {
    return record->unix_nanoseconds() + overlap < query.first_unix_nanoseconds() ||
           (is_only_stream && is_first_frame(*record));
  };
  // A heartbeat, or a frame that a stalled relay emits late, does not show that the publisher is still there.
  const auto covers_end = [&](const Record* record) {
    const std::uint64_t delay = std::chrono::microseconds(record->delay_microseconds()) / 1ns;
    const bool is_later = record->unix_nanoseconds() > query.last_unix_nanoseconds() + delay;
    return record->event() == EVENT_ENDED ? is_later || is_only_stream
                                          : is_later && record->event() == EVENT_NONE;
  };
  return std::ranges::any_of(records_, covers_start) && std::ranges::any_of(records_, covers_end) &&
         !has_unknown_epoch(query);
}

bool StreamTimeline::has_unknown_epoch(const Query& query) const {
  std::set<std::uint32_t> epochs = {0};
  for (const Record* record : records_) {
    epochs.insert(record->epoch());
  }
  return std::ranges::any_of(records_, [&](const Record* record) {
    return is_handover_near_period(*record, query) &&
           !epochs.contains(record->event() == EVENT_OPENED ? record->epoch() - 1 : record->epoch() + 1);
  });
}

bool StreamTimeline::has_unrecorded_relay(const Query& query) const {
  if (has_hedged_frame_ && records_.empty()) {
    return true;
  }
  return std::ranges::any_of(records_, [&](const Record* event) {
    if (!is_handover_near_period(*event, query)) {
      return false;
    }
    if (event->event() == EVENT_OPENED) {
      return event->sequence() > 0 && std::ranges::none_of(records_, [&](const Record* other) {
               return other->event() == EVENT_NONE ? other->sequence() + 1 == event->sequence()
                                                   : other->epoch() < event->epoch();
             });
    }
    return event->event() == EVENT_MOVED && std::ranges::none_of(records_, [&](const Record* other) {
             return other->epoch() > event->epoch();
           });
  });
}

}  // namespace privacy_relay::audit
