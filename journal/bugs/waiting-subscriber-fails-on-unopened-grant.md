# A waiting `subscribe` failed after an abandoned grant

- **Found by** an independent model test of request histories.
- **Symptom.** A publisher got a grant and vanished, and the creator went live 1 s later. `subscribe --wait 60` exited with `STREAM_REPLACED` and 0 of 90 frames.
- **Cause.** The subscription was bound to the located grant, although no publisher had opened it.
- **Fix.** In both libraries, a subscription that has seen no publisher starts again when its stream is replaced or unknown. `subscribe` keeps waiting
  until it has a frame. This also covers [the unused one of two grants](live-stream-denied.md).
- **Rejected, on paper.** Locating only opened streams: a subscriber could then not be ready for the first frame.
- **Cost.** `on_subscribed` can be repeated before the first frame.
- **Tests.** The regression case `waiting_subscriber_fails_on_unopened_grant`, and `test_subscriber_of_an_unused_grant_gets_the_newer_stream`.
