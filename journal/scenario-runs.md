# Scenario runs of 0.3.0

Every run of that release, in order. No failure was repeated to get a pass. Time allowed
only two passes of the older scenarios. The leader's change in 15d2870 came after both series.

## Failures

Steal was under 0.05% in each. Only the values below were kept, so no cause is confirmed.

- **`crowd_bursts`.** All but 2 blanks of each run were late frames, in the seconds of the bursts, with `relay_and_worker` as the longest
  leg. Output is in order, so one slow frame probably delays the rest of its burst. The simulator had no blank ([bursts.md](bursts.md)).
  With 800 ms stalls it had 108 per million, against 3,409 here.
- **`amplification`.** It admitted about 30 streams too few, where 0.2.0 passed. The suspects are the new capacity estimate and the
  limit of 78.5% ([capacity-from-results.md](capacity-from-results.md)).
- **`registry`.** All late frames fell in second 41, with the client's legs the longest, and the generator lagged by up to 49 ms. That
  suggests a stall of the load or the host. The nearest event is the store leader's restart at 42 s.

`capacity_loss` passed within 1 to 2% of its limit of 150,000.

## Values

| Key | Meaning |
| --- | --- |
| `rc`, `inv` | Exit code; sum of the invariant counts |
| `ppm`, `run`, `p99`, `q` | Blanks per million; longest blank run, p99 delay and quarantine in ms |
| `fq`, `mv`, `shed`, `adm` | False quarantines; moved, shed and admitted streams |
| `dpf`, `cpu`, `conn` | Dispatches and relay µs per frame; most worker connections |
| `lag`, `maxlag`, `busy`, `steal` | The generator's p99 and longest lag in ms; fractions of the host's CPU time |
| `kept`, `rec` | Blanks of streams that were never shed; shed recovery in ms |

A failure ends with the limits missed, blanks by cause, late frames by longest leg, and blanks by second.

Commit 7db313c:

```text
controller_outage rc=0 ppm=0 run=0 p99=37.9 q=110.2 fq=0 mv=200 shed=0 adm=2000 dpf=1 lag=0.6 maxlag=36.9 cpu=84.3 conn=59 inv=0 busy=0.51 steal=0.0016
controller_slow rc=0 ppm=0 run=0 p99=36.6 q=113.7 fq=0 mv=0 shed=0 adm=2000 dpf=1 lag=0.4 maxlag=6.3 cpu=79 conn=50 inv=0 busy=0.47 steal=0.0006
noisy_hosts rc=0 ppm=27.4 run=33.3 p99=92.2 q=289 fq=0 mv=0 shed=0 adm=1500 dpf=1.039 lag=0.4 maxlag=11.5 cpu=80.1 conn=36 inv=0 busy=0.37 steal=0.0002
subset_loss rc=0 ppm=134.1 run=200 p99=34.6 q=261.6 fq=0 mv=0 shed=0 adm=1500 dpf=0.999 lag=0.7 maxlag=23.9 cpu=141.2 conn=67 inv=0 busy=0.57 steal=0.0003
crowd_bursts rc=1 ppm=53.8 run=433.3 p99=93.2 q=0 fq=0 mv=0 shed=0 adm=1300 dpf=1.011 lag=3.5 maxlag=18.9 cpu=75.6 conn=30 inv=0 busy=0.31 steal=0.0002 [max_blank_run_ms is 433.3333 most 200] {deadline:2,late:61} {rel:61} {12:12,18:7,24:30,30:14}
controller_outage rc=0 ppm=0 run=0 p99=37.4 q=104.5 fq=0 mv=200 shed=0 adm=2000 dpf=1 lag=0.5 maxlag=24.3 cpu=84.2 conn=58 inv=0 busy=0.51 steal=0.0008
controller_slow rc=0 ppm=0 run=0 p99=37.1 q=139.4 fq=0 mv=0 shed=0 adm=2000 dpf=1 lag=0.4 maxlag=12.6 cpu=84.4 conn=50 inv=0 busy=0.51 steal=0.0017
noisy_hosts rc=0 ppm=32.6 run=33.3 p99=93.2 q=294 fq=0 mv=0 shed=0 adm=1500 dpf=1.04 lag=0.4 maxlag=6 cpu=83.1 conn=36 inv=0 busy=0.38 steal=0.0004
subset_loss rc=0 ppm=128.1 run=166.7 p99=34.6 q=248.6 fq=0 mv=0 shed=0 adm=1500 dpf=0.999 lag=0.8 maxlag=21.9 cpu=144.4 conn=65 inv=0 busy=0.59 steal=0.0005
crowd_bursts rc=1 ppm=87.2 run=466.7 p99=93.7 q=0 fq=0 mv=0 shed=0 adm=1300 dpf=1.01 lag=3.4 maxlag=22.4 cpu=72.7 conn=30 inv=0 busy=0.30 steal=0.0002 [max_blank_run_ms is 466.6667 most 200] {deadline:2,late:100} {rel:100} {12:70,30:11,36:21}
controller_outage rc=0 ppm=0 run=0 p99=36.9 q=115.8 fq=0 mv=200 shed=0 adm=2000 dpf=1 lag=0.4 maxlag=6.4 cpu=77.1 conn=57 inv=0 busy=0.47 steal=0.0003
controller_slow rc=0 ppm=0 run=0 p99=36.9 q=107.3 fq=0 mv=0 shed=0 adm=2000 dpf=1 lag=0.4 maxlag=7.3 cpu=84.5 conn=50 inv=0 busy=0.51 steal=0.0010
noisy_hosts rc=0 ppm=30.4 run=33.3 p99=92.7 q=175.9 fq=0 mv=0 shed=0 adm=1500 dpf=1.039 lag=0.5 maxlag=8.4 cpu=81.4 conn=38 inv=0 busy=0.38 steal=0.0003
subset_loss rc=0 ppm=74.1 run=133.3 p99=34 q=247.5 fq=0 mv=0 shed=0 adm=1500 dpf=0.999 lag=0.7 maxlag=14.5 cpu=142.1 conn=65 inv=0 busy=0.58 steal=0.0003
crowd_bursts rc=1 ppm=27.4 run=400 p99=94.7 q=0 fq=0 mv=0 shed=0 adm=1300 dpf=1.011 lag=3.2 maxlag=18.4 cpu=74.4 conn=30 inv=0 busy=0.31 steal=0.0002 [max_blank_run_ms is 400 most 200] {deadline:2,late:30} {rel:30} {12:11,18:12,30:9}
```

