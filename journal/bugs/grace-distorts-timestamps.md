# The timestamps of `subscribe --grace` ran ahead

**Found by** an independent model test.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a pause of both relays for 12 s, 20 s of input spanned 27 s | Fillers stood only for `not_retained` frames, and this outage's are `expired`. A filler also discarded the publisher's time base. | They stand for `expired` frames of the same stream too, and the time base stays unless the fillers have passed it. |
| After a slower stream, 8 s with a black run spanned 17 s | Black frames kept the first stream's duration | Each has its own stream's. |

**Test.** `tests/regressions/media/grace_distorts_timestamps.py` and `BlackFrameHasTheDurationOfItsOwnStream`.

`grace_distorts_timestamps` then failed once in the whole suite. One interrupted frame was `unverified` instead of `deadline`, which ended the count of fillers. Any black frame of the same stream now keeps it.
