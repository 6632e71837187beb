# A new HLS viewer got pictures from before a `force-black`

## Problem

MediaMTX keeps a stream's last seven segments. The first fix refused HLS for 9 s once the gateway had seen a `forced` frame. A viewer still got 7 s of earlier pictures and sound

- if the phone had stalled or left, because no frame then told the gateway;
- if the gateway was cut off;
- after the deletion of a face or the revocation of a guest, which make no frame black.

The refusal also ended every HLS viewer's playback.

## Options

| Option | Result |
| --- | --- |
| The authorizer watches the overrides and faces | A host that is cut off cannot, so it would have to refuse HLS in every outage of the controllers |
| A lease: answer only after a later frame's mask, as for sound | Exact, but MediaMTX asks from the one goroutine that manages all paths, so a wait of one frame limits a host to 20 requests a second. It also needs the face's version in each mask. |
| Push the old segments out with a burst of key frames | It needs the same knowledge, and a paused encoder pushes nothing |
| **No replay: a viewer gets only what follows its connection** | It needs no knowledge of the cluster, and is what RTMP and WebRTC viewers get. A viewer waits 2 to 4 s for its first picture, as a stream's first HLS viewer always did. |

MediaMTX does not tell the authorizer which file is requested, so the authorizer's process now serves HLS, and the server listens on a Unix socket. `index.m3u8` signs the number of the session's first segment.
The viewers of a stream share each upstream request. Before, each of their requests cost a TLS handshake in that one goroutine.

## A second leak, which the new test found

The new viewer's first segment had 100 ms of earlier sound. The AAC encoder, the RTP muxer and the HLS muxer together hold about that much, and after a black frame the sound buffer waited 500 ms for late sound before it
pushed them on. A black frame now writes its silence at once, and before its picture, which may start a segment. A session starts 440 ms after its request.

Writing silence before the very first picture moved the sound by 22 ms for the whole stream, because the server aligns RTSP tracks by their first packets.

## Limits

A viewer who was connected before a `force-black` can still fetch the earlier segments for 7 s, as it could have recorded them. A cache in front must keep sessions apart. One thread serves a host's HLS viewers; their number is not measured.
