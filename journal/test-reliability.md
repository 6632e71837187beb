# Test reliability

## Problem

One of 257 cluster tests failed in CI on correct code ([field-cases.md](field-cases.md#a-limit-as-small-as-the-measurements-resolution)),
and a fuzz target had found undefined behavior in another run. One passing run of `.ci/run` says little about the next.

## Method

We repeated the suites while the source was still changing, and traced each failure. CI runs 8 pytest workers on 32 cores,
so the first two conditions below are already harsher, and the others amplify one kind of disturbance each. A pytest
plugin used the `pytest_assertion_pass` hook to record the operands of every inequality that held.

| Condition | Runs of all cluster tests | Failed runs | Causes, numbered as below |
| --- | --- | --- | --- |
| 22 cores shared with builds, load average 15 to 92, 8 workers | 23 | 2 | 1, 2 |
| 8 cores, 8 workers | 5 | 2 | 6 |
| The same; the tests' own requests, commands and signals delayed at random by up to 0.3 s | 3 | 2 | 1, 3 |
| The same; all cores blocked for 60 ms of every 1.7 s | 3 | 1 | 4 |
| The same; a loop that writes and syncs 2 GB | 3 | 1 | 7 |
| 8 cores, 16 workers | 2 | 2 | 5, 7 |

| Other runs | Count | Failures |
| --- | --- | --- |
| All unit tests and simulations, release build | 18 | 0 |
| Eight unit test executables, among them those with real sockets and threads, all on 2 busy cores | 2,306 | 0 |
| Unit tests and 5 s fuzz runs with ASan and UBSan | 4 | 0 |
| Unit tests with TSan | 8 | 0 |
| Cluster tests marked `sanitized`, half with ASan and half with TSan | 36 | 0 |
| Each of the 16 fuzz targets for 4 minutes, and on later source for 7; 108 million inputs | 32 | 0 |
| `test_short_run.py` alone | 43 | 0 |

The slow fuzz targets saw few inputs: 7,200 for `cluster_message` and 26,000 for `registry_record`. A CI run gives each
less than 1% of that time, so a finding there is unlikely, but not excluded.

## Failures

**1. A relay without CPU time got healthy workers quarantined (product).** `test_relay_overload.py` failed once after stalls
had begun to count against silent workers ([relay-stalls.md](relay-stalls.md)). The host was so busy that a starved worker
was plausible. Both builds side by side settled it:

| Build | Failed runs |
| --- | --- |
| Stalls never count | 0 of 50 |
| Stalls count | 19 of 64 |
| Stalls count, unless a result of that worker has been read only in part | 0 of 122 |
| The same rule also for frame attempts | 0 of 100 |

A relay reads at most 256 KiB from a connection in one iteration. The test's results have 0.5 MB, so a canary's answer could
wait behind them for three stalls, although the worker had sent it. The simulator delivers messages whole and cannot show that.
I considered testing whether the last read had used its whole budget. That misses a result that the receive window has
split, so `Connection::has_partial_input()` asks the message reader instead.

**2. The liveness probe was refused correctly (test).** The short promise run assumed that its pool admits 1.5 times its 12
streams. Since the admission limit depends on slot count and latency, it is less: 330 to 344 frames/s in the failed run,
where the streams declared 312 and the probe 26 more. A shorter service time would have changed the workload, and a retry would
have hidden a leak of capacity. The checker now accepts the refusal only if live streams explain all the load that it names, and if
another stream was admitted after the faults.

**3. `force-black` also applies to retained output (test).** A subscriber that started 0.3 s late received a frame as `forced`
whose audit record said `verified`. Both are right. The checker now accepts that only for a record that precedes the effect of an
override for the same creator.

**4. Two frames within 1 ms (test).** The audit test expected exactly one record in a window of 1 ms, but after a stall frames
leave together. It now computes the expected records, for 1 and 50 ms. My first version used 100 ms, which is three frame
periods, so a record would sometimes have been within the rounding error of the window's end. The new test fails if the query
ignores the window's start, or takes its length for microseconds.

**5. A silent publisher (test).** The search for strangers' tiles sent 120 HTTP requests without publishing. With 16 workers on
8 cores, the relay closed the connection, which it does after 10 s of silence. The test now publishes a frame for each node.

**6. Cluster ports inside the ephemeral range (product).** On a host whose range is 16384 to 32767, outgoing connections
occupied the ports that `up` selects, and 49 and 56 tests failed. It now selects ports outside the range.

**7. Too little CPU time (not changed).** With 16 workers on 8 cores, the smoke scenario missed its blank limit, the publisher
that should exceed its rate was not throttled, a surge admitted 3 streams instead of 4, and the reconnect tests lost their idle
stream. The rolling upgrade had black frames there, and once beside the disk load, each time while streams moved between
relays. I suspected a cold path on the restarted relay, but in eight runs at a load average of 87 on 22 cores, the longest delay
of any frame was 31 ms, against a deadline of 140. These assertions are the purpose of their tests, so they stay.

## Margins

The worst values of the 23 runs on the shared cores:

| Assertion | Worst value | Limit |
| --- | --- | --- |
| Time to quarantine, 253 faults | 1.42 s | 2 s |
| Relay's growth after a slow viewer is disconnected | 2.2 MB | 3.9 MB |
| Growth over 1,000 streams, leader | 0.80 MB | 2.1 MB |
| Recovery of a shed stream | 0.4 s | 3 s |
| Reconnect at full capacity | 0.05 s | 1 s |
| Verified frames after a relay is killed inside a frame | 33 | At least 15 |
| Verified frames with an opaque transform | 100% | At least 95% |
| Dispatches per frame in the smoke scenario | 0.995 to 1.004 | 0.9 to 1.1 |

With 16 workers on 8 cores, the time to quarantine reached 1.84 s. It includes the test's own HTTPS requests.

## Final runs

None of these failed. 810810f adds three fixes from the promise check to b9f8531.

| Run | b9f8531 | 810810f |
| --- | --- | --- |
| All 300 cluster tests, on 2 to 22 cores, including the runs below | 17 | 9 |
| `.ci/run` on a 2-core machine, nearly from scratch | 74 min | Only `make test` |
| `.ci/run` on 2 of 8 cores, already built | 29 min | Not run |
| `.ci/run` on 8 cores, after an earlier build | Not run | 14 min |
| `cluster_message` fuzz target | Not run | 10 min, 8,000 inputs |

On the 2-core machine `test` took 23 minutes, `lint` 18, `test-address` 25 and `test-thread` 8. The cluster tests are 10 of them.

26 runs without a failure bound the failure rate only to about 11%, at 95% confidence. Tests that allow no black frame still fail
if the host stalls a relay for longer than a frame's deadline.

## Simulated tests that depend on the seed

The simulator has one random generator, so any new message changes every later draw. A test is repeatable on one commit, but an unrelated change is a new sample.
Four tests failed that way after changes to the registry and the leader. None of their limits or seeds has been changed.

| Test | Failing seeds | Miss |
| --- | --- | --- |
| `RaisedQuorumThatDoesNotFitThePoolBlanksOnlyTheNewestStreams` | About 6 of 60, also on c7dc7ce | The first fault comes late, or kept streams lose frames |
| `GrowsWithLoadAndShrinksAfterIt` | 3 of 40 | A subset of 49 or 50 workers instead of over 50 |
| `OutageOfEveryWorkerMovesNothing` | 4 of 96; 2 on c7dc7ce | One relay is ejected |

`GrowsWithLoadAndShrinksAfterIt`: the subset's size uses the lowest mean service time of the last minutes, and a mean of only 30 results could set it. With 256, 0 of 64 seeds fail instead of 6.
`OutageOfEveryWorkerMovesNothing` is [fixed too](bugs/healthy-relay-shed-for-cut-off-peers.md), and so is [the first](bugs/raised-quorum-admits-and-sheds-late.md).

`EveryWorkerCanBeQuarantinedAndReadmittedWithoutAGrayRelay` failed for 7 of 48 seeds. A canary's delay jumped from 140 to 280 ms at its timeout, so the relay whose canaries timed out 10 ms
earlier looked gray. The delay now grows with time. `SilenceOfEveryWorkerMakesNoRelayGray` still fails for 1 of 48: three of one relay's six canaries are due as the workers stop, and none of the other's.

## A control that depended on the choice of workers

`test_workers_with_one_certificate_never_confirm_each_other` failed once because none of 90 frames went to workers 0 and 1 together. A relay selects the cheapest workers, so it
need not use every pair. The test now stops the third worker during that control. Its assertions are unchanged.

## A put that committed after its timeout

`test_stop_token_admits_no_old_disk` once read the earlier of two values. Its first put had timed out in the paused leader, and committed after the second when that member resumed.
Pausing the leader repeats this without any restart in 5 of 6 runs, and the key's version then counts the extra put. The registry's writes are conditional, so they cannot do that. The test now writes before the pause.

## A relay that had nothing left to write

`test_relay_killed_in_the_middle_of_a_frame…` once missed its precondition: all 12 MiB had reached the subscriber. The kernel sizes the receive buffer, up to `tcp_rmem`, which was 32 MiB, so no fixed number is enough. The test now subtracts what both sockets hold, and waits until 8 MiB are elsewhere; the subscriber has room for 5.

## Upgrade tests that restarted one build

An independent model review found that CI had no earlier executable, so the upgrade tests restarted the current one, and five regression cases were skipped.
`make build-tests` now builds 933004a and c7dc7ce from the Git history. Without the history these tests are skipped, with the reason.

## Two more preconditions that were races

Two tests of `test_failover.py` also assumed that 14 MiB do not fit into the sockets, and one failed in 1 of 2 runs on a busy machine. They now publish until the relay has queued output.
`interrupted_repair_omits_lost_creators` polled the store, and had 0.1 s to interrupt `restore`. It missed that once with eight cases on three cores. The proxy now sends the signal before it passes the response on. No assertion changed. An independent model review found that my first version never sent it, because the proxies are other processes; the case now requires that `restore` ends by that signal.
