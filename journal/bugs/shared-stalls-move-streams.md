# Stalls that all relays share move some streams

**Open.**

- **Found by** running `StallsThatAllRelaysShareMoveNothing` with other seeds: 7 of 24 move 1 to 27 of 100 streams.
- **Cause.** No relay is ejected. In the moves that were traced, a pause and its backlog outlasted the publisher's 90 ms wait for a `Pong`, and the standby answered first.
  The rule that made publishers wait longer on noisy hosts was removed with its test, when ejection replaced it.
- **Test.** `StallsThatAllRelaysShareMoveNothingWithAnySeed`, an expected failure.
