# Rare errors blanked frames and quarantined workers

**Found by** `RareErrorsOnEveryWorkerLeaveThePoolUsable`, which failed for some seeds. 1% of all results are wrong in it.

| Cause | Seeds | Fix |
| --- | --- | --- |
| Three wrong results in a row blanked a frame, which 12,000 frames meet with a probability of 1.2% | 1 of 200 | A frame gets its fourth attempt unless its stream's input is already suspect. A bad input costs one more dispatch, once in 10 s. |
| A wrong result suspended its worker again when the frame finished. If a canary had passed in between, it counted twice toward a quarantine. | 9 of 1,000 | It counts once |
| Seven workers had failed a canary within 1.6 s | 3 of 200 | The test was wrong |

Every wrong canary must quarantine its worker. At five canaries a second each worker is out for 9% of the time, so the limit of 14 healthy workers of 20 fails by chance. The test now
requires at each instant that no more workers are out than canaries were wrong in the last 2 s, which found the second cause, and a mean of 16. It still allows no black frame, and fails on that for 1 of 1,000 seeds.
The floor of 14 still applies at every instant, unless seven canaries were wrong in the last 1.7 s, for which P3 forbids it.
