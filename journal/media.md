# From a phone to a viewer

Release 0.3.0 was tested with files and loopback. Real sources and platforms showed leaks in the codec, 717 ms of added
delay, black frames after each stall, and streams that were admitted and then shed. Figures are of one run on 8 shared
virtual cores of an AMD EPYC unless they say otherwise. An option without a figure was not built.

## Delay

The median from an RTMP push of 720p30 to a viewer of the MediaMTX example, minus that of a reader at the ingest server:

| Variant | Added, ms |
| --- | --- |
| 0.3.0, with dlib | 717 |
| No analysis of a live input, pictures sent on arrival, `tcp_nodelay`, YuNet at 36 ms for each picture (chosen) | 60 |
| The same, with `publish` reading SRT from the ingest server instead of RTMP | 248 |

`avformat_find_stream_info` read 0.5 s ahead. That would be a one-time wait, but `publish` then paced the pictures by their
timestamps, so the backlog stayed for the whole stream. A live input is no longer analyzed, and declares `--fps`.

Reading everything over SRT would have been the simple fix for H.265, which libav 5.1 cannot read from RTMP. It costs
188 ms, so the example asks the server for the codec and uses SRT only for H.265. That path misses the goal of 150 ms.

## Pacing

After a stall, TCP delivers the backlog at once. A picture takes a worker about one frame duration, so a burst that is
harmless with synthetic frames passes the deadline.

| Variant | Black frames after a stall of 20 frames | Added delay 2 to 12 s after stalls of up to 3 s, ms |
| --- | --- | --- |
| 0.3.0 | 10 | |
| A backlog of at most 250 ms, sent at once | 3 | |
| The whole backlog, sent at 1.2 times the rate | | 621 |
| Both limits (chosen) | 0 | 66 |

A stream cannot exceed its declared rate for long, so without dropping it never makes up its delay. The pictures are
dropped before they get a sequence number, which keeps P2. Files lose none.

## Grace period

When a phone reconnected, its stream ended, `subscribe` exited, and MediaMTX disconnected every viewer. Keeping the relay's
stream open would have tied P2's sequence numbers to a new publisher process. Instead `subscribe --grace` keeps its encoder,
writes black pictures of its own and follows the creator's next stream. Those pictures depend on no input, so P1 needs no
new argument. A stall of under 5 s only freezes the picture, because black would flicker on every mobile link.

## Damaged frames

A decoder conceals a loss with blocks of earlier frames. The detector then misses a face of which parts are still
recognizable. Dropping such frames would freeze the picture for up to a key frame interval, so `publish` obscures them whole.

The hard part is to know of the loss. `decode_error_flags` is not enough. Each further signal was removed in turn, against
the 14 tests then in `test_video_damage.py`:

| Signal | Tests that fail without it | Why |
| --- | --- | --- |
| The demuxer's flags and log messages | 5 | A truncated H.265 slice, and some H.264 ones, decode without an error flag |
| Gaps in the timestamps | 5 | A media server drops an incomplete frame and writes a clean container. H.264's frame numbers wrap after 16, so some gaps are invisible to the decoder. |

Treating every gap as a loss would obscure any camera that skips frames in low light. So a short gap counts only where a key
frame was due or frames are reordered. One bug came late: libav hides a key frame that an edit list trims, so the tracker
never saw it and took the start of a trimmed file for damaged.

Two leaks appeared only when the test with SRT ran on overloaded cores, which changes the packets that are lost:

- Intact H.265 pictures came out upside down, for the rest of the stream. I first blamed an undetected loss, but they correlated
  at -0.7 with the input. A loss inside an SEI unit had left bytes that read as an orientation message, and libav keeps that for
  ever. A new decoder after each loss would need the parameter sets again, so packets around a reported loss are no longer
  decoded. A test with such bytes had 36 flipped pictures before, and none after.
- The last picture before a disconnection was damaged, in 7 of 24 runs. MPEG-TS has no frame length, so the demuxer returns what it
  has. Packets that follow an I/O error now count as corrupt: 0 of 40 runs. Three attempts at a deterministic test passed without
  the fix. `test_frame_that_a_disconnection_may_have_truncated_is_obscured` fails without it: a TCP reset causes the I/O error
  at an exact byte. A truncated HTTP response does not work, because libav logs it, and that message alone marks the loss.

