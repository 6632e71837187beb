# Empty frames to many subscriptions stalled a relay

- **Found by** an independent model test of the guards.
- **Symptom.** Four creators sent 1,000 empty frames a second to 10,000 subscriptions each. 98% of the other streams' frames were black or late.
- **Cause.** Egress was reserved by declared bytes, so a message was free, and empty frames may arrive at 20 times the declared frame rate.
- **Fix.** A subscription also reserves its frame rate, of 75,000 messages/s: the default egress at the fan-out's price of a write. Retained output is charged likewise. A stream that
  sends over twice its reserved messages starts one round for each frame period, and consecutive black frames become one message.
- **Rejected, on paper.** Charging an empty frame fully at the input: a phone that returns from an outage sends up to 1,024 headers at once, and would stay late for 20 s.
  Merging only equal black frames: alternating dimensions defeat it.
- **Failed.** Reserving 8 KiB of egress for each frame: a relay with a slow link then refused viewers of small frames, for CPU time that it had.
- **Cost.** Streams with frames under 8 kB get fewer viewers, 2,500 a relay at 30 frames/s. Merged frames lose their reason and dimensions; the audit log keeps both. That
  needs over 250 viewers for a burst of 60 frames, or 15 for a full backlog.
- **Tests.** `tests/regressions/delivery/black_frame_fanout_stalls_relay.py`, `ClientLimitTest.FloodOfEmptyFramesReachesManyViewersAsRuns`.
