# The gateway

## Problem

At 02fe6bb a phone's video crossed the network twice as raw pictures (about 900 Mbit/s), had no sound, and reached the cluster
through shell commands in a MediaMTX file with one password. A change of relay hid the creator for 10 frames, because the region
history was on the relay. [gateway-cost.md](gateway-cost.md) has the CPU figures.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where do the codecs run? | On the relay; on a node before it | A gateway. Compressed frames depend on each other, so a relay that decodes can neither be hedged nor replaced without a key frame. |
| Who draws the decoys? | The relay, which would decode and encode JPEG or send raw payloads (220 Mbit/s); the gateway | The gateway, which names the pattern in a header that workers never get. The relay touches no pixel of a frame. |
| How does a relay know a gateway's stream? | A new format in admission, tickets and assignments; each frame's magic and the peer's role | The latter. No controller changed, and two checks suffice: thumbnails only from a gateway's certificate, masks only to one. |
| Where is the policy? | In the assignment; in each frame | In each frame, as a flag that can only narrow `video.policy`. The decoder sets the same flag for an input whose losses it cannot see. |
| Which faces get embeddings? | A detection of the whole picture on the gateway (10 ms); a window around the latest mask's faces | The window. A wrong hint only hides the creator, because the relay requires each worker to have a face at the match. It costs the first frames of a new face. |
| Who runs MediaMTX? | The gateway, as children; a supervisor | A supervisor, through `media-server`, which writes the file and executes it. Children would take the viewers down with the gateway. |
| How do viewers outlast a stream? | Filler frames from the gateway; MediaMTX's `alwaysAvailable` | The latter, which also covers the gateway's death. It does not work with a pattern, so the gateway adds and removes each path. |
| How are the servers kept consistent? | Commands on events; comparing their lists with the gateway's sessions | Comparing. One loop disconnects the phones of failed streams and those of a previous process. |
| Threads | A loop for each stream; one loop, and two blocking threads for each stream | The latter. An embedding takes 15 ms, which would delay every mask and hedge on its loop. |

## Workers no longer embed

Canaries asked workers for two embeddings, and admission takes the pool's capacity from canaries. With SFace, three workers on 8 busy
cores then allowed 4 frames/s of `strangers`, although a gateway's frames need no embedding from them. Canaries of two kinds would have made the estimate
wrong for one kind of frame. So the relay now embeds the two largest faces of a raw picture itself, and both paths share `build_frame_mask()`. A worker's embedding never
proved anything: two workers could replay it. What is lost is their check of a relay whose model is damaged. Such a model's
embeddings should match nobody, but that is not measured. Idle workers went from 0.47 to 0.17 cores.

Workers of 02fe6bb read the search mode as one byte, so the new mode is 0x101: they still search all orientations. They cannot read JPEG, so a relay
compresses its canaries only after its first thumbnail. JPEG at quality 85 failed 0 of 2,100 canaries with `sface`, and 0 of 1,100 with `dlib`.

## Sound

| Attempt | Sound after the picture, at 5 frames/s |
| --- | --- |
| libav's RTSP input; the first audio packet sent with the second picture | 43 to 50 ms, two errors that partly cancelled |
| 110 ms of initial silence, so that both tracks start together at the viewers' server | 181 ms, and 0.4 ms after the first RTCP report |
| Connecting 300 ms later, after RTMP's initial burst. A wrong guess, since removed. | 155 ms with the project's own RTSP client |
| The phone's own timestamps, from a second, short read over SRT | 0.6 to -4.6 ms for RTMPS and 11 to 14 ms for SRT, with a stall of 1 s |

MediaMTX aligns RTSP tracks by their arrival, in both directions. RTMP to the viewers' server kept the timestamps, but that server analyzed the stream for 4 s first, and FFmpeg 5.1
cannot put Opus in it. HLS uses fragmented MP4. MPEG-TS segments were meant to leave out the Opus track, but MediaMTX then refuses every HLS viewer of a stream with sound.

## Surprises

- MediaMTX reads 2 s of an RTMP stream before it asks for authorization, and waits 2 s more after a refusal. So an RTMP phone cannot learn the cause,
  and the first picture comes at the first key frame after those 2 s.
- A decoder reads whichever connection holds the path. A test made a stalled SRT phone take it while the decoder of a `strangers` connection started, and its scene was shown.
  Pictures are now discarded until a poll after the first one shows the admitted connection.
- Replacing a live stream at the authorization let a connection that the server then rejected end it. A successor is now admitted once it sends.
- The fault `skip_face` parsed the payload as a raw picture, and would have crashed a worker on JPEG.
- A static libturbojpeg fails Debian's policy check.

[gateway-ingest.md](gateway-ingest.md) has what later replaced MediaMTX for RTMPS and SRT, and [gateway-check.md](gateway-check.md) the check at the viewer,
the later work on sound, and what is left to do.