[hevc-rotation-never-ends.md](bugs/hevc-rotation-never-ends.md) replaced the first of these fixes.
[hevc-undetected-loss.md](bugs/hevc-undetected-loss.md) covers the loss of a multiple of 16 MPEG-TS packets.

Log messages are matched by their format strings, which is fragile. The tests fail if a new libav changes them.

## TLS, playlists and logs

- libav verifies no certificate by default. `tls_verify` fixes HTTPS, its redirections and RTMPS. libav 5.1 drops the option for
  RTSPS, RTMPTS and the second connection of RTMP authentication, so those are refused.
- libav selects a demuxer by content, so a playlist named `me.jpg` read other local files. A list of allowed demuxers would
  need an entry for each format that users bring. Instead the codec opens the byte stream itself and gives the demuxer an empty
  protocol list, so no content can open anything.
- libav's own messages quote URLs, truncated or escaped, so replacing the exact URL would miss some. A word is redacted if it
  shares four characters with the URL's credentials, path or query.

## Admitted, and then shed

Streams that started on an empty scene were shed when faces appeared, because an empty picture needed no embedding. Workers
now always compute two, on a canvas of constant size. That wastes CPU time on empty scenes, but capacity is one number that
canaries measure, and admission needs no second estimate for pictures.

The test with four such streams still failed after that, and the obvious guess was that faces still cost more. The control
refuted it. With `up`, three workers and YuNet at 36 ms:

| Slots on 8 cores | Scene | Admitted | Shed frames of each |
| --- | --- | --- | --- |
| 12 | Faces appear | 2 | 10, 53 |
| 12 | Always empty | 3 | 35, 145, 324 |
| 6 (chosen), three runs | Faces appear | 1 | 0 |
| 6, with YuNet at 25 ms | Faces appear | 3 | 0, 0, 0 |

Each worker limited its slots to the machine's cores, and none knew of the others. An idle pool then has a measured capacity of
280 dispatches a second, which fell to 190 once the slots competed for cores.

| Option | Why not |
| --- | --- |
| Workers report the idle time of their cores | A busy host has none, although the scheduler would give the workers their share. Any neighbor would close admission. |
| Workers report an identity of their set of cores, and the leader limits the slots of each set | It needs new protocol fields, and still does not see the relays and codecs on those cores: 0.7 cores for each stream. |
| **Whoever places workers on one machine divides its cores** | Chosen. `up` does it, and so do the pilot's commands. An operator who starts several workers on one host must do the same. |

The price is fewer slots for each worker, and so a smaller usable fraction. With YuNet at 36 ms, one of three runs refused the
first stream of an idle cluster, and another run admitted a second stream and shed 87 of its 600 frames.
Two test clusters on two cores, with one slot for each worker, also refused streams in three of four runs of the suite. A minimum
of two slots would have brought the fault back on small machines, so the tests keep their two slots with `up --cores`.

At 25 ms, one of three later runs admitted a third stream at 100% of the limit, and shed 37 of its frames. Those streams and their
clients take about 7 of the 8 cores, and the slot time drifts by 15% with the host's load.

Four of five last runs of the test with four streams also shed frames: 88 to 253 of one stream. Only one of them recorded the load.
It had 10% steal and about 2 cores of other processes, and the measured capacity fell from 211 to 99. Admission's reserve does
not cover such a loss.

A refusal on an idle cluster had one more cause. A detector builds its networks for its first picture, and the first canaries are
nearly the whole sample. In 3 of 8 starts the limit was under one stream at first, and took over 3 s to recover. A worker now runs
each slot's detector once before it registers: 0 of 16 starts.

## Shed under steal time

The test with four streams went on to fail on 16 and 24 mostly idle cores. There were two guesses: a change of the detector had
made faces more expensive, or the slots share physical cores, so that an idle pool overstates its capacity. Both were wrong.
These are the medians of `find_regions` with YuNet, in ms, for two runs of 20 pictures of each kind on each thread:

| Threads on 16 cores | Canary | Empty scene | Two faces |
| --- | --- | --- | --- |
| 1 | 27.9, 26.4 | 27.5, 26.3 | 27.1, 26.3 |
| 8 | 30.0, 25.7 | 29.7, 25.1 | 29.4, 25.2 |
| 16 | 28.1, 27.7 | 27.8, 27.5 | 27.9, 27.7 |

In the cluster, with 12 slots, the slot time follows the steal time and not the load. Samples of 1.4 s, from the workers' metrics,
`/proc/stat` and `schedstat`:

