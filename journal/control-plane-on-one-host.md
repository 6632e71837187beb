# Three old failures of the control plane, tried on one machine

[scale.md](scale.md) and [full-rate.md](full-rate.md) record controllers that saturated after 300 workers failed, and a leader that was replaced when 40,000 streams ended.
An independent model test tried both on 188810e with 32 cores, of which the controllers and the store had four:

    scripts/run_on_loopback_hosts.py BINARY scenarios/extra/control_plane_one_host.toml OUTPUT --relay-coalescing-interval-ms 5

| Relays, workers, streams | Blanks per million | Leader's busiest second, cores | Least idle share of the other cores |
| --- | --- | --- | --- |
| 30, 600, 40,000 (the scenario) | 158; 174; 160 | 0.90 to 0.94 | 22% |
| 50, 1,000, 24,000 | 8 | 0.66 | 18% |
| 200, 3,000, 12,000 | 6,247 | 0.68 | 18% |
| 50, 1,000, 40,000 | 580,556 | 0.81 | 5% |
| 100, 1,500, 40,000 | 848,359 | 1.0 | 0 |
| 200, 3,000, 40,000 | 913,532 | 1.0 | 0 |

No run had a second election, the overloaded ones included. In the scenario the leader used 0.2 to 0.3 cores after the workers failed. The full size does not fit one machine, so its recovery is unproven.

The last three runs are overloaded, and leave three leads:

- In the first of them the overload began with the fault and lasted, with 22,740 moves and 27 ejections. The host also withheld 349 core-seconds.
- The other two had 204 and 8,237 missing frames, while the load generator lagged by 4 to 5 s.
- With 5,000 streams on four cores and no fault, 11 to 47 subscribers got `UNKNOWN_STREAM` in 3 of 3 runs. c7dc7ce had none in two runs, and 0ef6d18 has them. These streams, and those with
  missing frames on four cores, [were never opened](bugs/unopened-grant-ends-without-notice.md).

## `bench` without a report

Two earlier runs left an empty report, and their output was lost. Nine runs each of `registry_million.toml` and `rolling_restart.toml` on four cores did not repeat that.
An aborted run now writes its cause to the report (`test_aborted_run_reports_its_cause`).
