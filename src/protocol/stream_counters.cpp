#include "protocol/stream_counters.h"

#include <algorithm>
#include <functional>

#include "protocol/stream_report.pb.h"

namespace privacy_relay {
namespace {

StreamCounters combine_counters(const StreamCounters& first, const StreamCounters& second, auto operation) {
  StreamCounters result{operation(first.verified_count, second.verified_count),
                        operation(first.hedged_count, second.hedged_count),
                        operation(first.creator_hidden_count, second.creator_hidden_count),
                        operation(first.guest_shown_count, second.guest_shown_count)};
  std::ranges::transform(first.black_counts, second.black_counts, result.black_counts.begin(), operation);
  return result;
}

}  // namespace

StreamCounters& StreamCounters::operator+=(const StreamCounters& other) {
  return *this = combine_counters(*this, other, std::plus());
}

StreamCounters StreamCounters::operator-(const StreamCounters& other) const {
  return combine_counters(*this, other, std::minus());
}

void write_counters(const StreamCounters& counters, wire::StreamReport& report) {
  report.set_verified_count(counters.verified_count);
  report.set_hedged_count(counters.hedged_count);
  report.set_creator_hidden_count(counters.creator_hidden_count);
  report.set_guest_shown_count(counters.guest_shown_count);
  const auto last = std::find_if(counters.black_counts.rbegin(), counters.black_counts.rend(),
                                 [](std::uint64_t count) { return count > 0; });
  report.mutable_black_counts()->Assign(counters.black_counts.begin(), last.base());
}

StreamCounters read_counters(const wire::StreamReport& report) {
  StreamCounters counters{report.verified_count(), report.hedged_count(), report.creator_hidden_count(),
                          report.guest_shown_count()};
  std::copy_n(report.black_counts().begin(),
              std::min<std::size_t>(report.black_counts().size(), counters.black_counts.size()),
              counters.black_counts.begin());
  return counters;
}

}  // namespace privacy_relay
