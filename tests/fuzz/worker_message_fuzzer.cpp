// Sends a worker valid and arbitrary messages, faults and delays on one connection. A second connection
// must get a correct result afterwards.
#include <fuzzer/FuzzedDataProvider.h>

#include "app/conformance/worker_probe.h"
#include "content/transform/known_frame.h"
#include "support/simulated_network.h"
#include "worker/debug_json.h"
#include "worker/worker.h"

namespace privacy_relay {
namespace {

void run_step(FuzzedDataProvider& data, const Transform& transform, SimulatedNetwork& network,
              worker::Worker& worker, WorkerProbe& relay) {
  const auto version = data.ConsumeIntegralInRange<std::uint64_t>(0, 2);
  const Face face{CreatorId{data.ConsumeIntegralInRange<std::uint64_t>(1, 3)}, FaceVersion{version},
                  version == 0 ? "" : transform.create_reference(version)};
  switch (data.ConsumeIntegralInRange(0, 7)) {
    case 0:
      relay.send_face(face);
      break;
    case 1:
      send_header(relay.get_connection(), MessageType::kUnloadFace, FaceKey{face.creator, face.version});
      break;
    case 2: {
      const Buffer input = data.ConsumeBool() ? create_known_frame(transform, {2, 1}, face.reference, 1).input
                                              : Buffer::copy_from(to_bytes(data.ConsumeRandomLengthString()));
      DispatchHeader header = relay.create_header(face, input, data.ConsumeIntegral<std::uint8_t>() * 1ms);
      header.flags = data.ConsumeIntegral<std::uint8_t>();
      relay.send_attempt(header, input);
      break;
    }
    case 3:
      send_header(relay.get_connection(), MessageType::kCancel,
                  CancelHeader{data.ConsumeIntegral<std::uint8_t>()});
      break;
    case 4: {
      const auto type = static_cast<MessageType>(data.ConsumeIntegralInRange<std::uint16_t>(0, 0x0208));
      relay.get_connection().send(type, to_bytes(data.ConsumeRandomLengthString()), {});
      break;
    }
    case 5:
      worker.set_fault({.mode = static_cast<worker::FaultMode>(
                            data.ConsumeIntegralInRange<std::size_t>(0, worker::kFaultModeNames.size() - 1)),
                        .delay = data.ConsumeIntegral<std::uint8_t>() * 1ms});
      break;
    case 6:
      try {
        (void)worker::parse_fault_json(data.ConsumeRandomLengthString());
      } catch (const std::invalid_argument&) {
        // The expected outcome for most inputs.
      }
      break;
    default:
      network.run_for(data.ConsumeIntegral<std::uint8_t>() * 200us);
  }
}

void fuzz_worker(FuzzedDataProvider& data) {
  SimulatedNetwork network;
  const worker::WorkerOptions options{.listen_address = "worker:1",
                                      .config = {.slot_count = 2,
                                                 .service_median = data.ConsumeBool() ? 5ms : 0ms,
                                                 .reference_load = data.ConsumeBool() ? 8ms : 0ms}};
  worker::Worker worker(network.add_node("worker", Role::kWorker), options, Metrics());
  Runtime& relay_node = network.add_node("relay", Role::kRelay);
  const auto run_until = [&](const std::function<bool()>& is_done, Duration timeout) {
    return network.run_until(is_done, timeout);
  };
  WorkerProbe fuzzed_relay(relay_node, run_until, options.listen_address);
  while (data.remaining_bytes() > 0) {
    run_step(data, options.transform, network, worker, fuzzed_relay);
  }
  worker.set_fault({});
  network.run_for(1s);

  WorkerProbe relay(relay_node, run_until, options.listen_address);
  const Face face{CreatorId{1}, FaceVersion{1}, options.transform.create_reference(1)};
  const KnownFrame frame = create_known_frame(options.transform, {2, 1}, face.reference, 2);
  relay.load_face(face);
  relay.send_attempt(relay.create_header(face, frame.input, 10s), frame.input);
  require(are_equal(relay.receive_result().output, frame.expected_output), "the result is wrong");
}

}  // namespace
}  // namespace privacy_relay

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider provider(data, size);
  privacy_relay::fuzz_worker(provider);
  return 0;
}
