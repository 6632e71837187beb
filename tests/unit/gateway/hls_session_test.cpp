#include "gateway/hls_session.h"

#include <gtest/gtest.h>

namespace privacy_relay::gateway {
namespace {

constexpr CreatorId kCreator{42};
constexpr std::string_view kPlaylist = R"(#EXTM3U
#EXT-X-MEDIA-SEQUENCE:8
#EXT-X-MAP:URI="ab_video1_init.mp4"
#EXT-X-PROGRAM-DATE-TIME:first
#EXTINF:1.0,
ab_video1_seg8.mp4
#EXT-X-PROGRAM-DATE-TIME:second
#EXTINF:0.9,
ab_video1_seg9.mp4
)";

TEST(HlsSessionTest, SkipsTheListedSegmentsAndTheUnfinishedOne) {
  const HlsSession session = HlsSession::start_after(kPlaylist).value();
  EXPECT_FALSE(session.permits_segment(parse_segment_name("ab_audio2_seg10.mp4").value()));
  EXPECT_TRUE(session.permits_segment(parse_segment_name("ab_audio2_seg11.mp4").value()));
  EXPECT_TRUE(session.permits_segment(parse_segment_name("cd_video1_seg0.mp4").value()));
  EXPECT_EQ(filter_playlist(kPlaylist, session, "").segment_count, 0);
  EXPECT_FALSE(HlsSession::start_after(R"({"error":"no stream"})"));
  EXPECT_FALSE(HlsSession::start_after(""));
}

TEST(HlsSessionTest, PlaylistStartsAtTheFirstPermittedSegment) {
  EXPECT_EQ(filter_playlist(kPlaylist, {{"ab", 9}}, "?query").text, R"(#EXTM3U
#EXT-X-MAP:URI="ab_video1_init.mp4?query"
#EXT-X-MEDIA-SEQUENCE:9
#EXT-X-PROGRAM-DATE-TIME:second
#EXTINF:0.9,
ab_video1_seg9.mp4?query
)");
  EXPECT_EQ(filter_playlist(kPlaylist, {}, "").segment_count, 2);
}

TEST(HlsSessionTest, SignatureBindsTheFirstSegmentTheCreatorAndTheHost) {
  const std::string text = HlsSession{{"ab", 9}}.sign_session(kCreator, "secret");
  EXPECT_EQ(HlsSession::verify_session(text, kCreator, "secret").value().first_segment.number, 9);
  EXPECT_FALSE(HlsSession::verify_session(text, CreatorId{43}, "secret"));
  EXPECT_FALSE(HlsSession::verify_session(text, kCreator, "other"));
  for (const std::string& changed : {"ab.0" + text.substr(4), "cd" + text.substr(2), std::string()}) {
    EXPECT_FALSE(HlsSession::verify_session(changed, kCreator, "secret")) << changed;
  }
}

}  // namespace
}  // namespace privacy_relay::gateway
