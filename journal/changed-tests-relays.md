# Changed tests: relays under steal time

| Test | Change | Strictness |
| --- | --- | --- |
| `RandomizedRun::wait_until_ready` | In a pool that its steady streams fill, it now also requires that a stream of 5 frames/s goes live. | Stricter: such a run shows again that admission resumes. |
| `RandomizedRun::is_filled_by_steady_streams` | With `witness`, the expected capacity also excludes 50 canaries a second for each relay that can have a stream. | Looser, but the earlier figure was wrong: seed 104 sends 82 of them a second, of a capacity of 364. |
