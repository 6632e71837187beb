# A creator who changes their face constantly

## The problem

One creator registered 128 faces a second. With 6 workers of 2 slots and 20 ms for a load, 35% of the other eleven streams'
frames were black, until 2 s after the last write. Every version was queued on every worker of the creator, and loaded
although no connection held it any more.

## Options

| Option | Outcome |
| --- | --- |
| Limit writes for each creator at the registry | Not built. A deletion must never be refused, and the right limit depends on the workers' load time. |
| The relay applies a new face only a few times a second | Not built. P4 then makes the creator's frames black in between, also for the busiest creator of an ordinary Zipf load. |
| The worker refuses attempts whose load is paced | Not built. A refusal marks the worker as full and spends the retry budget, both for all streams. |
| Drop superseded loads | Bounds the queue, but half of each worker's slots would still load continuously |
| The same, and load a creator's face ahead of its attempts at most once in ten load times (chosen) | An attempt still starts its load at once, so the cost is at most one load for each of the creator's frames |

## Result

One run each of 8 s of writes on a real cluster:

| | The creator | The other streams |
| --- | --- | --- |
| 0.2.0, 128 writes/s | 110 of 364 black | 1,446 of 4,106 black |
| Now, 117 writes/s | 0 of 377, p99 49 ms | 0 of 4,088, p99 29 ms |
