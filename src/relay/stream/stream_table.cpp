#include "relay/stream/stream_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/codec.h"
#include "protocol/stream_record.h"
#include "protocol/zone.h"

namespace privacy_relay::relay {
namespace {

constexpr std::size_t kMinRedirectBatchSize = 4;
constexpr Duration kMaxPacedDuration = 2s;
std::optional<EndFile> create_end_file(const RelayOptions& options) {
  if (options.state_directory.empty()) {
    return std::nullopt;
  }
  return EndFile(options.state_directory / "stream-ends" / options.file_name);
}

bool is_valid_rate(double rate) {
  return std::isfinite(rate) && rate > 0;
}

}  // namespace

wire::Error make_unknown_stream_error(std::uint64_t stream_id, std::uint64_t creator_id) {
  return make_error(wire::UNKNOWN_STREAM,
                    fmt::format("stream {} of creator {} is not on this relay", stream_id, creator_id));
}

StreamTable::StreamTable(RelayContext& context, ControllerLinks& links, AnnouncementCallback on_announcement)
    : context_(context),
      links_(links),
      on_announcement_(std::move(on_announcement)),
      pending_ends_(context.runtime, links, create_end_file(context.options), [this](StreamId id) {
        if (Stream* stream = find_stream(id)) {
          stream->confirm_end();
        }
      }) {
  links_.add_observer(*this);
  context_.faces.get_overrides().add_observer([this] {
    for (auto& [id, stream] : streams_) {
      stream.apply_overrides();
    }
    removal_timer_->arm_at(context_.runtime.now());
  });
}

void StreamTable::remove_foreign_streams() {
  std::erase_if(streams_, [this](const auto& entry) {
    if (entry.second.has_left_cell()) {
      placements_.remove_placement(entry.first);
    }
    return entry.second.has_left_cell();
  });
  pending_ends_.remove_ends(
      [this](CreatorId creator) { return context_.faces.get_overrides().is_foreign(creator); });
}

Stream* StreamTable::find_stream(StreamId stream) {
  const auto entry = streams_.find(stream);
  return entry == streams_.end() ? nullptr : &entry->second;
}

void StreamTable::update_publishers() {
  context_.first_deferred_stream = RelayContext::kNoDeferredStream;
  for (auto& [id, stream] : streams_) {
    stream.update_publisher();
  }
}

void StreamTable::start_paced_redirects() {
  context_.first_deferred_stream = StreamId{};
  redirect_batch_size_ =
      std::max<std::size_t>(kMinRedirectBatchSize, streams_.size() * kSweepPeriod / kMaxPacedDuration + 1);
  send_paced_redirects();
}

void StreamTable::send_paced_redirects() {
  auto entry = streams_.lower_bound(context_.first_deferred_stream);
  for (std::size_t count = 0; count < redirect_batch_size_ && entry != streams_.end(); ++entry) {
    context_.first_deferred_stream = StreamId{to_integer(entry->first) + 1};
    count += entry->second.has_publisher() ? 1 : 0;
    entry->second.update_publisher();
  }
  if (entry == streams_.end()) {
    context_.first_deferred_stream = RelayContext::kNoDeferredStream;
  }
}

void StreamTable::sweep() {
  send_paced_redirects();
  const TimePoint now = context_.runtime.now();
  double active_count = 0;
  double reserved_count = 0;
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    Stream& stream = entry->second;
    stream.sweep(now);
    if (!stream.is_released()) {
      active_count += stream.get_state() == wire::STREAM_ACTIVE ? 1 : 0;
      reserved_count += stream.get_state() == wire::STREAM_RESERVED ? 1 : 0;
    }
    if (stream.can_destroy()) {
      placements_.remove_placement(entry->first);
    }
    entry = stream.can_destroy() ? streams_.erase(entry) : std::next(entry);
  }
  context_.metrics.active_streams.Set(active_count);
  context_.metrics.reserved_streams.Set(reserved_count);
}

bool StreamTable::is_drained() const {
  return std::all_of(streams_.begin(), streams_.end(),
                     [](const auto& entry) { return entry.second.is_drained(); });
}

void StreamTable::on_link_down(std::size_t controller_index) {
  if (leader_index_ == controller_index) {
    leader_index_.reset();
  }
}

