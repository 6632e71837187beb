# Three open limits of subscriptions

Independent model tests found them. No fix was built; each has an expected failure in `tests/regressions`.

| Case | Cause | Options, on paper |
| --- | --- | --- |
| `no_output_without_relays_and_controllers.py` | Only a leader assigns a relay. The frames arrive later, as black. | The subscriber cannot emit black itself: it does not know whether the publisher has stopped, and would deliver frames that never existed. A relay that accepts a ticket would carry load that nobody has admitted, could revive a replaced stream, and without controllers has no face, so its output would be black too. `subscribe --grace` fills a video output meanwhile. |
| `election_blanks_first_frames_of_subscription.py` | Only a leader locates a stream, and a relay retains 500 ms. | Followers know each relay's streams from its load report, but not whether one has just been replaced. A larger `retention_ms` covers an election, for memory. |
| `first_sequence_exceeds_gap_limit.py` | After a move, the new relay does not know the stream's age. | A limit for epoch 1 alone is no bound, because the publisher chooses the epoch. The age would have to be in the assignment and the ticket, which needs a clock that outlasts a leader. An age that leaders and relays pass on as a duration is lost when a stream times out and resumes by its ticket, which any publisher can cause in 10 s. The relay's own time since the assignment would refuse the failover of an old stream to a new or restarted standby. Only that stream's subscribers are affected. |

A subscriber that loses every relay before the last frames of a vanished publisher gets an error instead of those frames. No node that it can reach knows their number.
