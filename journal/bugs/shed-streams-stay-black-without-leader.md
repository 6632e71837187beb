# Shed streams stayed black for a whole controller outage

- **Found by** an independent model test of the frame path, and one of request histories.
- **Symptom.** All workers had recovered, and 3,600 of 3,600 frames were `shed`.
- **Cause.** Only an announcement changed a relay's copy of the leader's cutoff.
- **Fix.** The leader repeats a cutoff each second. After 4 s without one, it becomes the relay's own limit, which rises while the workers have room. Dropping it instead would overload a pool that is still short. A leader of an earlier release does not repeat it, so its relays shed by their own limits after 4 s.
- **Tests.** `shed_streams_stay_black_without_leader`.
- **A regression.** An independent model test found that returning streams then filled the pool, and a relay cut its limit to 85% of its load, below what the leader had kept. Those streams lost 271 to 854 of 4,800 frames.
  Only a standing backlog now lowers the limit below the leader's, and they lose none (`expired_cutoff_blanks_kept_streams`). Without a leader, streams return oldest first only within each relay.
