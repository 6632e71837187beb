// The viewers' media server keeps a stream's last 7 s as HLS segments. They may predate a force-black, the
// deletion of a face or the revocation of a guest, of which a host that is cut off cannot know. So an HLS
// viewer gets only what a viewer of any other protocol gets: the frames that follow its connection.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "foundation/base/types.h"

namespace privacy_relay::gateway {

// A segment's file name is MUXER_TRACK_segNUMBER.mp4. All tracks start their segments together.
struct HlsSegment {
  std::string muxer;  // A random ID. A path has one muxer at a time.
  std::uint64_t number = 0;
};

[[nodiscard]] std::optional<HlsSegment> parse_segment_name(std::string_view file_name);

// What one viewer may fetch. The default permits everything, and is for a path without a muxer.
struct HlsSession {
  // Starts after the last segment of the media playlist, and after the one that the muxer is writing.
  // Returns nullopt if `playlist` has no segment.
  [[nodiscard]] static std::optional<HlsSession> start_after(std::string_view playlist);
  // Returns nullopt unless `text` is a result of sign_session() with the same arguments.
  [[nodiscard]] static std::optional<HlsSession> verify_session(std::string_view text, CreatorId creator,
                                                                std::string_view secret);

  // The result needs no escaping in a URL.
  [[nodiscard]] std::string sign_session(CreatorId creator, std::string_view secret) const;
  // Any other muxer was created after the session.
  [[nodiscard]] bool permits_segment(const HlsSegment& segment) const {
    return segment.muxer != first_segment.muxer || segment.number >= first_segment.number;
  }

  HlsSegment first_segment;
};

struct FilteredPlaylist {
  std::string text;
  int segment_count = 0;
};

// Removes the segments that `session` does not permit, and appends `query` to each URI.
[[nodiscard]] FilteredPlaylist filter_playlist(std::string_view playlist, const HlsSession& session,
                                               std::string_view query);

}  // namespace privacy_relay::gateway
