# A partitioned relay kept its streams for half a second

- **Found by** the promise check, whose `relay partition` had 11 black frames for each moved stream.
- **Symptom.** The streams of a relay that was cut off from every node were black for 0.4 to 0.67 s. Release 0.3.0 needed 0.17 s.
- **Cause.** Without a leader, a relay redirects once no worker is usable. A worker that got no frames stayed usable until its next periodic canary had timed out, up to 600 ms later.
- **Fix.** If a canary times out and no other has been answered since it was sent, every worker gets one at once. The streams are then black for 0.2 to 0.33 s, which is still longer than in 0.3.0.
- **Rejected, on paper.** Probing all workers whenever the relay is suspect. After each stall that would align the canaries, which the measure of a gray relay needs spread out.
- **Test.** The regression case `partitioned_relay_moves_streams_late`.
