# Long runs of B-frames lose pictures over RTSP

Open. Found by an independent model test of the connectors: through the MediaMTX example, 140 of 238 pictures arrived with 16 B-frames, 243 of 260 with 8, and all with 3.

Without decoding times, the decoder holds a run of B-frames until it knows that their reference was not lost. By reading, it then writes the run at once, and the pacer drops all but 250 ms of it as a backlog.
The hold stays, because it prevents unobscured damage. Untried: let the pacer keep a backlog of one run.

`tests/regressions/held_b_frames_are_dropped.py` is the expected failure.
