# A relay tests itself before its verdict binds

## Problem

A wrong canary means that the worker or the relay is faulty. Release 0.3.0 decided by counting: after four wrong answers in a row,
or while a relay alone had quarantined most of its subset, its verdicts stopped binding the others (`relay-owned-health.md`).
Many faulty workers produce the same count. With 2 relays and 8 workers that all answered one relay wrongly, two workers still got
frames from the other relay 3.0 and 5.6 s after their first wrong canary. P3 allows 2 s.

## Options

Only the last was built.

| Option | Judgment |
| --- | --- |
| Another threshold | Any count is reached by enough faulty workers. `health.pml` has this as the mutant `STREAK_LIMIT`. |
| Every verdict binds | One relay with bad memory empties the pool (`NO_SELF_TEST`). |
| A second relay must confirm | A worker that is wrong only toward one relay, or only once, is never removed. |
| **Measure the relay itself** | It needs no other node, and does not depend on how many workers fail. |

## The self-test

A canary is a function of its seed. After a wrong answer the relay creates that canary again, and also the first canary that any
worker answered correctly, whose answer it has kept. The verdict binds if the failed canary is unchanged, its answer is still wrong,
and the kept answer is still right. The first two find a transient fault. The third finds a lasting one, which would repeat itself.
It costs two canaries of CPU time, and only after a wrong answer.

| Case | Rule |
| --- | --- |
| An intermittent fault passes some self-tests | A failure counts for 60 s. |
| The relay has had no correct answer yet | The verdict waits, and binds when the first one arrives (`NO_DEFERRED_VERDICT`). Until then it binds only [relays that compute canaries alike](bugs/wrong-canary-does-not-reach-relay.md). |
| The worker stays wrong | Each binding verdict is sent at once, before the other relays end the previous quarantine. |

It cannot find a relay that miscalculates some canaries in the same way every time and the kept one correctly, or a path that
corrupts answers before the check. Those quarantine healthy workers, which costs frames and leaks nothing.

## Results

| | 0.3.0 | Now |
| --- | --- | --- |
| Real processes, one run: workers that got a frame over 2 s after their first wrong canary, of 8 | 2 | 0 |
| Unit test: 30 workers fail one relay's canaries | Some keep their frames | None gets a frame after 0.8 s |
| Unit test: one relay finds every canary wrong | Up to 3 of 30 workers are removed | None |

The two tests of a faulty relay used to corrupt the answers on their way to it. No relay can tell that from faulty workers, and P3
requires such answers to bind. They now corrupt the relay's own expected output, with the same or stricter limits.
