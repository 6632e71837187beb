# A full gateway, and a relay's pause

## The missing fifth of the frames

Three or four streams on shared cores had lost about 20% of their frames, and few of those were black. The guess was the pacer, which drops a backlog. A counter showed otherwise: 3 dropped and 10 black of 2,719,
and 907 that never appeared. `schedstat` had the cause. Each stream's thumbnail thread ran for 20% of the time and waited for a core for 60 to 69%, so it was slower than real time.
The backlog was in the decoder's input, where the pacer cannot see it, and grew without bound. The frames were not lost but ever later.

Admission made that worse. It measures CPU time, which falls when threads wait for cores.

| Option | Result |
| --- | --- |
| Read the decoder's pipe until it is empty | The pipe holds less than one picture, so it is empty after each |
| Count the threads' waits as demand | It would also refuse phones on a host that is merely three quarters full |
| **Sum the time by which thumbnails outlast their pictures; drop beyond 500 ms; refuse phones while two streams drop** | It needs no knowledge of the host. One stream does not count, because it may only have many faces. |

## Admission

The gateway multiplied the highest cost of a stream in any 2 s of the last minute by the number of streams, so the start of the first stream counted for all. Now a peak counts once, and further streams count with the mean.

The first run on 32 idle cores (AMD EPYC, AVX2, `clip.py`'s street with eight faces, two workers for each frame) admitted 15 streams at 1.88 cores each, and had 68,000 blanks per million. The gateway and the pool had each been given most of the host:
the gateway used 13.4 cores and the workers 14.1. The host was 88% busy, and its virtual cores waited for 29 s in all. `up` now divides the cores by the policy.

With one worker for each frame, two thirds of the cores for the gateway, and `animate.py`'s clip of two people, on the same kind of host:

| Run | Streams | Cores | Blanks per million at the viewers | Counted by the gateway | p99 delay of a mask | Steal time |
| --- | --- | --- | --- | --- | --- | --- |
| 30 s | 17 | 21.2 | 588 | 0 black, 5 dropped | Under 40 ms | 1.6% |
| 600 s | 18 | 22.4 | **1,037** (limit 1,000) | 18 black, 78 dropped, of 324,166 | Under 60 ms | 1.9% |

Each ran once, and the gateway refused the next phone. The long run had 8.15 cores in the gateway, 6.57 in the workers, 4.17 in the encoders and 2.64 in the decoders.
Its 336 blanks were spread over all viewers, 10 to 33 each. The gateway counted only 96. The other 240 are not traced: a mask that expires in the encoder's process has no counter,
and a forward step of the output clock counts as missing pictures although none is lost. Exactly 16 streams were not run.

## Raw pictures

A relay's loop had been raised from 200 to 750 frames a second for thumbnails. But it recognizes the faces of raw pictures itself, about 500 a second, so 24 raw streams of 360p would have hidden their creators (calculated).
A stream now declares `has_thumbnails`, which the relay enforces, and such a frame counts as a third of one. The limit is 250. Raising a raw stream's declared bytes instead would also have reserved up to 12 times the egress for its viewers.

## SRT's handshake

libsrt wants its answer on the thread that receives for all phones, before the peer has proved its passphrase. A real admission there would let a replayed stream ID take the creator's quota, and lasts as long as a write.
A probe changes nothing, and the gateway waits 50 ms for it. Without an answer it accepts, and the admission after the handshake decides, as before. WHIP's preflight uses it too.

## A relay's pause cost a frame

In a run of 30 minutes, 4 of the first 29 pauses and partitions of a relay had cost one frame, as `not_retained`. The guesses were an acknowledgment that overtakes its frame, and a backoff that delays the hedge to 110 ms.
A trace of the hedger on a busy host showed neither. In 8 of 8 traced losses the standby had refused the hedge, up to 139 ms before its deadline.

At a pause the publisher hedges three frames at once. The standby accepts the first because it has no frames, and judges the others by its estimate of the wait for a slot, against a sixth of their remaining time.
A detector's canary takes that long. A refused hedge is never repeated, and the missing mask hides the creator for 10 more frames.

A standby no longer requires idle workers for a stream of thumbnails. The budget of an eighth and the publisher's backoff still bound the added load.

Before, 200 s of pauses on a busy host cost 27 of 6,101 frames and hid the creator in 84 more. Afterwards, none of 54 kills, pauses and partitions in a run of 30 minutes made a relay answer black,
and 7 pauses in a run of 100 s cost nothing.

## Left to do

1. Viewers must use their phone's host. A phone that moves to another gateway leaves them with black, and after 30 s they are disconnected. The plan is a viewers' host for each creator, chosen by a hash, to which any gateway's encoder publishes.
   That needs an authenticated link between hosts, which libav's RTSP cannot verify, and the creation of paths on the other host.
2. The pool counts two dispatches for a `creator_only` thumbnail, which takes one.
3. The run of 30 minutes, and Chromium's, on an idle host.
4. Count the masks that expire in the encoder, trace the 240 blanks, and run the full host again. The refusal prints `core_count` with 15 decimals.
5. In one run with `force-black` and lying workers, one window of Chromium's sound was 2.8 s off. It is not traced.
6. A decoder that is paused during a `force-black` and resumed after its undoing releases the frames and sound of that time, as a phone's stall would.
7. Real phones, OBS, H.265 over WHIP, lossy links, and many HLS viewers.
