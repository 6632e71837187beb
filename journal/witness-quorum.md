# Witness under correlated faults

Follows [witness.md](witness.md), which ended with "no count of decoys gives zero".

## The problem

With every worker skipping a face for 0.2 s, 5 to 18 of 12,800 frames leaked on a real cluster. The verifier accepted any
two equal votes, also against a dissent, and went on trusting pairs while most results were visibly wrong.

A quorum of q workers that each miss a random stranger at rate p agrees on a real one with probability s (p / (s + 7))^q.
Averaged over 0 to 6 strangers that is 0.025 p², 0.0023 p³ and 0.00022 p⁴. The target has 4.3 billion frames an hour, so a
pair leaks once an hour at p = 0.01%, and a hundred times at 0.1%. Three things follow: the rate must be measured down to
about 0.005%, the quorum must follow it, and the frames between an onset and its measurement need their own protection.

The opposite constraint: `witness.toml` makes three workers wrong at one instant, at 68% utilization, and allows 2.03
dispatches per frame and 25 blanks per million. A third dispatch for more than a few hundred milliseconds fails it.

## Measuring the rate

| Option | Outcome |
| --- | --- |
| A moving average of wrong results | Not built. One time constant cannot both see p = 0.01% (one fault in 2 s on a busy relay) and recover from a 0.2 s episode. |
| The latest k faults over the results since, for every k | On paper, two simultaneous gray workers then look like p > 0.02% for 0.8 s, which overloads the pool |
| The same windows, but acting only once the window's *expected leaks* exceed 10⁻⁴; the longest window (32 faults) also has a limit for each frame (chosen) | Two simultaneous faults raise the quorum for about 200 results, and a real rate still wins after 1 / (100 p) faults |

Two filters keep ordinary gray workers out of the count. Faults that the decoys always expose (echo, garbage, another reference
face, anything that a checker rejects) cannot leak at any rate. A run of faults in one failure domain is one event, since a quorum
spans two. With only two domains this halves the measured rate, so the bound for each frame is up to 16 times looser there.

Without a rule for the end of an episode, 32 faults at p = 1 would hold the quorum above 2 for 600,000 results. An episode
now ends after 64 times its median gap. The mean fails here, because one old fault in the window inflates it.

**Hash-only results are gone.** A hash cannot be checked against the decoys, so an echo and a missed face look alike, and
"a dissent that passed the decoys" is undefined. Whole results cost an opaque transform a second 14 KB reply. With patches the
stand-in pays about 2.6 KB.

## The hold

| Option | Outcome |
| --- | --- |
| Later results of the same two workers | Not built. A relay hears from one worker every 8 to 25 ms, which breaks a p99 of 50 ms, and two results show p = 0.2 with a probability of only 36%. |
| 32 later frames on any worker (chosen) | 11 ms at 3,000 frames/s. They started after the held frame, so the slowest frames do not wait at all: in the simulator `witness.toml` has a median of 29 ms and a p99 of 33 ms. |
| On a quiet relay, a third vote | Only 10 times fewer leaks at p = 1, for half more load |
| On a quiet relay, 64 decoys | 40 times fewer, and doubles the tiles |
| On a quiet relay, a canary behind the frame, on one of its workers (chosen) | Certain at p = 1, also if every worker misses the *same* face. At most 50 a second. |

The canary is a frame without an outcome inside the scheduler, so it is hedged and retried like one.

## An onset on only some workers

Simulator seed 12052 leaked: 7 of 10 workers began to skip faces within 30 ms, and the relay had about 130 frames/s. A log of every
result in that relay's verifier showed, in ms after the first fault:

| Time | Event |
| --- | --- |
| 2 to 22 | Two frames and one canary start on worker X. All three results are wrong, but one failure domain is one event, so the quorum stays 2. |
| 17, 22 | The frame starts on A and B. Both miss the same real face and no decoy. |
| 44 | The failed canary, which belongs to another stream's frame, is retried on a healthy worker and passes. |
| 68 | That pass releases all three held frames. Neither A nor B has processed a canary. |

The canary was *sent* to a worker of the frame that triggered it, but any passed canary *released* every earlier frame. "Certain at
p = 1" above held only with all workers faulty, which was also the only case in `witness-leaks`. It now takes a faulty fraction.

