# Scenario results before hedging

## Other scenarios

Commit c780784 ran one scenario at a time, with default settings, on an otherwise idle virtual machine with 32 cores (AMD EPYC) on a shared host:
`privacy-relay bench scenarios/NAME.toml --report report.json`. The table shows every run. Steal is the mean over a run, from `/proc/stat`.
[benchmarks.md](../docs/guides/benchmarks.md) defines the fields, and [scale.md](../docs/results/scale.md) has the runs on many hosts.

| Scenario | Passed | Blank per million | Longest blank run, ms | p99 delay, ms | Steal, % |
| --- | --- | --- | --- | --- | --- |
| `controller_outage` | 1 of 1 | 0 | 0 | 39 | 5.3 |
| `controller_slow` | 1 of 1 | 0 | 0 | 37 | 1.3 |
| `subset_loss` | 1 of 1 | 102 | 233 | 40 | 4.8 |
| `crowd_bursts` | 1 of 1 | 2 | 67 | 81 | 0.7 |
| `registry` | 1 of 1 | 0 | 0 | 36 | 0.3 |
| `relay_crash` | 1 of 1 | 1 | 33 | 40 | 5.5 |
| `bursts` | 1 of 1 | 0 | 0 | 41 | 0.9 |
| `admission` | 1 of 1 | 0 | 0 | 39 | 0.0 |
| `peak` | **2 of 3** | 0 / **407** / 0 | 0 / **233** / 0 | 37 / **52** / 40 | 0.1 / 7.1 / 4.5 |
| `smoke` | 1 of 1 | 0 | 0 | 28 | 0.0 |
| `corruption` | 1 of 1 | 0 | 0 | 40 | 4.7 |
| `store_outage` | 1 of 1 | 0 | 0 | 39 | 2.8 |
| `witness` | 3 of 3 | 0 / 0 / 0 | 0 / 0 / 0 | 41 / 40 / 40 | 0.1 / 0.1 / 0.0 |
| `witness_correlated` | 1 of 1 | 199,097 | 3,367 | 84 | 0.3 |
| `extra/gray_relay_recovers` | 1 of 1 | 482 | 133 | 35 | 0.1 |
| `extra/gray_relay_flaps` | 1 of 1 | 280 | 200 | 34 | 0.0 |
| `extra/gray_relay_pair` | 1 of 1 | 1,895 | 100 | 38 | 0.0 |
| `extra/gray_relays_beyond_reserve` | **0 of 2** | **90,756** / **26,710** | **4,333** / 133 | 179 / 172 | 8.1 / 0.0 |
| `extra/gray_relay_without_controllers` | **2 of 3** | 3,304 / **3,844** / 3,368 | 133 / 133 / 133 | 42 / 51 / 42 | 0.7 / 0.2 / 1.7 |
| `extra/uneven_relays` | **0 of 1** | 26 | 33 | **58** | 28.8 |
| `extra/two_subsets` | 1 of 1 | 557 | 640 | 58 | 18.0 |
| `extra/crowd_bursts_small` | 1 of 1 | 0 | 0 | 40 | 3.8 |
| `extra/crowd_bursts_large` | **0 of 3** | **300** / **732** / **1,096** | **400** / **533** / **667** | 104 / 104 / 103 | 0.1 / 0.1 / 0.1 |
| `extra/batched_surge` | 1 of 1 | 0 | 0 | 41 | 0.2 |
| `extra/popular_stream` | **1 of 2** | **3,191** / 0 | 567 / 0 | 40 / 36 | 0.2 / 0.0 |
| `extra/stalling_hosts`, on commit b328a12 | 3 of 3 | 54,032 / 54,539 / 52,997 | 133 / 167 / 167 | 180 / 180 / 178 | under 1 |

`capacity_loss` and `witness_correlated` shed streams by design. `admission` admitted 1,123 streams, and requires 1,100.

## Commit 5e090fc

It [moves streams off a gray relay that cannot be ejected](../docs/design/gray-relays.md#ejection-and-return). Twelve of the runs used the same change on top of 25d8aae. The method is the same, but the host was noisier. The runs are in the order of their steal.

| Scenario | Passed | Blank per million | Longest blank run, ms | p99 delay, ms | Steal, % |
| --- | --- | --- | --- | --- | --- |
| `extra/gray_relays_beyond_reserve` | **3 of 6** | 5,017 / 6,107 / 11,741 / 20,702 / **139,810** / **not kept** | 133 / 233 / 167 / 1,800 / **9,167** / not kept | 64 / 91 / 144 / 163 / not kept | 0.4 / 2.3 / 5.4 / 11.9 / not kept; the next runs had 17 and 27 |
| `extra/stalling_hosts` | **4 of 6** | 52,982 / 53,536 / 54,373 / 54,129 / **96,847** / **121,492** | 167 / 133 / 167 / 167 / **12,933** / **8,500** | 178 / 179 / 181 / 180 / 213 / 230 | 1.2 / 1.8 / 4.6 / 7.7 / 16.7 / 27.1 |
| `gray_relays` | **3 of 4** | 1,213 / 1,041 / 709 / **92,660** | 267 / 267 / 233 / **7,433** | 36 / 36 / 37 / 209 | 0.7 / 2.6 / 3.4 / 20.2 |
| `throttled_relay` | **1 of 4** | 1,257 / **3,018** / **1,764** / **50,543** | 567 / **767** / 600 / **7,200** | 38 / 76 / 48 / 201 | 2.2 / 11.5 / 13.5 / 18.5 |
| `peak` | **1 of 4** | 0 / **8,527** / **5,083** / **180,408** | 0 / **1,000** / **433** / **13,900** | 38 / **137** / **117** / **253** | 3.1 / 11.6 / 16.0 / 17.9 |
| `extra/gray_relay_without_controllers` | 2 of 2 | 3,017 / 3,289 | 100 / 133 | 40 / 54 | 0.2 / 5.4 |
| `extra/crowd_bursts_large` | **0 of 2** | **690** / **1,611** | **600** / **700** | 104 / 106 | 2.3 / 2.8 |
| `extra/popular_stream` | **1 of 2** | 0 / **251** | 0 / 100 | 37 / 37 | 0.1 / 0.1 |

The second run of `gray_relays_beyond_reserve` missed only its limit of 500 moved streams, with 502. Before this change, commit 25d8aae passed it three times without steal, with 21,602, 16,787 and 20,957
blanks per million; c7dc7ce had 10,207, 9,308 and 15,898. Neither commit has run with as much steal as the worst runs above.

## Gray links

Measured on commit c7dc7ce or earlier. `gray_links.toml` passed three of three runs on 64 [noisy hosts](../docs/results/scale.md#method) of 4 cores, with 926, 919 and 902 blanks per million.

| Fault, for 20 s | Blank frames | [Ejected](../docs/design/gray-relays.md) after, s |
| --- | --- | --- |
| 70 ms of delay | 1,145 / 1,278 / 1,789 | 0.4 / 0.4 / 0.4 |
| 5% loss | 1,035 / 207 / 383 | 3.3 / 2.4 / 3.2 |
| A cap of 400 Mbit/s | 1,650 / 1,738 / 747 | 0.6 / 0.6 / 3.5; the third relay had few streams at first |
