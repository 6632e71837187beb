# Baseline

Later versions are measured against the commit tagged `baseline`, `70b426cbb1eec2c8d9d5a3b46049b3ace3fe14bf`.
It passes `smoke.toml`, and runs `peak.toml` with no wrong, duplicate, reordered or missing frame. It does not
meet the limits of `peak.toml` on any machine tried. This entry compares it with `78d3b8d`, 69 commits later.

## Method

One virtual machine that ran nothing else: 32 vCPUs of an AMD EPYC (Zen 3) on a shared host, 126 GiB, Linux 6.18,
OpenSSL 3.0.19. All nodes and the load generator share it over loopback. The two commits ran alternately, baseline
first, three times each with no warm-up run. No run was discarded. In a checkout of each commit:

```sh
make build
build/release/bin/privacy-relay bench scenarios/smoke.toml --quiet --report smoke.json
build/release/bin/privacy-relay bench scenarios/peak.toml --quiet --report peak.json
```

`docs/guides/benchmarks.md` defines the report fields. Steal is the change of that column of `/proc/stat` over the whole
command; the percentage is of all CPU ticks.

**All 12 runs had 0 wrong, 0 duplicate, 0 reordered and 0 missing frames,** had no false quarantine and admitted
every stream.

## `peak.toml`

2,000 streams, 60,000 frames/s and 1,800,000 measured frames (1,799,998 in the first baseline run).

| | Limit | `baseline` 1 | 2 | 3 | `78d3b8d` 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Exit code | 0 | 1 | 1 | 1 | 0 | 0 | 0 |
| Blank, ppm | 10 | 217,528 | 121,765 | 125,161 | 0 | 0 | 0.56 |
| Longest blank run, ms | 100 | 9,500 | 4,967 | 3,333 | 0 | 0 | 33 |
| p50 delay, ms | | 47.1 | 21.9 | 38.7 | 16.6 | 16.3 | 16.3 |
| p99 delay, ms | 45 | 2,294 | 1,802 | 1,311 | 32.1 | 31.2 | 31.0 |
| Dispatches per frame | 1.01 | 0.9999 | 0.9995 | 0.9991 | 0.9998 | 0.9996 | 0.9996 |
| Quarantine, ms | 500 | 7,109 | 9,982 | 584 | 197 | 143 | 182 |
| Relay CPU, µs per frame | | 121.8 | 129.1 | 124.3 | 104.4 | 103.1 | 103.5 |
| Relay peak RSS, MB | | 164.8 | 125.0 | 123.7 | 78.3 | 76.8 | 76.6 |
| Maximum generator lag, ms | | 137.2 | 81.9 | 92.7 | 34.0 | 14.6 | 6.3 |
| Steal, ticks | | 21,161 | 8,599 | 15,462 | 2,242 | 1,180 | 1,639 |
| Steal, % | | 14.1 | 6.0 | 10.5 | 1.7 | 0.9 | 1.3 |

In each baseline run, at least 95% of the blank frames were late (over 150 ms at egress), not black.

## `smoke.toml`

20 streams, 600 frames/s and 4,800 measured frames.

| | Limit | `baseline` 1 | 2 | 3 | `78d3b8d` 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Exit code | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Blank, ppm | 5,000 | 0 | 0 | 0 | 0 | 0 | 0 |
| p50 delay, ms | | 13.8 | 13.7 | 13.5 | 14.0 | 13.9 | 14.0 |
| p99 delay, ms | 150 | 28.2 | 27.4 | 27.4 | 27.6 | 27.3 | 28.0 |
| Dispatches per frame | | 1.0040 | 1.0021 | 1.0021 | 1.0044 | 1.0029 | 1.0029 |
| Quarantine, ms | 2,000 | 25.7 | 28.0 | 28.9 | 55.4 | 12.6 | 38.0 |
| Relay CPU, µs per frame | | 311.4 | 276.4 | 253.9 | 217.9 | 211.1 | 236.3 |
| Relay peak RSS, MB | | 25.4 | 25.3 | 25.1 | 27.3 | 27.3 | 27.2 |
| Maximum generator lag, ms | | 4.0 | 3.3 | 3.5 | 0.9 | 1.1 | 0.8 |
| Steal, ticks | | 61 | 3 | 2 | 2 | 2 | 3 |

## Interpretation

- Median relay CPU per frame fell by 17% on `peak.toml` (124.3 to 103.5 µs) and by 21% on `smoke.toml` (276.4 to
  217.9 µs). The ranges do not overlap.
- At low load, the later commit costs 2 MB more RSS and about 0.3 ms more at p50.
- Steal confounds the `peak.toml` comparison: 6 to 14% in the baseline's runs, under 2% in the others. It followed
  the commit in all three alternations, which suggests that the baseline's own load induces it. The host measured
  928 to 965 CPU seconds for the baseline's two scenarios and 788 to 800 for the later commit's. I did not isolate
  the cause, and the baseline may do better on dedicated cores.
- Each commit ran its own load generator, workers and client library, so the differences are those of the whole
  system and cannot be attributed to one change. `frame-path-tuning.md`, `tls-records.md` and `event-loop.md` cover
  the individual frame-path changes.

## Earlier runs on several hosts

The tag was chosen on two runs of `peak.toml`, one on 10 and one on 12 virtual machines of 8 cores each. Their traffic
passed through a single-threaded user-space tunnel, which added tens of milliseconds (`scale.md`), so these figures
are not comparable with those above. The invariants held, and both runs missed the same five limits.

| | Limit | 10 hosts | 12 hosts |
| --- | --- | --- | --- |
| Wrong, duplicate, reordered, missing of 1,800,000 frames | 0 | 0 | 0 |
| Blank, ppm | 10 | 76,592 | 48,245 |
| Longest blank run, ms | 100 | 22,133 | 2,400 |
| p50 delay, ms | | 44.3 | 56.1 |
| p99 delay, ms | 45 | 1,982 | 237 |
| Dispatches per frame | 1.01 | 1.0145 | 1.0249 |
| Quarantine, ms | 500 | 362 | 328 |
| False quarantines | 0 | 1 | 4 |
| Relay CPU, µs per frame | | 120.3 | 120.9 |
| Relay peak RSS, MB | | 139.3 | 92.2 |
| Maximum generator lag, ms | | 27.9 | 25.0 |

Two still earlier runs of `peak.toml` were short of CPU and blanked 89% or more of their frames; `scale.md` lists
them.
