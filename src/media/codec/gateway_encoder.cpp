#include "media/codec/gateway_encoder.h"

#include <poll.h>

#include "content/picture/drawing.h"
#include "foundation/base/system_clock.h"
#include "media/codec/encoder.h"
#include "media/codec/output_clock.h"
#include "media/sandbox/sandbox.h"

namespace privacy_relay {
namespace {

using Time = OutputClock::Time;

// Half of an Opus packet.
constexpr int kIdlePeriodMilliseconds = 10;

TimePoint read_time() {
  return TimePoint(read_clock(CLOCK_BOOTTIME));
}

bool wait_for_record() {
  pollfd request{.fd = STDIN_FILENO, .events = POLLIN};
  return poll(&request, 1, kIdlePeriodMilliseconds) == 1;
}

class LiveEncoder {
 public:
  LiveEncoder(const std::string& url, const PictureHeader& header, bool has_sound)
      : encoder_(url, {.size = header.size, .duration = header.duration}, "",
                 has_sound ? AudioTracks::kAacAndOpus : AudioTracks::kNone),
        black_picture_(create_picture(
            header, [](const MutablePictureView& picture) { fill_picture(picture, kBlack); })) {}

  // `sound` has the pieces that precede `picture`.
  void encode_frame(ByteView picture, TimePoint expiry, const std::vector<CodecRecord>& sound) {
    const TimePoint now = read_time();
    const Time previous_offset = clock_.get_offset();
    const Time time = clock_.map_picture(parse_picture_header(picture).value().timestamp, now);
    // This process may have been paused or slow, and a force-black may have been acknowledged meanwhile.
    if (now > expiry) {
      encode_black_frame(time);
      return;
    }
    // The sound plays while the previous picture is shown, so it has that picture's offset.
    for (const CodecRecord& piece : sound) {
      const Time start = piece.header.timestamp + previous_offset;
      std::span samples(reinterpret_cast<const std::int16_t*>(piece.bytes.data()),
                        piece.bytes.size() / sizeof(std::int16_t));
      if (previous_offset - clock_.get_offset() > SoundBuffer::kMaxJitter) {
        samples = samples.first(std::clamp<std::int64_t>(
            SoundBuffer::to_position(time - start) * kSoundChannelCount, 0, std::ssize(samples)));
      }
      if (!samples.empty()) {
        encoder_.add_sound(start, samples);
      }
    }
    encode_picture(picture, time);
  }

  void fill_gap() {
    const TimePoint now = read_time();
    if (const std::optional<Time> end = clock_.find_silence_end(now)) {
      encoder_.encode_silence(*end, AV_CODEC_ID_OPUS);
    }
    if (const std::optional<Time> time = clock_.take_filler_time(now)) {
      encode_black_frame(*time);
    }
  }

  void finish() { encoder_.finish(); }

 private:
  // The silence is first, so that the earlier sound which the audio encoders hold leaves at once.
  void encode_black_frame(Time time) {
    // The first packets of all tracks must leave together, because the server aligns them by their arrival.
    if (has_started_) {
      encoder_.encode_silence(time);
    }
    encode_picture(black_picture_.view(), time);
  }

  void encode_picture(ByteView picture, Time time) {
    encoder_.encode_picture(picture, time);
    has_started_ = true;
  }

  Encoder encoder_;
  Buffer black_picture_;
  bool has_started_ = false;
  OutputClock clock_{read_time()};
};

}  // namespace

void encode_from_records(const std::string& url, bool has_sound) {
  std::optional<LiveEncoder> encoder;
  std::vector<CodecRecord> sound;
  while (true) {
    while (encoder && !wait_for_record()) {
      encoder->fill_gap();
    }
    std::optional<CodecRecord> record = read_codec_record(STDIN_FILENO);
    if (!record) {
      break;
    }
    if (record->header.kind == CodecRecordKind::kSound) {
      sound.push_back(std::move(*record));
      continue;
    }
    if (!encoder) {
      encoder.emplace(url, parse_picture_header(record->bytes).value(), has_sound);
      enter_sandbox(SandboxProfile::kCodec);
    }
    encoder->encode_frame(record->bytes, record->header.expiry, std::exchange(sound, {}));
  }
  if (encoder) {
    encoder->finish();
  }
}

}  // namespace privacy_relay
