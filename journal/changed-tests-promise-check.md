# Changed tests of the promise check

Each of these checks failed on 747217b9 for behavior that the manual states. No limit, workload or seed has changed, and each change has a test with a record that still fails.

| Check | Change | Reason |
| --- | --- | --- |
| `standby` | A probe counts only after the publisher has opened the stream. | The check was for live streams, but lacked that bound. A grant can now wait for the stream record, and all 8 violations were probes of such grants. |
| `drain-relay` | A hedge on the drained relay is allowed. | The check is older than hedging. With two of three relays drained, one of them stays the standby. |
| `P2 order` | A publisher may fail with "has ended" if the stream ended without both its relays and a controller. The count of outputs must still be exact. | The protocol forbids success if no relay has acknowledged the last frames. |
| Black ratios | Frames before a subscription are exempt if two controllers were down between the admission and that subscription. | New subscriptions wait for the controllers, and a relay retains only 3 s. The relay had verified those frames. |

A second model read the four changes and their tests. The first three match the manual and are no weaker for what it promises. The fourth exempts frames that a viewer really loses, so it is weaker; the manual states that limit.
