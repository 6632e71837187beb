#include "simulation/simulated_creator.h"

#include <algorithm>

namespace privacy_relay::simulation {
namespace {

constexpr Duration kUpdateInterval = 500ms;
constexpr double kMeanSessionSeconds = 15;
constexpr double kDeleteFraction = 0.3;

}  // namespace

SimulatedCreator::SimulatedCreator(ClientContext& context, SimulatedFaceClient& faces, std::uint64_t seed,
                                   std::uint32_t index, const bench::StreamGroup& group)
    : context_(context),
      faces_(faces),
      environment_{
          .creator = bench::get_creator_id(index),
          .history = {seed, bench::get_creator_id(index)},
          .group = group,
          .publisher_host = context.cluster.add_host(fmt::format("publisher-{}", index + 1), Role::kClient),
          .subscriber_host =
              context.cluster.add_host(fmt::format("subscriber-{}", index + 1), Role::kClient)},
      update_timer_(context.cluster.get_driver().create_timer([this] { update_streams(); })) {}

void SimulatedCreator::set_publishing(bool is_enabled) {
  is_publishing_ = is_enabled;
  update_timer_->arm_at(context_.network.now());
}

void SimulatedCreator::update_streams() {
  update_timer_->arm_at(context_.network.now() +
                        from_seconds(context_.random.generate_exponential(to_seconds(kUpdateInterval))));
  if (!environment_.publisher_host.is_running()) {
    return;
  }
  streams_.remove_if([](const CheckedStream& stream) { return stream.is_finished(); });
  if (!is_publishing_) {
    for (CheckedStream& stream : streams_) {
      stream.finish_stream();
    }
  } else if (streams_.empty() || streams_.back().is_replacement_expected()) {
    streams_.emplace_back(context_, environment_);
  } else if (!context_.is_steady &&
             context_.random.generate_fraction() < to_seconds(kUpdateInterval) / kMeanSessionSeconds) {
    end_stream_randomly();
  }
}

void SimulatedCreator::end_stream_randomly() {
  switch (context_.random.generate_below(4)) {
    case 0:  // The application crashes and restarts. Its old connections stay half open.
      environment_.publisher_host.lose_host();
      for (CheckedStream& stream : streams_) {
        stream.abandon_stream();
      }
      environment_.publisher_host.restart();
      streams_.emplace_back(context_, environment_);
      break;
    case 1:  // A second device goes live while the first one keeps publishing.
      if (is_live()) {
        streams_.back().expect_replacement();
        streams_.emplace_back(context_, environment_);
      }
      break;
    default:
      streams_.back().finish_stream();
  }
}

void SimulatedCreator::write_face() {
  if (std::exchange(has_registry_call_, true)) {
    return;
  }
  bench::CreatorHistory& history = environment_.history;
  history.begin_write(context_.random.generate_fraction() < kDeleteFraction);
  faces_.write_face(environment_.creator, history.get_reference(history.get_last_index()), std::nullopt,
                    [this](const FaceResult& result) {
                      spdlog::debug("creator {}: write acknowledged as version {}",
                                    to_integer(environment_.creator), to_integer(result.version));
                      has_registry_call_ = false;
                      environment_.history.acknowledge_write();
                      if (result.status != FaceStatus::kOk) {
                        context_.violations.record_violation(
                            Property::kRegistration,
                            fmt::format("the only writer of creator {} was refused: {}",
                                        to_integer(environment_.creator), result.error));
                      }
                    });
}

void SimulatedCreator::check_registration() {
  has_registry_call_ = true;
  faces_.read_face(environment_.creator, [this](const FaceResult& result) {
    has_registry_call_ = false;
    if (result.reference !=
        environment_.history.get_reference(environment_.history.get_acknowledged_index())) {
      context_.violations.record_violation(
          Property::kRegistration,
          fmt::format("the last acknowledged write of creator {} is lost", to_integer(environment_.creator)));
    }
  });
}

bool SimulatedCreator::is_idle() const {
  return std::ranges::all_of(streams_, &CheckedStream::is_abandoned) && !has_registry_call_;
}

std::string SimulatedCreator::format_state() const {
  std::string text = fmt::format("creator {}{}", to_integer(environment_.creator),
                                 has_registry_call_ ? "; waiting for the registry" : "");
  for (const CheckedStream& stream : streams_) {
    text += "; " + stream.format_state();
  }
  return text;
}

}  // namespace privacy_relay::simulation
