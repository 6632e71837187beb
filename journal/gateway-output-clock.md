# The gateway's output follows real time

## Problem

The check had excused the 20 s after each fault for Chromium, and the documents said "up to 400 ms". Without that excuse, the medians of each second were, in ms after the picture:

| After | Before | With the clock |
| --- | --- | --- |
| A stall of 3 s | 2,824, 2,753, 2,396, 1,736, and -338 after 15 s | 31, 7, then 8 to 10 |
| A stall of 1 s | 764 to 787, and -216 after 11 s | -7 to 29 |
| A reconnection | Down to -596 | -6 to 30 |

Both are one run of about 110 s with 360p at 30 frames/s, on 4 cores of a busy host. The viewers of RTMP and HLS, which follow timestamps, never had the problem.

## Causes

- After a stall the sound of up to 2 s left at once, while the pictures' backlog was dropped. Chromium's jitter buffer played all of it.
- MediaMTX numbers Opus packets without gaps. Each gap between two streams was a step in the sender reports of one track, and Chromium fits a line through the last 20.
- A stream that started with a backlog ran ahead of real time, which moved both tracks' reports.

## Options

| Option | Result |
| --- | --- |
| A player with a larger buffer | The product does not own the player |
| A jitter buffer on the gateway | It adds its length to every frame's delay, and no length covers a stall |
| Silence in both tracks after 140 ms | RTMP and HLS viewers have buffers, and would lose sound to jitter that they had never noticed. Not built. |
| **Silence in the Opus track after 140 ms, and in everything after 1 s** | The table above |

`OutputClock` gives each picture an output time. A picture that is late keeps its offset, unless every picture of 2 s is. One that is over 30 ms early moves the offset, and its sound is cut to match.
The clock follows a phone's by up to 500 ppm. The encoder's process outlasts a stream that ends normally, and passes to the creator's next one if that has the same picture size.
That also shortened the recovery after a reconnection from 0.50 to 0.61 s to 0.39 to 0.46 s.

The first version moved an early picture to the present in one step of 35 ms, which left its predecessor on the screen for 1 ms.

After a jump, the previous picture's last 21 ms of sound played with the new picture, up to 174 ms off. A jump now waits for that piece.

## After ten minutes

| Viewer, through stalls and reconnections | Sound after its picture, ms |
| --- | --- |
| RTMPS, AAC; 11.5 minutes | -4 to 41 |
| Chromium, Opus; the same run | -85 to 91, with a median of -22. 55 of about 335 windows of 2 s were beyond 45, and 34 of those preceded the first fault. |
| Opus by its sender reports; 2.5 minutes | -9 to 21 |
| Chromium with hls.js, AAC; 90 s | -92 to -43, and 262 in the first second after its buffer had run empty. The clip itself, played from a file, measures -58 to -43, because the sound is captured before the output's buffer. |

So the gateway's timestamps are within the limit, and Chromium's playback on a host with a load average of 150 is not. It corrects nothing below 30 ms, and its delay grew from 60 to 380 ms over the run.
Its figures may include the same 45 ms of capture, which has no control for WebRTC. An idle host was not tried.

## Costs and limits

- While a backlog is made up, for about 1 s after a start or a long stall, a sixth of the sound is cut.
- A WebRTC viewer hears silence until the pictures are on time again.
- After the death of a gateway or a codec, a new encoder starts, and Chromium needs its 20 s as before.
- Chromium needs about 15 s after its own connection to align the tracks, and was up to 121 ms off meanwhile. With a load average above 100, its offset wandered by 200 ms with either build.
