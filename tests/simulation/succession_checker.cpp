#include "simulation/succession_checker.h"

#include "protocol/codec.h"
#include "relay/audit/evidence.h"

namespace privacy_relay::simulation {
namespace {

// Long enough for a creator to start two streams in between.
constexpr Duration kFollowPeriod = 3s;
constexpr Duration kLocateTimeout = 10s;

}  // namespace

SuccessionChecker::SuccessionChecker(SimulatedCluster& cluster, ViolationLog& violations)
    : runtime_(cluster.get_driver()),
      violations_(violations),
      controllers_(runtime_, cluster.get_config().get_controller_addresses(), 0) {
  observe_cell(cluster);
}

void SuccessionChecker::observe_cell(SimulatedCluster& cell) {
  cell.set_frame_observer([this](const audit::Record& record) { check_frame(record); });
}

void SuccessionChecker::observe_message(const Message& message) {
  const auto request =
      message.type == MessageType::kAssignStream ? parse_proto<wire::AssignStream>(message) : std::nullopt;
  if (request && !request->assignment().awaits_record()) {
    const wire::Placement& placement = request->assignment().placement();
    StreamId& newest = creators_[CreatorId{placement.creator_id()}].newest_permitted_stream;
    newest = std::max(newest, StreamId{placement.stream_id()});
  }
}

void SuccessionChecker::check_frame(const audit::Record& record) {
  if (record.hashes().empty()) {
    return;  // The frame is black.
  }
  Creator& creator = creators_[CreatorId{record.creator_id()}];
  const StreamId stream{record.stream_id()};
  if (stream < creator.newest_permitted_stream) {
    violations_.record_violation(
        Property::kSuccession,
        fmt::format("frame {} of stream {:x} of creator {} is shown after the start of stream {:x}",
                    record.sequence(), record.stream_id(), record.creator_id(),
                    to_integer(creator.newest_permitted_stream)));
  }
  creator.newest_permitted_stream = std::max(creator.newest_permitted_stream, stream);
  creator.shown_streams.insert(stream);
}

void SuccessionChecker::follow_creator(CreatorId creator) {
  creators_[creator].followed_stream = StreamId{1};
  creators_[creator].timer = runtime_.create_timer([this, creator] { request_next_stream(creator); });
  creators_[creator].timer->arm_at(runtime_.now() + kFollowPeriod);
}

void SuccessionChecker::request_next_stream(CreatorId id) {
  Creator& creator = creators_.at(id);
  wire::LocateRequest request;
  request.set_creator_id(to_integer(id));
  request.set_previous_stream_id(to_integer(creator.followed_stream));
  const StreamId newest = creator.shown_streams.empty() ? StreamId{} : *creator.shown_streams.rbegin();
  controllers_.rotate_controller();
  creator.request = controllers_.send_request(
      MessageType::kLocateRequest, request, kLocateTimeout,
      [this, id, newest](const auto& response) { check_next_stream(id, newest, response); });
}

void SuccessionChecker::check_next_stream(CreatorId id, StreamId newest_shown_stream,
                                          const wire::PlacementResponse& response) {
  Creator& creator = creators_.at(id);
  creator.timer->arm_at(runtime_.now() + kFollowPeriod);
  if (response.error().code() == wire::UNAVAILABLE) {
    return;
  }
  const StreamId located{response.placement().stream_id()};
  const auto next = creator.shown_streams.upper_bound(creator.followed_stream);
  const bool is_missed = next != creator.shown_streams.end() &&
                         (response.has_error() ? *next <= newest_shown_stream : *next < located);
  if (is_missed && response.skipped_stream_id() == 0) {
    violations_.record_violation(
        Property::kSuccession,
        fmt::format(
            "the stream after {:x} of creator {} is {:x}, but the answer is {:x} without a skipped one",
            to_integer(creator.followed_stream), to_integer(id), to_integer(*next), to_integer(located)));
  }
  // A subscriber does not leave a stream behind for a grant that may never be opened.
  if (creator.shown_streams.contains(located) || response.placement().has_end_sequence()) {
    creator.followed_stream = std::max(creator.followed_stream, located);
  }
}

}  // namespace privacy_relay::simulation
