# Verifying every result

## The problem

P1 allows no unprocessed byte out, and a gray worker attaches a valid header and checksum to a wrong result. The
question was how much of the usual answer (bind the result to its request, probe with known answers, eject) is enough.

## Options, each by itself

Wrong frames among 27,000, in the simulator, seeds 1 to 3 (`bench/verification_table.py --simulate --seeds 3`). Three of
30 workers are faulty; `domain_` is one failure domain, `half_` 15 workers, `all_` 30, and `rare_` 1% of requests. The
unsafe variants are edits of a copy of the source. [The last section](#the-same-faults-on-a-real-cluster) has the same table on a real cluster.

| Fault | Binding | Binding and canaries | Decoys, one worker | Checker | Witness |
| --- | --- | --- | --- | --- | --- |
| `none` | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| `slow` | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| `stall` | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| `echo` | 2396 / 2328 / 2373 | 99 / 142 / 57 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| `stale` | 70 / 35 / 51 | 5 / 7 / 5 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| `garbage` | 2715 / 2639 / 2730 | 118 / 164 / 61 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| `bit_flip` | 2715 / 2639 / 2730 | 118 / 164 / 61 | 7 / 6 / 4 | 0 / 0 / 0 | 0 / 0 / 0 |
| `skip_face` | 2396 / 2328 / 2373 | 99 / 142 / 57 | 1 / 2 / 1 | 0 / 0 / 0 | 0 / 0 / 0 |
| `wrong_reference` | 2611 / 2607 / 2539 | 117 / 164 / 60 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| `rare_skip_face` | 27 / 18 / 27 | 24 / 18 / 27 | 9 / 8 / 8 | 0 / 0 / 0 | 0 / 0 / 0 |
| `domain_skip_face` | 2300 / 2487 / 2229 | 70 / 60 / 136 | 3 / 3 / 2 | 0 / 0 / 0 | 0 / 0 / 0 |
| `half_skip_face` | 11955 / 11882 / 11624 | 579 / 657 / 704 | 14 / 14 / 15 | 0 / 0 / 0 | 3 / 0 / 2 |
| `all_echo` | 23575 / 23713 / 23549 | 2146 / 1805 / 2287 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| `all_stale` | 14391 / 14363 / 14452 | 162 / 147 / 141 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| `all_garbage` | 27000 / 27000 / 27000 | 2455 / 2075 / 2649 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| `all_bit_flip` | 27000 / 27000 / 27000 | 2455 / 2075 / 2649 | 96 / 148 / 125 | 0 / 0 / 0 | 0 / 0 / 0 |
| `all_skip_face` | 23575 / 23713 / 23549 | 2146 / 1805 / 2287 | 57 / 51 / 66 | 0 / 0 / 0 | 7 / 10 / 7 |
| `all_wrong_reference` | 26283 / 26486 / 26146 | 2429 / 2056 / 2624 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| `all_rare_skip_face` | 249 / 248 / 244 | 252 / 246 / 240 | 65 / 83 / 78 | 0 / 0 / 0 | 0 / 0 / 0 |

- **Binding alone** stops only results that keep a stale header. It looks good on `stale` for a side reason: half of
  those results fail the binding, and repeated wrong frames quarantine the worker.
- **Canaries** bound the duration of a leak, not its existence. They remove 80 to 99% of the wrong frames of a constant
  fault, and nothing of a fault on 1% of requests: 4.5 probes a second need 22 s on average to see it.
- **Decoys with one worker** stop every wholesale fault and miss local ones.
- **The checker** had no wrong frame in any run. It is the default. [witness.md](witness.md) covers the last column.

## Cost

The budget was about 1 µs for a 12.5 KB frame. `verifier-cost`, medians in µs, on a shared machine:

| Step | In cache, best run | In cache, worst run | In no cache |
| --- | --- | --- | --- |
| Validate the input (CRC-32, ISA-L) | 0.26 | 0.38 | 0.9 to 1.3 |
| Hash the input (XXH3-128, run-time dispatch) | 0.22 | 0.35 | 1.2 to 1.9 |
| Verify the result (CRC-32 and postcondition) | 0.67 | 1.01 | 2.6 to 2.8 |
| Create a canary | 2.3 | 3.3 | |

The checker is plain C++ with `memcmp` for each tile and no intrinsics. In cache, the CRC is 0.26 of its 0.67 µs. Out of
cache it reads two frames from memory and takes four times as long, so memory is the limit, not instructions. I did not
fuse the CRC and the comparison: it could save at most 0.3 µs in cache, in the code that most needs to be obvious.

Skipping the output's CRC would be wrong although every tile is compared: the four checksum bytes are the worker's, and
would reach viewers unchecked.

## Independence from the transform

The obvious checker runs the transform again and compares. One bug would then pass on both sides. So the checker has its
own file, its own marker constant (an integer, not a byte array), and tests the mean by bounds
(`256 v <= sum < 256 (v + 1)`) where the transform divides. Both are compared with `tests/reference/stand_in.py` on 301
frames with near misses of the marker and the identity.

## Canaries

A canary has 16 to 64 random tiles, and always one stranger and the creator. Without the stranger, `skip_face` and `echo`
pass; without the creator, `wrong_reference` passes. A unit test requires that each of 300 canaries exposes each of six
modes. Its ID has a marker bit for statistics, which the fault code never reads; a malicious worker could, but P1 does not
rest on canaries.

## Does every check have a test?

`bench/verification_mutations.py` removes one check at a time: 44 of 44 are detected. Listing the checks showed that three
in the dispatcher (the result's connection and both fields of the greeting) were not exercised, because real workers never
violate them. Without the first, one worker can cast both votes of a witness pair. They now have tests with scripted
workers.

| Removed check | First failing test |
| --- | --- |
| `checker_binding` | CheckerVerifierTest.RejectsEachWrongBindingField |
| `checker_format` | CheckerVerifierTest.RejectsCorrectTilesInAWrongFormat |
| `checker_postcondition` | CheckerVerifierTest.RejectsEveryFaultModeAndAcceptsTheRetry |
| `output_dimensions` | CheckerVerifierTest.RejectsCorrectTilesInAWrongFormat |
| `frame_magic` | CheckerVerifierTest.RejectsCorrectTilesInAWrongFormat |
| `frame_length` | CheckerVerifierTest.RejectsCorrectTilesInAWrongFormat |
| `frame_checksum` | CheckerVerifierTest.RejectsCorrectTilesInAWrongFormat |
| `frame_minimum_tile_count` | Frame.RejectsTileCountsOutsideTheLimit |
| `frame_maximum_tile_count` | Frame.RejectsTileCountsOutsideTheLimit |
| `stranger_is_blurred` | StandIn.CheckerRejectsEveryFlippedBitAndEveryOtherBlurLevel |
| `other_tile_is_unchanged` | StandIn.CheckerRejectsEveryFlippedBitAndEveryOtherBlurLevel |
| `blur_is_uniform` | StandIn.CheckerRejectsEveryFlippedBitAndEveryOtherBlurLevel |
| `blur_level_lower_bound` | StandIn.CheckerRejectsEveryFlippedBitAndEveryOtherBlurLevel |
| `blur_level_upper_bound` | StandIn.CheckerRejectsEveryFlippedBitAndEveryOtherBlurLevel |
| `creator_identity` | StandIn.TransformAndCheckerMatchThePythonReference |
| `creator_identity_last_byte` | StandIn.TransformAndCheckerMatchThePythonReference |
| `last_tile` | StandIn.CheckerRejectsEveryFlippedBitAndEveryOtherBlurLevel |
| `witness_binding` | WitnessVerifierTest.RejectsEachWrongBindingField |
| `witness_format` | WitnessVerifierTest.RejectsCorrectTilesInAWrongFormat |
| `witness_decoys` | WitnessVerifierTest.ChecksEveryDecoy |
| `witness_hash_size` | WitnessVerifierTest.RejectsAHashOfTheWrongSize |
| `witness_hash_agreement` | WitnessVerifierTest.ThirdWorkerOutvotesAWrongOutput |
| `witness_has_output` | WitnessVerifierTest.WaitsForAnOutputAfterAgreeingHashes |
| `witness_failure_domains` | WitnessVerifierTest.IgnoresAgreementWithinAFailureDomain |
| `witness_second_worker` | WitnessVerifierTest.AcceptsAnOutputAndThenItsHash |
| `witness_reports_the_outvoted` | WitnessVerifierTest.ThirdWorkerOutvotesAWrongOutput |
| `creator_decoy` | WitnessVerifierTest.DecoysCatchTwoWorkersThatFailWholesaleInTheSameWay |
| `secret_decoy_positions` | WitnessVerifierTest.PlacesDecoysAtEveryPosition |
| `canary_shows_the_creator` | CheckerVerifierTest.RejectsEveryFaultModeAndAcceptsTheRetry |
| `canary_shows_a_stranger` | CheckerVerifierTest.RejectsEveryFaultModeAndAcceptsTheRetry |
| `checker_is_required` | CreateVerifiers.RefusesTheCheckerForATransformWithoutOne |
| `result_connection` | ResultSourceTest.OneWorkerCannotVoteForAnother |
| `greeting_incarnation` | ResultSourceTest.AnotherProcessAtAWorkersAddressGetsNoFrame |
| `greeting_transform_version` | ResultSourceTest.AWorkerThatGreetsWithAnotherTransformVersionGetsNoFrame |
| `input_is_valid` | WireTest.InvalidInputIsBlackAndNeverDispatched |
| `worker_input_hash` | WorkerConformance.ShippedWorkerPasses |
| `worker_peer_role` | WorkerTest.AcceptsOnlyRelays |
| `canary_binding` | CanaryTest.FailsOnAWrongBinding |
| `canary_content` | CanaryTest.OneProbeExposesEveryFaultMode |
| `binding_stream` | CheckerVerifierTest.RejectsEachWrongBindingField |
| `binding_sequence` | CheckerVerifierTest.RejectsEachWrongBindingField |
| `binding_input_hash` | CheckerVerifierTest.RejectsEachWrongBindingField |
| `binding_face_version` | CheckerVerifierTest.RejectsEachWrongBindingField |
| `binding_transform_version` | CheckerVerifierTest.RejectsEachWrongBindingField |

The fuzzer `frame_fuzzer` asserts the property itself: whatever one worker returns, an accepted frame is the correct one.
It and `worker_message_fuzzer` ran 45 s each under ASan and UBSan (over 90,000 inputs each) without a finding.

## The same faults on a real cluster

With release 0.2.0, before the changes of [witness-quorum.md](witness-quorum.md).

Each cell is **wrong frames** / blank frames per million / p99 delay in ms / relay CPU per frame in µs / dispatches
per frame. The first two columns are unsafe builds that exist only under `bench/`.

| Fault | Binding alone | Binding and canaries | `checker` | `witness` |
| --- | --- | --- | --- | --- |
| `none` | **0** / 0 / 32 / 97 / 1.00 | **0** / 0 / 32 / 98 / 1.00 | **0** / 0 / 33 / 100 / 1.00 | **0** / 0 / 37 / 135 / 2.00 |
| `slow` | **0** / 0 / 30 / 101 / 1.00 | **0** / 0 / 31 / 101 / 1.00 | **0** / 0 / 32 / 105 / 1.00 | **0** / 0 / 36 / 143 / 2.00 |
| `stall` | **0** / 0 / 30 / 104 / 1.00 | **0** / 0 / 30 / 105 / 1.00 | **0** / 0 / 31 / 95 / 1.00 | **0** / 0 / 37 / 134 / 2.00 |
| `echo` | **2,253** / 0 / 30 / 93 / 1.00 | **83** / 0 / 30 / 94 / 1.00 | **0** / 0 / 30 / 99 / 1.00 | **0** / 0 / 33 / 137 / 2.00 |
| `stale` | **55** / 0 / 31 / 99 / 1.00 | **6** / 0 / 32 / 98 / 1.00 | **0** / 0 / 30 / 97 / 1.00 | **0** / 0 / 34 / 135 / 2.00 |
| `garbage` | **2,563** / 0 / 30 / 101 / 1.00 | **207** / 0 / 29 / 103 / 1.00 | **0** / 0 / 30 / 94 / 1.00 | **0** / 0 / 33 / 132 / 2.00 |
| `bit_flip` | **2,617** / 0 / 30 / 94 / 1.00 | **143** / 0 / 30 / 97 / 1.00 | **0** / 0 / 32 / 98 / 1.00 | **0** / 0 / 34 / 134 / 2.00 |
| `skip_face` | **2,330** / 0 / 29 / 89 / 1.00 | **172** / 0 / 29 / 90 / 1.00 | **0** / 0 / 32 / 99 / 1.00 | **0** / 0 / 33 / 139 / 2.00 |
| `wrong_reference` | **2,767** / 0 / 31 / 101 / 1.00 | **227** / 0 / 31 / 101 / 1.00 | **0** / 0 / 30 / 99 / 1.00 | **0** / 0 / 37 / 138 / 2.00 |
| `rare_skip_face` | **19** / 0 / 31 / 98 / 1.00 | **14** / 0 / 31 / 98 / 1.00 | **0** / 0 / 33 / 99 / 1.00 | **0** / 0 / 34 / 139 / 2.00 |
| `all_skip_face` | **22,807** / 0 / 30 / 109 / 1.00 | **1,760** / 888,630 / 33 / 71 / 0.11 | **0** / 969,185 / 110 / 81 / 0.05 | **7** / 969,000 / 110 / 82 / 0.08 |
| `all_rare_skip_face` | **236** / 0 / 30 / 117 / 1.00 | **211** / 0 / 31 / 116 / 1.00 | **0** / 0 / 34 / 105 / 1.01 | **1** / 0 / 38 / 144 / 2.02 |

Three of 30 workers have the fault, or all of them with `all_`. It affects every request, or 1% with `rare_`. Each cell
is one run of 27,000 frames of 12,500 bytes on a real cluster with 2 relays and 10 failure domains, on 8 virtual cores
of an AMD EPYC (Zen 5), from `bench/verification_table.py --jobs 2`. At this low load most relay CPU is wake-ups;
compare the columns, and do not size relays from them.

## Figures and rules that the manual no longer has

The first 0.3 s of each onset, from `witness-leaks RATE ONSETS FRAMES FRAMES_PER_SECOND FAULTY_FRACTION`:

| Skip rate | Faulty workers | Frames/s of the relay | Onsets | Leaks |
| --- | --- | --- | --- | --- |
| 100% | 10 to 70% | 30 to 300 | 55,000 | 0 |
| 100% | 5% | 1,000 | 3,000 | 0 |
| 50% | All | 30 | 10,000 | 44 |

- A quorum of *q* misses the same one of *s* strangers with probability *s* (*p* / (*s* + 7))^*q*, at a skip rate *p*. The quorum also keeps the expected leaks of one onset under 10⁻⁴.
- The dispatches per frame were 3.00, 3.40, 4.02, 5.59 and 2.22 at skip rates of 0.001% to 10%. The blanks at 1% ran out of their six attempts, because a worker's fault discards its votes on other frames; with 600 workers they are 440 per million.
- From the fourth fault of an episode on, a relay predicts the quorum that this rate will require, and admission uses the median of the relays' predictions.
- If two failure domains return the same differing copies, the input is at fault: the frame is black, and only its stream's first such result counts.

The verification itself, from `build/release/bin/verifier-cost` on one virtual core of a busy AMD EPYC (Zen 5), for whole
results of 12,556 bytes (the fastest of nine rounds):

| Relay µs per frame | In the CPU cache | In no cache |
| --- | --- | --- |
| `checker` | 1.7 | 5.8 |
| `witness`, stand-in | 5.3 | 11.3 |
| `witness`, opaque example | 11.9 | 15.0 |
