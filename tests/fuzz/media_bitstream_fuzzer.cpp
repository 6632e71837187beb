// Arbitrary bytes as the configuration record and the packets of H.264 or H.265.
#include <fuzzer/FuzzedDataProvider.h>

#include "media/codec/frame_number_checker.h"
#include "media/codec/orientation_tracker.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace privacy_relay;
  FuzzedDataProvider provider(data, size);
  const auto consume_packet = [&provider] {
    const std::string bytes = provider.ConsumeRandomLengthString();
    return std::vector<std::uint8_t>(bytes.begin(), bytes.end());
  };
  AVCodecParameters parameters{.codec_id = provider.ConsumeBool() ? AV_CODEC_ID_HEVC : AV_CODEC_ID_H264};
  AVStream stream{};
  stream.codecpar = &parameters;
  OrientationTracker orientation(stream, {});
  FrameNumberChecker frame_numbers;
  const std::vector<std::uint8_t> extradata = consume_packet();
  frame_numbers.add_extradata(extradata);
  for (std::int64_t index = 1; provider.remaining_bytes() > 0; ++index) {
    const std::vector<std::uint8_t> packet = consume_packet();
    const std::vector<NalUnit> units =
        split_nal_units(parameters.codec_id, packet, get_length_prefix_bytes(parameters.codec_id, extradata));
    (void)find_zero_run(units);
    (void)frame_numbers.add_packet(units);
    orientation.add_packet(index, units);
    (void)orientation.add_frame(index, {});
  }
  return 0;
}
