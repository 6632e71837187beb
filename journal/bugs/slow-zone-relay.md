# A zone's only relay with a slow path to the workers

Both were found by an independent model test of [the rule that keeps a zone's streams on its stalling relay](../gray-relays.md).

## Its streams stayed black

With 100 ms more to workers of 30 ms, 54 to 99% of that zone's frames were black in 8 of 9 runs; c7dc7ce ejected the relay. The rule let streams leave only a relay without any usable worker, and single canaries still passed.

A relay now also reports the lower quartile of its canary delays, which a slow path raises and a short stall does not. If that is gray and above three quarters of the deadline, it is ejected whatever its zone. A relay of an earlier release reports none, and stays.

Test: `tests/regressions/placement/slow_zone_relay_stays_black.py`.

## It lowers every zone's admission limit

**Open;** c7dc7ce has it too. With 70 ms more, no frame is black, but the limit falls from 566 to about 235 frames/s. The relay's round trips enter the pool's mean and deviation, which reduce the usable share of all workers.
A fix needs that share for each relay. None was tried.

Test: `tests/regressions/admission/slow_zone_relay_blocks_admission.py` is an intermittent expected failure: its relay's delay is near the limit for ejection.

## The other zones were shed

An independent model test also found that with 95 ms of delay the leader sheds streams of the healthy zones at half load. While such a relay was ejected, its round trips did not count
for the pool's capacity. My first rule ejected only a relay that missed the deadline, and this still showed in 1 of 2 runs. Hence the three quarters. Leaving a gray relay's report out was not built: its results also
occupy slots, so the estimate from busy slots would fall. Test: `slow_zone_relay_sheds_other_zones`.
