#include "support/fake_relay_backend.h"

#include <map>
#include <utility>

#include "content/transform/known_frame.h"
#include "content/verify/create_verifiers.h"

namespace privacy_relay {
namespace {

class FakeRoute : public dispatch::Route {
 public:
  FakeRoute(Runtime& runtime, FakeBackendState& state, verify::Verifier& verifier, StreamId stream,
            dispatch::OutcomeSink& sink)
      : runtime_(runtime), state_(state), verifier_(verifier), stream_(stream), sink_(sink) {
    ++state_.open_route_count;
  }
  ~FakeRoute() override { --state_.open_route_count; }

  void set_face(FacePointer face) override { face_ = std::move(face); }

  void submit_frame(SequenceNumber sequence, Buffer input, TimePoint deadline) override {
    ++state_.submitted_count;
    const TimePoint completion_time = runtime_.now() + state_.get_service_time(sequence);
    const bool fails = completion_time > deadline && state_.reports_deadline;
    timers_[sequence] =
        runtime_.create_timer([this, sequence, input, fails] { complete_frame(sequence, input, fails); });
    timers_[sequence]->arm_at(fails ? deadline : completion_time);
  }

 private:
  void complete_frame(SequenceNumber sequence, const Buffer& input, bool fails) {
    Buffer output = Buffer::allocate(input.size());
    verify::Verdict verdict;
    if (!fails && Transform::load("stand-in").process_frame(nullptr, input.view(), output.mutable_view())) {
      verify::Verification verification = verifier_.prepare_frame(stream_, sequence, input, face_, 0);
      verdict = verifier_.verify_result(verification, {verification.binding, output});
    }
    if (verdict.frame) {
      sink_.on_frame_verified(*verdict.frame, "fake-worker");
    } else {
      sink_.on_frame_failed(sequence, BlackReason::kDeadline);
    }
    timers_.erase(sequence);
  }

  Runtime& runtime_;
  FakeBackendState& state_;
  verify::Verifier& verifier_;
  StreamId stream_;
  dispatch::OutcomeSink& sink_;
  FacePointer face_;
  std::map<SequenceNumber, std::unique_ptr<Timer>> timers_;
};

class FakeDispatcher : public dispatch::Dispatcher {
 public:
  FakeDispatcher(Runtime& runtime, FakeBackendState& state) : runtime_(runtime), state_(state) {}

  std::unique_ptr<dispatch::Route> open_route(StreamId stream, CreatorId /*creator*/,
                                              double /*frames_per_second*/,
                                              dispatch::OutcomeSink& sink) override {
    return std::make_unique<FakeRoute>(runtime_, state_, *verifiers_.front(), stream, sink);
  }
  [[nodiscard]] wire::CanaryDelay measure_canary_delay() override {
    wire::CanaryDelay delay;
    delay.set_widespread_microseconds(state_.is_isolated ? 1'000'000 : 15'000);
    delay.set_p95_microseconds(state_.has_late_canaries ? 1'000'000 : delay.widespread_microseconds());
    delay.set_has_usable_worker(!state_.is_isolated);
    return delay;
  }
  [[nodiscard]] double get_pool_capacity() const override { return state_.pool_capacity; }
  [[nodiscard]] dispatch::PoolLoad take_pool_load() override { return state_.pool_load; }
  void set_relay_health(RelayHealth /*health*/) override {}
  void set_excluded_workers(std::set<std::string> /*worker_names*/) override {}
  [[nodiscard]] bool has_idle_capacity(Duration /*remaining_time*/) const override {
    return state_.has_idle_capacity;
  }
  [[nodiscard]] dispatch::PoolSize get_pool_size() const override { return {}; }
  void fill_pool_report(wire::PoolReport& /*report*/) override {}

 private:
  Runtime& runtime_;
  FakeBackendState& state_;
  std::vector<std::unique_ptr<verify::Verifier>> verifiers_ =
      verify::create_verifiers(VerifierKind::kChecker, {"stand-in"});
};

class FakeFaceDirectory : public directory::FaceDirectory {
 public:
  explicit FakeFaceDirectory(FakeBackendState& state) : state_(state) { state.overrides = &get_overrides(); }

  std::unique_ptr<directory::FaceSubscription> subscribe(CreatorId creator, FaceCallback on_face) override {
    on_face(std::make_shared<Face>(Face{.creator = creator, .version = FaceVersion{7}}));
    return std::make_unique<directory::FaceSubscription>();
  }
  [[nodiscard]] bool has_quorum_lease(TimePoint /*now*/) const override { return state_.has_lease; }
  [[nodiscard]] bool is_lease_ending(TimePoint /*now*/) const override { return state_.is_lease_ending; }
  [[nodiscard]] bool has_controller_majority(TimePoint /*now*/) const override { return true; }
  [[nodiscard]] bool lacks_group_renewals() const override { return false; }
  void add_admin_connection(std::unique_ptr<Connection> /*connection*/) override {}
  [[nodiscard]] bool leave_cluster() override { return true; }

 private:
  FakeBackendState& state_;
};

}  // namespace

relay::RelayBackend create_fake_backend(Runtime& runtime, FakeBackendState& state) {
  return {.create_dispatcher = [&](ControllerLinks&,
                                   RelayLinks&) { return std::make_unique<FakeDispatcher>(runtime, state); },
          .create_face_directory = [&](ControllerLinks&,
                                       RelayLinks&) { return std::make_unique<FakeFaceDirectory>(state); }};
}

Buffer create_test_input(std::uint64_t seed, Dimensions dimensions) {
  return create_known_frame(Transform::load("stand-in"), dimensions, {}, seed).input;
}

Buffer create_test_output(std::uint64_t seed, Dimensions dimensions) {
  return create_known_frame(Transform::load("stand-in"), dimensions, {}, seed).expected_output;
}

}  // namespace privacy_relay
