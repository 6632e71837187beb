# Who accepts the phones

## Problem

The first gateway had MediaMTX 1.17 before it for every protocol. [The check at the viewer](gateway-check.md) and MediaMTX's source showed five faults that no setting removes.

| Fault | Evidence |
| --- | --- |
| The picture returned 4.2 to 4.3 s after an RTMPS phone's connection (limit 3 s) | 5 of 5 reconnections. The server analyzes 2 s of the stream, and then delivers it before a reader can attach. The decoder misses the key frames at 0 and 2 s. |
| A refused RTMPS phone was accepted first, and saw "Input/output error" | The server answers `publish` before it asks for authorization |
| All SRT phones shared one passphrase, and sent their tokens in the clear | The server looks up the passphrase before it asks, so it cannot depend on the answer |
| HLS viewers got 401 while the gateway was down | 7 times in 170 s. The server asks for each request, and each question was a TLS handshake on the loop that carries the frames. |
| One slow admission blocked all phones | The server asks from the one goroutine that manages all paths. Read in its source, not measured. |

## Options

| Option | Result |
| --- | --- |
| A newer MediaMTX | 1.20 reports a refusal over RTMP, but conda-forge has only 1.17 |
| Attach the decoder earlier, as a reader on hold | RTSP needs two more authorized requests, and the burst is over by then. Not built. |
| libav's RTMP listener | It accepts `publish` by itself |
| librtmp | Unmaintained, and it would parse anonymous input |
| A proxy that peeks at `publish` and forwards to MediaMTX | It needs the same chunk parser, and keeps the 2 s |
| **An ingest process of the gateway, for RTMPS and SRT** | About 900 lines. The picture returns after 0.6 to 1.3 s, of which 0.2 s are from the admission to the first decoded picture. |

The process hands each phone's bytes to the decoder's standard input. That has further gains:

- The decoder reads one connection, so it cannot read another phone with another policy. Only WHIP still needs the confirmation.
- The phone's own timestamps arrive, so `TrackAligner`, with its second read over SRT, is deleted.
- H.265 over RTMP works with Debian's FFmpeg 5.1, through `FlvDemuxer`.

It was tried with ffmpeg, with GStreamer's `rtmp2sink` and with librtmp, from which OBS's client descends. librtmp with GnuTLS failed its handshake without any log: it takes a TLS 1.3
session ticket for a failed read, so the listener sends none. No real phone and no OBS were tried.

Each connection has a thread. The first limit of 1,024 anonymous ones let idle connections use up a container's tasks, and the exception ended the gateway.
Now there are 128, and the host with the most loses its oldest.

## SRT

The stream ID has the token's header and claims, and half of the token's SHA-256. The other half is the passphrase. The gateway signs the claims again, and so needs no state.
Using the signature itself as the passphrase would have made the gateway a signing oracle for the ingest process.

libsrt asks on its receiving thread, where a wait would stall every SRT phone, and before the peer has proved its passphrase, where an admission would let a replayed stream ID end a live stream.
So the handshake gets only the gateway's own checks, and the cluster is asked after it. That is the one refusal that comes after an acceptance. MediaMTX refused it before.

MPEG-TS has a timestamp only for the first AAC frame of a PES packet. Without `avformat_find_stream_info()` libav computes no others, and the first version dropped those frames.

## Viewers

Their tokens are checked by a process of its own. Inside `media-server` it would have put a node's key beside MediaMTX, which its unit hides the keys from. MediaMTX's own JWT check needs a claim that the tokens lack.

An HLS viewer who connected after a `force-black` still got up to 6 s of earlier pictures. MediaMTX has no call that discards segments, and removing the path would disconnect the encoder and every viewer.
So the authorizer refuses HLS for 9 s. A gateway that is cut off does not learn of the `force-black`, nor does one whose phone has disconnected, and a phone that stalls keeps old segments in the playlist for longer.
[HLS sessions](bugs/hls-replays-earlier-pictures.md) replaced that.

## Sandbox

No codec process had one. Landlock does not cover Unix sockets on Debian 12's kernel, and MediaMTX's API socket can run commands. A seccomp list of permitted calls, entered once the endpoint is open, covers files, sockets and
signals on every kernel. The codec of `publish` and `subscribe` has none, because it follows redirections and opens files late.

## Admission

The host's idle time would refuse phones whenever anything else runs, also at idle priority. So the gateway counts only its own CPU time and its children's, against `core_count`, as workers do.
It uses one mean for all streams, at its peak of the last minute. The limit of 75% is a choice, not a measurement: no run has filled a gateway.

A phone without pacing took 0.8 cores in each codec. The decoder now blocks it at 101% of real time, once it is 15 s ahead.
A first allowance of 2 s turned the 7 s of backlog of a sender that had probed its input into a delay of 5.3 s, for nine minutes.
