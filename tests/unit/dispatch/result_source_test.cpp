// A result counts only for the worker that the attempt was sent to.
#include "support/recording_peer.h"
#include "unit/dispatch/dispatch_fixture.h"

namespace privacy_relay::dispatch {
namespace {

// The witness verifier with two scripted workers in place of the real ones.
class ResultSourceTest : public DispatchTest {
 protected:
  ResultSourceTest() { start_cluster(2, VerifierKind::kWitness); }

  [[nodiscard]] WorkerGreeting get_greeting(std::size_t worker_index) const {
    const wire::WorkerHello& hello = workers[worker_index].hello;
    return {hello.incarnation(), TransformVersion{hello.transform_version()}};
  }

  // The result of an attempt for worker `index` is sent by worker `responder_indices[index]`.
  void replace_workers(const WorkerGreeting& second_greeting, std::array<std::size_t, 2> responder_indices) {
    for (std::size_t index = 0; index < 2; ++index) {
      workers[index].worker.reset();
      const WorkerGreeting greeting = index == 0 ? get_greeting(0) : second_greeting;
      const std::size_t responder_index = responder_indices[index];
      peers_.emplace_back(*workers[index].node)
          .listen(workers[index].hello.address(),
                  [this, greeting, responder_index](RecordingConnection& accepted) {
                    send_header(*accepted.connection, MessageType::kWorkerGreeting, greeting);
                    accepted.respond = [this, responder_index](RecordingConnection& recording,
                                                               const Message& message) {
                      answer_message(*recording.connection, message, responder_index);
                    };
                  });
    }
    network.run_for(3s);
  }

  [[nodiscard]] std::size_t count_connections(std::size_t worker_index) {
    return peers_[worker_index].get_connections().size();
  }

 private:
  void answer_message(Connection& connection, const Message& message, std::size_t responder_index) {
    if (message.type == MessageType::kLoadFace) {
      const Buffer reference = message.body.slice(sizeof(FaceKey));
      const FaceKey key = parse_header<FaceKey>(message).value();
      faces_[key.creator] = transform_.load_face(to_string_view(reference.view()));
      send_header(connection, MessageType::kFaceLoaded, key);
    } else if (message.type == MessageType::kDispatch) {
      const DispatchHeader header = parse_header<DispatchHeader>(message).value();
      const Buffer input = message.body.slice(sizeof(header));
      Buffer output = Buffer::allocate(input.size());
      ASSERT_TRUE(
          transform_.process_frame(faces_[header.creator].get(), input.view(), output.mutable_view()));
      const bool is_canary = is_canary_id(header.binding.stream);
      send_header(is_canary ? connection : *peers_[responder_index].get_connections().back().connection,
                  MessageType::kResult, ResultHeader{header.attempt_id, header.binding}, output);
    }
  }

  Transform transform_ = Transform::load("stand-in");
  std::map<CreatorId, LoadedFace> faces_;
  std::deque<RecordingPeer> peers_;
};

TEST_F(ResultSourceTest, AcceptsResultsFromTheWorkersThatReceivedTheAttempts) {
  replace_workers(get_greeting(1), {0, 1});
  stream_frames(1);
  EXPECT_EQ(verified_count, 1U);
}

TEST_F(ResultSourceTest, OneWorkerCannotVoteForAnother) {
  replace_workers(get_greeting(1), {0, 0});
  stream_frames(1);
  EXPECT_EQ(verified_count, 0U);
}

TEST_F(ResultSourceTest, AnotherProcessAtAWorkersAddressGetsNoFrame) {
  replace_workers({get_greeting(1).incarnation + 1, get_greeting(1).transform_version}, {0, 1});
  stream_frames(1);
  EXPECT_EQ(verified_count, 0U);
}

TEST_F(ResultSourceTest, AnotherProcessAtAWorkersAddressGetsOneConnection) {
  replace_workers({get_greeting(1).incarnation + 1, get_greeting(1).transform_version}, {0, 1});
  EXPECT_EQ(count_connections(1), 1U);
}

TEST_F(ResultSourceTest, AWorkerThatGreetsWithAnotherTransformVersionGetsNoFrame) {
  replace_workers({get_greeting(1).incarnation, TransformVersion{1}}, {0, 1});
  stream_frames(1);
  EXPECT_EQ(verified_count, 0U);
}

}  // namespace
}  // namespace privacy_relay::dispatch
