# The time and the length of an input

## Live HTTP

`publish` took every HTTP input for a download. MJPEG at 10 frames/s got libav's invented 25 frames/s, and the rate limit left 81 of 200 pictures.
HTTP-FLV kept 3.5 s of a stall of 6 s as delay.

| Option | Verdict |
| --- | --- |
| All HTTP is live | A download would lose all but its last 250 ms |
| A response without a length is live | So would a chunked download, which an existing test sends |
| **Without a length, a picture is due at its timestamp, and only pictures that are due can be a backlog** | Chosen. A download is always ahead, so it loses nothing unless it stalls. The last delay after the stall is 0.12 s. |

Only the codec process knows the length and the format, so it writes one byte before its first picture.

Raw H.264 and H.265 use the rate of their bitstream. For a live one, I considered the later of that time and the arrival, for cameras that slow down.
After a stall that timeline stays ahead by the length of the stall, which is a lasting delay. So arrival times apply only without a declared rate.
libav 5.1 does not set `AVFMT_NOTIMESTAMPS` for raw H.264, as I had assumed; such a demuxer is recognized by its option `framerate`.

## Sound behind MediaMTX

MediaMTX gives each RTP track a random origin, and relates the tracks by their arrival, in both `RTP-Info` and RTCP. Its SRT and RTMP readers keep the sender's timestamps,
but hide losses. The error of the sound, for a flash and a noise burst that ffmpeg sends in real time, in one run each:

| The sender | From `RTP-Info`, ms | With `TrackAligner`, ms |
| --- | --- | --- |
| RTMP; with B-frames | 31; 51 | 0; 0 |
| SRT, whose muxer batches audio | 375; 520 with B-frames | 0; 1 with H.265 |

`TrackAligner` reads the stream over SRT too, until it has matched one frame of each track by content. That takes up to a key frame interval and 0.9 s.
Reading only over SRT would add its latency of 120 ms to every picture, and libav 5.1 cannot read H.265 from RTMP.

## Truncation

Most demuxers of libav report a truncated file like a complete one. The old checks were a log line for Matroska and the sample index for MP4.
Comparing the last timestamp with the declared duration would need a tolerance for each container. `ContainerLength` instead follows the headers of the
top-level elements as libav reads them, which is exact and also works on a pipe. In MP4 only `moov`, `moof` and `mdat` must fit, because phones append data that is no box.

## Left to do

- A live HTTP server that starts with a cached key frame interval keeps that much delay.
- A raw H.264 camera that sends less than the rate that it declares has timestamps that run fast.