Commit 4e62f1b. `crowd_bursts_N` is a copy of `crowd_bursts.toml` with `stall_ms = N` and the same limits.

```text
smoke rc=0 ppm=0 run=0 p99=28.3 q=59 fq=0 mv=0 shed=0 adm=20 dpf=1.003 lag=0.2 maxlag=2.3 cpu=297.3 conn=8 inv=0 busy=0.02 steal=0.0000
peak rc=0 ppm=0 run=0 p99=37.6 q=113.6 fq=0 mv=0 shed=0 adm=2000 dpf=1 lag=0.6 maxlag=9 cpu=89.9 conn=51 inv=0 busy=0.53 steal=0.0008
corruption rc=0 ppm=0 run=0 p99=36.9 q=0 fq=0 mv=0 shed=0 adm=2000 dpf=1 lag=0.5 maxlag=9.9 cpu=88 conn=47 inv=0 busy=0.54 steal=0.0009
amplification rc=1 ppm=0 run=0 p99=38.4 q=128.1 fq=0 mv=0 shed=0 adm=2123 dpf=1 lag=0.4 maxlag=10.9 cpu=85 conn=53 inv=0 busy=0.54 steal=0.0004 [admitted_streams is 2123 least 2150] {} {} {}
bursts rc=0 ppm=2.2 run=66.7 p99=40.4 q=0 fq=0 mv=0 shed=0 adm=1500 dpf=1.002 lag=1.6 maxlag=16.1 cpu=90 conn=34 inv=0 busy=0.41 steal=0.0002
admission rc=0 ppm=0 run=0 p99=37.1 q=0 fq=0 mv=0 shed=0 adm=1130 dpf=1 lag=0.6 maxlag=3.8 cpu=85.1 conn=36 inv=0 busy=0.29 steal=0.0002
capacity_loss rc=0 ppm=148876 run=10400 p99=38.1 q=0 fq=0 mv=0 shed=1437 adm=2000 dpf=0.851 lag=0.4 maxlag=10.3 cpu=72 conn=54 inv=0 busy=0.44 steal=0.0003 kept=0 rec=500
registry rc=0 ppm=0 run=0 p99=36.1 q=25.5 fq=0 mv=0 shed=0 adm=1500 dpf=1 lag=0.4 maxlag=3.3 cpu=83.4 conn=34 inv=0 busy=0.41 steal=0.0005
relay_crash rc=0 ppm=0 run=0 p99=37.4 q=0 fq=0 mv=646 shed=0 adm=2000 dpf=1 lag=0.8 maxlag=5.3 cpu=84.2 conn=54 inv=0 busy=0.51 steal=0.0004
relay_silent rc=0 ppm=798.8 run=233.3 p99=37.4 q=0 fq=0 mv=648 shed=0 adm=2000 dpf=1 lag=0.7 maxlag=9.6 cpu=84 conn=120 inv=0 busy=0.53 steal=0.0003
store_outage rc=0 ppm=0 run=0 p99=36.9 q=0 fq=0 mv=331 shed=0 adm=2000 dpf=1 lag=0.6 maxlag=5.2 cpu=83.9 conn=52 inv=0 busy=0.51 steal=0.0003
witness rc=0 ppm=0 run=0 p99=40.2 q=102.2 fq=0 mv=0 shed=0 adm=1000 dpf=2 lag=0.5 maxlag=3.4 cpu=137.8 conn=49 inv=0 busy=0.41 steal=0.0002
smoke rc=0 ppm=0 run=0 p99=28.4 q=62.9 fq=0 mv=0 shed=0 adm=20 dpf=1.005 lag=0.2 maxlag=1.6 cpu=244.7 conn=8 inv=0 busy=0.02 steal=0.0000
peak rc=0 ppm=0 run=0 p99=37.1 q=129.7 fq=0 mv=0 shed=0 adm=2000 dpf=1 lag=0.4 maxlag=4.2 cpu=80.3 conn=50 inv=0 busy=0.48 steal=0.0002
corruption rc=0 ppm=0 run=0 p99=36.6 q=0 fq=0 mv=0 shed=0 adm=2000 dpf=1 lag=0.4 maxlag=6.9 cpu=81.7 conn=48 inv=0 busy=0.50 steal=0.0005
amplification rc=1 ppm=0 run=0 p99=37.9 q=142.1 fq=0 mv=0 shed=0 adm=2120 dpf=1 lag=0.4 maxlag=7.7 cpu=81.6 conn=53 inv=0 busy=0.53 steal=0.0003 [admitted_streams is 2120 least 2150] {} {} {}
bursts rc=0 ppm=0 run=0 p99=40.4 q=0 fq=0 mv=0 shed=0 adm=1500 dpf=1.002 lag=1.5 maxlag=13.4 cpu=87.7 conn=34 inv=0 busy=0.39 steal=0.0002
admission rc=0 ppm=0 run=0 p99=37.4 q=0 fq=0 mv=0 shed=0 adm=1132 dpf=1 lag=0.6 maxlag=4.2 cpu=87.4 conn=36 inv=0 busy=0.30 steal=0.0002
capacity_loss rc=0 ppm=146869 run=10300 p99=38.7 q=0 fq=0 mv=0 shed=1377 adm=2000 dpf=0.853 lag=0.5 maxlag=11.3 cpu=76.1 conn=57 inv=0 busy=0.46 steal=0.0003 kept=0 rec=400
registry rc=1 ppm=828.4 run=366.7 p99=37.9 q=36.3 fq=0 mv=0 shed=0 adm=1500 dpf=1 lag=0.5 maxlag=49.2 cpu=78.2 conn=34 inv=0 busy=0.38 steal=0.0002 [blank_ppm is 828.4444 most 25,max_blank_run_ms is 366.6667 most 100] {late:1864} {cli:1099,vie:765} {41:1864}
relay_crash rc=0 ppm=0 run=0 p99=37.1 q=0 fq=0 mv=647 shed=0 adm=2000 dpf=1 lag=0.7 maxlag=7 cpu=79.8 conn=53 inv=0 busy=0.49 steal=0.0003
relay_silent rc=0 ppm=809.2 run=233.3 p99=37.1 q=0 fq=0 mv=648 shed=0 adm=2000 dpf=0.999 lag=0.6 maxlag=6.7 cpu=79.9 conn=120 inv=0 busy=0.51 steal=0.0003
store_outage rc=0 ppm=0 run=0 p99=36.6 q=0 fq=0 mv=331 shed=0 adm=2000 dpf=1 lag=0.5 maxlag=6 cpu=81.3 conn=52 inv=0 busy=0.49 steal=0.0004
witness rc=0 ppm=0 run=0 p99=40.2 q=89.4 fq=0 mv=0 shed=0 adm=1000 dpf=2 lag=0.5 maxlag=6 cpu=147 conn=50 inv=0 busy=0.44 steal=0.0004
extra/uneven_relays rc=0 ppm=0 run=0 p99=39.4 q=360 fq=0 mv=882 shed=0 adm=1004 dpf=1 lag=1.6 maxlag=13.7 cpu=75.3 conn=126 inv=0 busy=0.27 steal=0.0004
extra/two_subsets rc=0 ppm=688.3 run=680 p99=50.9 q=406.2 fq=0 mv=0 shed=0 adm=1350 dpf=1.005 lag=0.2 maxlag=2 cpu=132 conn=91 inv=0 busy=0.42 steal=0.0006
crowd_bursts_300 rc=0 ppm=0 run=0 p99=38.4 q=0 fq=0 mv=0 shed=0 adm=1300 dpf=1.003 lag=0.7 maxlag=8.3 cpu=76 conn=30 inv=0 busy=0.31 steal=0.0002
crowd_bursts_800 rc=1 ppm=3409.4 run=700 p99=127.5 q=0 fq=0 mv=0 shed=0 adm=1300 dpf=1.011 lag=9.1 maxlag=24.1 cpu=76.3 conn=30 inv=0 busy=0.32 steal=0.0002 [blank_ppm is 3409.4017 most 100,max_blank_run_ms is 700 most 200] {deadline:668,late:3321} {rel:3321} {12:845,18:739,24:864,30:680,36:861}
witness_correlated rc=0 ppm=142740 run=3466.7 p99=76.3 q=246.9 fq=0 mv=0 shed=600 adm=600 dpf=1.734 lag=0.4 maxlag=4 cpu=156.4 conn=120 inv=0 busy=0.28 steal=0.0003 kept=0 rec=1600
witness_correlated:opaque rc=0 ppm=214700 run=9766.7 p99=145.4 q=296.5 fq=0 mv=0 shed=600 adm=600 dpf=2.206 lag=8.8 maxlag=20.9 cpu=218.6 conn=120 inv=0 busy=0.51 steal=0.0025 kept=0 rec=1600
```