| Results/s | Stolen cores of 16 | Slot time, ms | CPU time of a result, ms | Wait in the guest's run queue, ms | Measured capacity |
| --- | --- | --- | --- | --- | --- |
| 10 | 0.1 | 28 | 29 | 0 | 412 |
| 250 | 0.0 | 23 | 25 | 0 | 475 |
| 69 | 5.4 | 54 | 32 | 1 | 198 |
| 130 | 7.1 | 61 | 34 | 4 | 196 |

The steal comes in episodes of seconds. A stream that is admitted between them is shed in the next one. Cores that never halt
lose little in the same episode, so most of it is the hypervisor's delay in resuming a halted virtual core. A frame wakes several
threads, and a benchmark with busy threads hides that cost.

| Variant | Shed frames of each admitted stream, for each run | Verdict |
| --- | --- | --- |
| Unchanged | 7, 411, 411 / 0 / 7, 370 / 0 / 0, 0, 0 / 0, 47 | Every run had at least 5.7 stolen cores for 2 s |
| Unchanged, later, alternating with the busy loops | 0, 0, 0, 0 / 11, 176 / 0, 0, 0, 0 | At most 0.3, 6.2 and 3.2 stolen cores |
| The scene stays empty | 0, 43, 130 / 6, 200, 261 | Faces are not the cause |
| A busy loop with `SCHED_IDLE` on each core | 0, 0, 0, 0 in each of five runs | At most 2.2 stolen cores in the samples, while the machine's other cores lost up to 4.8. It confirms the cause, but a product must not occupy every core of its host. |
| A slot's thread polls for 100 ms before it sleeps | 0, 37, 88, 252 / 0, 0, 60, 69 / 0, 0, 0, 0 | Rejected. It doubles the workers' CPU time, and the event loops still sleep. |
| Shedding ignores the usable fraction, with workers also stopped for half of 6 s | 0, 16 / 0, 8, 178 | Rejected. The oldest streams had 111 and 117 black frames, because frames missed their deadline instead. The steal differed too much between runs to compare totals. |

Nothing was changed. The capacity is measured correctly and is really lost, and shedding the newest streams is the specified
response. Admitting against the lowest capacity of the last minutes was not built. It would not cover the first episode, and would
refuse streams long after a single stall.

## Streams for each relay

The default of 200 MB/s for each event loop was chosen for synthetic frames, and admits four streams of 720p30. I expected it
to be far too low and tried 340 MB/s. But a picture is not cheap for a relay, which decrypts, scales, masks, hashes and encrypts it:

| One loop, one subscriber for each stream | Cores |
| --- | --- |
| 4 streams, four runs with and without the change below | 0.41 to 0.52 |
| 6 streams, three runs without a black frame | 0.62 to 0.67 |

`compute_mean_color` was 26% of the samples, and 14% once `-O3` vectorized it; the host's noise hides that gain in the totals. TLS is 36%
and the kernel 26%. Eight streams would leave a standby that takes over no idle time, so the default for pictures is 250 MB/s. More loops
by default would have opened new ports on an upgrade, and each loop sends canaries of its own.

## Outliers of the delay

The p99 of a run of 180 frames is its second worst frame. Of about 120 such runs, three exceeded 150 ms without
an explanation: 163 ms with YuNet and a stale worker, and 156 and 169 ms with dlib. The relay emits every frame within 140 ms, so the
rest was spent in `publish`, `subscribe` or the script. The 54 final runs had at most 144 ms.

## Details of the input and output

| Subject | Rule |
| --- | --- |
| A file's highest rate | The search ends after 2 s, and a faster part beyond it is slowed down |
| Live HTTP and TCP | Published at their timestamps; RTMP, SRT, RIST, RTSP, RTP and UDP when they arrive |
| A gap that could hide a loss | A frame counts as the shortest of the last 32 intervals, so a camera that lowers its rate can hide the scene for that long plus one key frame interval |
| Zeroed bytes in an H.264 or H.265 recording | They count as a loss, and zeros at the end of a slice as such a gap |
| Interlacing | The top field is scaled to the full height |
| RTSP | TCP, or unicast UDP if the server refuses that, with Basic or Digest authentication |
| A backlog of black frames | `subscribe` encodes one picture a second |
| `examples/mediamtx` | With `yunet`, the cluster added a median of 51 to 69 ms from an RTMP phone to an RTMP viewer, in three runs of `bench/video/delay.py` |
