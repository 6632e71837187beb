# Pool capacity from results

## Problem

Capacity came from the slot times that workers reported, corrected by canaries, by a detector of pool-wide slowdowns, and by a
usable fraction. The detector ended its own correction once shedding had removed the queues, so with all workers at half speed the
oldest streams lost frames again every 7 s. And heartbeats, the source of the claims, were three quarters of a controller's input.

## Options

| Signal | Outcome |
| --- | --- |
| Queue wait alone, with additive increase | Not built. It knows nothing about an idle pool, and a surge or the loss of half of the workers is faster than any report. It is now the condition for shedding. |
| The round trip without the wait | Counts the network as slot time: 409 streams instead of 1,156 at 20 ms ([admission.md](admission.md)). |
| The mean of the busy slots that results report | Not built. A result sees the worker without itself, which is right for Poisson arrivals and one slot too low for balanced ones: half of a two-slot worker. |
| Their harmonic mean | Results leave a worker with n busy slots n times as often as with one, so the sum of 1/n counts slot times of non-idle workers. It needs no slot count, and ignores the network. It is far too high for an idle pool. |
| The lower of the round trip and that (chosen) | One formula, with no state that shedding resets. |

## What went wrong on the way

`admission.toml` needs 1,100 streams. Real means processes on one machine; each figure is one run.

| Version | Simulated | Real | Finding |
| --- | --- | --- | --- |
| I took the harmonic mean for an upper bound | | | It was 3% too low with log-normal slot times, and 7 to 12% with constant ones. |
| Times 1.1, limit 78% | 1,113 | 1,075 | The real round trip is about 1 ms longer than the slot time, so both estimates were high. |
| Times 1.05, with the canaries of worker subsets subtracted | 1,108 | 1,065, beside builds | On 64 noisy hosts it refused 443 streams at a true 72%. |
| Times 1.09 only as far as slot times are constant, limit 80% | 1,179 | 1,158 | No blank frame after the loss of 9% of the workers, but the two surge scenarios admitted 476 and 481 where they allow 475. |
| The same at 78.5% (chosen) | 1,154 | 1,120 | The surges admit 456 to 474 in three seeds each. |

- **Shedding on the estimate alone.** On those hosts the estimate fell to 296,000 of about 345,000 frames/s when a tenth of the workers
  failed, and 822 streams were shed for 1.2 s: 70% of all blanks. Shedding now needs a mean wait of 14 ms for a slot, or a load above
  115%, where waiting for a report would be too slow. With this and the next change, a later run on 64 larger hosts passed with 10.5 blanks per million
  and no refusal; the hosts differed, so that is no comparison.
- **The reserve was reserved twice.** After the loss of a tenth, 68% becomes 76 to 80%, and every stream that ended could not be
  replaced. The limit now refers to the pool's recent size, for a loss of up to a tenth.
- **A wait as a sign of a hidden bottleneck.** My first rule took the throughput for the capacity whenever most results waited. It also
  fired in an ordinary slowdown, and its slow decay kept streams shed for 6 s after the fault instead of 0.5 s. It now counts only
  waits without a queue, which is what a worker's saturated event loop looks like.
- **A silent relay counted twice.** Its last report stayed in the sum while its streams moved, and the capacity rose by half. One of
  200 random seeds admitted 94%. Reports now expire after 300 ms.
- **Small pools were slow.** An average of 200 results chased a slowdown for 1.1 s. A significant rise now drops the history, and one
  result counts as at most three means, so that a stall does not look like one. I did not separate the two.

## Result

All workers of a small pool at half speed for 60 s, real processes, blanks of the three oldest streams:

| | First 2 s | The other 58 s |
| --- | --- | --- |
| Release 0.2.0 | | Again every 7 s, in most runs |
| First version | 51; 55 | 0; 5, in one second while the machine was overloaded |
| Final | 29 | 0 |

Simulated: `capacity_loss.toml` 138,292 per million and none on a kept stream; `hidden_slowdown.toml` 281,317, with 1,962 on its 219
kept streams and recovery after 0.5 s; `noisy_hosts.toml` and `controller_slow.toml` shed and move nothing.

On 64 hosts with 200 relays, the three functions of capacity and placement that a profile of the leader shows took 0.01 cores together.

| Lines / named constants | Before | After |
| --- | --- | --- |
| `pool_capacity`, `slot_time_estimate`, `slowdown_detector`, `usable_fraction`, `capacity_policy`, `capacity_meter`, `result_accumulator`; now `pool_capacity`, `capacity_policy`, `pool_meter` | 713 / 35 | 416 / 27 |

## Open

The usable fraction uses the deviation of the last 2 s, so a starved machine at start-up can hold a pool of slow workers at 30% of its
limit for a few seconds. A pool whose workers' event loops are the bottleneck is found only by overloading it for 1 s.
