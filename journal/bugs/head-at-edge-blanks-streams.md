# A forehead at the bottom edge blanked several streams

**Found by** an independent model test of the media path. A third of that stream's frames were black, and 10 to 21% of the others'.

**Cause.** The detector extended the box of the cut face into an empty decoy slot, so every worker was wrong for some patterns. Each
wrong result suspended its worker unless the stream was suspect, and every verified frame ended that suspicion.

**Fix.** A gap of 14 pixels separates the scene from the slots, and a box that starts in the scene does not count in an empty slot.
Wrong results for 2,000 random faces at the edge fell from 3 to 0. With any verifier, a stream now stays suspect for 10 s. Meanwhile its
wrong results suspend a worker only if other workers verify that frame.

**Cost.** The payload grows by 3%; YuNet padded it to that height already. An input can still suspend its workers once in 10 s.

**Test.** `tests/regressions/recognition/head_at_bottom_edge_blanks_other_streams.py` (45 of 180 frames black before, 0 after),
`FaceThatExtendsFromTheSceneIntoASlotIsNoDecoy` and `InputThatIsWrongOnlyInSomeFramesSuspendsEachWorkerAtMostOnce`.
