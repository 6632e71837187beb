#include "media/codec/flv_demuxer.h"

#include <algorithm>

#include "media/codec/byte_parsing.h"
#include "media/codec/libav_log.h"
#include "media/video/codec_record.h"

namespace privacy_relay {
namespace {

enum PacketType : std::uint8_t { kConfiguration = 0, kFrames = 1, kFramesWithoutOffset = 3 };
constexpr std::uint64_t kEnhancedVideoFlag = 0x80;
constexpr std::uint64_t kCommandFrameType = 5;
constexpr std::uint64_t kAvcId = 7;
constexpr std::uint64_t kHevcId = 12;  // Apps used it before Enhanced RTMP.
constexpr std::uint64_t kMp3Id = 2;
constexpr std::uint64_t kAacId = 10;

std::int32_t consume_signed_offset(std::string_view& bytes) {
  return static_cast<std::int32_t>(consume_big_endian(bytes, 3) << 8U) >> 8;
}

}  // namespace

FlvDemuxer::Tag FlvDemuxer::parse_video_tag(std::string_view body) {
  const std::uint64_t first_byte = consume_big_endian(body, 1);
  if (body.empty() || (first_byte >> 4U & 7U) == kCommandFrameType) {
    return {};
  }
  const bool is_enhanced = (first_byte & kEnhancedVideoFlag) != 0;
  const std::uint64_t id = first_byte & 0xfU;
  const std::string_view name = is_enhanced     ? consume_bytes(body, 4)
                                : id == kAvcId  ? "avc1"
                                : id == kHevcId ? "hvc1"
                                                : "";
  if (name != "avc1" && name != "hvc1") {
    throw std::runtime_error("the phone's video is neither H.264 nor H.265");
  }
  const std::uint64_t type = is_enhanced ? id : consume_big_endian(body, 1);
  const std::int32_t offset = !is_enhanced || type == kFrames ? consume_signed_offset(body) : 0;
  const bool has_media = type == kConfiguration || type == kFrames || type == kFramesWithoutOffset;
  return {name == "avc1" ? AV_CODEC_ID_H264 : AV_CODEC_ID_HEVC, type == kConfiguration, offset,
          has_media ? body : ""};
}

FlvDemuxer::Tag FlvDemuxer::parse_audio_tag(std::string_view body) {
  const std::uint64_t id = consume_big_endian(body, 1) >> 4U;
  const bool is_configuration = id == kAacId && consume_big_endian(body, 1) == kConfiguration;
  return {.codec = id == kAacId   ? AV_CODEC_ID_AAC
                   : id == kMp3Id ? AV_CODEC_ID_MP3
                                  : AV_CODEC_ID_NONE,
          .is_configuration = is_configuration,
          .payload = body};
}

bool FlvDemuxer::read_packet(AVPacket& packet) {
  while (const std::optional<CodecRecord> record = read_codec_record(descriptor_)) {
    const bool is_video = record->header.kind == CodecRecordKind::kPicture;
    const std::string_view body = to_string_view(record->bytes);
    const Tag tag = is_video ? parse_video_tag(body) : parse_audio_tag(body);
    Track& track = is_video ? video_ : audio_;
    if (tag.payload.empty()) {
      continue;
    }
    if (tag.codec == AV_CODEC_ID_NONE) {
      if (!std::exchange(has_logged_audio_codec_, true)) {
        write_log_line("the phone's sound is discarded, because it is neither AAC nor MP3");
      }
    } else if (tag.is_configuration) {
      track.new_configuration = tag.payload;
    } else {
      fill_packet(track, tag, record->header.timestamp / 1ms, packet);
      if (is_video) {
        return true;
      }
      if (on_audio_packet) {
        on_audio_packet(*track.stream, packet);
      }
    }
  }
  return false;
}

void FlvDemuxer::fill_packet(Track& track, const Tag& tag, std::int64_t timestamp, AVPacket& packet) {
  av_packet_unref(&packet);
  check_status(av_new_packet(&packet, static_cast<int>(tag.payload.size())), "allocate a frame");
  std::ranges::copy(tag.payload, packet.data);
  packet.dts = timestamp;
  packet.pts = timestamp + tag.presentation_offset;
  const std::string configuration = std::exchange(track.new_configuration, {}).value_or("");
  if (track.stream == nullptr) {
    track.stream = avformat_new_stream(context_.get(), nullptr);
    track.stream->time_base = {1, 1000};
    AVCodecParameters& parameters = *track.stream->codecpar;
    parameters.codec_type = avcodec_get_type(tag.codec);
    parameters.codec_id = tag.codec;
    parameters.extradata =
        static_cast<std::uint8_t*>(av_mallocz(configuration.size() + AV_INPUT_BUFFER_PADDING_SIZE));
    parameters.extradata_size = static_cast<int>(configuration.size());
    std::ranges::copy(configuration, parameters.extradata);
  } else if (track.stream->codecpar->codec_id != tag.codec) {
    throw std::runtime_error("the phone has changed its codec in mid-stream");
  } else if (!configuration.empty()) {
    std::ranges::copy(configuration,
                      av_packet_new_side_data(&packet, AV_PKT_DATA_NEW_EXTRADATA, configuration.size()));
  }
}

}  // namespace privacy_relay
