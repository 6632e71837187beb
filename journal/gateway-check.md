# The check at the viewer

## Problem

The gateway's tests had one fault each, at 5 frames/s, and could not tell which frame a viewer had received. Nothing had measured order, delay, a recovery, or sound for longer than 15 s.

## Method

`tests/integration/gateway_check.py` uses nothing that the gateway reports to judge a frame.

| Question | Options | Choice |
| --- | --- | --- |
| Which frame is this? | Its timestamp; a fine pattern; the coarse colors | The signs of U and V in the four corners, which survive `creator_only`. Timestamps would have trusted the gateway. |
| Which sound is this? | A beep each second; a chirp | A chirp. Every 21 ms gives the time to 3 ms, so each picture has an offset, and sound after a `force-black` is known by its content. |
| Would a wrong mask show? | Moving faces; a swap | The creator and a stranger swap positions every 4 s |
| When was it sent and received? | ffmpeg's own pacing; Python, with ffmpeg as a raw pipe | The latter |

Faults come one at a time, except that `force-black` is acknowledged during each pause and partition of the gateway or a codec. The test suite runs six faults for about a minute, and leaves out the limits that depend on the host's speed.

## Planted faults

| Mutation | Caught by |
| --- | --- |
| Each picture gets its predecessor's mask | The check: one exposed stranger at each of 3 swaps. `test_only_the_creator_is_shown_while_a_relay_dies_and_workers_lie` passes with it. |
| A frame without a mask reuses the last one | The check: 255 pictures and sounds after a `force-black` |
| Black frames keep their sound | The check: 174 sounds |
| The encoder ignores the expiry | `test_viewers_outlast_failures_of_codecs_and_of_the_gateway` |
| A WHIP decoder's input is always confirmed | `test_decoder_that_may_read_another_whip_phone_shows_nothing` |
| SRT sets no passphrase | Two tests |
| 15 single changes in `MaskGate`, the authorizers and the SRT credential | 12 by unit tests. Accepting a second answer, and a mask that expires in the gate, got new tests, which catch them. Storing a late mask has no effect, because two later checks discard it. |

## What it found

All runs shared a host with a load average of 100 to 140, on 2 to 5 cores of their own.

| Finding | Before | After |
| --- | --- | --- |
| The picture after an RTMPS reconnection ([gateway-ingest.md](gateway-ingest.md)) | 4.2 s | 0.55 to 1.3 s. Three of about 40 took 1.6, 2.7 and 3.4 s, on saturated cores. |
| HLS during the gateway's restart | 401 | No refusal. ffmpeg and Chromium stay connected, and have a picture after 1.4 to 2.3 s and 0.8 to 1.1 s. |
| Sound of a WHIP phone | 231 to 304 ms early | -17 to 31 ms |
| A WHIP phone's creator | Hidden in 93 of 574 frames | 0 of 578 |

No run had a leak, a repeated frame, or a picture or sound after a `force-black`. Quarantines took 0.08 to 0.36 s.

With one stream of 15 frames/s on 4 cores, 110 s of killed, paused and cut-off relays and lying workers cost no frame and hid nobody. With two streams on 3 cores, or two of 30 frames/s on 5, 8% to 14% of the
required frames were black or hid the creator, also without a fault but most often while a relay restarted. Those cores were saturated, and the cluster had admitted both streams. One black frame hides the creator for 10 more.

On the final code, with one stream and every fault:

| Run | Faults | Lost, of the required frames | Delay from the phone: p50, p99 | Recoveries |
| --- | --- | --- | --- | --- |
| 720p at 30 frames/s, 240 s, 4 cores | 46 | 1 black and the 10 hidden after it, of 2,235, during a relay's pause. Not traced, and over the limit of 0.1%. | 29, 123 ms | 0.50 to 0.63 s |
| `strangers`, 10 frames/s, 130 s | All kinds | 0 of 287 | 40, 129 ms | 0.54 to 0.78 s |
| SRT, 15 frames/s, 150 s | 20 | 0 of 440 | 284, 349 ms | 12.5 s, from a fault of the check: its ffmpeg had probed only the sound. With that fixed, 7 took 0.42 to 0.59 s. |

The delay includes ffmpeg at both ends and both codecs. Most frames are not required, because the check excuses 5 s after each fault that may end a stream.

### WHIP

MediaMTX aligns tracks by arrival, and Chromium's first video is late. With `useAbsoluteTimestamp` it passes on the sender's reports, and `RtpDemuxer` shifts the sound by them.

Chromium probes the bandwidth every 5 s with 17 or 18 packets of padding. MediaMTX discards them, and H.264's frame numbers can vouch for a gap of at most 15, so the picture was obscured until the next key frame.
A gap between frames now also counts as harmless if the timestamps leave no room for a hidden loss. Only a gateway does that: a test of `publish` has a server that closes the gap in the timestamps.

### Sound over WebRTC

MediaMTX tells a WebRTC viewer that the earliest arrivals of the two tracks are simultaneous, and `alwaysAvailable` excludes `useAbsoluteTimestamp`. So the tracks must leave the gateway in step.

| Step | Offset that the sender reports give, in ms |
| --- | --- |
| Before | Not measured. By the source it is the phone's own lead or lag. |
| `TrackInterleaver` in the decoder; 27 in place of 110 ms of initial silence for Opus | Medians of 13 to 27 for a phone's lag of -120, 0 and 150, but -113 to 86 after a start |
| Sound waits for its own picture in the input stage, and no longer overtakes a backlog | 10 to 17 for a lag of -120, and 28 to 30 for 150 |

The interleaver first measured the lag when sound arrived, which is too low by up to a frame. It measures it when a picture arrives, and takes the minimum of 2 s, so that batched sound delays no picture.

What Chromium plays varies more than that. It corrects nothing below 30 ms, and it seems to need about 20 s after a reconnection, in which the offset reached -396 and 276 ms.
After that, 4 medians of 2 s were outside 45 ms in a run of 160 s, at -64 to 55 ms. In a run of 11 minutes before the last step, with stalls of the host, the median was -12 ms and 101 of about 310 were outside.
An RTMPS viewer had -16 to 23 ms throughout that run, which ended with stalls and reconnections.

On the final code, a phone whose sound led by 100 ms sent for 11 minutes at 30 frames/s, with a stall of 3 s after 10.5 minutes and no reconnection. None of 19,557 frames was lost.
AAC was -4 to 0 ms from its picture, and Opus 10 to 11 ms by the sender reports. The delay to the RTMPS viewer had a p50 of 18 ms and a p99 of 79.

## The run of 30 minutes

Two streams of 720p at 30 frames/s, with 307 faults, on 6 cores of a host with a load average of 120 to 260. No picture or sound broke P1 to P5 or a `force-black`, no viewer was disconnected, and the 72 recoveries took 0.40 to 1.67 s.
**The run failed on lost frames**: 4,418 of 51,266 were blank, and 228 hid the creator.

| Finding | Cause |
| --- | --- |
| Runs of black frames that no relay had answered black, mostly in the last ten minutes, with or without a fault | The p99 delay was 540 to 650 ms, so the masks expired on the gateway's host. It began with other work on the same cores; that this is the whole cause is not shown. One stream of 360p lost 2 of 20,033. |
| The creator was hidden for up to 4 frames longer than allowed, after about a fifth of the swaps | Probably the longer period of the survey of hidden faces |
| 39 pictures with sound up to 174 ms off | A jump of the [output clock](gateway-output-clock.md), since fixed |

[gateway-capacity.md](gateway-capacity.md) has the relay's pause, and what is left to do.