void StreamTable::on_link_message(std::size_t controller_index, const Message& message) {
  if (message.type == MessageType::kLeaderAnnouncement) {
    if (const auto announcement =
            accept_leader_message<wire::LeaderAnnouncement>(controller_index, message)) {
      on_announcement_(*announcement);
    }
  } else if (message.type == MessageType::kAssignStream) {
    if (const auto request = accept_leader_message<wire::AssignStream>(controller_index, message)) {
      assign_stream(*request);
    }
  } else if (message.type == MessageType::kReleaseStream) {
    if (const auto release = accept_leader_message<wire::ReleaseStream>(controller_index, message)) {
      release_stream(controller_index, *release);
    }
  }
}

template <typename Proto>
std::optional<Proto> StreamTable::accept_leader_message(std::size_t controller_index,
                                                        const Message& message) {
  std::optional<Proto> proto = parse_proto<Proto>(message);
  if (!proto) {
    context_.metrics.malformed_controller_messages.Increment();
    return std::nullopt;
  }
  if (proto->term() < term_) {
    context_.metrics.stale_term_messages.Increment();
    wire::RelayInventory refusal;
    refusal.set_term(term_);
    links_.send(controller_index, MessageType::kRelayInventory, refusal);
    return std::nullopt;
  }
  if (proto->term() > term_ || leader_index_ != controller_index) {
    term_ = proto->term();
    leader_index_ = controller_index;
    send_inventory(controller_index);
  }
  return proto;
}

void StreamTable::assign_stream(const wire::AssignStream& request) {
  const wire::Assignment& assignment = request.assignment();
  if (!is_valid_rate(assignment.frames_per_second()) || !is_valid_rate(assignment.bytes_per_second())) {
    context_.metrics.malformed_controller_messages.Increment();
    return;
  }
  // This relay has restarted in another pool, at an address that the placement still names.
  if (!may_carry_stream(context_.options.endpoint.worker_pool(), assignment.worker_pool())) {
    return;
  }
  const auto [entry, is_new] = streams_.try_emplace(StreamId{assignment.placement().stream_id()}, context_,
                                                    assignment, static_cast<Stream::Delegate&>(*this));
  if (!is_new) {
    entry->second.assign(assignment);
  }
  if (request.hand_over()) {
    entry->second.hand_over();
  }
  on_status_change(entry->second);
}

void StreamTable::release_stream(std::size_t controller_index, const wire::ReleaseStream& release) {
  wire::ReleaseConfirmation confirmation;
  confirmation.set_stream_id(release.stream_id());
  if (Stream* stream = find_stream(StreamId{release.stream_id()})) {
    stream->release(release);
    report_placement(*stream);
    // A standby emits hedged frames without an epoch.
    confirmation.set_was_opened(stream->get_status().epoch() > 0 ||
                                stream->get_window().get_next_sequence() != SequenceNumber{});
  }
  if (release.needs_confirmation()) {
    links_.send(controller_index, MessageType::kReleaseConfirmation, confirmation);
  }
}

void StreamTable::report_placement(const Stream& stream) {
  const wire::Placement& placement = stream.get_assignment().placement();
  if (stream.is_released() || stream.get_state() == wire::STREAM_ENDED) {
    placements_.remove_placement(StreamId{placement.stream_id()});
  } else {
    placements_.set_placement(placement);
  }
}

void StreamTable::send_inventory(std::size_t controller_index) {
  wire::RelayInventory inventory;
  inventory.set_term(term_);
  for (const auto& [id, stream] : streams_) {
    if (!stream.is_released()) {
      *inventory.add_streams() = stream.get_status();
    }
  }
  links_.send(controller_index, MessageType::kRelayInventory, inventory);
}

// Without a leader the change is not lost: the next inventory contains it.
void StreamTable::on_status_change(const Stream& stream) {
  report_placement(stream);
  if (leader_index_) {
    // The leader adopts no reserved stream from a status, and knows the placements of its own term.
    const bool is_known = stream.get_state() == wire::STREAM_RESERVED &&
                          stream.get_assignment().placement().generation() >> kTermShift == term_;
    links_.send(*leader_index_, MessageType::kStreamStatus,
                stream.get_status(is_known ? Stream::Detail::kIdsOnly : Stream::Detail::kAssignment));
  }
}

}  // namespace privacy_relay::relay