| Option | Outcome |
| --- | --- |
| A canary on an own worker for every frame of a quiet relay | Not built. In a large pool few frames share a worker, so this approaches 3 dispatches per frame without any fault, and admission counts 2. |
| The same, but only from a subtle fault until 64 results later, sent after 40 ms of hold | Free without faults. But busy relays sent these canaries too, just before 32 later frames would have released the frame. In `raised_quorum.toml` canaries rose from 2.2% to 3.8%, mean blanks from 4,083 to 14,540 per million (10 seeds), and a scenario test failed. |
| The same, but not sent while the 32 latest confirmed frames started less than 40 ms before the frame | Canaries stay at 2.2%. Mean blanks of 24 seeds: 2,444 before, 1,829 after; worst 18,456 and 26,512. Seeds with any blank rose from 6 to 12, the new ones by up to 7 frames. After the relays' shedding changed, the same test failed again, with 18 blanks on kept streams. I wrongly suspected late frames. |
| The same, and such a busy relay accepts any canary | That test passes, and the leak counts below did not change, but no relay in them is busy. It released the wrong frame of a unit test on the evidence of frames that started before the fault. At 500 frames/s and 10% faulty, 1 of 2,000 onsets leaked, against none. |
| The third option, but the 40 ms count from the latest passed canary if that is later (chosen) | A trace showed that the blanks were the last frames of the run, which waited for later frames that never came. Seeds 1 to 24 of `raised_quorum.toml` have 3 blank frames of kept streams, against 9 with the previous option. Canaries stay at 2.2%. |

Observed leaks in `witness-leaks` at a skip rate of 1, before and after:

| Frames/s | Onsets | 10% faulty | 30% | 70% |
| --- | --- | --- | --- | --- |
| 30 | 10,000 | | 7, 3 | |
| 100 | 10,000 | 10, 0 | 14, 5 | 1, 0 |
| 300 | 5,000 | 6, 2 | 4, 0 | 0, 0 |

That is 42 and 10 in 55,000 onsets, so 1.8 × 10⁻⁴ each, and 5 × 10⁻⁴ in the worst cell, against the design's 10⁻⁴. With a fraction f
faulty, a frame's pair coincides with probability 0.025 f², and each of the m other results of its hold shows a fault with probability
about 0.7 f. The rule cannot act if none does: 0.025 f² (1 − 0.7 f)^m is 2 × 10⁻⁴ at f = 0.3 and m = 10. Only the first option removes that.

Still unused as evidence: the prober's canaries, and a quarantine on the word of other relays. Both discard no vote.

## Results

[docs/design/verifiers.md](../docs/design/verifiers.md#what-can-still-leak) has the table by skip rate: no leak in 60 million frames.
From 0.1% on, nearly all of the calculated risk lies in the onsets, at 1.1 to 1.8 × 10⁻⁴ each, as designed. At 0.01% the
32 faults that establish the rate take 53 s at 3,000 frames/s, so most of each 67 s episode ran with a quorum of 2. At 1% a quorum of 4
with one dissent needs all six workers of a creator, and 1.4% of the frames ran out of them.

The full simulator, with queues and quarantine, gave these for a skip rate of 0.1% on all 150 workers (one run each):

| Utilization before | Blanks per million | Dispatches per frame | Who was black |
| --- | --- | --- | --- |
| 48% | 0 | 2.78 | |
| 68% | 47,485 | 2.65 | 197 shed streams; one frame of the other 803 |

In the second row the relay sheds its newest streams by itself, with an integral controller on the reported queue wait. The leader
cannot: it derives capacity from service times, and counts two dispatches for each frame.

On 16 cores of a busy machine, `witness_correlated.toml` had 146, 158 and 154 thousand blanks per million with the stand-in, and 240, 237
and 328 thousand with the opaque example; its limit is 350 thousand. Most are `shed`: the episodes quarantine every worker, and
readmission takes 2 s. Two earlier opaque runs, while compilers shared those cores, had 298 and 409 thousand. No run leaked.

The hold costs more on real processes than in the simulator, since a relay reads in batches and a held frame waits for a second one. A
half-size `witness.toml` had a median of 18 ms and a p99 of 31 ms with 0.2.0. It now had medians of 31, 35 and 36 ms, p99s of 66, 75 and
44 ms, and 0, 2,507 and 0 blanks per million. Only the last run met the limits. The machine was shared in all three, and the failed runs
were not repeated on an idle one. The hold makes a frame depend on two passes through the pool, so it probably suffers more from host stalls.

## Plugins that look across tiles

Known tiles are 16 x 16 samples, so no conformance check ever made a real model act. The new check processes portraits, noise,
squares and known tiles as one frame and then tile by tile. A plugin that adds dlib's HOG detector to the opaque example passed 7
of 7 checks in 0.2.0 and now fails on the portraits. The check is a sample: a plugin that reacts only to other content passes it.
It runs when a worker starts, and not on relays, because the ABI promises that only workers call `process_frame`.
