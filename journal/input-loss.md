# Losses come from sequence numbers, not from timestamps or log lines

A decoder conceals lost data, and the detector then misses a face of which parts are still recognizable. So `publish` must know of
every loss. It had three sources: five of libav's log messages, every message at the error level, and gaps in the timestamps.
Six fixes had tuned the last one ([timestamp-gap-threshold.md](bugs/timestamp-gap-threshold.md) is typical), and it still failed both ways:

| Input | Result before | Cause |
| --- | --- | --- |
| RTSP over TCP, H.265, 40 lost packets | 38 not obscured | libav logs a gap only from its reordering queue, and has none for TCP |
| 16 lost MPEG-TS packets, H.264 | Up to 10% not obscured | The counter has 4 bits |
| A camera lowers its rate | Obscured until the next key frame | A long step is not a loss |
| Tables with a constant counter, or lost audio | Obscured | A log line does not say which PID it is about |
| An RTSP camera with audio steps its wall clock | Obscured, with uneven timestamps | libav derives timestamps from RTCP if there are two tracks |

## What each layer can show

| Layer | Sees | Misses |
| --- | --- | --- |
| RTP and SRT sequence numbers | Every loss after the sender numbered its packets | Anything earlier |
| The counter of the video's PID | Any number of packets but a multiple of 16 | A frame that a server dropped before it muxed |
| H.264 frame numbers, H.265 reference sets | A missing reference frame | A whole key frame interval. With x264, also 16 frames, and a key frame after a wrap. |
| The decoder | A missing slice, and most truncated ones | Bytes that happen to decode |

Only the first is complete. So an input has `strangers` only with sequence numbers, as a recording, or if its frames are independent.
Every other input sets a bit in each picture, and the relay masks that picture with `creator_only`. The bit is under the input hash and
survives a move, and a relay that does not know it emits black. A field in `PublishOpen` would have been ignored by such a relay.

RTMP is over TCP, so treating it as lossless was tempting. But MediaMTX discards whole frames for a slow RTMP or SRT reader, with no trace,
and the existing tests with 16 frames missing from FLV passed only through the timestamps. Its RTSP server numbers packets before that queue.

## Through MediaMTX

Read from the source of 1.17:

| The phone sends | What a reader over RTSP sees |
| --- | --- |
| RTMP | New sequence numbers. TCP has lost nothing. |
| WHIP or RTSP | The phone's own numbers, so every loss. One payload above `udpMaxPayloadSize` - 12 makes the server repacketize from then on. |
| SRT | New numbers after the incomplete frame was dropped. The loss is hidden, so the example passes `--creator-only`. |

Chromium over WHIP showed two things that no clip had, in four sessions of 30 s on loopback:

- Each session had a frame without its last packets and without a gap. Chromium discards what its pacer holds when a key frame is requested, and numbers packets after
  the pacer. I first suspected my depacketizer, but ffmpeg's copy had the same error. The end bit of the fragments now shows it, which matters for H.265, whose decoder may not notice.
- Two sessions had a gap of one packet without a loss, because MediaMTX discards padding. That obscured up to 2 s. A gap of n packets between two frames holds at most n frames,
  so H.264's frame number is conclusive if it and 16 both exceed n. H.265 still takes such a gap for a loss.

## Options for RTP

| Option | Verdict |
| --- | --- |
| `reorder_queue_size = 2`, so that libav logs the gap | It fixes the reproduction, but is still a log line without a track, and leaves the wall clock |
| Reading libav's private `RTPDemuxContext` | Its layout differs between versions |
| libcurl's RTSP | It has no UDP, and keeps the bytes after the response to PLAY |
| **An RTSP client of our own, with libav's `sdp` demuxer for the payloads** | Chosen. Each track has its own demuxer, because libav tells tracks apart by payload type, and MediaMTX gives 96 to all. |

Seeing the marker bit also ends a frame without waiting for the next one, which libav's parser did.

## Options for the bitstream

- `AV_EF_EXPLODE` refuses a whole frame for an invalid SEI unit, which some cameras send in every frame. It is used only for other codecs.
- libav allocates a substitute for each missing reference, through `get_buffer2`. Counting those calls finds gaps in both codecs without parsing reference sets.
- I assumed that this equals the standard's check of H.264 frame numbers. It does not. libav accepts a repeated number, and compares with the
  previous frame where the standard says the previous *reference* frame. One lost P-frame after a B-frame left 6 damaged pictures visible.
  Repeated picture order counts from libav's parser would cover only the first case. `FrameNumberChecker` parses the number itself.
- libde265 parsed H.265 in MPEG-TS a second time, at 1.2 times the cost of decoding, to find the loss of 16 packets. Such input is now either numbered by SRT or `creator_only`, so it is deleted.

A recording of 4K H.265 took 3 times its duration on one thread, so recordings use four frame threads; a live input would get 3 frames of delay. That needs checks that do not
depend on when a thread finishes. H.264's error flags race with the output in libav 5.1, so H.264 now also has a sentinel in each block, with concealment off. A packet is checked just before the first
frame that could refer to it. Without concealment libav flags every frame of several slices, which obscured them all until the flags were ignored.

I had compared the two on one slice with CABAC, and three with CAVLC. An independent model test with four CABAC slices found 6 of 60 damaged files visible instead of 1: a slice that runs into
the next one leaves no block unwritten. So H.264 keeps concealment and its flags on one thread, and has threads only if its first frame has one slice.

| Seconds for a clip of 2 s, on 4 cores of a loaded machine, one run | One thread | Four |
| --- | --- | --- |
| 1080p60 H.264 | 2.4 | 1.6 |
| 1080p30 H.265 with HLG | 2.1 | 1.6 |
| 4K30 H.265 with HLG | 5.9 | 2.9 |
| 4K60 H.265 | 7.4 | 3.6 |

| Of 100 MP4 files with zeros over a part of one frame, those with a visible damaged picture | H.264 CABAC | CAVLC | H.265 |
| --- | --- | --- | --- |
| 02fe6bb | 26 | 0 | 99 |
| Error flags for H.264, sentinels for H.265 | 21 | 0 | 69 |
| Sentinels for both | 22 | 0 | 69 |

SRT's numbers do not say which PID lost data. A gap of one or two datagrams has at most 14 packets, so the video's counter is conclusive, and lost audio obscures nothing.
A longer gap counts as a loss of video.

A disconnection made the last two frames of every SRT stream count as truncated. A muxer stuffs only the last packet of a frame, so a stuffed packet now shows that the frame is complete.

## Left to do

- Frames that a sender discards, overwritten bytes and H.265's padding continue in [hidden-losses.md](bugs/hidden-losses.md).
- 4K is still slower than real time on four loaded cores. The conversion runs between two calls of the decoder, and could have its own thread.
- The end of a chunked HTTP response is still taken from a log line. It affects the exit code, and no picture.
