# Fuzz targets for the codec's parsers

The RTSP client, the RTP reassembly and the checks of containers and bitstreams read what a camera or a file gives them. The sanitizer build now compiles the `codec` library for four targets.

| Target | Besides ASan and UBSan, it checks | Runs in 300 s |
| --- | --- | --- |
| `media_rtsp` | No line break reaches a request, and libav gets no connection line or second stream | Over 500,000 |
| `media_rtp` | Each discontinuity of the sequence numbers is reported as a loss | Over 350,000 |
| `media_container` | The declared length does not depend on how the bytes arrive | Over 350,000 |
| `media_bitstream` | | Over 600,000 |

They found nothing. Writing the first property did: libav skips spaces before an SDP line, so an indented `c=` passed the filter that keeps it from resolving a host. That input is a seed.

No target opens a socket, because a fuzzed redirection could name any host. libav's decoders and demuxers are left out, because they are not instrumented.

**Left to do.** The exchange of requests in `RtspSource` and the interleaved framing of `RtspConnection` need a socket, and are not fuzzed.
